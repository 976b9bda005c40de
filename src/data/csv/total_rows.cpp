#include "data/csv/total_rows.h"

#include <cmath>
#include <optional>

#include "data/arithmetic.h"
#include "data/csv/cell_syntax.h"
#include "data/dates.h"
#include "value/symbol.h"
#include "value/utf8.h"

namespace alate {
namespace {

using Columns = std::span<const std::span<const Value>>;

// Relative tolerances. A spreadsheet sums the values before it rounds them.
constexpr double kLabelledTolerance = 1e-3;
constexpr double kLabelledEndTolerance = 2e-2;
constexpr double kUnlabelledTolerance = 1e-9;

struct Sum {
  double value = 0;
  double magnitude = 0;

  void add_number(double number) {
    value += number;
    magnitude += std::abs(number);
  }
  bool is_close_to(double number, double tolerance) const {
    return std::abs(value - number) < tolerance * std::abs(number) + 1e-12 * magnitude;
  }
};

/// NaN for a missing value.
double get_number(Value cell) {
  if (cell.is_immediate_float()) return cell.get_immediate_float();
  return cell.is_false() ? NAN : convert_to_double(cell);
}

/// Whether `number` has four or more significant digits, so that it is no sum by chance.
bool is_distinctive(double number) {
  const double scaled = number * std::pow(10, 2 - std::floor(std::log10(std::abs(number))));
  return std::abs(scaled - std::round(scaled)) > 1e-6;
}

class TotalRowFinder {
 public:
  TotalRowFinder(Columns numbers, Columns texts)
      : numbers_(numbers), texts_(texts), row_count_(numbers[0].size()) {}

  /// Totals that follow their rows: all rows so far, or those since the previous total.
  std::vector<TotalRow> find_trailing_totals() const {
    std::vector<TotalRow> totals;
    std::vector<Sum> sums(numbers_.size());
    std::vector<Sum> section_sums;
    for (size_t row = 0; row < row_count_; ++row) {
      const bool is_last = row + 1 == row_count_;
      const size_t summed_count = row - totals.size();
      std::optional<TotalRow> total = match_row(row, sums, is_last, summed_count);
      if (!total) total = match_row(row, section_sums, is_last, 0);
      if (total) {
        totals.push_back(std::move(*total));
        section_sums.assign(numbers_.size(), {});
      } else {
        add_row(row, sums);
        add_row(row, section_sums);
      }
    }
    // Where most such labels are names, such as "Total Return Swap", a few match by chance.
    const bool ends_with_total = !totals.empty() && totals.back().row_index + 1 == row_count_;
    if (totals.size() > ends_with_total && count_labelled_rows() > 2 * totals.size()) {
      totals.erase(totals.begin(), totals.end() - ends_with_total);
    }
    return totals;
  }

  /// Totals that precede their rows, starting with the first row.
  std::vector<TotalRow> find_leading_totals() const {
    std::vector<TotalRow> totals;
    std::vector<Sum> sums(numbers_.size());
    if (!find_total_label(0) && !join_texts(0).empty()) return {};
    for (size_t head = 0, row = 1; row < row_count_; ++row) {
      add_row(row, sums);
      const bool is_last = row + 1 == row_count_;
      if (!is_last && !find_total_label(row + 1)) continue;
      std::optional<TotalRow> total = match_row(head, sums, is_last, row - head);
      if (!total) continue;
      totals.push_back(std::move(*total));
      sums.assign(numbers_.size(), {});
      head = ++row;
    }
    return totals;
  }

 private:
  void add_row(size_t row, std::span<Sum> sums) const {
    for (size_t index = 0; index < sums.size(); ++index) {
      const double number = get_number(numbers_[index][row]);
      if (std::isfinite(number)) sums[index].add_number(number);
    }
  }

  std::optional<TotalRow> match_row(size_t row, std::span<const Sum> sums, bool is_at_end,
                                    size_t summed_count) const {
    for (size_t index = 0; index < sums.size(); ++index) {
      const double number = get_number(numbers_[index][row]);
      if (!sums[index].is_close_to(number,
                                   is_at_end ? kLabelledEndTolerance : kLabelledTolerance)) {
        continue;
      }
      if (auto label = find_total_label(row)) return TotalRow{row, index, std::move(*label)};
      if (!is_at_end || !sums[index].is_close_to(number, kUnlabelledTolerance)) continue;
      std::string text = join_texts(row);
      if (text.empty() ? summed_count >= 2
                       : summed_count >= 3 && is_distinctive(number) && !is_date(text)) {
        return TotalRow{row, index, std::move(text)};
      }
    }
    return std::nullopt;
  }

  static std::string get_cell_text(Value cell) {
    if (StringRef::matches(cell)) return encode_utf8(StringRef(cell));
    return std::string(is_symbol(cell) ? get_symbol_name(cell) : "");
  }

  std::string join_texts(size_t row) const {
    std::string text;
    for (const auto column : texts_) text += get_cell_text(column[row]);
    return text;
  }

  std::optional<std::string> find_total_label(size_t row) const {
    for (const auto column : texts_) {
      if (std::string text = get_cell_text(column[row]); is_total_label(text)) return text;
    }
    return std::nullopt;
  }

  size_t count_labelled_rows() const {
    size_t count = 0;
    for (size_t row = 0; row < row_count_; ++row) count += find_total_label(row).has_value();
    return count;
  }

  Columns numbers_;
  Columns texts_;
  size_t row_count_;
};

}  // namespace

std::vector<TotalRow> find_total_rows(Columns number_columns, Columns text_columns) {
  if (number_columns.empty() || text_columns.empty() || number_columns[0].empty()) return {};
  const TotalRowFinder finder(number_columns, text_columns);
  std::vector<TotalRow> totals = finder.find_leading_totals();
  return totals.empty() ? finder.find_trailing_totals() : totals;
}

}  // namespace alate
