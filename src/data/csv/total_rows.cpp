#include "data/csv/total_rows.h"

#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <functional>
#include <optional>

#include "data/arithmetic.h"
#include "data/csv/cell_syntax.h"
#include "data/dates.h"
#include "data/hashing.h"
#include "value/symbol.h"
#include "value/utf8.h"

namespace alate {
namespace {

using Columns = std::span<const std::span<const Value>>;

// Relative tolerances. A spreadsheet sums the values before it rounds them.
constexpr double kLabelledTolerance = 1e-3;
constexpr double kLabelledEndTolerance = 4e-2;
constexpr double kUnlabelledTolerance = 1e-9;
/// A subtotal of subtotals may span this many.
constexpr size_t kMaxSectionCount = 64;
/// Of the rows that are each tried as data, with one more pass.
constexpr size_t kMaxTrialCount = 16;

struct Sum {
  double value = 0;
  double magnitude = 0;
  size_t count = 0;

  Sum operator-(const Sum& prefix) const {
    return {value - prefix.value, magnitude, count - prefix.count};
  }
  bool is_close_to(double number, double tolerance) const {
    return std::abs(value - number) < tolerance * std::abs(number) + 1e-12 * magnitude;
  }
};
using Sums = std::vector<Sum>;  ///< By number column.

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

std::string get_cell_text(Value cell) {
  if (StringRef::matches(cell)) return encode_utf8(StringRef(cell));
  return std::string(is_symbol(cell) ? get_symbol_name(cell) : "");
}

bool is_empty_text(Value cell) {
  return StringRef::matches(cell) ? StringRef(cell).get_length() == 0 : cell.is_false();
}

TotalLabel classify_label(Value cell) {
  // Most cells are dates or tickers, which this rejects without encoding them.
  const auto may_be_in_label = [](char32_t left, char32_t right) {
    return (right | 0x20) == 'm' || ((left | 0x20) == 'a' && (right | 0x20) == 'l');
  };
  if (StringRef::matches(cell)) {
    const auto characters = StringRef(cell).get_elements();
    if (std::ranges::adjacent_find(characters, may_be_in_label) == characters.end())
      return TotalLabel::kNone;
  }
  return classify_total_label(get_cell_text(cell));
}

/// Whether `cell` is a string such as a date or a ticker: no lower-case letter, and under five
/// others.
bool is_code(Value cell) {
  if (!StringRef::matches(cell)) return false;
  size_t letter_count = 0;
  for (const char32_t character : StringRef(cell).get_elements()) {
    if (character >= 'a') return false;
    letter_count += character >= 'A';
  }
  return letter_count < 5;
}

SummaryLabel classify_summary_cell(Value cell) {
  return classify_summary_label(get_cell_text(cell));
}

/// Remembers `kClassify` for recent cells, because a column of categories repeats a few objects.
template <auto kClassify>
class CellCache {
 public:
  auto classify_cell(Value cell) {
    auto& [key, result] = entries_[fold_multiply(cell.get_bits()) % entries_.size()];
    if (std::exchange(key, cell) != cell) result = kClassify(cell);
    return result;
  }

 private:
  struct Entry {
    Value key = kAbsent;
    decltype(kClassify(Value{})) result{};
  };
  std::array<Entry, 64> entries_;
};

class TotalRowFinder {
 public:
  TotalRowFinder(Columns numbers, Columns texts, std::string_view last_column_name)
      : numbers_(numbers),
        texts_(texts),
        last_column_name_(last_column_name),
        labels_(numbers[0].size()) {
    for (const auto column : texts) {
      CellCache<classify_label> labels;
      for (size_t row = 0; row < column.size(); ++row)
        labels_[row] = std::max(labels_[row], labels.classify_cell(column[row]));
    }
    for (const auto column : texts.empty() ? numbers.first(1) : texts) {
      size_t row = 0;
      while (!is_last(row) && (is_labelled(row) || !is_empty_text(column[row]))) ++row;
      if (is_last(row)) keys_.push_back(column);
    }
  }

