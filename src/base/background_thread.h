#pragma once

#include <functional>

// A thread that may block indefinitely cannot be joined, so it may outlive the node. It uses only
// what it owns and what is never destroyed, except inside a function from `bind_to_node`.

namespace alate {

/// Runs `function` on a new thread that nobody joins, with all signals blocked and not in the idle
/// scheduling class of its creator. `name` has at most 15 bytes. Throws std::system_error.
void start_background_thread(const char* name, std::function<void()> function);

/// Returns a function that calls `callback`, unless `cancel_node_callbacks` has been called since
/// this call.
std::function<void()> bind_to_node(std::function<void()> callback);

/// Waits for the bound callbacks that are running, and disables all that have been bound so far.
/// The caller holds no lock that one of them takes.
void cancel_node_callbacks();

}  // namespace alate
