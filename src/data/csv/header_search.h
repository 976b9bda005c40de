#pragma once

#include "data/csv/layout.h"
#include "data/csv/row_sample.h"

// The header is the first row that fills every column, apart from comments and `key:` rows. A row
// of labels below a blank row replaces it, unless a row between them may be data. Any other row
// that could be the header causes an error, unless the caller has named columns of only one.

namespace alate {

/// The indexes [begin, end) of the header's rows in a sample.
struct HeaderRange {
  size_t begin = 0;
  size_t end = 0;
};

/// `sample` has a row. Throws SchemeError, with the options that resolve it, if the header is
/// ambiguous or absent.
HeaderRange find_header(const RowSample& sample, const CsvOptions& options,
                        std::span<const std::string_view> declared_names);

}  // namespace alate
