#include "data/csv/header_search.h"

#include <algorithm>
#include <map>
#include <set>

#include "data/csv/cell_syntax.h"
#include "data/csv/header_rows.h"
#include "data/csv/row_comparison.h"
#include "data/errors.h"

namespace alate {
namespace {

/// Without a label, only this many rows below the header are suspected of being the header.
constexpr size_t kMaxFullTitleCount = 4;

/// Returns the width of the rows that have most of the cells, since titles can outnumber the rows
/// of a short table.
size_t find_table_width(const RowSample& sample) {
  std::span<const SampleRow> rows = sample.skip_single_cell_rows();
  const auto is_wide = [](const SampleRow& row) { return row.width > 1; };
  if (2 * std::ranges::count_if(rows, is_wide) <= std::ssize(rows)) rows = sample.rows;
  std::map<size_t, size_t, std::greater<>> cell_counts;
  for (const SampleRow& row : rows) cell_counts[row.width] += row.width;
  return std::ranges::max_element(cell_counts, {}, [](auto entry) { return entry.second; })->first;
}

/// Returns "T" for "T17", and nothing if `text` does not end with a digit.
std::string_view get_identifier_prefix(std::string_view text) {
  if (text.empty() || !is_ascii_digit(text.back())) return {};
  return text.substr(0, text.find_last_not_of("0123456789") + 1);
}

class HeaderSearch {
 public:
  HeaderSearch(const RowSample& sample, const CsvOptions& options,
               std::span<const std::string_view> declared_names)
      : sample_(sample),
        rows_(sample.rows),
        options_(options),
        declared_names_(declared_names),
        table_width_(find_table_width(sample)),
        fill_balances_(table_width_) {
    for (const SampleRow& row : rows_) {
      if (row.width < table_width_) continue;
      for (size_t index = 0; index < table_width_; ++index)
        fill_balances_[index] += row.kinds[index] == CellKind::kEmpty ? -1 : 1;
    }
    const auto is_filled = [](int balance) { return balance >= 0; };
    key_index_ = std::ranges::find_if(fill_balances_, is_filled) - fill_balances_.begin();
  }

  HeaderRange find_range() const {
    if (options_.skipped_row_count) return check_names(extend_header(0));
    size_t index = compare_with_upper_rows(find_first_full_row());
    while (const std::optional<size_t> lower = find_replacement(index)) index = *lower;
    const HeaderRange header = extend_header(index);
    if (options_.header_row_count && index > 0) check_declared_rows(header);
    const std::optional<size_t> lower = find_lower_candidate(header);
    return check_names(lower ? extend_header(select_header(index, *lower, true)) : header);
  }

 private:
  HeaderRange extend_header(size_t index) const {
    if (!options_.header_row_count) return {index, index + count_header_rows(sample_, index)};
    const size_t end = index + std::min(*options_.header_row_count, rows_.size());
    if (end > RowSample::kMaxRowCount - 1)
      throw_error("the header must end within {} rows", RowSample::kMaxRowCount - 1);
    return {index, std::clamp(end, index + 1, rows_.size())};
  }

  /// The option counts from below the rows that are taken for titles. If they are in fact a part of
  /// the header, the range ends with data.
  void check_declared_rows(HeaderRange header) const {
    for (size_t index = header.begin + 1; index < header.end; ++index) {
      const RowComparison comparison = compare_row(index);
      if (!comparison.has_matches() &&
          (comparison.has_labels() || rows_[header.begin].follows_blank_row))
        continue;
      if (index < header.begin + count_header_rows(sample_, header.begin)) continue;
      const size_t upper = header.begin - std::min(header.begin, header.end - index);
      throw_error(
          "row {}, column 1: this row may be data, so the header may start at row {} or at row {}; "
          "also pass the option (skip-rows . {}) or (skip-rows . {})",
          rows_[index].start.row_number, rows_[upper].start.row_number,
          rows_[header.begin].start.row_number, count_lines_above(upper),
          count_lines_above(header.begin));
    }
  }

  HeaderRange check_names(HeaderRange header) const {
    if (options_.has_header || has_declared_names(header.begin) ||
        !is_data_row(sample_, header.begin)) {
      return header;
    }
    const size_t line_count = count_lines_above(header.begin);
    throw_error(
        "row {}, column 1: expected column names, but the row has only numbers, or the types of "
        "the rows below it; pass the option (header . #f){} if there is no header, or "
        "(header . #t) if these are the names",
        rows_[header.begin].start.row_number,
        header.begin == 0 ? "" : fmt::format(" with (skip-rows . {})", line_count));
  }

