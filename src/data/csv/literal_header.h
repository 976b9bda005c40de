#pragma once

#include <span>
#include <string>

#include "data/csv/tokenizer.h"

// A literal file has its header in row 1, data in every other row, and text in every quoted cell,
// so the reader detects nothing. The writer marks such a file in its header, by quoting one name
// needlessly and not another. Other programs quote all names or none, and ignore these quotes.
// Where the names do not allow that, the first is quoted and starts with kLiteralPrefix.

namespace alate {

inline constexpr std::string_view kLiteralPrefix = "''";

/// Whether a CSV writer that quotes only where necessary might quote `text`, apart from for a
/// space.
bool may_need_quotes(std::string_view text);

inline bool has_literal_prefix(const CsvField& first_name) {
  return first_name.is_quoted && first_name.text.starts_with(kLiteralPrefix);
}

bool is_literal_header(std::span<const CsvField> names);

/// Whether `text` starts with a literal header, and the next row, if any, has as many fields.
bool is_literal_file(std::string_view text);

}  // namespace alate
