#pragma once

#include <boost/container/deque.hpp>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace alate {

/// Limits the bytes that a connection has written, and its peer has not read, to what the path has
/// been measured to carry in 0.4 s. Heartbeats then wait no longer than that, whichever kernel,
/// switch or proxy has the queue. See journal/heartbeat-paths.md.
///
/// The writer puts a checkpoint after each quarter of the window, and the reader acknowledges it.
/// The window at most doubles in a round trip, and an idle connection keeps it.
class ConnectionWindow {
 public:
  /// How many bytes may be written now. If none, a checkpoint is needed or unanswered.
  size_t get_space() const;
  /// Writes of this size keep the checkpoints evenly spaced.
  size_t get_checkpoint_interval() const { return get_size() / 4; }
  /// Whether the writer would soon wait for a delayed acknowledgement.
  bool is_half_full() const { return get_space() < get_size() / 2; }
  bool needs_checkpoint() const { return unchecked_size_ >= get_checkpoint_interval(); }

  void record_write(size_t size) {
    unchecked_size_ += size;
    unacknowledged_size_ += size;
  }
  void record_checkpoint(Instant now);
  /// Throws DecodeError if no checkpoint is unanswered.
  void handle_acknowledgement(Instant now);

  /// For a connection that heartbeats can bypass. Until the path proves slow, the window then grows
  /// so fast that it costs a first transfer about one round trip.
  void assume_fast_path() { is_assumed_fast_ = true; }

 private:
  static constexpr size_t kInitialSize = 16 << 10;

  struct Checkpoint {
    Instant time;
    size_t covered_size;         // Since the previous checkpoint.
    size_t unacknowledged_size;  // When it was written.
    bool was_half_full;
  };

  size_t get_size() const;

  size_t measured_size_ = kInitialSize;
  size_t unacknowledged_size_ = 0;
  size_t unchecked_size_ = 0;
  bool is_assumed_fast_ = false;
  bool has_been_slow_ = false;
  Duration min_delay_ = Duration::max();
  boost::container::deque<Checkpoint> checkpoints_;
};

}  // namespace alate
