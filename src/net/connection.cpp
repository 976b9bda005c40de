#include "net/connection.h"

#include <sys/epoll.h>

#include "net/reactor.h"

namespace alate {
namespace {

/// Per lane. Dropping instead of blocking keeps a paused receiver from stalling other traffic.
constexpr size_t kMaxQueuedBytes = size_t{64} << 20;
/// A larger batch would save little, and could fill a ring.
constexpr size_t kMaxDeferredBytes = size_t{64} << 10;
/// A priority frame waits for the segment that is being written.
constexpr size_t kMaxSegmentSize = size_t{128} << 10;

size_t get_first_frame_size(ByteView frames) {
  return sizeof(RoutedHeader) + ByteReader(frames).read_fixed<RoutedHeader>().payload_size;
}

/// The size of the most whole frames at the start of `frames` that fit in `max_size`.
size_t measure_whole_frames(ByteView frames, size_t max_size) {
  if (frames.size() <= max_size) return frames.size();
  for (size_t size = 0;;) {
    const size_t frame_size = get_first_frame_size(frames.substr(size));
    if (size + frame_size > max_size) return size;
    size += frame_size;
  }
}

}  // namespace

Connection::Connection(Reactor& reactor, std::unique_ptr<Stream> stream)
    : reactor_(reactor),
      stream_(std::move(stream)),
      ring_(dynamic_cast<RingStream*>(stream_.get())) {
  reactor_.watch_descriptor(stream_->get_socket(), EPOLLIN, [this] { handle_socket_event(); });
  schedule_flush();
  if (ring_ == nullptr) return;
  reactor_.watch_descriptor(ring_->get_notification_descriptor(), EPOLLIN | EPOLLET, [this] {
    reactor_.start_polling(*this);
    if (has_queued_frames()) schedule_flush();
  });
  reactor_.start_polling(*this);
}

void Connection::send_frame(const RoutedFrame& frame) {
  const bool must_be_first = frame.kind == RoutedKind::kHello;
  ByteQueue& queue = get_lane(must_be_first ? TransportLane::kPriority : frame.lane).output;
  if (is_closed_ || queue.get_size() > kMaxQueuedBytes) return;
  append_frame(queue, frame);
  has_urgent_output_ |= !frame.is_deferrable || queue.get_size() > kMaxDeferredBytes;
  if (!awaits_socket_) schedule_flush();
}

void Connection::close(CloseReason reason) {
  if (std::exchange(is_closed_, true)) return;
  reactor_.unwatch_descriptor(stream_->get_socket());
  if (ring_ != nullptr) reactor_.unwatch_descriptor(ring_->get_notification_descriptor());
  reactor_.start_timer(Duration::zero(), [this, reason = std::move(reason)] {
    on_close(reason);
    reactor_.destroy_connection(*this);
  });
}

ReleasedStream Connection::release_stream() {
  close({});
  ByteView unread_input = input_.get_content();
  parse_frame(unread_input);
  return {std::move(stream_), Bytes(unread_input),
          Bytes(get_lane(TransportLane::kPriority).output.get_content())};
}

template <typename Operation>
void Connection::close_on_error(const Operation& operation) {
  if (is_closed_) return;
  try {
    operation();
  } catch (const IncompatiblePeerError& error) {
    close({.message = error.what(), .is_permanent = true});
  } catch (const NetworkError& error) {
    close({error.what()});
  } catch (const DecodeError& error) {
    close({error.what()});
  }
}

void Connection::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) reactor_.unflushed_connections_.push_back(this);
}

void Connection::handle_socket_event() {
  close_on_error([this] {
    stream_->read_some(input_);
    dispatch_input();
    schedule_flush();  // The socket may be writable, or a handshake may have advanced.
  });
}

bool Connection::poll_ring() {
  bool has_input = false;
  close_on_error([&] {
    has_input = ring_->read_ring(input_);
    if (has_input) dispatch_input();
  });
  return has_input;
}

void Connection::dispatch_input() {
  consume_frames(input_, [this](const RoutedFrame& frame) {
    if (!is_closed_) handle_frame(frame);
  });
}

