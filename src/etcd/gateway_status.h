#pragma once

#include <optional>

#include "etcd/store_directory.h"

namespace alate {

/// Asks the supervisor of `directory`. Returns nothing if none runs, or it does not answer in 0.5
/// s.
std::optional<CatalogStatus> fetch_gateway_status(const StoreDirectory& directory);

}  // namespace alate
