#pragma once

#include <optional>
#include <set>
#include <string>
#include <utility>
#include <variant>

#include "builtins/processes/process_support.h"
#include "builtins/tasks/catalog_retry.h"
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

template <typename Success>
const Failure* find_failure(const std::variant<Success, Failure>& result) {
  return std::get_if<Failure>(&result);
}

template <typename Result, typename Details>
const Failure* find_failure(const std::pair<Result, Details>& result) {
  return find_failure(result.first);
}

/// If `failure` may be due to the network of this client, which has just woken, calls `retry` after
/// a delay and returns true. Null is a success, which ends that wait. Needs the NodeLock.
bool try_schedule_retry(const Failure* failure, std::function<void()> retry);

/// As await_result(), for a query that changes nothing, and so can wait for a client's network.
template <typename Result, typename Start>
std::optional<Result> await_query_result(const Start& start) {
  const auto start_attempt = [&](auto on_done) {
    start([on_done](const Result& result) {
      const auto retry = [on_done] { on_done(std::nullopt); };
      const Failure* failure = find_failure(result);
      if (!try_schedule_retry(failure, retry) && !try_await_catalog_client(failure, retry))
        on_done(result);
    });
  };
  for (;;) {
    auto attempt = await_result<std::optional<Result>>(start_attempt, {.is_restartable = true});
    if (!attempt) return std::nullopt;
    if (*attempt) return std::move(*attempt);
  }
}

SchemeError make_failure_error(const Failure& failure,
                               ErrorKind invalid_name_kind = ErrorKind::kDataset);

/// The written form of `name`. Throws unless `read` would give an equal value for it.
std::string format_datum_name(Value name);

/// The latest incarnation of `name`. Throws a node-down error if there is none.
NodeId resolve_node_name(NodeNameRef name);

/// Freezes what `procedure` captures, and encodes it with the parameter bindings. May throw
/// CollectionRequest.
Payload encode_task_procedure(CallContext& call, Value procedure, Value parameters,
                              bool is_stored = false);
/// Prepares the first process of a task from that encoding, and returns the procedure.
Value install_task_procedure(CallContext& call, const Payload& payload);

}  // namespace alate