  /// How well the last labelled row agrees with the sum of the rows above it, apart from `totals`.
  enum class Confirmation : uint8_t { kNone, kRounded, kExact };
  Confirmation check_grand_total(std::span<const TotalRow> totals) const {
    size_t grand_total = labels_.size() - 1;
    while (grand_total > 0 && !is_labelled(grand_total)) --grand_total;
    const auto is_total = [&](size_t row) {
      return std::ranges::binary_search(totals, row, {}, &TotalRow::row_index);
    };
    if (!is_total(grand_total) ||
        (labels_[grand_total] < TotalLabel::kWord && !is_last(grand_total)))
      return Confirmation::kNone;
    Sums sums(numbers_.size());
    for (size_t row = 0; row < grand_total; ++row) {
      if (!is_total(row)) add_row(row, sums);
    }
    const auto agrees = [&](double tolerance) {
      return compare_row(grand_total, sums, Sums(sums.size()), tolerance).term_count >= 2;
    };
    return agrees(kUnlabelledTolerance) ? Confirmation::kExact
           : agrees(kLabelledTolerance) ? Confirmation::kRounded
                                        : Confirmation::kNone;
  }

  /// As find_trailing_totals. A name such as "Total Return Swap" can match a sum by chance, so it
  /// is data if the grand total includes it, and only suspected if one row is all the evidence.
  std::vector<TotalRow> find_confirmed_totals() const {
    std::vector<TotalRow> totals = find_trailing_totals([](size_t) { return false; });
    std::vector<size_t> names;
    for (const TotalRow& total : totals) {
      if (may_be_name(total.row_index)) names.push_back(total.row_index);
    }
    if (std::ranges::count(labels_, TotalLabel::kPhrase) == 0) return totals;
    Confirmation best = check_grand_total(totals);
    const auto try_as_data = [&](const std::function<bool(size_t)>& is_data) {
      if (best == Confirmation::kExact) return;
      std::vector<TotalRow> alternative = find_trailing_totals(is_data);
      if (const Confirmation confirmation = check_grand_total(alternative); confirmation > best) {
        best = confirmation;
        totals = std::move(alternative);
      }
    };
    try_as_data([&](size_t row) { return may_be_name(row) && !is_last(row); });
    for (const size_t name : std::span(names).first(std::min(names.size(), kMaxTrialCount)))
      try_as_data([name](size_t row) { return row == name; });
    const auto is_weak = [&](const TotalRow& total) {
      return may_be_name(total.row_index) && total.term_count < 2;
    };
    if (best == Confirmation::kNone &&
        std::ranges::count_if(totals, is_weak) == std::ssize(names)) {
      for (TotalRow& total : totals) {
        if (is_weak(total)) total.evidence = TotalEvidence::kLabel;
      }
    }
    return totals;
  }

  /// Totals that follow their rows: all rows so far, or those since an earlier total.
  std::vector<TotalRow> find_trailing_totals(const std::function<bool(size_t)>& is_data) const {
    std::vector<TotalRow> totals;
    Sums sums(numbers_.size());
    std::vector<Sums> section_starts{sums};
    size_t blank_count = 0;
    for (size_t row = 0; row < labels_.size(); ++row) {
      std::optional<TotalRow> total;
      const bool is_blank = has_blank_texts(row);
      blank_count += is_blank;
      size_t section = is_labelled(row) || is_blank || is_last(row) ? section_starts.size() : 0;
      if (section > 0 && is_data(row)) section = 0;
      for (; section > 0 && !total; --section)
        total = match_row(row, sums, section_starts[section - 1], is_last(row));
      if (!total && needs_no_sum(row)) total = TotalRow{row, 0, get_label(row)};
      if (!total) {
        add_row(row, sums);
        continue;
      }
      totals.push_back(std::move(*total));
      if (section_starts.size() == kMaxSectionCount)
        section_starts.erase(section_starts.begin() + 1);
      section_starts.push_back(sums);
    }
    // Where most such labels are names, such as "Total Return Swap", a few match by chance.
    const auto is_ambiguous = [&](const TotalRow& total) {
      return labels_[total.row_index] == TotalLabel::kPhrase && !is_last(total.row_index);
    };
    if (std::ranges::count(labels_, TotalLabel::kPhrase) > 2 * std::ssize(totals) &&
        check_grand_total(totals) != Confirmation::kExact)
      std::erase_if(totals, is_ambiguous);
    if (blank_count > 2 * totals.size()) {
      std::erase_if(totals, [&](const TotalRow& total) {
        return has_blank_texts(total.row_index) && !is_last(total.row_index);
      });
    }
    return totals;
  }