  size_t count_lines_above(size_t index) const {
    return count_csv_lines(sample_.text.substr(0, rows_[index].start.offset));
  }

  bool has_declared_names(size_t index) const {
    if (declared_names_.empty()) return false;
    std::set<std::string_view> names;
    for (const CsvField& field : sample_.read_fields(index)) names.insert(field.text);
    return std::ranges::all_of(declared_names_, [&](auto name) { return names.contains(name); });
  }

  /// Returns the one of two possible headers that has the declared names. Otherwise it throws.
  size_t select_header(size_t upper, size_t lower, bool may_join = false) const {
    const bool has_upper_names = has_declared_names(upper);
    if (has_upper_names != has_declared_names(lower)) return has_upper_names ? upper : lower;
    const RowComparison comparison = compare_row(lower);
    const size_t column = comparison.has_labels() ? comparison.first_label_index : 0;
    const std::string cause =
        comparison.has_labels()
            ? fmt::format("\"{:.60}\" is not a {}, unlike the cells below it, so ",
                          sample_.read_fields(lower)[column].text,
                          sample_.profile_rows_below(lower)[column].has_dates() ? "date" : "number")
            : "";
    throw_error(
        "row {}, column {}: {}either row {} or this row may be the header; pass the option "
        "(skip-rows . {}) or (skip-rows . {}){}",
        rows_[lower].start.row_number, column + 1, cause, rows_[upper].start.row_number,
        count_lines_above(upper), count_lines_above(lower),
        may_join ? fmt::format(", or (header-rows . {}) if the header has several rows",
                               lower - upper + 1)
                 : "");
  }

  RowComparison compare_row(size_t index) const {
    return compare_with_columns(sample_, index, sample_.profile_rows_below(index));
  }

  /// Whether the row fills each column that most rows do, apart from an empty corner cell.
  bool is_full(size_t index) const {
    const SampleRow& row = rows_[index];
    if (row.width < table_width_) return false;
    for (size_t column = row.first_index; column < table_width_; ++column) {
      if (fill_balances_[column] > 0 && row.kinds[column] == CellKind::kEmpty) return false;
    }
    return row.first_index <= key_index_ + 1 || has_repeated_names(sample_.read_fields(index));
  }

  /// Whether a blank row is above the row, and none is below it as in a double-spaced file.
  bool starts_block(size_t index) const {
    return rows_[index].follows_blank_row && index + 1 < rows_.size() &&
           !rows_[index + 1].follows_blank_row;
  }

  /// Whether the row has names above several rows of numbers of its width, unlike any title.
  bool starts_table(size_t index) const {
    const SampleRow& header = rows_[index];
    const size_t row_count = header.width > 2 ? 2 : 3;
    return header.text_count > 1 && !header.is_marked() && index + row_count < rows_.size() &&
           std::ranges::all_of(rows_.subspan(index + 1, row_count), [&](const SampleRow& row) {
             return row.number_count > header.number_count && row.width == header.width &&
                    !row.is_marked();
           });
  }

  /// A narrower table at the top takes precedence over a second table below it.
  size_t find_first_full_row() const {
    for (size_t index = 0; index < rows_.size(); ++index) {
      if (!rows_[index].is_marked() && (is_full(index) || starts_table(index))) return index;
    }
    return 0;
  }

  /// Returns the header, given the first full row. The header of a table with an unnamed column or
  /// with merged cells is above that row.
  size_t compare_with_upper_rows(size_t index) const {
    if (index == 0) return 0;
    if (has_merged_cells_above(index)) return index - 1;
    const bool is_data = is_data_row(sample_, index);
    if (is_data || index + 1 == rows_.size()) {
      if (const std::optional<size_t> upper = find_upper_names(index)) return *upper;
      if (!is_data && rows_[index].has_values()) return select_header(0, index);
    }
    if (rows_[index].follows_blank_row) return index;
    if (!is_data && rows_[index].text_count > 0 && compare_row(index).has_labels())
      return may_leave_comment_unnamed(index) ? select_header(index - 1, index) : index;
    for (size_t upper = index; upper-- > 0;) {
      if (!is_certain_title(upper, index)) return select_header(upper, index);
      if (rows_[upper].follows_blank_row) break;
    }
    return index;
  }

