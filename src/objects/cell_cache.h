#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "base/adaptive_mutex.h"
#include "base/time.h"
#include "objects/shared_cell.h"

namespace alate {

/// The latest state of a remote cell that this node has heard of. It is only a guess: a process
/// that uses it has the home confirm the version (process/speculation/speculation.h). It keeps no
/// content alive. Thread-safe.
class CellCache {
 public:
  /// The home has answered a read with `state`, whose content is read-only or kAbsent.
  void record_reply(CellState state);
  /// As record_reply, for a state that another node has seen and expects to last.
  void record_hint(CellState state);
  /// This node is about to write the cell, or cannot reach its home.
  void discard_content();
  void record_round_trip(Duration round_trip) {
    round_trip_.store(round_trip, std::memory_order_relaxed);
  }

  /// Returns nothing if the content is unknown, or has probably changed.
  std::optional<CellState> find_state();
  int64_t get_version() const { return version_.load(std::memory_order_relaxed); }
  Duration get_round_trip() const { return round_trip_.load(std::memory_order_relaxed); }

 private:
  /// Needs the lock.
  void store_state(CellState state, Instant now);

  AdaptiveMutex mutex_;
  std::atomic<int64_t> version_ = -1;
  std::atomic<Duration> round_trip_ = Duration(std::chrono::milliseconds(1));
  Value content_ = kAbsent;
  /// A pointer in `content_` is valid while NodeObject::get_current_mark has this value.
  uint32_t content_mark_ = 0;
  bool is_changing_ = false;
  Instant update_time_;
};

}  // namespace alate
