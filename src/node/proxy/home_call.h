#pragma once

#include "cluster/proxy/proxy_service.h"
#include "objects/bound_object.h"
#include "process/scheduler.h"
#include "vm/call_context.h"

// Calls a thunk at the home of a node-bound object, as one proxy request. Unlike a remote spawn, it
// waits for a sleeping client, and changes neither the caller's seeds and lineage nor its task.

namespace alate {

/// Returns the result of `thunk`, or kSignal. A migration repeats the call if `is_idempotent`, and
/// otherwise waits for it. Every node-down error has the outcome `unknown`.
Value call_at_home(CallContext& call, BoundObject& proxy, Value thunk, bool is_idempotent = true);

struct HomeCall {
  BoundObject* proxy;
  Value start;  ///< A list of a procedure, the parameter bindings and the arguments.
};

/// Begins one request for all of `calls`, which is not empty, and returns its ref. It is allowed in
/// a `box-update!`, whose other writers then wait for up to `timeout`.
Value begin_home_calls(Heap& heap, std::span<const HomeCall> calls, Duration timeout);
/// Returns nothing until that request has ended, and then the results of the calls that returned
/// before its timeout, in any order.
std::optional<std::vector<Value>> take_home_results(Heap& heap);

/// Returns what the caller gets from a process at the home: `value`, or an error if it was killed.
Value convert_exit_value(Heap& heap, ExitKind kind, Value value);

/// The home's half. `details` is at the OwnerId.
void start_home_call(ProxyService& service, const ProxyRequest& request, ByteReader& details);

}  // namespace alate
