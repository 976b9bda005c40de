#include "data/csv/reader.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <memory>

#include "data/arithmetic.h"
#include "data/csv/column.h"
#include "data/csv/footnotes.h"
#include "data/csv/header_rows.h"
#include "data/csv/total_rows.h"
#include "data/csv/type_inference.h"
#include "data/date_column.h"
#include "data/errors.h"
#include "data/lists.h"
#include "data/printer.h"
#include "data/unicode.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr size_t kBytesPerStep = size_t{64} << 10;
constexpr size_t kSampleSize = size_t{256} << 10;

enum StateSlot : uint8_t { kText, kProgress, kNames, kVectors };

enum class Phase : uint8_t {
  kSample,         // Scans the first kSampleSize bytes. A shorter file continues with kFill.
  kCountLines,     // Bounds the number of remaining rows.
  kFillAsSampled,  // Fills the columns with the sample's types, until a row contradicts them.
  kScan,           // After such a row, scans from the end of the sample.
  kFill,           // Fills the columns with the types of the whole file.
};

/// The start of the bytevector in kProgress. Two arrays of CsvColumn follow it: the current state,
/// and the state at the end of the sample.
struct Progress {
  CsvOptions options;
  CsvLayout layout;
  CsvCursor cursor;
  Phase phase = Phase::kSample;
  size_t row_count = 0;
  CsvCursor sample_end;
  size_t sample_row_count = 0;
  bool keeps_delimiter_rows = true;  ///< Until the types are known, so that `row_count` is a bound.
  size_t filled_row_count = 0;
  FootnoteFinder footnotes;
};

/// Ends the error for `reported`, so that it names all that its option would drop.
std::string list_other_labels(std::span<const TotalRow> totals, const TotalRow& reported) {
  constexpr size_t kMaxLabelCount = 20;
  std::vector<std::string> labels;
  for (const TotalRow& total : totals) {
    if (&total != &reported && labels.size() < kMaxLabelCount)
      labels.push_back(fmt::format("\"{:.60}\"", total.label));
  }
  if (labels.empty()) return "";
  if (labels.size() + 1 < totals.size())
    labels.push_back(fmt::format("and {} more", totals.size() - labels.size() - 1));
  return fmt::format("; the other such rows are {}", fmt::join(labels, ", "));
}

/// A view of the reader's state for the duration of one step.
class CsvReader {
 public:
  CsvReader(Heap& heap, VectorRef state)
      : heap_(heap),
        progress_(*reinterpret_cast<Progress*>(
            Heap::get_writable_elements(BytevectorRef(state.load_slot(kProgress))).data())),
        table_{.text = get_raw_bytes(state.load_slot(kText)).substr(0, progress_.layout.end_offset),
               .layout = progress_.layout,
               .columns = {reinterpret_cast<CsvColumn*>(&progress_ + 1),
                           progress_.layout.column_count},
               .names = VectorRef(state.load_slot(kNames))},
        sample_columns_(table_.columns.end(), table_.columns.size()),
        vectors_(state.load_slot(kVectors)) {}

  /// A column with an empty header cell has the name #f.
  void read_names() {
    if (!table_.layout.has_header) return;
    const std::vector<std::string> names = read_column_names(table_.text, table_.layout);
    boost::unordered_flat_set<Value> seen_names;
    for (size_t index = 0; index < names.size(); ++index) {
      if (find_invalid_utf8(names[index])) {
        table_.throw_cell_error(table_.layout.header, index,
                                CsvColumn().describe_conversion_failure({names[index]}));
      }
      const Value name = names[index].empty() ? kFalse : intern_symbol(names[index]);
      heap_.store_slot(table_.names, index, name);
      if (!name.is_false() && !seen_names.insert(name).second) {
        table_.throw_cell_error(table_.layout.header, index, "duplicate column name");
      }
    }
  }

  void declare_types(Value column_types) {
    size_t position = 0;
    for (const Value entry : ListElements(column_types)) {
      if (entry.is_pair()) {
        const Value type = get_cdr(entry).is_pair() ? get_car(get_cdr(entry)) : get_cdr(entry);
        table_.columns[find_column(get_car(entry))].type = parse_column_type(type);
      } else if (position < table_.columns.size()) {
        table_.columns[position++].type = parse_column_type(entry);
      } else {
        throw_error("there are more column types than the {} columns", table_.columns.size());
      }
    }
  }

