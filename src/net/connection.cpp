#include "net/connection.h"

#include <sys/epoll.h>

#include "net/reactor.h"

namespace alate {
namespace {

/// Per lane. Dropping instead of blocking keeps a paused receiver from stalling other traffic.
constexpr size_t kMaxQueuedBytes = size_t{64} << 20;
/// A larger batch would save little, and could fill a ring.
constexpr size_t kMaxDeferredBytes = size_t{64} << 10;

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
  ByteQueue& queue = frame.lane == TransportLane::kBulk ? bulk_output_ : normal_output_;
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
  return {std::move(stream_), Bytes(unread_input), Bytes(normal_output_.get_content())};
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
    if (!is_closed_) on_frame(frame);
  });
}

void Connection::flush_output() {
  is_flush_scheduled_ = false;
  close_on_error([this] {
    write_queued_frames();
    const bool awaits_socket = stream_->finish_writing(has_queued_frames());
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

void Connection::write_queued_frames() {
  while (has_queued_frames()) {
    if (bulk_frame_remainder_ == 0 && !normal_output_.is_empty()) {
      normal_output_.consume(stream_->write_some(normal_output_.get_content()));
      if (!normal_output_.is_empty()) return;
      continue;
    }
    const ByteView bulk_bytes = bulk_output_.get_content();
    size_t frame_size = bulk_frame_remainder_;
    if (frame_size == 0) {
      frame_size =
          sizeof(RoutedHeader) + ByteReader(bulk_bytes).read_fixed<RoutedHeader>().payload_size;
    }
    const size_t written_size = stream_->write_some(bulk_bytes.substr(0, frame_size));
    if (written_size == 0) return;
    bulk_output_.consume(written_size);
    bulk_frame_remainder_ = frame_size - written_size;
    if (bulk_frame_remainder_ > 0) return;
  }
}

}  // namespace alate
