#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "base/adaptive_mutex.h"
#include "cluster/channel/endpoint.h"
#include "cluster/channel/packet_backlog.h"
#include "net/batch_policy.h"
#include "net/transport.h"
#include "node/outboxes.h"
#include "process/messaging/inboxes.h"
#include "process/workers/event_poller.h"

namespace alate {

class Joiner;

/// Drives the endpoint from the transport and the clock, on the scheduler's threads, and owns the
/// lock behind NodeLock. Thread-safe.
///
/// One poll applies packets for a bounded time. The others wait in a backlog, but their heartbeats
/// are applied on arrival, so a node that is behind with its work is not reported as down. A
/// backlog gets at least half of the lock's time.
///
/// Workers hand over their work without the lock: signals through Outboxes, and anything else
/// through post_callback(). Received messages leave through Inboxes.
///
/// Invariants:
/// 1. Whatever was handed over before a call of lock() has been applied when that returns.
/// 2. Callbacks run in the order of posting, after the signals that were sent before them.
class EventLoop final : public EventPoller, private TransportHandler, private PacketSink {
 public:
  EventLoop(std::unique_ptr<Transport> transport, size_t worker_count);

  /// Before the first poll. `joiner` receives the results of address resolution.
  void set_joiner(Joiner& joiner) { joiner_ = &joiner; }
  Transport& get_transport() { return *transport_; }
  /// The result needs the lock.
  Endpoint& get_endpoint() { return endpoint_; }
  Outboxes& get_outboxes() { return outboxes_; }
  Inboxes& get_inboxes() { return inboxes_; }
  /// See post_to_node().
  void post_callback(std::function<void()> callback);

  /// NodeLock without its clock read, for the message path. Recursive.
  void lock() {
    if (lock_depth_++ != 0) return;
    lock_mutex();
    outboxes_.drain_all();
    if (has_callbacks_) run_callbacks();
  }
  void unlock() {
    if (--lock_depth_ == 0) publish_and_unlock();
  }
  static bool is_locked_by_caller() { return lock_depth_ != 0; }

  void poll_events(Duration timeout) override;
  void interrupt_poll() override { transport_->interrupt_poll(); }
  void flush_output() override;
  void offer_output() override;
  void deliver_input() override;
  bool is_input_imminent(Instant now) const override { return inboxes_.is_traffic_heavy(now); }

 private:
  /// Holds the lock for the event loop's own work, which leaves each outbox to its worker.
  using PollLock = std::unique_lock<EventLoop>;

  void lock_mutex() {
    if (!mutex_.try_lock()) wait_for_mutex();
  }
  void wait_for_mutex();
  PollLock lock_for_poll();
  /// For the thread that has just locked `mutex_`.
  PollLock adopt_mutex();
  void run_callbacks();
  bool has_callback_backlog();
  bool has_own_signals() const;
  bool has_output() const;
  void drain_own_outbox();
  void flush_endpoint();
  void flush_batch(const PollLock& lock);
  void flush_after_poll(Instant now);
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
  Outboxes outboxes_;
  Inboxes inboxes_;

  alignas(kCacheLineSize) SpinLock callback_lock_;
  std::atomic<bool> has_callbacks_ = false;
  std::vector<std::function<void()>> posted_callbacks_;

  alignas(kCacheLineSize) AdaptiveMutex mutex_;
  alignas(kCacheLineSize) Endpoint endpoint_;
  BatchPolicy batch_policy_;
  std::vector<std::function<void()>> running_callbacks_;
  Duration suspended_duration_;  // As of the last timeout.
  Joiner* joiner_ = nullptr;

  // Only for the thread that polls.
  PacketBacklog backlog_;  // An empty packet stands for the exit of its source.
  std::optional<Instant> packet_deadline_;
  std::optional<Instant> backlog_pause_time_;  // When a poll last left packets in the backlog.
  Instant next_batch_time_;

  // The endpoint's state as of the last unlock, so that an idle check takes no lock.
  alignas(kCacheLineSize) std::atomic<bool> needs_flush_ = false;
  std::atomic<bool> has_batch_ = false;
  std::atomic<Instant> deadline_ = Instant();
  /// When the blocked poll returns at the latest. In the past while no poll blocks.
  std::atomic<Instant> wake_time_ = Instant();
};

}  // namespace alate
