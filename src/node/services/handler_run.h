#pragma once

#include <memory>
#include <mutex>

#include "cluster/services/service_context.h"
#include "cluster/services/shard_round.h"
#include "process/scheduler.h"

namespace alate {

/// Completes the message of a write to a state.
inline constexpr std::string_view kStateSubject = "the state of a service";

/// A handler as datum: a pair of the procedure and its parameter bindings.
class StoredHandler final : public ServiceHandler,
                            public std::enable_shared_from_this<StoredHandler> {
 public:
  StoredHandler(std::string user, SharedBytes initial_state, SharedBytes handler)
      : user_(std::move(user)),
        initial_datum_(std::move(initial_state)),
        handler_datum_(std::move(handler)) {}

  void apply_round(std::shared_ptr<ShardRound> round, std::function<void()> on_done) override;

 private:
  friend class HandlerRun;

  /// Thread-safe. Only the first call that succeeds decodes the values.
  void decode_values();

  const std::string user_;
  const SharedBytes initial_datum_;
  const SharedBytes handler_datum_;
  std::mutex mutex_;
  Pinned initial_state_;
  Pinned handler_;
};

/// Applies the requests of one round in a process that may only compute. If the handler raises, or
/// exceeds its memory or time, that process ends, and another continues with the next request. So
/// a request that succeeds pays for no exception handler.
class HandlerRun : public std::enable_shared_from_this<HandlerRun> {
 public:
  HandlerRun(std::shared_ptr<StoredHandler> handler, std::shared_ptr<ShardRound> round,
             std::function<void()> on_done)
      : handler_(std::move(handler)), round_(std::move(round)), on_done_(std::move(on_done)) {}

  /// Needs the NodeLock.
  void start_run();

  // For the built-in procedures that its process calls.

  static HandlerRun& get_current() { return *static_cast<HandlerRun*>(get_current_attachment()); }
  /// Returns the handler's parameter bindings.
  Value prepare_handler();
  /// Returns the handler, the key, the state and the request as multiple values, or #f if no
  /// request remains.
  Value take_request(Heap& heap);
  /// Throws SchemeError, with no effect, if `reply` or `state` cannot be stored.
  void complete_request(Heap& heap, Value reply, Value state);

 private:
  void spawn_process();
  void handle_exit(ExitKind kind, Value value);
  void check_progress();
  /// Decodes the small states of the next requests into one segment, which is much cheaper than one
  /// for each.
  void decode_window(std::span<const ShardRound::Request> requests);
  Value decode_state(ByteView key);

  const std::shared_ptr<StoredHandler> handler_;
  const std::shared_ptr<ShardRound> round_;

  // These need the NodeLock.
  std::function<void()> on_done_;
  Value pid_ = kFalse;
  TimerId timer_;
  size_t checked_count_ = 0;  // ShardRound::get_completed_count() at the last check.
  int stalled_check_count_ = 0;

  std::atomic<size_t> overdue_index_ = SIZE_MAX;  // Of a request whose process was killed for it.

  // These belong to the process.
  size_t window_start_ = 0;     // The index of the request of the first of `window_`.
  std::vector<Pinned> window_;  // kAbsent for a state that is decoded when its request is taken.
  Pinned state_;                // That of the current request.
  bool is_new_key_ = false;
  Bytes state_bytes_;
};

}  // namespace alate
