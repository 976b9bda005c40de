#pragma once

#include "data/csv/row_sample.h"

namespace alate {

/// Returns the sample of `text` from `cursor` on, with the delimiter that splits most of its rows
/// alike. Throws SchemeError if the file may be either one column or separated by spaces.
RowSample sample_with_detected_delimiter(std::string_view text, CsvCursor cursor);

}  // namespace alate
