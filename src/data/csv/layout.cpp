#include "data/csv/layout.h"

#include <algorithm>
#include <boost/algorithm/string/find.hpp>
#include <charconv>

#include "data/csv/cell_syntax.h"
#include "data/csv/delimiter.h"
#include "data/csv/header_search.h"
#include "data/csv/literal_header.h"
#include "data/errors.h"

namespace alate {
namespace {

constexpr size_t kMaxMarkerSize = 32;
constexpr std::string_view kBlankBytes = "\r\n\t ,;|";

CsvCursor skip_lines(std::string_view text, CsvCursor cursor, size_t line_count) {
  for (; line_count > 0 && cursor.offset < text.size(); --line_count) {
    const size_t end = std::min(text.find_first_of("\r\n", cursor.offset), text.size() - 1);
    cursor = {end + (text.substr(end, 2) == "\r\n" ? 2 : 1), cursor.row_number + 1};
  }
  return cursor;
}

std::string_view remove_footer(std::string_view text, size_t line_count) {
  for (; line_count > 0 && !text.empty(); --line_count) {
    text = text.substr(0, text.find_last_not_of(kBlankBytes) + 1);
    text = text.substr(0, text.find_last_of("\r\n") + 1);
  }
  return text;
}

bool is_separator_line(std::string_view text) {
  return text.starts_with("sep=") && text.size() > 5 && (text[5] == '\r' || text[5] == '\n') &&
         text.find_first_of("\"\r\n") == 5;
}

}  // namespace

CsvLayout detect_csv_layout(std::string_view text, const CsvOptions& options,
                            std::span<const std::string_view> declared_names) {
  text = remove_footer(text, options.footer_row_count.value_or(0));
  CsvCursor cursor;
  if (text.starts_with(kByteOrderMark)) cursor.offset = kByteOrderMark.size();
  if (text.starts_with("PK\x03\x04")) throw_error("the file is a workbook or ZIP archive, not CSV");
  cursor = skip_lines(text, cursor, options.skipped_row_count.value_or(0));
  const bool is_literal = cursor.offset == 0 && options.delimiter.value_or(',') == ',' &&
                          options.has_header.value_or(true) &&
                          options.header_row_count.value_or(1) == 1 && is_literal_file(text);
  std::optional<char> delimiter = is_literal ? ',' : options.delimiter;
  if (!is_literal && is_separator_line(text.substr(cursor.offset))) {
    delimiter = delimiter.value_or(text[cursor.offset + 4]);
    cursor = skip_lines(text, cursor, 1);
  }
  const RowSample sample = delimiter ? RowSample(text, *delimiter, cursor)
                                     : sample_with_detected_delimiter(text, cursor);
  if (sample.error) std::rethrow_exception(sample.error);
  if (sample.rows.empty())
    throw_error("row 1, column 1: expected a header, but the input is empty");

  CsvLayout layout{.delimiter = sample.delimiter,
                   .has_header = options.has_header.value_or(true),
                   .is_literal = is_literal,
                   .end_offset = text.size(),
                   .footer_row_count = options.footer_row_count.value_or(0)};
  const HeaderRange header = is_literal || !layout.has_header
                                 ? HeaderRange{0, 1}
                                 : find_header(sample, options, declared_names);
  layout.column_count = sample.rows[header.begin].kinds.size();
  layout.header = sample.rows[header.begin].start;
  layout.header_row_count = header.end - header.begin;
  layout.first_data_row = layout.has_header ? sample.rows[header.end - 1].next : cursor;
  const auto data_rows = std::span(sample.rows).subspan(header.end);
  const auto numbers = std::ranges::find_if(data_rows, &SampleRow::number_count);
  if (layout.has_header && numbers != data_rows.end()) {
    layout.first_row_with_numbers = numbers->start;
    layout.row_count_above_numbers = layout.header_row_count + (numbers - data_rows.begin());
  }
  return layout;
}

size_t count_csv_lines(std::string_view text) {
  const size_t start = text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  return skip_lines(text, {.offset = start, .row_number = 0}, SIZE_MAX).row_number;
}

std::vector<double> list_missing_numbers(std::string_view text, const CsvLayout& layout) {
  const std::string_view titles = text.substr(0, layout.header.offset);
  std::vector<double> numbers;
  for (size_t start = titles.find("-99"); start < titles.size();
       start = titles.find("-99", start + 1)) {
    std::string_view line = titles.substr(0, titles.find_first_of("\r\n", start));
    line.remove_prefix(line.find_last_of("\r\n") + 1);
    const bool ends_range = start > 0 && is_ascii_digit(titles[start - 1]);
    if (ends_range || !boost::algorithm::ifind_first(line, "missing")) continue;
    std::string number(titles.substr(start, kMaxMarkerSize));
    const bool is_quoted = std::count(line.data(), titles.data() + start, '"') % 2 != 0;
    if (layout.delimiter != ',' || is_quoted) std::ranges::replace(number, ',', '.');
    std::from_chars(number.data(), number.data() + number.size(), numbers.emplace_back());
  }
  return numbers;
}

size_t count_footer_rows(std::string_view text) {
  size_t count = 0;
  for (; text.find_last_not_of(kBlankBytes) != std::string_view::npos; ++count) {
    text = remove_footer(text, 1);
  }
  return count;
}

}  // namespace alate