  bool is_unmarked_text_above(size_t index) const {
    const SampleRow& upper = rows_[index - 1];
    return !rows_[index].follows_blank_row && upper.kinds.size() == rows_[index].kinds.size() &&
           upper.filled_count > 1 && !upper.is_marked() &&
           (upper.has_only_text() || upper.first_index > key_index_);
  }

  bool has_merged_cells_above(size_t index) const {
    const SampleRow& upper = rows_[index - 1];
    const SampleRow& row = rows_[index];
    const bool has_gap = upper.first_index + upper.filled_count < upper.width;
    return row.has_only_text() && is_unmarked_text_above(index) &&
           ((has_gap && upper.first_index < row.first_index) ||
            has_repeated_names(sample_.read_fields(index))) &&
           compare_row(index).has_labels();
  }

  /// Whether the row may be data with stray text, below a header that names all but a sparse
  /// column of text.
  bool may_leave_comment_unnamed(size_t index) const {
    const size_t width = rows_[index].width;
    const auto lacks_comment = [&](const SampleRow& row) { return row.width + 1 == width; };
    return is_unmarked_text_above(index) && lacks_comment(rows_[index - 1]) &&
           !sample_.profile_rows_below(index)[width - 1].has_values() &&
           std::ranges::any_of(rows_.subspan(index + 1), lacks_comment);
  }

  /// Returns the row of names above the row at `index`, which has data or is the last.
  std::optional<size_t> find_upper_names(size_t index) const {
    const SampleRow& row = rows_[index];
    std::optional<size_t> names;
    for (size_t upper = 0; upper < index; ++upper) {
      const bool is_adjacent = upper + 1 == index && !names && row.has_values();
      if (!rows_[upper].has_only_text() || rows_[upper].filled_count < 2 ||
          rows_[upper].starts_with_key || (rows_[upper].is_comment && !is_adjacent)) {
        continue;
      }
      if (names) return select_header(*names, upper);
      names = upper;
    }
    // With another field count, the reader raises an error that names both readings.
    const bool may_be_header = names && rows_[*names].width < row.width &&
                               rows_[*names].kinds.size() == row.kinds.size() &&
                               row.get_kind(key_index_) == CellKind::kText && row.date_count == 0 &&
                               (row.number_count == 0 || is_number_kind(row.kinds[row.width - 1]));
    return may_be_header ? select_header(*names, index) : names;
  }

  /// Whether the row at `upper` cannot be the header above the row at `index`, which may be data.
  bool is_certain_title(size_t upper, size_t index) const {
    const SampleRow& title = rows_[upper];
    const SampleRow& row = rows_[index];
    if (title.filled_count <= 1) {
      return title.number_count == 0 &&
             (title.first_index <= key_index_ || row.first_index <= key_index_);
    }
    const bool is_narrower = title.width < row.width;
    if (title.is_comment) {
      return title.width != row.width ||
             sample_.read_fields(upper)[0].text.find(':') != std::string_view::npos;
    }
    if (title.starts_with_key) return is_narrower;
    return is_narrower && title.has_values() && title.get_kind(key_index_) == CellKind::kText &&
           (row.has_only_text() || title.width + 1 < row.width);
  }

  /// Returns the row below a blank row that replaces the one at `header` as the header.
  std::optional<size_t> find_replacement(size_t header) const {
    for (size_t index = header + 1; index < rows_.size(); ++index) {
      const SampleRow& row = rows_[index];
      if (row.is_marked() || row.kinds.size() < table_width_) continue;
      const RowComparison comparison = compare_row(index);
      const bool cannot_be_data = comparison.number_label_count > 0 ||
                                  rows_[header].width > row.kinds.size() ||
                                  (comparison.date_label_count > 0 && rows_[header].has_values());
      if (!cannot_be_data || comparison.has_matches()) break;
      if (!starts_block(index) || !is_full(index)) continue;
      const bool has_usual_names = has_only_common_names(sample_.read_fields(header));
      return has_usual_names && select_header(header, index) == header ? std::nullopt
                                                                       : std::optional(index);
    }
    return std::nullopt;
  }

