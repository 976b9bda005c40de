#pragma once

#include <functional>
#include <memory>
#include <string>

#include "net/ring_stream.h"
#include "net/routed_frame.h"

namespace alate {

class Reactor;

struct CloseReason {
  std::string message;
  bool is_permanent = false;  ///< The secret or the wire version differs.
};

/// Carries frames over a Stream. The normal lane overtakes the bulk lane between frames.
/// Its Reactor owns it, and destroys it after `on_close` returns.
class Connection {
 public:
  Connection(Reactor& reactor, std::unique_ptr<Stream> stream);

  /// Both are called only from Reactor::dispatch_events(), so no method here re-enters its
  /// caller.
  std::function<void(const RoutedFrame&)> on_frame;
  std::function<void(const CloseReason&)> on_close;
  /// Whether the peer is one of this router's own nodes.
  bool is_attached_node = false;

  /// Queues `frame` until the loop's next flush. Drops it if the lane's queue is full.
  void send_frame(const RoutedFrame& frame);

  /// Discards further input and output, and schedules `on_close`. Later calls do nothing.
  void close(CloseReason reason);

  /// Closes the connection but not its stream. Only for the `on_frame` call of the first frame.
  ReleasedStream release_stream();

  bool is_closed() const { return is_closed_; }
  bool has_unsent_output() const { return !is_closed_ && (has_queued_frames() || awaits_socket_); }

  /// Whether the output should not wait for the next batch.
  bool has_urgent_output() const { return has_urgent_output_; }

  /// Null unless the stream is a RingStream.
  RingStream* get_ring() const { return ring_; }

 private:
  friend class Reactor;

  bool has_queued_frames() const { return !normal_output_.is_empty() || !bulk_output_.is_empty(); }
  template <typename Operation>
  void close_on_error(const Operation& operation);
  void schedule_flush();
  void handle_socket_event();
  /// Returns whether the ring had input.
  bool poll_ring();
  void dispatch_input();
  void flush_output();
  void write_queued_frames();

  Reactor& reactor_;
  std::unique_ptr<Stream> stream_;
  RingStream* ring_;
  ByteQueue input_;
  ByteQueue normal_output_;
  ByteQueue bulk_output_;
  size_t bulk_frame_remainder_ = 0;  // Unwritten bytes of a partly written bulk frame.
  bool awaits_socket_ = false;
  bool has_urgent_output_ = true;
  bool is_flush_scheduled_ = false;
  bool is_polled_ = false;
  bool is_closed_ = false;
};

}  // namespace alate