  /// Totals that precede their rows, starting with the first row.
  std::vector<TotalRow> find_leading_totals() const {
    std::vector<TotalRow> totals;
    if (!is_labelled(0) && (texts_.empty() || !get_label(0).empty())) return {};
    Sums sums(numbers_.size());
    Sums section_start = sums;
    for (size_t head = 0, row = 1; row < labels_.size(); ++row) {
      add_row(row, sums);
      if (!is_last(row) && !is_labelled(row + 1)) continue;
      std::optional<TotalRow> total = match_row(head, sums, section_start, is_last(row));
      if (!total) continue;
      totals.push_back(std::move(*total));
      section_start = sums;
      head = ++row;
    }
    return totals;
  }

  /// A compact pivot table puts each group's total, under the group's name, above its rows. Returns
  /// those, if such groups make up the rows before `end`.
  std::vector<TotalRow> find_group_headings(size_t end) const {
    std::vector<TotalRow> headings;
    Sums sums(numbers_.size());
    size_t head = 0;
    for (size_t row = 1; row < end; ++row) {
      add_row(row, sums);
      const Agreement agreement = compare_row(head, sums, Sums(sums.size()), kUnlabelledTolerance);
      if (agreement.match_count == 0 || agreement.mismatch_count > 0) continue;
      headings.push_back({head, agreement.first_column, get_label(head)});
      sums.assign(sums.size(), {});
      head = ++row;
    }
    return head == end && headings.size() > 1 && end > 2 * headings.size()
               ? headings
               : std::vector<TotalRow>();
  }

  /// Removes each of `leading` that may be a name, and that one of `trailing` has as a term.
  void remove_terms(std::vector<TotalRow>& leading, std::span<const TotalRow> trailing) const {
    if (leading.empty()) return;
    std::vector<bool> is_total(labels_.size());
    for (const TotalRow& total : trailing) is_total[total.row_index] = true;
    const std::vector<bool> is_term = mark_terms(is_total);
    std::erase_if(leading, [&](const TotalRow& total) {
      return may_be_name(total.row_index) && is_term[total.row_index];
    });
  }

  /// Whether `row` is the sum of exactly the rows of `parts`.
  bool is_sum_of(size_t row, std::span<const TotalRow> parts) const {
    Sums sums(numbers_.size());
    for (const TotalRow& part : parts) add_row(part.row_index, sums);
    return compare_row(row, sums, Sums(sums.size()), kLabelledTolerance).mismatch_count == 0;
  }

  /// Returns the rows other than `totals` that have the label of a total or another statistic, and
  /// no evidence of being data.
  std::vector<TotalRow> find_suspected_totals(std::span<const TotalRow> totals) const {
    std::vector<bool> is_total(labels_.size());
    for (const TotalRow& total : totals) is_total[total.row_index] = true;
    const std::vector<bool> is_term = mark_terms(is_total);
    std::vector<TotalRow> suspects;
    bool is_footer = true;
    for (size_t row = labels_.size(); row-- > 0;) {
      if (is_total[row]) continue;
      std::string label = is_term[row] ? "" : find_summary_label(row, is_footer);
      is_footer &= !label.empty();
      if (label.empty()) continue;
      suspects.push_back({row, 0, std::move(label),
                          is_footer ? TotalEvidence::kFooterLabel : TotalEvidence::kLabel});
    }
    std::ranges::reverse(suspects);
    const bool is_table_of_statistics =
        2 * suspects.size() > labels_.size() && suspects[1].row_index == 1;
    return is_table_of_statistics ? std::vector<TotalRow>() : suspects;
  }

