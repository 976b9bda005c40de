#include "cli/error_display.h"

#include <fmt/format.h>

#include <cstdio>

#include "compiler/syntax/reader.h"
#include "compiler/syntax/source_files.h"
#include "value/utf8.h"

namespace alate {
namespace {

constexpr size_t kMaxExcerptWidth = 160;

struct Location {
  std::string file;
  size_t line = 0;
  size_t column = 0;  ///< Zero if unknown.
};

/// A message from the compiler starts with FILE:LINE:COLUMN. Other errors have a backtrace.
std::optional<Location> find_location(const EvaluationResult& failure) {
  Location location{failure.message.substr(0, failure.message.find(':'))};
  const char* numbers = failure.message.c_str() + location.file.size();
  if (std::sscanf(numbers, ":%9zu:%9zu:", &location.line, &location.column) == 2) return location;
  if (failure.backtrace.empty()) return std::nullopt;
  return Location{failure.backtrace[0].file, static_cast<size_t>(failure.backtrace[0].line)};
}

std::string_view select_line(std::string_view text, size_t line_number) {
  for (; line_number > 1; --line_number) {
    const size_t end = text.find_first_of("\r\n");
    if (end == std::string_view::npos) return {};
    text.remove_prefix(end + (text.substr(end, 2) == "\r\n" ? 2 : 1));
  }
  return line_number == 1 ? text.substr(0, text.find_first_of("\r\n")) : "";
}

std::u32string read_line(const Location& location, SourceText input) {
  if (location.file == input.name) {
    return decode_utf8(select_line(input.text, location.line + 1 - input.first_line));
  }
  if (!is_source_file(location.file)) return {};
  try {
    return decode_utf8(select_line(read_source_text(location.file), location.line));
  } catch (const SchemeError&) {
    return {};
  }
}

std::string format_excerpt(const Location& location, SourceText input) {
  const std::u32string line = read_line(location, input);
  if (line.empty() || location.column > kMaxExcerptWidth || line.find(U'\0') != line.npos)
    return {};
  std::string text =
      fmt::format("{:>6} | {}{}\n", location.line, encode_utf8(line.substr(0, kMaxExcerptWidth)),
                  line.size() > kMaxExcerptWidth ? " ..." : "");
  if (location.column == 0) return text;
  text += "       | ";
  for (const char32_t character : line.substr(0, location.column - 1))
    text += character == '\t' ? '\t' : ' ';
  return text + "^\n";
}

}  // namespace

std::optional<EvaluationResult> read_request_forms(SourceText source, EvaluationRequest& request) {
  request.arena = std::make_shared<Arena>();
  Reader reader(*request.arena, source.text, {intern_file_name(source.name), 1, 1});
  try {
    request.forms = reader.read_all_data();
    return std::nullopt;
  } catch (const SchemeError& error) {
    return make_failure(error);
  }
}

std::string format_failure(const EvaluationResult& failure, SourceText input) {
  std::string text = fmt::format("error: {}\n", failure.message);
  for (const std::string& note : failure.notes) text += fmt::format("  {}\n", note);
  if (const std::optional<Location> location = find_location(failure))
    text += format_excerpt(*location, input);
  return text + format_backtrace(failure.backtrace);
}

}  // namespace alate
