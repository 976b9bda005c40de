#include "net/reactor_transport.h"

#include <boost/container/static_vector.hpp>

#include "base/check.h"

namespace alate {
namespace {

constexpr Duration kDrainTimeout = std::chrono::milliseconds(200);
/// A node that polls this often keeps up with its input.
constexpr Duration kMinPeekDelay = std::chrono::milliseconds(20);
/// Shorter than the period of the node collector, which trims the malloc arenas after a burst.
constexpr Duration kBufferReleaseInterval = std::chrono::milliseconds(500);

void report_control_frame(const RoutedFrame& frame, TransportHandler& handler) {
  switch (frame.kind) {
    case RoutedKind::kNodeExit:
      return handler.handle_node_exit(frame.source);
    case RoutedKind::kRouteReset:
      return handler.handle_route_reset(frame.source);
    case RoutedKind::kAddressResolved:
      return handler.handle_address_resolved(std::string(frame.payload), frame.source);
    case RoutedKind::kAddressError: {
      ByteReader reader(frame.payload);
      const std::string address(reader.read_bytes());
      const std::string reason(reader.read_bytes());
      return handler.handle_address_error(address, reason, reader.read_byte() != 0);
    }
    default:
      return;
  }
}

void report_frames(ByteView bytes, TransportHandler& handler) {
  constexpr size_t kMaxGroupSize = 64 << 10;
  boost::container::static_vector<ReceivedFrame, TransportHandler::kMaxGroupFrameCount> group;
  size_t group_size = 0;
  while (const std::optional<RoutedFrame> frame = parse_frame(bytes)) {
    const bool is_data = frame->kind == RoutedKind::kData;
    if (is_data) group.push_back({frame->source, frame->lane, frame->payload});
    group_size += frame->payload.size();
    if (is_data && !bytes.empty() && group.size() < group.capacity() && group_size <= kMaxGroupSize)
      continue;
    if (!group.empty()) handler.handle_frames({group.data(), group.size()});
    group.clear();
    group_size = 0;
    if (!is_data) report_control_frame(*frame, handler);
  }
}

}  // namespace

void ReactorTransport::submit_frame(const RoutedFrame& frame) {
  const std::lock_guard lock(submission_mutex_);
  if (submitted_frames_.is_empty()) has_unflushed_frames_ = true;
  append_frame(submitted_frames_, frame);
}

void ReactorTransport::transmit_submitted_frames() {
  {
    const std::lock_guard lock(submission_mutex_);
    has_unflushed_frames_.store(false, std::memory_order_relaxed);
    std::swap(submitted_frames_, transmitted_frames_);
  }
  consume_frames(transmitted_frames_, [this](const RoutedFrame& frame) { send_to_router(frame); });
  reactor_.flush_connections();
}

void ReactorTransport::set_node_address(NodeId node, const std::string& address) {
  if (address.empty() || get_router_id(node) == get_router_id(node_id_)) return;
  submit_frame({.kind = RoutedKind::kSetAddress, .destination = node, .payload = address});
  flush_frames();
}

void ReactorTransport::resolve_address(const std::string& address) {
  submit_frame({.kind = RoutedKind::kResolveAddress, .source = node_id_, .payload = address});
  flush_frames();
}

void ReactorTransport::send_frame(NodeId destination, TransportLane lane, ByteView payload,
                                  ByteView payload_suffix, bool is_deferrable) {
  ALATE_CHECK(payload.size() + payload_suffix.size() <= kMaxFramePayloadSize);
  submit_frame(
      {RoutedKind::kData, lane, node_id_, destination, payload, payload_suffix, is_deferrable});
}

void ReactorTransport::flush_frames() {
  constexpr int kMaxPassCount = 3;
  for (int pass_count = 0; has_unflushed_frames_; ++pass_count) {
    // Busy senders must not keep this thread here. The next poll flushes instead.
    if (pass_count == kMaxPassCount) return interrupt_poll();
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock.owns_lock()) return;
    transmit_submitted_frames();
  }
}

void ReactorTransport::flush_frames_synchronously() {
  {
    const std::lock_guard lock(mutex_);
    transmit_submitted_frames();
  }
  flush_frames();
}

void ReactorTransport::receive_from_router(const RoutedFrame& frame) {
  if (frame.destination != node_id_ && frame.destination != kNoNode) return;
  if (frame.kind == RoutedKind::kNextBatch) {
    next_batch_time_ = Instant(Duration(frame.source));
    return;
  }
  append_frame(received_frames_, frame);
  if (is_waiting_) reactor_.interrupt_wait();
}

void ReactorTransport::release_unused_buffers() {
  next_release_time_ = last_poll_time_ + kBufferReleaseInterval;
  reactor_.release_unused_buffers();
  for (ByteQueue* queue : {&transmitted_frames_, &received_frames_, &reported_frames_})
    queue->release_unused_storage();
  const std::lock_guard lock(submission_mutex_);
  submitted_frames_.release_unused_storage();
}

bool ReactorTransport::poll(Duration timeout, TransportHandler& handler) {
  flush_frames();
  if (timeout > Duration::zero()) {
    const std::lock_guard lock(mutex_);
    // While the router batches, a timer shares the wake-up that the next batch causes.
    timeout = std::max(timeout, next_batch_time_ - Clock::now());
    timeout = received_frames_.is_empty() ? reactor_.prepare_wait(timeout) : Duration::zero();
    is_waiting_ = true;
  }
  flush_frames();
  reactor_.wait_for_events(timeout);
  {
    const std::lock_guard lock(mutex_);
    is_waiting_ = false;
    if (last_poll_time_ >= next_release_time_) release_unused_buffers();
    reactor_.dispatch_events();
    reactor_.flush_connections();
    std::swap(received_frames_, reported_frames_);
    peeked_size_ = 0;
    last_poll_time_ = Clock::now();
  }
  flush_frames();
  if (reported_frames_.is_empty()) return false;
  report_frames(reported_frames_.get_content(), handler);
  reported_frames_.clear();
  return true;
}

std::optional<Instant> ReactorTransport::peek_frames(
    const std::function<void(const ReceivedFrame&)>& visit) {
  std::optional<Instant> last_poll_time;
  if (const std::lock_guard lock(mutex_); Clock::now() >= last_poll_time_ + kMinPeekDelay) {
    const bool has_events = reactor_.dispatch_events_beside_wait();
    ByteView bytes = received_frames_.get_content().substr(peeked_size_);
    peeked_size_ = received_frames_.get_size();
    while (const std::optional<RoutedFrame> frame = parse_frame(bytes)) {
      if (frame->kind == RoutedKind::kData) visit({frame->source, frame->lane, frame->payload});
    }
    transmit_submitted_frames();
    if (has_events || peeked_size_ > 0) last_poll_time = last_poll_time_;
  }
  flush_frames();
  return last_poll_time;
}

void ReactorTransport::drain_output() {
  const Instant deadline = Clock::now() + kDrainTimeout;
  transmit_submitted_frames();
  while (reactor_.has_unsent_output() && Clock::now() < deadline) {
    reactor_.wait_for_events(reactor_.prepare_wait(deadline - Clock::now()));
    reactor_.dispatch_events();
    reactor_.flush_connections();
  }
}

}  // namespace alate
