#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "base/adaptive_mutex.h"
#include "cluster/channel/endpoint.h"
#include "cluster/channel/packet_backlog.h"
#include "net/transport.h"
#include "process/workers/event_poller.h"

namespace alate {

class Joiner;

/// Drives the endpoint from the transport and the clock, on the scheduler's threads, and owns the
/// lock behind NodeLock. Thread-safe.
///
/// One poll applies packets for a bounded time. The others wait in a backlog, but their heartbeats
/// are applied on arrival, so a node that is behind with its work is not reported as down.
class EventLoop final : public EventPoller, private TransportHandler, private PacketSink {
 public:
  explicit EventLoop(std::unique_ptr<Transport> transport);

  /// Before the first poll. `joiner` receives the results of address resolution.
  void set_joiner(Joiner& joiner) { joiner_ = &joiner; }
  Transport& get_transport() { return *transport_; }
  /// The result needs the lock.
  Endpoint& get_endpoint() { return endpoint_; }

  /// NodeLock without its clock read, for the message path. Recursive.
  void lock() {
    if (lock_depth_++ == 0) mutex_.lock();
  }
  void unlock() {
    if (--lock_depth_ == 0) publish_and_unlock();
  }

  void poll_events(Duration timeout) override;
  void interrupt_poll() override { transport_->interrupt_poll(); }
  void flush_output() override;

 private:
  void publish_and_unlock();
  bool has_packet_time();
  void apply_backlog();

  void handle_frames(std::span<const ReceivedFrame> frames) override;
  void handle_route_reset(RouterId router) override;
  void handle_node_exit(NodeId node) override;
  void handle_address_resolved(const std::string& address, NodeId node) override;
  void handle_address_error(const std::string& address, const std::string& reason,
                            bool is_permanent) override;
  void send_packet(NodeId destination, Lane lane, ByteView header, ByteView body) override;

  static inline thread_local constinit int lock_depth_ = 0;
  static inline thread_local constinit bool is_polling_ = false;

  std::unique_ptr<Transport> transport_;
  AdaptiveMutex mutex_;
  Endpoint endpoint_;
  Duration suspended_duration_;  // As of the last timeout.
  Joiner* joiner_ = nullptr;

  // Only for the thread that polls.
  PacketBacklog backlog_;  // An empty packet stands for the exit of its source.
  std::optional<Instant> packet_deadline_;

  // The endpoint's state as of the last unlock, so that an idle check takes no lock.
  std::atomic<bool> needs_flush_ = false;
  std::atomic<Instant> deadline_ = Instant();
  /// When the blocked poll returns at the latest. In the past while no poll blocks.
  std::atomic<Instant> wake_time_ = Instant();
};

}  // namespace alate
