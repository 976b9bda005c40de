#pragma once

#include <functional>

#include "cluster/failure.h"

// Operations on the catalog that wait for a client's sleep to end. With `--nodes N` the client
// holds the catalog, and its work on the servers outlasts its sleep.

namespace alate {

/// Whether this node is a server whose catalog is in a client.
bool is_catalog_in_client();

/// If that client's absence may have caused `failure`, which may be null, returns true and calls
/// `retry` once the client has returned or is abandoned. Needs the NodeLock.
bool try_await_catalog_client(const Failure* failure, const std::function<void()>& retry);

/// An operation has succeeded. Shortly afterwards, and until this client next sleeps,
/// has_catalog_recovered() is true. Both need the NodeLock.
void record_catalog_success();
bool has_catalog_recovered();

/// Calls `start` at once, unless this client has woken and its network has not returned. A change
/// that began then would end with an unknown outcome. Needs the NodeLock.
void call_when_connected(const std::function<void()>& start);

}  // namespace alate
