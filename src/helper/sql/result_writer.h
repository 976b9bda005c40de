#pragma once

#include "helper/sql/database.h"

namespace alate {

/// Appends `result` as a table. For a column of an unsupported type, it throws a HelperError that
/// ends with `advice`.
void write_query_result(const QueryResult& result, HelperChannel& channel, std::string_view advice);

}  // namespace alate
