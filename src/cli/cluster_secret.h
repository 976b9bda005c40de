#pragma once

#include <string>

#include "base/bytes.h"

namespace alate {

/// Reads the cluster secret from `path`; if that is empty, from $ALATE_SECRET_FILE; and otherwise
/// from the per-user file, which is generated on first use. Throws a std::exception that names the
/// file if it is unreadable or too short.
Bytes load_cluster_secret(const std::string& path);

}  // namespace alate
