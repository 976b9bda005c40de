#pragma once

#include <functional>

#include "cluster/failure.h"

// With `--nodes N` the client holds the catalog, and its work on the servers outlasts its sleep.

namespace alate {

/// Whether this node is a server whose catalog is in a client.
bool is_catalog_in_client();

/// If that client's absence may have caused `failure`, which may be null, returns true and calls
/// `retry` once the client has returned or is abandoned. Needs the NodeLock.
bool try_await_catalog_client(const Failure* failure, const std::function<void()>& retry);

}  // namespace alate
