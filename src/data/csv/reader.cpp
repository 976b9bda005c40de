#include "data/csv/reader.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>
#include <memory>

#include "data/arithmetic.h"
#include "data/csv/column.h"
#include "data/equality.h"
#include "data/errors.h"
#include "data/lists.h"
#include "data/printer.h"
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
  CsvCursor last_filled_row;
  size_t filled_row_count = 0;
};

/// A view of the reader's state for the duration of one step.
class CsvReader {
 public:
  CsvReader(Heap& heap, VectorRef state)
      : heap_(heap),
        progress_(*reinterpret_cast<Progress*>(
            Heap::get_writable_elements(BytevectorRef(state.load_slot(kProgress))).data())),
        layout_(progress_.layout),
        columns_(reinterpret_cast<CsvColumn*>(&progress_ + 1), layout_.column_count),
        sample_columns_(columns_.data() + columns_.size(), columns_.size()),
        text_(get_raw_bytes(state.load_slot(kText)).substr(0, layout_.end_offset)),
        names_(state.load_slot(kNames)),
        vectors_(state.load_slot(kVectors)) {}

  /// A column with an empty header cell has the name #f.
  void read_names() {
    if (!layout_.has_header) return;
    load_row(layout_.header);
    CsvColumn converter{.type = CsvColumnType::kSymbol};
    boost::unordered_flat_set<Value> seen_names;
    for (size_t index = 0; index < columns_.size(); ++index) {
      const Value name = converter.convert_cell(heap_, fields_[index]);
      if (name == kAbsent) {
        throw_cell_error(layout_.header, index,
                         converter.describe_conversion_failure(fields_[index]));
      }
      heap_.store_slot(names_, index, name);
      if (!name.is_false() && !seen_names.insert(name).second) {
        throw_cell_error(layout_.header, index, "duplicate column name");
      }
    }
  }