  /// Returns the last row below `header` that could be the header instead.
  std::optional<size_t> find_lower_candidate(HeaderRange header) const {
    if (options_.header_row_count) return std::nullopt;
    std::optional<size_t> candidate;
    std::vector<ColumnProfile> profiles = sample_.profile_rows_below(header.end - 1);
    size_t data_row_count = 0;
    for (size_t index = header.end; index + 1 < rows_.size(); ++index) {
      const SampleRow& row = rows_[index];
      for (size_t column = 0; column < row.width; ++column)
        profiles[column].count_cell(row.kinds[column], -1);
      const RowComparison comparison = compare_with_columns(sample_, index, profiles);
      data_row_count += comparison.has_matches();
      if (comparison.has_matches() || row.is_comment) continue;
      // The reader reports text among numbers, but not among dates. One title can match the data.
      const bool has_labels =
          data_row_count == 0
              ? comparison.has_labels()
              : comparison.date_label_count > 0 && (data_row_count == 1 || starts_block(index));
      if (has_labels ? row.filled_count >= std::min<size_t>(2, table_width_) &&
                           !continues_identifiers(index)
                     : data_row_count == 0 && may_name_text_columns(header.begin, index)) {
        candidate = index;
      }
    }
    return candidate;
  }

  /// Whether the first cells of the row and the next differ only in final digits, as T1 and T2 do.
  bool continues_identifiers(size_t index) const {
    const std::string_view prefix = get_identifier_prefix(sample_.read_fields(index)[0].text);
    return !prefix.empty() && rows_[index].kinds[0] == CellKind::kText &&
           prefix == get_identifier_prefix(sample_.read_fields(index + 1)[0].text);
  }

  /// Whether a cell of the row occurs again in its column, as a name does not.
  bool has_recurring_cell(size_t index) const {
    const std::vector<CsvField> fields = sample_.read_fields(index);
    for (size_t lower = index + 1; lower < rows_.size(); ++lower) {
      const auto differs = [](const CsvField& cell, const CsvField& lower_cell) {
        return cell.text.empty() || cell.text != lower_cell.text;
      };
      const std::vector<CsvField> lower_fields = sample_.read_fields(lower);
      if (lower_fields.size() == fields.size() &&
          !std::ranges::equal(fields, lower_fields, differs))
        return true;
    }
    return false;
  }

  /// Whether the row at `index`, which has no labels, may be the header below a full title.
  bool may_name_text_columns(size_t header, size_t index) const {
    const SampleRow& row = rows_[index];
    if (index - header > kMaxFullTitleCount || !row.has_only_text() || has_recurring_cell(index))
      return false;
    if (is_full(index) &&
        ((starts_block(index) && 2 * index + 1 < header + rows_.size()) ||
         row.width > rows_[header].width || (index == header + 1 && has_keys_and_values(header)))) {
      return true;
    }
    if (std::max(table_width_, row.width) < 2 ||
        !has_only_common_names(sample_.read_fields(index)) ||
        has_only_common_names(sample_.read_fields(header))) {
      return false;
    }
    // A table can list column names.
    for (size_t lower = index + 1; lower < rows_.size(); ++lower) {
      const std::vector<CsvField> fields = sample_.read_fields(lower);
      if (!fields[0].text.empty() && has_only_common_names(std::span(fields).first(1)))
        return false;
    }
    return true;
  }

  /// Whether the row has the form "From,2027-01-04,To,2027-01-06" or "Source: vendor, version 2".
  bool has_keys_and_values(size_t index) const {
    const SampleRow& row = rows_[index];
    const std::string_view first_cell = sample_.read_fields(index)[0].text;
    // "Unnamed: 0" is the column name that pandas gives to an index.
    if (first_cell.find(": ") != std::string_view::npos) return !first_cell.starts_with("Unnamed");
    for (size_t column = 0; column < row.width; column += 2) {
      if (row.kinds[column] != CellKind::kText) return false;
    }
    return row.has_values() && row.width % 2 == 0;
  }

  const RowSample& sample_;
  std::span<const SampleRow> rows_;
  const CsvOptions& options_;
  std::span<const std::string_view> declared_names_;
  size_t table_width_;
  /// For each column, the rows of the table's width that fill it, minus those that do not.
  std::vector<int> fill_balances_;
  size_t key_index_ = 0;  // The first column that most rows fill.
};

}  // namespace

HeaderRange find_header(const RowSample& sample, const CsvOptions& options,
                        std::span<const std::string_view> declared_names) {
  return HeaderSearch(sample, options, declared_names).find_range();
}

}  // namespace alate