  Value run_step() {
    switch (progress_.phase) {
      case Phase::kSample:
      case Phase::kScan:
        scan_next_rows();
        return kFalse;
      case Phase::kCountLines:
      case Phase::kFillAsSampled:
        return try_sampled_types() ? kFalse : list_columns();
      default:
        return fill_next_rows() ? kFalse : list_columns();
    }
  }

 private:
  void scan_next_rows() {
    if (!visit_next_rows([this](CsvCursor row) { observe_row(row); }))
      return start_filling(Phase::kFill);
    if (progress_.phase == Phase::kScan || progress_.cursor.offset < kSampleSize) return;
    progress_.sample_end = progress_.cursor;
    progress_.sample_row_count = progress_.row_count;
    std::ranges::copy(table_.columns, sample_columns_.begin());
    progress_.phase = Phase::kCountLines;
  }

  bool fill_next_rows() {
    return visit_next_rows([this](CsvCursor row) { fill_row(row); });
  }

  void count_next_lines() {
    const std::string_view block = table_.text.substr(progress_.cursor.offset, 8 * kBytesPerStep);
    for (size_t offset = block.find('\n'); offset < block.size();
         offset = block.find('\n', offset + 1)) {
      ++progress_.row_count;
    }
    heap_.charge_fuel(block.size() / 4);
    progress_.cursor.offset += block.size();
    if (progress_.cursor.offset < table_.text.size()) return;
    progress_.row_count += !table_.text.ends_with('\n');
    start_filling(Phase::kFillAsSampled);
  }

  bool are_sampled_types_valid() const {
    return std::ranges::equal(
        table_.columns, sample_columns_, [](const CsvColumn& column, const CsvColumn& sample) {
          // Filling does not classify strings, so the sample alone must prove that they are text.
          const bool is_unproven_text = sample.type == CsvColumnType::kInferred &&
                                        column.type == CsvColumnType::kString &&
                                        !sample.has_trait(kCellText | kCellIdentifier);
          return !is_unproven_text && !column.differs_from_sample(sample);
        });
  }

  /// Does one step. Returns false once every row is filled.
  bool try_sampled_types() {
    bool has_more_rows = true;
    bool is_valid = false;
    try {
      if (progress_.phase == Phase::kCountLines) {
        count_next_lines();
      } else {
        has_more_rows = fill_next_rows();
      }
      is_valid = are_sampled_types_valid();
    } catch (const SchemeError&) {
      is_valid = false;  // If the error is in the file and not in the types, it occurs again.
    }
    if (is_valid) return has_more_rows;
    std::ranges::copy(sample_columns_, table_.columns.begin());
    progress_.cursor = progress_.sample_end;
    progress_.row_count = progress_.sample_row_count;
    progress_.keeps_delimiter_rows = true;
    progress_.phase = Phase::kScan;
    return true;
  }

  size_t find_column(Value name) const {
    for (size_t index = 0; index < table_.columns.size(); ++index) {
      if (table_.get_name(index) == name) return index;
    }
    throw_error("row {}: no column is named {}; the header is {}", table_.layout.header.row_number,
                format_value(name, kBriefPrintOptions),
                format_value(heap_.make_list(table_.names.get_slots()), kBriefPrintOptions));
  }

  bool has_data_row() const {
    if (progress_.keeps_delimiter_rows) return fields_.size() > 1 || !is_blank_row(fields_);
    return !is_blank_row(fields_) && !has_only_dashes();
  }

  /// Whether fields_ is a rule, or a row of units without any, in a table of numbers and text.
  bool has_only_dashes() const {
    const auto is_dashes = [](const CsvField& field) {
      return field.text.find_first_not_of('-') == std::string::npos;
    };
    return std::ranges::all_of(fields_, is_dashes) &&
           std::ranges::any_of(fields_,
                               [](const CsvField& field) { return !field.text.empty(); }) &&
           std::ranges::any_of(table_.columns, &CsvColumn::is_numeric);
  }

  /// Calls `visit` with each data row of one step in fields_. Returns false after the last.
  bool visit_next_rows(auto visit) {
    CsvCursor row = progress_.cursor;
    const size_t start_offset = row.offset;
    CsvTokenizer tokenizer(table_.text, table_.layout.delimiter, row);
    for (; row.offset < start_offset + kBytesPerStep && tokenizer.read_row(fields_);
         row = tokenizer.get_cursor()) {
      progress_.cursor = tokenizer.get_cursor();
      if (has_data_row()) visit(row);
    }
    heap_.charge_fuel(2 * (row.offset - start_offset));
    return row.offset < table_.text.size();
  }

