#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "heap/heap.h"

namespace alate {

/// Parses a real number in R7RS syntax, with optional radix and exactness prefixes. `radix` is from
/// 2 to 36. Returns nothing for any other text; throws a limit error for a huge exact number.
std::optional<Value> parse_number(Heap& heap, std::string_view text, int radix = 10);

/// Converts text that std::from_chars accepts to the nearest double, which is infinite or zero if
/// the magnitude is out of range.
double parse_double(std::string_view text);

/// Writes the shortest text that parse_number reads back as `number`. Throws for a float if `radix`
/// is not 10.
void append_number(std::string& output, Value number, int radix = 10);
void append_float(std::string& output, double number);
std::string format_number(Value number, int radix = 10);

}  // namespace alate