 private:
  /// How the numbers of a row compare with sums.
  struct Agreement {
    size_t match_count = 0;
    size_t mismatch_count = 0;
    size_t first_column = 0;
    size_t term_count = 0;  ///< Of the longest sum that matches.
    bool is_distinctive = false;
  };

  bool is_last(size_t row) const { return row + 1 == labels_.size(); }
  bool is_labelled(size_t row) const { return labels_[row] != TotalLabel::kNone; }
  bool may_be_name(size_t row) const {
    return labels_[row] == TotalLabel::kPhrase && !lacks_key(row) &&
           !boost::algorithm::iends_with(get_label(row), "total");
  }
  bool has_blank_texts(size_t row) const {
    return !texts_.empty() &&
           std::ranges::all_of(texts_, [&](auto column) { return is_empty_text(column[row]); });
  }
  bool lacks_key(size_t row) const {
    return std::ranges::any_of(keys_, [&](auto column) {
      return is_empty_text(column[row]) || get_cell_text(column[row]).starts_with("--");
    });
  }

  void add_row(size_t row, Sums& sums) const {
    for (size_t index = 0; index < sums.size(); ++index) {
      const double number = get_number(numbers_[index][row]);
      Sum& sum = sums[index];
      if (std::isfinite(number))
        sum = {sum.value + number, sum.magnitude + std::abs(number), sum.count + 1};
    }
  }

  Agreement compare_row(size_t row, const Sums& end, const Sums& start, double tolerance) const {
    Agreement agreement;
    for (size_t index = 0; index < end.size(); ++index) {
      const double number = get_number(numbers_[index][row]);
      const Sum sum = end[index] - start[index];
      if (std::isnan(number) || sum.count == 0) continue;
      if (!sum.is_close_to(number, tolerance)) {
        ++agreement.mismatch_count;
        continue;
      }
      if (agreement.match_count++ == 0) agreement.first_column = index;
      agreement.term_count = std::max(agreement.term_count, sum.count);
      agreement.is_distinctive |= is_distinctive(number);
    }
    return agreement;
  }

  /// Marks the rows between two totals, if the second is exactly their sum. Those rows are data.
  std::vector<bool> mark_terms(const std::vector<bool>& is_total) const {
    std::vector<bool> is_term(is_total.size());
    for (size_t start = 0, end = 0; end < is_total.size(); ++end) {
      if (!is_total[end]) continue;
      Sums sums(numbers_.size());
      for (size_t row = start; row < end; ++row) add_row(row, sums);
      const bool is_sum =
          compare_row(end, sums, Sums(sums.size()), kUnlabelledTolerance).match_count > 0;
      for (; start <= end; ++start) is_term[start] = is_sum;
    }
    return is_term;
  }

  /// Returns the cell of `row` that names a statistic, or "" if there is none or the row is data.
  std::string find_summary_label(size_t row, bool is_footer) const {
    for (size_t index = 0; index < texts_.size(); ++index) {
      const Value cell = texts_[index][row];
      if (!is_footer && is_code(cell)) continue;
      const SummaryLabel label = summary_labels_.classify_cell(cell);
      if (is_footer && replaces_date(index, row)) return get_cell_text(cell);
      if (label == SummaryLabel::kNone) continue;
      const bool is_suffix = label == SummaryLabel::kSuffix;
      if (lacks_key(row) || (is_suffix && is_footer && index == 0) ||
          ((is_suffix || is_footer) && !has_identifier(row))) {
        return get_cell_text(cell);
      }
    }
    return "";
  }

  /// Whether the only text of `row` is a label, such as "Sharpe", in a column that starts with
  /// dates.
  bool replaces_date(size_t index, size_t row) const {
    const std::span<const Value> column = texts_[index];
    const std::string text = get_cell_text(column[row]);
    const auto is_filled = [row](auto other) { return !is_empty_text(other[row]); };
    return row > 1 && is_date(get_cell_text(column[0])) && is_date(get_cell_text(column[1])) &&
           !is_date(text) && (classify_cell(text) & kCellText) != 0 &&
           std::ranges::count_if(texts_, is_filled) == 1;
  }

