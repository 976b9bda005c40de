#pragma once

#include "helper/protocol.h"

namespace alate {

/// A helper's side of kRunQuery, kReadParquet and kEncodeParquet. Throws HelperError.
void answer_sql_request(HelperOperation operation, ByteReader& request, HelperChannel& channel);

}  // namespace alate
