#pragma once

#include <optional>
#include <set>
#include <string>
#include <utility>

#include "builtins/processes/process_support.h"
#include "node/components/task_component.h"

// Shared by the builtins for tasks, datasets, jobs and process groups.

namespace alate {

/// Roughly what the protocol costs the caller of a task, and again its executor.
inline constexpr size_t kFuelPerTask = 2000;

/// Blocks the builtin on a protocol. `start` runs once, under the NodeLock, and gets the callback
/// that takes the Result. Nothing is returned while the builtin must suspend.
template <typename Result, typename Start>
std::optional<Result> await_result(const Start& start, const RequestOptions& options = {}) {
  std::optional<Answer> answer = await_request(
      [&](RequestToken token) {
        const NodeLock lock;
        start([token](const Result& result) { token.complete({.data = result}); });
      },
      options);
  if (!answer) return std::nullopt;
  return std::any_cast<Result>(std::move(answer->data));
}

SchemeError make_failure_error(const Failure& failure,
                               ErrorKind invalid_name_kind = ErrorKind::kDataset);

/// The written form of `name`. Throws unless `read` would give an equal value for it.
std::string format_datum_name(Value name);

/// The latest incarnation of `name`. Throws a node-down error if there is none.
NodeId resolve_node_name(NodeNameRef name);

/// Freezes what `procedure` captures, and encodes it with the parameter bindings. May throw
/// CollectionRequest.
Payload encode_task_procedure(CallContext& call, Value procedure, Value parameters);
/// Prepares the first process of a task from that encoding, and returns the procedure.
Value install_task_procedure(CallContext& call, const Payload& payload);

}  // namespace alate
