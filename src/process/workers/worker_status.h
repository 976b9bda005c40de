#pragma once

#include <atomic>

#include "process/workers/parker.h"

namespace alate {

class MemoryShare;

/// The part of a worker that other threads use.
///
/// The workers of one run queue form a list: its primary worker, then its spare workers. A worker
/// is *stalled* from when the watchdog finds it inside a long builtin or collection until its next
/// safepoint. The first in the list that is not stalled serves the queue, and later ones retire.
class alignas(64) WorkerStatus {
 public:
  enum class State : uint8_t { kRunning, kSearching, kParked, kPolling, kRetired, kStopped };

  explicit WorkerStatus(bool is_spare) : is_spare(is_spare) {}

  static bool is_sleeping(State state) {
    return state == State::kParked || state == State::kPolling || state == State::kRetired;
  }

  /// When the worker last served timers and the network. Instant::max() while it is idle.
  Instant get_last_service() const { return last_service_; }
  /// For the worker itself. Returns whether this ends a stall.
  bool record_service(Instant time) {
    const Instant previous = last_service_.exchange(time);
    return stalled_service_.load() == previous;
  }
  /// For the watchdog. Has no effect unless get_last_service is still `last_service`.
  void mark_stalled(Instant last_service) { stalled_service_ = last_service; }
  bool is_stalled() const {
    // In this order, a true result implies that record_service will return true.
    const Instant stalled_service = stalled_service_;
    return stalled_service == last_service_.load();
  }

  const bool is_spare;
  std::atomic<State> state = State::kStopped;
  std::atomic<bool> is_safepoint_requested = false;
  std::atomic<bool> is_trim_requested = false;  ///< See WorkerPool::request_arena_trim.
  std::atomic<WorkerStatus*> next_spare = nullptr;
  /// That of the account that the worker is charging. Other threads may only compare it.
  alignas(64) std::atomic<const MemoryShare*> share = nullptr;
  std::atomic<bool> is_watched = false;  ///< See Watchdog.
  /// It runs or awaits the node's protocols, so a spare worker would only wait for the same lock.
  std::atomic<bool> is_serving_network = false;
  std::atomic<Duration> stall_cpu_time{};  ///< Written by the watchdog during a stall.
  Parker parker;

 private:
  std::atomic<Instant> last_service_ = Instant::max();
  std::atomic<Instant> stalled_service_ = Instant::min();
};

}  // namespace alate