  void observe_row(CsvCursor row) {
    if (fields_.size() != table_.columns.size()) fit_row_to_header(row);
    for (size_t index = 0; index < table_.columns.size(); ++index) {
      table_.columns[index].observe_cell(fields_[index], row);
    }
    ++progress_.row_count;
  }

  /// Only trailing delimiters, on the row or on the header, may make the lengths differ.
  void fit_row_to_header(CsvCursor row) {
    const size_t end = is_blank_row(fields_) ? 0 : std::max(fields_.size(), table_.columns.size());
    for (size_t index = std::min(fields_.size(), table_.columns.size()); index < end; ++index) {
      const bool is_extra = index < fields_.size();
      if (is_extra ? fields_[index].text.empty() : table_.has_empty_header_cell(index)) {
        continue;
      }
      table_.throw_cell_error(
          row, index,
          fmt::format("expected {} fields as in row {}, but got {}{}{}{}", table_.columns.size(),
                      table_.layout.header.row_number, fields_.size(),
                      is_extra ? "; a value that contains the delimiter must be quoted" : "",
                      suggest_skip_option(row), table_.suggest_footer_option(row)));
    }
    fields_.resize(table_.columns.size());
  }

  /// The end of the message of an error at `row`, in case the rows above it are titles.
  std::string suggest_skip_option(CsvCursor row) const {
    if (progress_.row_count > 0) return "";
    return fmt::format("; if the table starts at this row, pass the option (skip-rows . {})",
                       count_csv_lines(table_.text.substr(0, row.offset)));
  }

  bool is_text_or_date_column(size_t index) const {
    const CsvColumn& column = table_.columns[index];
    if (column.type == CsvColumnType::kSkip) return column.has_trait(kCellText);
    return !column.is_numeric() ||
           equals_ignoring_case(get_symbol_name(table_.get_name(index)), "date");
  }

  void start_filling(Phase phase) {
    resolve_column_types(table_, progress_.options.decimal_separator);
    for (size_t index = 0; index < table_.columns.size(); ++index) {
      progress_.keeps_delimiter_rows &= !is_text_or_date_column(index);
      if (table_.columns[index].type == CsvColumnType::kSkip) continue;
      heap_.store_slot(vectors_, index, heap_.make_vector(progress_.row_count, Value{}));
    }
    progress_.cursor = table_.layout.first_data_row;
    progress_.filled_row_count = 0;
    progress_.footnotes = {};
    progress_.phase = phase;
  }

  void fill_row(CsvCursor row) {
    // The hardware prefetcher does not follow one slow stream per column.
    const size_t prefetched_row = std::min(progress_.filled_row_count + 16, progress_.row_count);
    if (progress_.filled_row_count == progress_.row_count) throw_error("more rows than line feeds");
    if (fields_.size() != table_.columns.size()) fit_row_to_header(row);
    if (progress_.footnotes.follows_gap(row) || repeats_header()) reject_second_header(row);
    progress_.footnotes.observe_row(fields_, row, progress_.cursor);
    for (size_t index = 0; index < table_.columns.size(); ++index) {
      CsvColumn& column = table_.columns[index];
      column.observe_presence(fields_[index]);
      if (column.type == CsvColumnType::kSkip) {
        const std::string_view text = fields_[index].text;
        column.has_summary_label |= !text.empty() && !is_ascii_digit(text.back()) &&
                                    classify_summary_label(text) != SummaryLabel::kNone;
        continue;
      }
      const Value value = column.convert_cell(heap_, fields_[index]);
      if (value == kAbsent) {
        table_.throw_cell_error(row, index, column.describe_conversion_failure(fields_[index]));
      }
      const Value vector = vectors_.load_slot(index);
      __builtin_prefetch(vector.get_address() + prefetched_row, 1);
      heap_.store_slot(vector, progress_.filled_row_count, value);
    }
    ++progress_.filled_row_count;
  }

  bool keeps_every_row() const {
    return table_.layout.is_literal || progress_.options.total_rows == TotalRowPolicy::kKeep;
  }