void Connection::handle_frame(const RoutedFrame& frame) {
  if (!window_) return on_frame(frame);
  switch (frame.kind) {
    case RoutedKind::kFragment:
      get_lane(frame.lane).fragments.append(frame.payload);
      return consume_frames(get_lane(frame.lane).fragments, [this](const RoutedFrame& whole) {
        if (!is_closed_) on_frame(whole);
      });
    case RoutedKind::kCheckpoint:
      // It is queued whatever the size of the queue, since the peer counts acknowledgements.
      append_frame(get_lane(TransportLane::kPriority).output,
                   {.kind = RoutedKind::kAcknowledgement});
      has_urgent_output_ |= !frame.is_deferrable;
      return;
    case RoutedKind::kAcknowledgement:
      return window_->handle_acknowledgement(Clock::now());
    default:
      return on_frame(frame);
  }
}

bool Connection::has_queued_frames() const {
  return std::ranges::any_of(lanes_,
                             [](const LaneQueues& lane) { return !lane.output.is_empty(); });
}

void Connection::release_unused_buffers() {
  input_.release_unused_storage();
  for (LaneQueues& lane : lanes_) {
    lane.output.release_unused_storage();
    lane.fragments.release_unused_storage();
  }
}

void Connection::flush_output() {
  is_flush_scheduled_ = false;
  close_on_error([this] {
    const bool awaits_socket = stream_->finish_writing(!write_queued_frames());
    if (ring_ != nullptr) {
      const bool is_urgent =
          has_urgent_output_ ||
          ring_->get_written_size() - ring_->get_delivered_size() > kMaxDeferredBytes;
      ring_->notify_reader(is_urgent ? Urgency::kUrgent : Urgency::kDeferrable);
    }
    has_urgent_output_ = awaits_socket || has_queued_frames();
    if (awaits_socket == std::exchange(awaits_socket_, awaits_socket)) return;
    reactor_.set_watched_events(stream_->get_socket(),
                                awaits_socket ? EPOLLIN | EPOLLOUT : EPOLLIN);
  });
}

bool Connection::write_queued_frames() {
  while (segment_size_ > 0 || !segment_header_.is_empty() || select_segment()) {
    if (!segment_header_.is_empty()) {
      segment_header_.consume(stream_->write_some(segment_header_.get_content()));
      if (!segment_header_.is_empty()) return false;
    }
    if (segment_size_ == 0) continue;
    ByteQueue& output = get_lane(segment_lane_).output;
    const size_t written_size = stream_->write_some(output.get_content().substr(0, segment_size_));
    output.consume(written_size);
    segment_size_ -= written_size;
    if (segment_size_ > 0) return false;
  }
  return true;
}

bool Connection::select_segment() {
  if (const ByteQueue& output = get_lane(TransportLane::kPriority).output; !output.is_empty()) {
    segment_lane_ = TransportLane::kPriority;
    segment_size_ = output.get_size();
    return true;
  }
  if (window_ && window_->needs_checkpoint()) {
    append_frame(segment_header_,
                 {.kind = RoutedKind::kCheckpoint, .is_deferrable = !window_->is_half_full()});
    window_->record_checkpoint(Clock::now());
    return true;
  }
  const TransportLane lane = get_lane(TransportLane::kNormal).output.is_empty()
                                 ? TransportLane::kBulk
                                 : TransportLane::kNormal;
  if (get_lane(lane).output.is_empty()) return false;
  if (!window_) {
    select_data_segment(lane, SIZE_MAX, kMaxSegmentSize);
    return true;
  }
  const size_t space = window_->get_space();
  if (space == 0) return false;
  select_data_segment(lane, space,
                      std::min({space, window_->get_checkpoint_interval(), kMaxSegmentSize}));
  window_->record_write(segment_size_);
  return true;
}

// A frame is split only if it exceeds `space`, because the peer must then copy it.
void Connection::select_data_segment(TransportLane lane, size_t space, size_t preferred_size) {
  segment_lane_ = lane;
  size_t& fragmented_size = get_lane(lane).fragmented_size;
  if (fragmented_size == 0) {
    const ByteView frames = get_lane(lane).output.get_content();
    segment_size_ =
        std::max(get_first_frame_size(frames), measure_whole_frames(frames, preferred_size));
    if (segment_size_ <= space) return;
    fragmented_size = segment_size_;
  }
  segment_size_ = std::min(fragmented_size, preferred_size);
  fragmented_size -= segment_size_;
  const RoutedHeader header{.payload_size = static_cast<uint32_t>(segment_size_),
                            .kind = static_cast<uint32_t>(RoutedKind::kFragment),
                            .lane = static_cast<uint32_t>(lane)};
  segment_header_.append(view_as_bytes(&header));
}

}  // namespace alate
