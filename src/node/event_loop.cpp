#include "node/event_loop.h"

#include <algorithm>
#include <ctime>
#include <random>

#include "node/joiner.h"
#include "node/node.h"
#include "process/workers/worker.h"

namespace alate {
namespace {

constexpr std::chrono::microseconds kPacketTimePerPoll{500};

/// For how long the machine has been suspended since it started. Clock omits that time.
Duration read_suspended_duration() {
  timespec uptime{};
  clock_gettime(CLOCK_BOOTTIME, &uptime);
  return std::chrono::seconds(uptime.tv_sec) + Duration(uptime.tv_nsec) -
         Clock::now().time_since_epoch();
}

}  // namespace

EventLoop::EventLoop(std::unique_ptr<Transport> transport)
    : transport_(std::move(transport)),
      endpoint_({.node_id = transport_->get_node_id(),
                 .random_seed = transport_->get_node_id() ^ std::random_device()(),
                 .start_time = Clock::now(),
                 .tick_phase = transport_->get_tick_phase()},
                *this),
      suspended_duration_(read_suspended_duration()) {}

void EventLoop::publish_and_unlock() {
  const bool needs_flush = endpoint_.needs_flush();
  needs_flush_.store(needs_flush, std::memory_order_relaxed);
  bool must_interrupt = needs_flush && Worker::find_current() == nullptr;
  if (const Instant deadline = endpoint_.get_deadline();
      deadline != deadline_.load(std::memory_order_relaxed)) {
    deadline_ = deadline;
    must_interrupt |= deadline < wake_time_.load();
  }
  mutex_.unlock();
  if (must_interrupt && !is_polling_) interrupt_poll();
}

void EventLoop::poll_events(Duration timeout) {
  flush_output();
  if (!backlog_.is_empty()) timeout = Duration::zero();
  if (timeout > Duration::zero()) {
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
  // Timers run after the poll, so that an echo that is already here prevents a timeout.
  if (Clock::now() >= deadline_.load(std::memory_order_relaxed)) {
    const NodeLock lock;
    const Duration suspended_duration = read_suspended_duration();
    if (suspended_duration - std::exchange(suspended_duration_, suspended_duration) >
        kFailureTimeout / 2)
      endpoint_.handle_suspension();
    endpoint_.handle_timeout();
  }
  flush_output();
  is_polling_ = false;
}

void EventLoop::flush_output() {
  if (needs_flush_.load(std::memory_order_relaxed)) {
    const NodeLock lock;
    endpoint_.flush();
  }
  transport_->flush_frames();
}

void EventLoop::send_packet(NodeId destination, Lane lane, ByteView header, ByteView body) {
  transport_->send_frame(destination,
                         lane == Lane::kBulk ? TransportLane::kBulk : TransportLane::kNormal,
                         header, body, /*is_deferrable=*/!is_urgent_packet(header));
}

// Needs a NodeLock, which has read the clock.
bool EventLoop::has_packet_time() {
  if (!packet_deadline_) packet_deadline_ = endpoint_.get_now() + kPacketTimePerPoll;
  return endpoint_.get_now() < *packet_deadline_;
}

void EventLoop::apply_backlog() {
  packet_deadline_.reset();
  while (!backlog_.is_empty()) {
    const NodeLock lock;
    if (!has_packet_time()) return;
    const auto [source, bytes] = backlog_.pop_packet();
    bytes.empty() ? endpoint_.report_peer_exit(source) : endpoint_.handle_packet(source, bytes);
  }
}

void EventLoop::handle_frames(std::span<const ReceivedFrame> frames) {
  const NodeLock lock;
  if (frames.front().source != frames.back().source) {
    for (const ReceivedFrame& frame : frames) endpoint_.preview_packet(frame.source, frame.payload);
    endpoint_.finish_preview();
  }
  for (const ReceivedFrame& frame : frames) {
    if (!backlog_.has_source(frame.source) && has_packet_time()) {
      endpoint_.handle_packet(frame.source, frame.payload);
    } else if (!frame.payload.empty()) {
      endpoint_.handle_heartbeat(frame.source, frame.payload);
      backlog_.push_packet(frame.source, frame.payload);
    }
  }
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
