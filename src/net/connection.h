#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "net/connection_window.h"
#include "net/ring_stream.h"
#include "net/routed_frame.h"

namespace alate {

class Reactor;

struct CloseReason {
  std::string message;
  bool is_permanent = false;  ///< The secret or the wire version differs.
};

/// Carries frames over a Stream. The priority lane overtakes the normal lane, and that the bulk
/// lane. Its Reactor owns it, and destroys it after `on_close` returns.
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

  /// From now on, a ConnectionWindow limits the output of the normal and the bulk lane.
  void enable_window() { window_.emplace(); }
  /// Needs enable_window().
  ConnectionWindow& get_window() { return *window_; }

  /// Closes the connection but not its stream. Only for the `on_frame` call of the first frame.
  ReleasedStream release_stream();

  bool is_closed() const { return is_closed_; }
  bool has_unsent_output() const { return !is_closed_ && (has_queued_frames() || awaits_socket_); }

  /// Whether the output should not wait for the next batch.
  bool has_urgent_output() const { return has_urgent_output_; }

  Stream& get_stream() { return *stream_; }
  /// Null unless the stream is a RingStream.
  RingStream* get_ring() const { return ring_; }

 private:
  friend class Reactor;

  struct LaneQueues {
    ByteQueue output;
    size_t fragmented_size = 0;  // What remains to be sent of a frame that is sent in fragments.
    ByteQueue fragments;         // Received.
  };

  LaneQueues& get_lane(TransportLane lane) {
    return lanes_[static_cast<size_t>(std::min(lane, TransportLane::kPriority))];
  }
  bool has_queued_frames() const;
  void release_unused_buffers();
  template <typename Operation>
  void close_on_error(const Operation& operation);
  void schedule_flush();
  void handle_socket_event();
  /// Returns whether the ring had input.
  bool poll_ring();
  void dispatch_input();
  void handle_frame(const RoutedFrame& frame);
  void flush_output();
  /// Returns false if the stream accepted less than was offered.
  bool write_queued_frames();
  /// Returns false if nothing may be written now.
  bool select_segment();
  void select_data_segment(TransportLane lane, size_t space, size_t preferred_size);

  Reactor& reactor_;
  std::unique_ptr<Stream> stream_;
  RingStream* ring_;
  ByteQueue input_;
  std::array<LaneQueues, 3> lanes_;  // Datagrams for an attached node use the priority lane.
  // The unwritten part of a segment, which nothing may interrupt: a header of this class's own, and
  // then the first bytes of one lane's output.
  ByteQueue segment_header_;
  TransportLane segment_lane_ = TransportLane::kNormal;
  size_t segment_size_ = 0;
  std::optional<ConnectionWindow> window_;
  bool awaits_socket_ = false;
  bool has_urgent_output_ = true;
  bool is_flush_scheduled_ = false;
  bool is_polled_ = false;
  bool is_closed_ = false;
};

}  // namespace alate
