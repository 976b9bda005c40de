#pragma once

#include "data/csv/row_sample.h"

// The evidence that one row gives about being a header.

namespace alate {

/// How the cells of a row compare with the columns of numbers and dates below it. A label is a cell
/// of another type than its column, and a match is one of the same type.
struct RowComparison {
  bool has_labels() const { return number_label_count + date_label_count > 0; }
  bool has_matches() const { return number_match_count + date_match_count > 0; }

  size_t number_label_count = 0;
  size_t date_label_count = 0;
  size_t number_match_count = 0;
  size_t date_match_count = 0;
  size_t first_label_index = 0;
  bool has_missing_value = false;  ///< A marker such as NA, which may also be a name.
};

/// `profiles` are those of the rows below `row_index`.
RowComparison compare_with_columns(const RowSample& sample, size_t row_index,
                                   std::span<const ColumnProfile> profiles);

/// Whether the row at `row_index` has the types of the rows below it, or has only numbers.
bool is_data_row(const RowSample& sample, size_t row_index);

/// Whether two text cells of `fields` are equal.
bool has_repeated_names(std::span<const CsvField> fields);

/// Whether every non-empty one of `fields` is a usual English name of a text column. The word list
/// is incomplete, so the result may cause an error, but must not select a header.
bool has_only_common_names(std::span<const CsvField> fields);

}  // namespace alate