  void declare_types(Value column_types) {
    size_t position = 0;
    for (const Value entry : ListElements(column_types)) {
      if (entry.is_pair()) {
        const Value type = get_cdr(entry).is_pair() ? get_car(get_cdr(entry)) : get_cdr(entry);
        columns_[find_column(get_car(entry))].type = parse_column_type(type);
      } else if (position < columns_.size()) {
        columns_[position++].type = parse_column_type(entry);
      } else {
        throw_error("there are more column types than the {} columns", columns_.size());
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
    std::ranges::copy(columns_, sample_columns_.begin());
    progress_.phase = Phase::kCountLines;
  }

  bool fill_next_rows() {
    return visit_next_rows([this](CsvCursor row) { fill_row(row); });
  }

  void count_next_lines() {
    const std::string_view block = text_.substr(progress_.cursor.offset, 8 * kBytesPerStep);
    for (size_t offset = block.find('\n'); offset < block.size();
         offset = block.find('\n', offset + 1)) {
      ++progress_.row_count;
    }
    heap_.charge_fuel(block.size() / 4);
    progress_.cursor.offset += block.size();
    if (progress_.cursor.offset < text_.size()) return;
    progress_.row_count += !text_.ends_with('\n');
    start_filling(Phase::kFillAsSampled);
  }

  bool are_sampled_types_valid() const {
    return std::ranges::equal(
        columns_, sample_columns_, [](const CsvColumn& column, const CsvColumn& sample) {
          // Filling does not classify strings, so the sample alone must prove that they are text.
          const bool is_unproven_text = sample.type == CsvColumnType::kInferred &&
                                        column.type == CsvColumnType::kString &&
                                        !sample.has_trait(kCellText | kCellZeroPadded);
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
    std::ranges::copy(sample_columns_, columns_.begin());
    progress_.cursor = progress_.sample_end;
    progress_.row_count = progress_.sample_row_count;
    progress_.phase = Phase::kScan;
    return true;
  }

  void load_row(CsvCursor row) { CsvTokenizer(text_, layout_.delimiter, row).read_row(fields_); }

  Value get_name(size_t index) const {
    const Value name = names_.load_slot(index);
    return name.is_false() ? intern_symbol(fmt::format("column-{}", index + 1)) : name;
  }

  size_t find_column(Value name) const {
    for (size_t index = 0; index < columns_.size(); ++index) {
      if (get_name(index) == name) return index;
    }
    throw_error("row {}: no column is named {}; the header is {}", layout_.header.row_number,
                format_value(name, kBriefPrintOptions),
                format_value(heap_.make_list(names_.get_slots()), kBriefPrintOptions));
  }

  [[noreturn]] void throw_cell_error(CsvCursor row, size_t index, std::string_view cause) const {
    const Value name = index < columns_.size() ? names_.load_slot(index) : kFalse;
    throw_error("row {}, column {}{}: {}", row.row_number, index + 1,
                name.is_false() ? "" : fmt::format(" ({})", get_symbol_name(name)), cause);
  }

  /// Calls `visit` with each non-blank row of one step in fields_. Returns false after the last.
  bool visit_next_rows(auto visit) {
    CsvCursor row = progress_.cursor;
    const size_t start_offset = row.offset;
    CsvTokenizer tokenizer(text_, layout_.delimiter, row);
    for (; row.offset < start_offset + kBytesPerStep && tokenizer.read_row(fields_);
         row = tokenizer.get_cursor()) {
      if (!is_blank_row(fields_)) visit(row);
      progress_.cursor = tokenizer.get_cursor();
    }
    heap_.charge_fuel(2 * (row.offset - start_offset));
    return row.offset < text_.size();
  }

  void observe_row(CsvCursor row) {
    if (fields_.size() != columns_.size()) fit_row_to_header(row);
    for (size_t index = 0; index < columns_.size(); ++index) {
      columns_[index].observe_cell(fields_[index], row);
    }
    ++progress_.row_count;
  }

  /// Only trailing delimiters, on the row or on the header, may make the lengths differ.
  void fit_row_to_header(CsvCursor row) {
    for (size_t index = std::min(fields_.size(), columns_.size());
         index < std::max(fields_.size(), columns_.size()); ++index) {
      const bool is_extra = index < fields_.size();
      if (is_extra ? fields_[index].text.empty()
                   : layout_.has_header && names_.load_slot(index).is_false()) {
        continue;
      }
      throw_cell_error(
          row, index,
          fmt::format("expected {} fields as in row {}, but got {}; {}", columns_.size(),
                      layout_.header.row_number, fields_.size(),
                      is_extra ? "a value that contains the delimiter must be quoted"
                               : "if this row is a footer, pass the option (footer-rows . 1)"));
    }
    fields_.resize(columns_.size());
  }

  /// Whether quotes around all the cells of a column mean that it is text. They mean nothing in a
  /// file that quotes every field.
  enum class QuoteRule : uint8_t { kNeverText, kTextIfNameIsQuoted, kAlwaysText };

  /// fields_ must hold the header.
  QuoteRule detect_quote_rule() const {
    if (std::ranges::any_of(columns_, &CsvColumn::has_unquoted_value))
      return QuoteRule::kTextIfNameIsQuoted;
    const auto is_bare = [](const CsvField& name) { return !name.is_quoted && !name.text.empty(); };
    if (std::ranges::none_of(fields_, is_bare)) return QuoteRule::kNeverText;
    const bool has_text = std::ranges::any_of(columns_, [](const CsvColumn& column) {
      return column.has_trait(kCellText | kCellZeroPadded);
    });
    return has_text ? QuoteRule::kTextIfNameIsQuoted : QuoteRule::kAlwaysText;
  }

  void infer_types() {
    load_row(layout_.header);
    const QuoteRule quote_rule = detect_quote_rule();
    for (size_t index = 0; index < columns_.size(); ++index) {
      CsvColumn& column = columns_[index];
      if (column.type != CsvColumnType::kInferred) continue;
      const bool is_quoted_text =
          !column.has_unquoted_value && !column.has_trait(kCellHasComma) &&
          (quote_rule == QuoteRule::kAlwaysText ||
           (quote_rule == QuoteRule::kTextIfNameIsQuoted && fields_[index].is_quoted));
      if (!column.has_values) {
        const bool is_padding = layout_.has_header && names_.load_slot(index).is_false();
        column.type = is_padding ? CsvColumnType::kSkip : CsvColumnType::kNumber;
      } else {
        const bool are_numbers_quoted = quote_rule != QuoteRule::kNeverText &&
                                        !column.has_unquoted_number &&
                                        !column.has_trait(kCellHasComma);
        if (column.has_stray_text() && !are_numbers_quoted) reject_stray_text(index);
        const bool is_numeric = column.looks_numeric(layout_.delimiter) && !is_quoted_text;
        column.type = is_numeric ? CsvColumnType::kNumber : CsvColumnType::kString;
      }
    }
  }

  [[noreturn]] void reject_stray_text(size_t index) {
    throw_cell_error(columns_[index].get_first_row(kCellText), index,
                     fmt::format("\"{:.60}\" is not a number, unlike {} other cells of the column; "
                                 "correct it, or pass the column type ({} . string)",
                                 load_first_cell(index, kCellText), columns_[index].number_count,
                                 format_value(get_name(index))));
  }

  std::string_view load_first_cell(size_t index, CellTrait trait) {
    load_row(columns_[index].get_first_row(trait));
    return fields_[index].text;
  }

  /// Decides by the column's own cells, then by the `file_traits` of all numeric columns, and then
  /// by the delimiter.
  char infer_decimal_separator(size_t index, uint32_t file_traits) {
    constexpr uint32_t kEvidence = kCellNeedsDecimalPoint | kCellNeedsDecimalComma;
    const CsvColumn& column = columns_[index];
    if ((column.traits & kEvidence) == kEvidence) {
      throw_cell_error(
          column.get_first_row(kCellNeedsDecimalComma), index,
          fmt::format("\"{}\" has a decimal comma, but \"{}\" in row {} has a decimal point",
                      load_first_cell(index, kCellNeedsDecimalComma),
                      load_first_cell(index, kCellNeedsDecimalPoint),
                      column.get_first_row(kCellNeedsDecimalPoint).row_number));
    }
    const uint32_t evidence =
        (column.has_trait(kEvidence) ? column.traits : file_traits) & kEvidence;
    if (evidence == kCellNeedsDecimalPoint) return '.';
    if (evidence == kCellNeedsDecimalComma) return ',';
    if (evidence == kEvidence || layout_.delimiter == ';')
      reject_ambiguity(index, kCellAmbiguousPoint);
    if (evidence == kEvidence || (layout_.delimiter != ';' && layout_.delimiter != ',')) {
      reject_ambiguity(index, kCellAmbiguousComma);
    }
    return layout_.delimiter == ';' ? ',' : '.';
  }

  void reject_ambiguity(size_t index, CellTrait trait) {
    if (!columns_[index].has_trait(trait)) return;
    throw_cell_error(
        columns_[index].get_first_row(trait), index,
        fmt::format("\"{}\" is ambiguous: it has either a decimal or a thousands separator; pass "
                    "the option (decimal . #\\.) or (decimal . #\\,)",
                    load_first_cell(index, trait)));
  }

  void start_filling(Phase phase) {
    infer_types();
    uint32_t file_traits = 0;
    for (const CsvColumn& column : columns_) file_traits |= column.is_numeric() ? column.traits : 0;
    for (size_t index = 0; index < columns_.size(); ++index) {
      CsvColumn& column = columns_[index];
      if (column.type == CsvColumnType::kSkip) continue;
      heap_.store_slot(vectors_, index, heap_.make_vector(progress_.row_count, Value{}));
      if (!column.is_numeric()) continue;
      const std::optional<char> separator = progress_.options.decimal_separator;
      column.decimal_separator =
          separator ? *separator : infer_decimal_separator(index, file_traits);
      if (column.type != CsvColumnType::kNumber) continue;
      const uint32_t fraction_traits =
          kCellFractional |
          (column.decimal_separator == '.' ? kCellAmbiguousPoint : kCellAmbiguousComma);
      column.type =
          column.has_trait(fraction_traits) ? CsvColumnType::kFloat : CsvColumnType::kInteger;
    }
    progress_.cursor = layout_.first_data_row;
    progress_.filled_row_count = 0;
    progress_.phase = phase;
  }

  void fill_row(CsvCursor row) {
    // The hardware prefetcher does not follow one slow stream per column.
    const size_t prefetched_row = std::min(progress_.filled_row_count + 16, progress_.row_count);
    if (progress_.filled_row_count == progress_.row_count) throw_error("more rows than line feeds");
    if (fields_.size() != columns_.size()) fit_row_to_header(row);
    for (size_t index = 0; index < columns_.size(); ++index) {
      CsvColumn& column = columns_[index];
      column.observe_presence(fields_[index]);
      if (column.type == CsvColumnType::kSkip) continue;
      const Value value = column.convert_cell(heap_, fields_[index]);
      if (value == kAbsent) {
        throw_cell_error(row, index, column.describe_conversion_failure(fields_[index]));
      }
      const Value vector = vectors_.load_slot(index);
      __builtin_prefetch(vector.get_address() + prefetched_row, 1);
      heap_.store_slot(vector, progress_.filled_row_count, value);
    }
    ++progress_.filled_row_count;
    progress_.last_filled_row = row;
  }

  /// A row of totals that is read as data would double every sum.
  void reject_total_row(CsvCursor row) {
    load_row(row);
    const auto label = std::ranges::find_if(
        fields_, [](const CsvField& field) { return is_total_label(field.text); });
    if (label == fields_.end() || progress_.options.footer_row_count) return;
    for (size_t index = 0; index < columns_.size(); ++index) {
      if (!columns_[index].is_numeric()) continue;
      const Value cell = load_slot(vectors_.load_slot(index), progress_.filled_row_count - 1);
      const double total = cell.is_false() ? 0 : convert_to_double(cell);
      constexpr double kTolerance = 1e-3;  // A spreadsheet sums the values before rounding them.
      if (std::abs(columns_[index].sum - 2 * total) < kTolerance * std::abs(total)) {
        throw_cell_error(
            row, index,
            fmt::format("the \"{}\" row is the sum of the rows above; pass the option "
                        "(footer-rows . 1) to drop it, or (footer-rows . 0) to keep it",
                        label->text));
      }
    }
  }

  Value list_columns() {
    const size_t row_count = progress_.filled_row_count;
    if (row_count > 0) reject_total_row(progress_.last_filled_row);
    ListBuilder builder(heap_);
    for (size_t index = 0; index < columns_.size(); ++index) {
      if (columns_[index].type == CsvColumnType::kSkip) continue;
      Value vector = vectors_.load_slot(index);
      if (row_count < progress_.row_count) {
        vector =
            heap_.make_object(ObjectType::kVector, VectorRef(vector).get_slots().first(row_count));
      }
      builder.append_element(heap_.make_pair(get_name(index), vector));
    }
    return builder.finish_list();
  }

  Heap& heap_;
  Progress& progress_;
  const CsvLayout& layout_;
  std::span<CsvColumn> columns_;
  std::span<CsvColumn> sample_columns_;
  std::string_view text_;
  VectorRef names_;
  VectorRef vectors_;
  std::vector<CsvField> fields_;
};

}  // namespace

VectorRef start_csv_read(Heap& heap, BytevectorRef text, Value column_types,
                         const CsvOptions& options) {
  const CsvLayout layout = detect_csv_layout(get_raw_bytes(text), options);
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
