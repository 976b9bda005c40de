#include "data/csv/literal_header.h"

#include <algorithm>

#include "data/csv/row_sample.h"
#include "data/errors.h"

namespace alate {

bool may_need_quotes(std::string_view text) {
  const auto is_special = [](char byte) {
    return byte == '"' || byte == ',' || byte == ';' || byte == '|' || (byte >= 0 && byte < ' ');
  };
  return std::ranges::any_of(text, is_special) || text.starts_with(' ') || text.ends_with(' ') ||
         text.starts_with('#') || text.starts_with(kByteOrderMark) || text == kNoBreakSpace;
}

bool is_literal_header(std::span<const CsvField> names) {
  if (has_literal_prefix(names[0])) return true;
  // Some programs quote the cells that have a space, and others all but numbers and dates.
  const auto has_space = [](const CsvField& name) {
    return name.text.find(' ') != std::string_view::npos;
  };
  bool has_bare_name = false;
  bool has_bare_space = false;
  for (const CsvField& name : names) {
    if (name.is_quoted || classify_cell_kind(name.text) != CellKind::kText) continue;
    has_bare_name = true;
    has_bare_space |= has_space(name);
  }
  return has_bare_name && std::ranges::any_of(names, [&](const CsvField& name) {
           return name.is_quoted && !name.text.empty() && !may_need_quotes(name.text) &&
                  (has_bare_space || !has_space(name));
         });
}

bool is_literal_file(std::string_view text) {
  CsvTokenizer tokenizer(text, ',', {});
  std::vector<CsvField> names;
  std::vector<CsvField> fields;
  try {
    return !text.starts_with(kByteOrderMark) && tokenizer.read_row(names) &&
           is_literal_header(names) &&
           (!tokenizer.read_row(fields) ||
            (fields.size() == names.size() && !is_blank_row(fields)));
  } catch (const SchemeError&) {
    return false;  // The file has another delimiter, or the reader reports the error.
  }
}

}  // namespace alate
