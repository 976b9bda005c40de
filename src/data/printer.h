#pragma once

#include <cstdint>
#include <string>

#include "value/value.h"

namespace alate {

struct PrintOptions {
  /// As `display`: strings, characters and symbols are neither quoted nor escaped.
  bool is_display = false;
  /// As `write-shared`: labels all shared structure, where the default labels only cycles.
  bool labels_shared = false;

  // What exceeds a limit is replaced by "...", and costs no time.
  size_t max_depth = SIZE_MAX;
  size_t max_length = SIZE_MAX;  ///< The elements of each list or vector.
  size_t max_size = SIZE_MAX;    ///< The bytes of output, approximately.
};

/// For a value inside an error message or a log line.
inline constexpr PrintOptions kBriefPrintOptions = {
    .max_depth = 8, .max_length = 24, .max_size = 400};

/// Shared structure can make the text of a small value exponentially long.
inline constexpr size_t kMaxPrintedSize = size_t{128} << 20;

/// Throws a limit error if `size` exceeds kMaxPrintedSize, or as value/call_limits.h requires.
void check_printed_size(size_t size);

/// Appends the external representation of `value` as UTF-8. It terminates on cycles and uses no
/// recursion. Throws as check_printed_size does.
void print_value(std::string& output, Value value, const PrintOptions& options = {});

std::string format_value(Value value, const PrintOptions& options = {});

}  // namespace alate
