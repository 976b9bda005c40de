#include "node/event_loop.h"

#include <algorithm>
#include <ctime>
#include <random>

#include "node/joiner.h"
#include "node/node.h"
#include "node/transport_lane.h"
#include "process/workers/worker.h"
#include "value/allocation_count.h"

namespace alate {
namespace {

constexpr Duration kPacketTimePerPoll = std::chrono::microseconds(500);
constexpr Duration kMaxBacklogTimePerPoll = std::chrono::milliseconds(100);
constexpr Duration kMaxBatchInterval = std::chrono::milliseconds(2);
/// Also without batching, the outbox of a stalled worker is drained this often.
constexpr Duration kMinBatchInterval = std::chrono::milliseconds(1);
/// Above this, workers wait for the mutex instead of posting more, because one hold runs them all.
constexpr size_t kMaxPostedCallbackCount = 4096;

/// For how long the machine has been suspended since it started. Clock omits that time.
Duration read_suspended_duration() {
  timespec uptime{};
  clock_gettime(CLOCK_BOOTTIME, &uptime);
  return std::chrono::seconds(uptime.tv_sec) + Duration(uptime.tv_nsec) -
         Clock::now().time_since_epoch();
}

}  // namespace

EventLoop::EventLoop(std::unique_ptr<Transport> transport, size_t worker_count)
    : transport_(std::move(transport)),
      outboxes_(worker_count, batch_policy_),
      inboxes_(worker_count),
      endpoint_({.node_id = transport_->get_node_id(),
                 .random_seed = transport_->get_node_id() ^ std::random_device()(),
                 .start_time = Clock::now(),
                 .tick_phase = transport_->get_tick_phase(),
                 .prefers_datagrams = transport_->prefers_datagrams()},
                *this),
      batch_policy_(kMaxBatchInterval, worker_count),
      suspended_duration_(read_suspended_duration()) {}

void EventLoop::wait_for_mutex() {
  Worker* worker = Worker::find_current();
  if (worker == nullptr) return mutex_.lock();
  std::atomic<bool>& is_serving_network = worker->get_status().is_serving_network;
  const bool was_serving_network = is_serving_network.exchange(true, std::memory_order_relaxed);
  mutex_.lock();
  is_serving_network.store(was_serving_network, std::memory_order_relaxed);
}

EventLoop::PollLock EventLoop::lock_for_poll() {
  lock_mutex();
  return adopt_mutex();
}

EventLoop::PollLock EventLoop::adopt_mutex() {
  lock_depth_ = 1;
  endpoint_.advance_time(Clock::now());
  if (has_callbacks_) run_callbacks();
  return {*this, std::adopt_lock};
}

void EventLoop::post_callback(std::function<void()> callback) {
  {
    const std::lock_guard guard(callback_lock_);
    posted_callbacks_.push_back(std::move(callback));
    has_callbacks_.store(true, std::memory_order_release);
  }
  // Only a worker outside the lock is sure to flush again before it sleeps.
  if (Worker::find_current() == nullptr || is_locked_by_caller()) interrupt_poll();
}

void EventLoop::run_callbacks() {
  // They are not the work of the process that this thread may be running.
  const PayerScope payer(kNoPayer);
  const CallLimits::Scope unlimited(nullptr);
  endpoint_.advance_time(Clock::now());
  {
    const std::lock_guard guard(callback_lock_);
    std::swap(posted_callbacks_, running_callbacks_);
    has_callbacks_.store(false, std::memory_order_relaxed);
  }
  outboxes_.drain_all();
  for (const auto& callback : running_callbacks_) callback();
  running_callbacks_.clear();
}

void EventLoop::publish_and_unlock() {
  const bool needs_flush = endpoint_.needs_flush();
  needs_flush_.store(needs_flush, std::memory_order_relaxed);
  has_batch_.store(endpoint_.has_batch(), std::memory_order_relaxed);
  bool must_interrupt = (needs_flush || endpoint_.has_batch()) && Worker::find_current() == nullptr;
  if (const Instant deadline = endpoint_.get_deadline();
      deadline != deadline_.load(std::memory_order_relaxed)) {
    deadline_ = deadline;
    must_interrupt |= deadline < wake_time_.load();
  }
  mutex_.unlock();
  if (must_interrupt && !is_polling_) interrupt_poll();
}

void EventLoop::poll_events(Duration timeout) {
  if (!backlog_.is_empty()) timeout = Duration::zero();
  if (timeout > Duration::zero() && (has_output() || has_batch_)) {
    flush_batch(lock_for_poll());
    transport_->flush_frames();
    timeout = Duration::zero();  // It may have woken a process.
  }
  if (timeout > Duration::zero()) {
    if (inboxes_.has_messages()) timeout = std::min<Duration>(timeout, Inboxes::kMaxDelay);
    // Either this thread sees an earlier deadline, or the thread that sets it sees `wake_time_`.
    wake_time_ = Instant::max();
    const Instant now = Clock::now();
    timeout = std::clamp(deadline_.load() - now, Duration::zero(), timeout);
    wake_time_ = now + timeout;
  }
  is_polling_ = true;
  packet_deadline_.reset();
  transport_->poll(timeout, *this);
  wake_time_.store(Instant(), std::memory_order_relaxed);
  apply_backlog();
  const Instant now = Clock::now();
  inboxes_.distribute_messages(now);
  // Timers run after the poll, so that an echo that is already here prevents a timeout.
  if (now >= deadline_.load(std::memory_order_relaxed)) {
    const NodeLock lock;
    const Duration previous_duration =
        std::exchange(suspended_duration_, read_suspended_duration());
    if (const Duration duration = suspended_duration_ - previous_duration;
        duration > kFailureTimeout / 2)
      endpoint_.handle_suspension(duration);
    endpoint_.handle_timeout();
  }
  flush_after_poll(now);
  is_polling_ = false;
}

void EventLoop::flush_after_poll(Instant now) {
  const bool is_batch_due = now >= next_batch_time_ && (has_batch_ || outboxes_.has_any_signals());
  if (is_batch_due || needs_flush_.load(std::memory_order_relaxed) || has_callbacks_) {
    const PollLock lock = lock_for_poll();
    if (is_batch_due) {
      outboxes_.drain_all();
      endpoint_.release_batch();
      next_batch_time_ = now + std::max(batch_policy_.select_interval(now), kMinBatchInterval);
    }
    flush_endpoint();
  }
  transport_->flush_frames();
}

bool EventLoop::has_own_signals() const {
  const Worker* worker = Worker::find_current();
  return worker != nullptr && outboxes_.has_signals(worker->get_slot_index());
}

bool EventLoop::has_output() const {
  return has_own_signals() || needs_flush_.load(std::memory_order_relaxed) || has_callbacks_;
}

void EventLoop::flush_endpoint() {
  endpoint_.set_batching(batch_policy_.select_interval(endpoint_.get_now()) >= kMinBatchInterval);
  drain_own_outbox();
  endpoint_.flush();
}

void EventLoop::drain_own_outbox() {
  if (const Worker* worker = Worker::find_current())
    outboxes_.drain_outbox(worker->get_slot_index());
}

void EventLoop::flush_batch(const PollLock& /*lock*/) {
  drain_own_outbox();
  endpoint_.release_batch();
  flush_endpoint();
}

// A worker that sleeps on the mutex cannot steal the processes that the holder starts. So it leaves
// the flush to the poller, unless its own outbox has signals.
void EventLoop::flush_output() {
  if (has_own_signals()) {
    flush_batch(lock_for_poll());
  } else if (has_output() || has_batch_) {
    mutex_.try_lock_spinning() ? flush_batch(adopt_mutex()) : interrupt_poll();
  }
  transport_->flush_frames();
}

bool EventLoop::has_callback_backlog() {
  if (!has_callbacks_) return false;
  const std::lock_guard guard(callback_lock_);
  return posted_callbacks_.size() > kMaxPostedCallbackCount;
}

void EventLoop::offer_output() {
  if (has_callback_backlog()) {
    flush_batch(lock_for_poll());
  } else if (has_output() && mutex_.try_lock()) {
    const PollLock lock = adopt_mutex();
    flush_endpoint();
  }
  transport_->flush_frames();
}

void EventLoop::deliver_input() { inboxes_.deliver_own_inbox(Worker::get_current()); }

void EventLoop::send_packet(NodeId destination, Lane lane, ByteView header, ByteView body) {
  transport_->send_frame(destination, select_transport_lane(lane, header), header, body,
                         /*is_deferrable=*/!is_urgent_packet(header));
}

// Needs a NodeLock, which has read the clock.
bool EventLoop::has_packet_time() {
  if (!packet_deadline_) packet_deadline_ = endpoint_.get_now() + kPacketTimePerPoll;
  return endpoint_.get_now() < *packet_deadline_;
}

void EventLoop::apply_backlog() {
  if (backlog_.is_empty()) return;
  const PollLock lock = lock_for_poll();
  const Instant start_time = endpoint_.get_now();
  // On a saturated machine polls are rare, and with a fixed time the backlog would only grow.
  packet_deadline_ = start_time + std::clamp(start_time - backlog_pause_time_.value_or(start_time),
                                             kPacketTimePerPoll, kMaxBacklogTimePerPoll);
  while (!backlog_.is_empty() && has_packet_time()) {
    const auto [source, bytes] = backlog_.pop_packet();
    bytes.empty() ? endpoint_.report_peer_exit(source) : endpoint_.handle_packet(source, bytes);
    inboxes_.publish_messages(endpoint_.get_now());
    endpoint_.advance_time(Clock::now());
  }
  backlog_pause_time_ = backlog_.is_empty() ? std::nullopt : std::optional(endpoint_.get_now());
}

void EventLoop::handle_frames(std::span<const ReceivedFrame> frames) {
  const PollLock lock = lock_for_poll();
  for (const ReceivedFrame& frame : frames) endpoint_.prefetch_channel(frame.source);
  for (const ReceivedFrame& frame : frames) {
    if (!backlog_.has_source(frame.source) && has_packet_time()) {
      endpoint_.handle_packet(frame.source, frame.payload);
    } else if (!frame.payload.empty() && endpoint_.handle_heartbeat(frame.source, frame.payload)) {
      backlog_.push_packet(frame.source, frame.payload);
    }
  }
  inboxes_.publish_messages(endpoint_.get_now());
}

void EventLoop::handle_route_reset(RouterId router) {
  const NodeLock lock;
  endpoint_.handle_route_reset(
      [router](NodeId peer) { return router == kAllRouters || get_router_id(peer) == router; });
}

void EventLoop::handle_node_exit(NodeId node) {
  if (backlog_.has_source(node)) return backlog_.push_packet(node, {});
  const NodeLock lock;
  endpoint_.report_peer_exit(node);
}

void EventLoop::handle_address_resolved(const std::string& address, NodeId node) {
  const NodeLock lock;
  joiner_->handle_address_resolved(address, node);
}

void EventLoop::handle_address_error(const std::string& address, const std::string& reason,
                                     bool is_permanent) {
  const NodeLock lock;
  joiner_->handle_address_error(address, reason, is_permanent);
}

}  // namespace alate