  /// Whether `row` has a text that is neither a summary label nor the group name of its neighbour.
  bool has_identifier(size_t row) const {
    return std::ranges::any_of(texts_, [&](auto column) {
      const std::string text = get_cell_text(column[row]);
      return !text.empty() && !text.starts_with('-') &&
             text != get_cell_text(column[row == 0 ? 1 : row - 1]) &&
             classify_summary_label(text) == SummaryLabel::kNone;
    });
  }

  /// Whether `row` is a total whatever its numbers, which may be means or include hidden rows.
  bool needs_no_sum(size_t row) const {
    if (labels_[row] != TotalLabel::kWord) return labels_[row] == TotalLabel::kCertain;
    return lacks_key(row) || (is_last(row) && get_label(row) == last_column_name_);
  }

  std::optional<TotalRow> match_row(size_t row, const Sums& end, const Sums& start,
                                    bool is_at_end) const {
    const bool is_weak = labels_[row] < TotalLabel::kWord;
    const double tolerance = !is_labelled(row)       ? kUnlabelledTolerance
                             : is_at_end && !is_weak ? kLabelledEndTolerance
                                                     : kLabelledTolerance;
    const Agreement agreement = compare_row(row, end, start, tolerance);
    if (agreement.match_count == 0 || (is_weak && !is_significant(row, agreement)))
      return std::nullopt;
    return TotalRow{row, agreement.first_column, get_label(row), TotalEvidence::kCertain,
                    agreement.term_count};
  }

  /// Whether `agreement` is no chance, as it is for a fund named "Total Bond" with a round
  /// quantity.
  bool is_significant(size_t row, const Agreement& agreement) const {
    const std::string label = get_label(row);
    if (is_labelled(row)) {
      const bool may_be_security =
          texts_.size() > 1 && !boost::algorithm::iends_with(label, "total");
      return lacks_key(row) || agreement.match_count > agreement.mismatch_count ||
             (agreement.term_count >= 2 && (agreement.is_distinctive || !may_be_security));
    }
    if (texts_.empty())
      return lacks_key(row) && agreement.term_count >= 3 && agreement.mismatch_count == 0 &&
             agreement.is_distinctive;
    return label.empty() ? agreement.term_count >= 2
                         : agreement.term_count >= 3 && agreement.is_distinctive && !is_date(label);
  }

  /// Returns the cell that labels `row`, or else all of its text.
  std::string get_label(size_t row) const {
    std::string text;
    for (const auto column : texts_) {
      if (is_labelled(row) && classify_label(column[row]) == labels_[row])
        return get_cell_text(column[row]);
      text += get_cell_text(column[row]);
    }
    return text;
  }

  Columns numbers_;
  Columns texts_;
  std::string_view last_column_name_;
  std::vector<TotalLabel> labels_;            ///< The strongest of each row.
  std::vector<std::span<const Value>> keys_;  ///< The columns that every ordinary row fills.
  mutable CellCache<classify_summary_cell> summary_labels_;
};

}  // namespace

std::vector<TotalRow> find_total_rows(Columns number_columns, Columns text_columns,
                                      std::string_view last_column_name) {
  if (number_columns.empty() || number_columns[0].size() < 2) return {};
  const TotalRowFinder finder(number_columns, text_columns, last_column_name);
  std::vector<TotalRow> trailing = finder.find_confirmed_totals();
  std::vector<TotalRow> leading = finder.find_leading_totals();
  if (!leading.empty() && finder.check_grand_total(trailing) != TotalRowFinder::Confirmation::kNone)
    leading.clear();
  finder.remove_terms(leading, trailing);
  if (leading.empty() && trailing.size() == 1) {
    leading = finder.find_group_headings(trailing[0].row_index);
    if (!finder.is_sum_of(trailing[0].row_index, leading)) leading.clear();
  }
  std::vector<TotalRow> totals;
  std::ranges::set_union(leading, trailing, std::back_inserter(totals), {}, &TotalRow::row_index,
                         &TotalRow::row_index);
  std::ranges::move(finder.find_suspected_totals(totals), std::back_inserter(totals));
  std::ranges::sort(totals, {}, &TotalRow::row_index);
  return totals;
}

}  // namespace alate
