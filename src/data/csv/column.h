#pragma once

#include <algorithm>
#include <span>

#include "data/csv/cell_syntax.h"
#include "data/csv/tokenizer.h"
#include "heap/heap.h"

namespace alate {

enum class CsvColumnType : uint8_t {
  kInferred,
  kNumber,  ///< Becomes kInteger or kFloat.
  kInteger,
  kFloat,
  kExact,
  kString,
  kSymbol,
  kBoolean,
  kDate,  ///< Read as strings, and normalized once the whole column is known.
  kSkip,
};

/// Throws a type error unless `name` is the symbol of a type.
CsvColumnType parse_column_type(Value name);

/// What the first pass learns about one column. It is trivially copyable, so it can be stored in a
/// bytevector between steps.
struct CsvColumn {
  /// Once this many cells are text, and they outnumber the numbers so far, the column is text.
  static constexpr size_t kDecisiveTextCount = 16;

  CsvColumnType type = CsvColumnType::kInferred;
  char decimal_separator = '.';
  bool has_values = false;
  bool has_unquoted_value = false;
  bool has_unquoted_number = false;
  bool has_needless_quotes = false;    ///< Around a number without a comma.
  bool has_summary_label = false;      ///< Set only in a skipped column.
  bool has_non_finite_number = false;  ///< Such as inf, but not the ticker INF.
  bool has_lowercase_text = false;
  bool has_ambiguous_marker = false;  ///< A missing-value marker that may be text, such as NA or -.
  uint32_t traits = 0;
  size_t text_count = 0;
  size_t number_count = 0;
  /// For each CellTrait up to kCellMayBeTicks, the first row that has it.
  CsvCursor first_rows[std::bit_width(uint32_t{kCellMayBeTicks})];

  bool has_trait(uint32_t mask) const { return (traits & mask) != 0; }
  bool is_numeric() const {
    return type >= CsvColumnType::kNumber && type <= CsvColumnType::kExact;
  }
  bool is_decisively_text() const {
    return text_count >= kDecisiveTextCount && text_count > number_count;
  }
  CsvCursor get_first_row(CellTrait trait) const {
    return first_rows[std::countr_zero(uint32_t{trait})];
  }

  void observe_presence(const CsvField& field) {
    if (has_unquoted_value || field.text.empty()) return;
    has_values = true;
    has_unquoted_value = !field.is_quoted;
  }
  void observe_cell(const CsvField& field, CsvCursor row) {
    observe_presence(field);
    if (type == CsvColumnType::kInferred || type == CsvColumnType::kSkip ? is_decisively_text()
                                                                         : !is_numeric())
      return;
    const uint32_t cell_traits = classify_cell(field.text);
    const auto is_lowercase = [](char byte) { return byte >= 'a' && byte <= 'z'; };
    if ((cell_traits & kCellText) != 0) {
      ++text_count;
      has_lowercase_text |= std::ranges::any_of(field.text, is_lowercase);
    } else if ((cell_traits & kCellNumber) != 0) {
      ++number_count;
      has_unquoted_number |= !field.is_quoted;
      has_needless_quotes |= field.is_quoted && (cell_traits & kCellHasComma) == 0;
    } else if (cell_traits == kCellFractional) {
      has_non_finite_number |= !field.is_quoted && std::ranges::any_of(field.text, is_lowercase);
    } else if (traits == 0) {
      has_ambiguous_marker |= may_be_text(field.text);
    }
    if ((cell_traits & ~traits) != 0) record_traits(cell_traits & ~traits, row);
  }
  void record_traits(uint32_t new_traits, CsvCursor row);

  /// Whether the cells seen since the state `sample` could change how any column is inferred.
  bool differs_from_sample(const CsvColumn& sample) const;

  /// Whether the cells are all numbers or missing, and lose nothing as numbers.
  bool looks_numeric(char delimiter) const;

  /// Whether the column is mostly numbers, so that its cells of text may be mistakes.
  bool has_stray_text() const;

  /// Converts a cell to the resolved `type`. A missing value becomes #f, or "" in a string column.
  /// Returns kAbsent if the cell does not have that type, or is not UTF-8. A numeric column
  /// also adds the cell to its `traits`.
  Value convert_cell(Heap& heap, const CsvField& field);

  /// Explains why convert_cell returned kAbsent.
  std::string describe_conversion_failure(const CsvField& field) const;
};

}  // namespace alate