  bool repeats_header() const {
    if (!table_.layout.has_header || fields_.size() < 2) return false;
    return std::ranges::equal(
        fields_, table_.names.get_slots(), [](const CsvField& field, Value name) {
          const size_t offset = field.text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
          return field.text.substr(offset) == (name.is_false() ? "" : get_symbol_name(name));
        });
  }

  /// Throws if `row` repeats a name of the header in its column.
  void reject_second_header(CsvCursor row) const {
    if (!table_.layout.has_header || keeps_every_row()) return;
    for (size_t index = 0; index < fields_.size(); ++index) {
      const Value name = table_.names.load_slot(index);
      if (name.is_false() || get_symbol_name(name) != fields_[index].text) continue;
      table_.throw_cell_error(row, index,
                              fmt::format("this row may start a second table; pass the option "
                                          "(footer-rows . {}) to end the table "
                                          "above it, or (total-rows . keep) if it is data",
                                          table_.layout.footer_row_count +
                                              count_footer_rows(table_.text.substr(row.offset))));
    }
  }

  CsvCursor find_data_row(size_t row_index) {
    CsvTokenizer tokenizer(table_.text, table_.layout.delimiter, table_.layout.first_data_row);
    CsvCursor row = tokenizer.get_cursor();
    while (tokenizer.read_row(fields_) && !(has_data_row() && row_index-- == 0)) {
      row = tokenizer.get_cursor();
    }
    return row;
  }

  std::span<const Value> get_filled_cells(size_t index) const {
    return VectorRef(vectors_.load_slot(index)).get_slots().first(progress_.filled_row_count);
  }

  std::vector<Value> read_skipped_column(size_t index) {
    std::vector<Value> cells;
    CsvTokenizer tokenizer(table_.text, table_.layout.delimiter, table_.layout.first_data_row);
    while (tokenizer.read_row(fields_)) {
      if (has_data_row())
        cells.push_back(heap_.make_string(index < fields_.size() ? fields_[index].text : ""));
    }
    heap_.charge_fuel(table_.text.size());
    return cells;
  }

  void reject_footnote() const {
    if (progress_.options.footer_row_count == 0 || keeps_every_row()) return;
    const std::optional<CsvCursor> row =
        progress_.footnotes.find_footnote(table_.text, table_.layout);
    if (!row) return;
    table_.throw_cell_error(*row, 0,
                            fmt::format("this row may be a footnote{}; if it is data, pass the "
                                        "option (total-rows . keep)",
                                        table_.suggest_footer_option(*row)));
  }

  /// Returns the rows of totals to drop. Throws if the options do not say what to do with one.
  std::vector<TotalRow> select_dropped_rows() {
    const CsvOptions& options = progress_.options;
    if (options.total_rows == TotalRowPolicy::kKeep ||
        (table_.layout.is_literal && options.total_rows == TotalRowPolicy::kRaise)) {
      return {};
    }
    std::vector<std::span<const Value>> number_columns;
    std::vector<std::span<const Value>> text_columns;
    std::vector<size_t> number_indexes;
    std::deque<std::vector<Value>> skipped_labels;
    for (size_t index = 0; index < table_.columns.size(); ++index) {
      const CsvColumn& column = table_.columns[index];
      if (column.has_summary_label)
        text_columns.emplace_back(skipped_labels.emplace_back(read_skipped_column(index)));
      if (column.type == CsvColumnType::kSkip || column.type == CsvColumnType::kBoolean) continue;
      (column.is_numeric() ? number_columns : text_columns).push_back(get_filled_cells(index));
      if (column.is_numeric()) number_indexes.push_back(index);
    }
    std::vector<TotalRow> totals = find_total_rows(
        number_columns, text_columns, get_symbol_name(table_.get_name(table_.columns.size() - 1)));
    heap_.charge_fuel(progress_.filled_row_count * number_columns.size());
    const auto is_uncertain = [](const TotalRow& total) {
      return total.evidence != TotalEvidence::kCertain;
    };
    if (options.total_rows == TotalRowPolicy::kKeepSuspected) std::erase_if(totals, is_uncertain);
    if (totals.empty() || options.total_rows == TotalRowPolicy::kDropSuspected) return totals;
    // The error names the row that is the most likely to be data.
    const TotalRow& total = *std::ranges::min_element(totals, {}, &TotalRow::evidence);
    const bool is_suspected = total.evidence == TotalEvidence::kLabel;
    if (options.total_rows != TotalRowPolicy::kRaise && !is_suspected) return totals;
    const bool is_last = totals[0].row_index + 1 == progress_.filled_row_count;
    if (is_last && options.footer_row_count == 0) return {};
    const CsvCursor row = find_data_row(total.row_index);
    const bool is_mixed = is_uncertain(total) && !std::ranges::all_of(totals, is_uncertain);
    table_.throw_cell_error(
        row, number_indexes[total.column_index],
        fmt::format("the \"{:.60}\" row {} of other rows; pass the option (total-rows . {}) "
                    "or (total-rows . {}){}{}",
                    total.label, is_uncertain(total) ? "may be data or a summary" : "is a total",
                    is_suspected ? "drop-suspected" : "drop", is_mixed ? "keep-suspected" : "keep",
                    is_last ? table_.suggest_footer_option(row) : "",
                    list_other_labels(totals, total)));
  }

