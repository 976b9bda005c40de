#include "net/stream_connection.h"

#include "net/socket.h"

namespace alate {
namespace {

using MessageSize = uint32_t;

/// A spliced connection is not read while the other side has this much unsent.
constexpr size_t kMaxSplicedBytes = size_t{1} << 20;

}  // namespace

template <typename Operation>
void StreamConnection::close_on_error(const Operation& operation) {
  if (is_closed_) return;
  try {
    operation();
  } catch (const EndOfStreamError&) {
    was_closed_by_peer_ = true;
    close();
  } catch (const NetworkError&) {
    close();
  } catch (const DecodeError&) {
    close();
  }
}

void StreamConnection::attach_stream(ReleasedStream released) {
  if (is_closed_) return;
  was_attached_ = true;
  stream_ = std::move(released.stream);
  input_.append(released.unread_input);
  released.unsent_output += output_.get_content();
  output_.clear();
  reactor_.watch_descriptor(stream_->get_socket(), watched_events_, [self = shared_from_this()] {
    self->close_on_error([&] {
      self->stream_->read_some(self->input_);
      self->dispatch_input();
      self->schedule_flush();
    });
  });
  send_bytes(released.unsent_output);
}

void StreamConnection::attach_socket(FileDescriptor socket) {
  attach_stream({std::make_unique<Stream>(std::move(socket))});
}

void StreamConnection::connect_to_path(const std::string& path) {
  close_on_error([&] { attach_socket(connect_unix(path)); });
}

void StreamConnection::send_bytes(ByteView bytes) {
  if (is_closed_) return;
  output_.append(bytes);
  schedule_flush();
}

void StreamConnection::send_message(ByteView message) {
  const auto size = static_cast<MessageSize>(message.size());
  send_bytes(view_as_bytes(&size));
  send_bytes(message);
}

void StreamConnection::receive_messages(std::function<void(ByteView)> on_message) {
  set_input_handler([this, on_message = std::move(on_message)](ByteQueue& input) {
    while (!is_closed_ && on_input && input.get_size() >= sizeof(MessageSize)) {
      ByteReader reader(input.get_content());
      const size_t size = reader.read_fixed<MessageSize>();
      if (reader.get_remaining().size() < size) return;
      on_message(reader.read_raw(size));
      input.consume(sizeof(MessageSize) + size);
    }
  });
}

void StreamConnection::pause_input() { set_input_handler(nullptr); }

void StreamConnection::splice_with(const StreamConnectionPtr& other) {
  forward_input(other);
  other->forward_input(shared_from_this());
}

void StreamConnection::forward_input(const StreamConnectionPtr& destination) {
  if (is_closed_) return destination->close();
  spliced_ = destination;
  set_input_handler([this](ByteQueue& input) {
    if (const StreamConnectionPtr other = spliced_.lock()) other->send_bytes(input.get_content());
    input.clear();
  });
  on_close = [this] {
    const StreamConnectionPtr other = spliced_.lock();
    if (other == nullptr) return;
    other->closes_after_flush_ = true;
    other->schedule_flush();
  };
}

void StreamConnection::set_input_handler(std::function<void(ByteQueue&)> handler) {
  on_input = std::move(handler);
  update_events();
  if (input_.is_empty()) return;
  reactor_.start_timer(Duration::zero(), [self = shared_from_this()] {
    self->close_on_error([&] { self->dispatch_input(); });
  });
}

void StreamConnection::dispatch_input() {
  // The copy survives a handler that replaces itself.
  if (const auto handler = on_input; handler && !input_.is_empty()) handler(input_);
}

void StreamConnection::close() {
  if (std::exchange(is_closed_, true)) return;
  reactor_.start_timer(Duration::zero(), [self = shared_from_this()] {
    self->stream_.reset();
    self->on_input = nullptr;
    if (const auto handler = std::exchange(self->on_close, nullptr)) handler();
  });
  if (was_attached_) reactor_.unwatch_descriptor(stream_->get_socket());
}

void StreamConnection::schedule_flush() {
  if (!was_attached_ || std::exchange(is_flush_scheduled_, true)) return;
  reactor_.start_timer(Duration::zero(), [self = shared_from_this()] {
    self->close_on_error([&] { self->flush_output(); });
  });
}

void StreamConnection::flush_output() {
  is_flush_scheduled_ = false;
  if (!output_.is_empty()) output_.consume(stream_->write_some(output_.get_content()));
  awaits_socket_ = stream_->finish_writing(!output_.is_empty());
  if (closes_after_flush_ && !awaits_socket_) return close();
  update_events();
  if (const StreamConnectionPtr other = spliced_.lock()) other->update_events();
}

void StreamConnection::update_events() {
  if (!was_attached_ || is_closed_) return;
  const StreamConnectionPtr other = spliced_.lock();
  uint32_t events = awaits_socket_ ? uint32_t{EPOLLOUT} : 0;
  if (on_input && (other == nullptr || other->get_unsent_size() < kMaxSplicedBytes))
    events |= EPOLLIN;
  if (std::exchange(watched_events_, events) != events)
    reactor_.set_watched_events(stream_->get_socket(), events);
}

}  // namespace alate
