#pragma once

#include <atomic>
#include <mutex>

#include "base/adaptive_mutex.h"
#include "net/reactor.h"
#include "net/transport.h"

namespace alate {

/// The part of a Transport that does not depend on where the router runs: locking, the event
/// loop, and the conversion between calls and routed frames.
class ReactorTransport : public Transport {
 public:
  NodeId get_node_id() const final { return node_id_; }
  const std::string& get_address() const final { return address_; }
  void set_node_address(NodeId node, const std::string& address) final;
  void resolve_address(const std::string& address) final;
  void send_frame(NodeId destination, TransportLane lane, ByteView payload, ByteView payload_suffix,
                  bool is_deferrable) final;
  void flush_frames() final;
  void flush_frames_synchronously() final;
  bool poll(Duration timeout, TransportHandler& handler) final;
  std::optional<Instant> peek_frames(const std::function<void(const ReceivedFrame&)>& visit) final;
  void interrupt_poll() final { reactor_.interrupt_wait(); }

 protected:
  ReactorTransport(NodeId node_id, std::string address)
      : node_id_(node_id), address_(std::move(address)) {}

  /// Called with the lock held.
  virtual void send_to_router(const RoutedFrame& frame) = 0;

  /// Queues `frame` for the handler of poll(). Needs the lock.
  void receive_from_router(const RoutedFrame& frame);

  /// Runs the loop briefly, until queued output is sent. For the destructor of a subclass.
  void drain_output();

  Reactor& get_reactor() { return reactor_; }

 private:
  void submit_frame(const RoutedFrame& frame);
  /// Needs the lock.
  void transmit_submitted_frames();
  /// Frees the capacity that a burst has left in empty queues. Only for poll(), with the lock held.
  void release_unused_buffers();

  const NodeId node_id_;
  const std::string address_;
  std::atomic<bool> has_unflushed_frames_ = false;
  ByteQueue reported_frames_;  // Owned by the thread in poll().

  // A sender holds the node's lock, so it must not wait for encryption or a system call.
  AdaptiveMutex submission_mutex_;
  ByteQueue submitted_frames_;

  // Guards the members below and those of the subclass. Whoever releases it must then transmit the
  // frames that were submitted meanwhile.
  AdaptiveMutex mutex_;
  ByteQueue transmitted_frames_;
  Reactor reactor_;
  ByteQueue received_frames_;
  size_t peeked_size_ = 0;  // Of `received_frames_`.
  Instant last_poll_time_;
  Instant next_batch_time_;
  Instant next_release_time_;
  bool is_waiting_ = false;
};

}  // namespace alate