  void clear_missing_numbers() {
    for (const double marker : list_missing_numbers(table_.text, table_.layout)) {
      for (size_t index = 0; index < table_.columns.size(); ++index) {
        if (!table_.columns[index].is_numeric()) continue;
        const std::span<const Value> cells = get_filled_cells(index);
        for (size_t row = 0; row < cells.size(); ++row) {
          if (!cells[row].is_false() && convert_to_double(cells[row]) == marker)
            heap_.store_slot(vectors_.load_slot(index), row, kFalse);
        }
      }
    }
  }

  Value list_columns() {
    reject_footnote();
    clear_missing_numbers();
    const std::vector<TotalRow> dropped_rows = select_dropped_rows();
    const size_t row_count = progress_.filled_row_count - dropped_rows.size();
    ListBuilder builder(heap_);
    for (size_t index = 0; index < table_.columns.size(); ++index) {
      if (table_.columns[index].type == CsvColumnType::kSkip) continue;
      Value vector = vectors_.load_slot(index);
      const bool has_dates = table_.columns[index].type == CsvColumnType::kDate;
      if (has_dates || row_count < progress_.row_count) {
        std::vector<Value> cells(get_filled_cells(index).begin(), get_filled_cells(index).end());
        for (const TotalRow& total : dropped_rows) cells[total.row_index] = kAbsent;
        std::erase(cells, kAbsent);
        if (has_dates) {
          prefix_errors(fmt::format("column {}", get_symbol_name(table_.get_name(index))),
                        [&] { normalize_dates(heap_, cells, std::nullopt); });
        }
        vector = heap_.make_object(ObjectType::kVector, cells);
      }
      builder.append_element(heap_.make_pair(table_.get_name(index), vector));
    }
    return builder.finish_list();
  }

  Heap& heap_;
  Progress& progress_;
  const CsvTableView table_;
  std::span<CsvColumn> sample_columns_;
  VectorRef vectors_;
  std::vector<CsvField> fields_;
};

}  // namespace

VectorRef start_csv_read(Heap& heap, BytevectorRef text, Value column_types,
                         const CsvOptions& options) {
  std::vector<std::string_view> declared_names;
  for (const Value entry : ListElements(column_types)) {
    if (entry.is_pair() && is_symbol(get_car(entry)))
      declared_names.push_back(get_symbol_name(get_car(entry)));
  }
  const CsvLayout layout = detect_csv_layout(get_raw_bytes(text), options, declared_names);
  const size_t count = layout.column_count;
  const auto storage =
      heap.allocate_array<BytevectorRef>(sizeof(Progress) + 2 * count * sizeof(CsvColumn));
  auto* progress = new (Heap::get_writable_elements(storage).data())
      Progress{.options = options, .layout = layout, .cursor = layout.first_data_row};
  std::uninitialized_value_construct_n(reinterpret_cast<CsvColumn*>(progress + 1), 2 * count);
  const VectorRef state(heap.make_object(
      ObjectType::kVector,
      {text, storage, heap.make_vector(count, kFalse), heap.make_vector(count, kFalse)}));
  CsvReader reader(heap, state);
  reader.read_names();
  reader.declare_types(column_types);
  return state;
}

Value continue_csv_read(Heap& heap, VectorRef state) { return CsvReader(heap, state).run_step(); }

}  // namespace alate
