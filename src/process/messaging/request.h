#pragma once

#include <any>
#include <exception>
#include <functional>
#include <optional>

#include "base/time.h"
#include "codec/message.h"
#include "process/messaging/signal.h"

namespace alate {

/// The outcome of a request. Whoever answers sets the fields that the waiting builtin reads.
struct Answer {
  /// A value for the process. The node collector traces it while it waits to be taken.
  MessagePtr message;
  /// Any C++ result. Node objects in it must be Pinned.
  std::any data;
  /// If set, await_request rethrows it in the builtin.
  std::exception_ptr error;
  bool has_timed_out = false;
  SignalFailure failure = SignalFailure::kNone;
  Value failed_node = kFalse;
};

/// Names one request of one process. Plain data that stays safe to use after the process exits.
struct RequestToken {
  Value pid;
  Value ref;

  /// Stores `answer` and wakes the process. Callable from any thread, also from inside `start`.
  /// Returns false if the request has ended: answered, timed out, restarted, or its process exited.
  bool complete(Answer answer = {}) const;
  bool is_pending() const;
};

/// Longer timeouts are reduced to this, so that a deadline in nanoseconds fits a fixnum.
inline constexpr Duration kMaxTimeout = std::chrono::years(50);

struct RequestOptions {
  std::optional<Duration> timeout;
  /// If true, migration abandons the request and the builtin starts it again at the destination.
  /// If false, migration waits until the builtin has taken the answer.
  bool is_restartable = false;
  /// If false, a request inside the procedure of a `box-update!` raises.
  bool is_allowed_in_update = false;
};

/// True if the running builtin is being re-executed for a request that it has already started.
bool has_started_request();
/// The two halves of await_request, for the running process.
RequestToken begin_request(const RequestOptions& options = {});
std::optional<Answer> take_answer();
/// Ends the running process's request without an answer.
void cancel_request();
/// Keeps `state` until the running process's request ends in any way, a kill included.
void set_request_state(std::shared_ptr<void> state);

/// Blocks a builtin until its request is answered. The first execution calls `start(token)`; this
/// and each re-execution return nothing until the answer is there:
///
///     auto answer = await_request([&](RequestToken token) { service.fetch(name, token); });
///     if (!answer) return call.suspend();
///
/// A process has one request at a time, and a builtin call may make only one: once the answer has
/// been returned, a further re-execution starts a new request.
template <typename Start>
std::optional<Answer> await_request(Start&& start, const RequestOptions& options = {}) {
  if (!has_started_request()) {
    try {
      start(begin_request(options));
    } catch (...) {
      cancel_request();
      throw;
    }
  }
  return take_answer();
}

}  // namespace alate
