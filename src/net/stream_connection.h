#pragma once

#include <functional>
#include <memory>

#include "net/reactor.h"

namespace alate {

/// Carries unframed bytes or length-prefixed messages over a Stream. From attach_stream() until it
/// closes, its Reactor keeps it alive. Callbacks run only from Reactor::dispatch_events().
class StreamConnection : public std::enable_shared_from_this<StreamConnection> {
 public:
  /// Output is queued until attach_stream().
  explicit StreamConnection(Reactor& reactor) : reactor_(reactor) {}

  /// Consumes what it can of the input. Throwing DecodeError closes the connection.
  std::function<void(ByteQueue& input)> on_input;
  std::function<void()> on_close;

  void attach_stream(ReleasedStream released);
  void attach_socket(FileDescriptor socket);
  /// Attaches a connection to the Unix socket at `path`, or closes.
  void connect_to_path(const std::string& path);

  void send_bytes(ByteView bytes);
  void send_message(ByteView message);
  /// Sets `on_input` to call `on_message`, until that replaces `on_input` by pause_input().
  void receive_messages(std::function<void(ByteView)> on_message);
  /// Stops reading until receive_messages() or splice_with().
  void pause_input();
  /// Forwards bytes both ways, with backpressure. When one side closes, the other closes after it
  /// has sent its output.
  void splice_with(const std::shared_ptr<StreamConnection>& other);

  /// Discards further input and output, and schedules `on_close`.
  void close();

  bool is_closed() const { return is_closed_; }
  /// False after a reset or a timeout.
  bool was_closed_by_peer() const { return was_closed_by_peer_; }
  /// If false, no byte has left this process.
  bool was_attached() const { return was_attached_; }
  size_t get_unsent_size() const { return output_.get_size(); }

 private:
  template <typename Operation>
  void close_on_error(const Operation& operation);
  void forward_input(const std::shared_ptr<StreamConnection>& destination);
  void set_input_handler(std::function<void(ByteQueue&)> handler);
  void dispatch_input();
  void schedule_flush();
  void flush_output();
  void update_events();

  Reactor& reactor_;
  std::unique_ptr<Stream> stream_;
  ByteQueue input_;
  ByteQueue output_;
  std::weak_ptr<StreamConnection> spliced_;
  uint32_t watched_events_ = 0;
  bool was_attached_ = false;
  bool awaits_socket_ = false;
  bool is_flush_scheduled_ = false;
  bool closes_after_flush_ = false;
  bool is_closed_ = false;
  bool was_closed_by_peer_ = false;
};

using StreamConnectionPtr = std::shared_ptr<StreamConnection>;
/// Attaches or closes a new connection, possibly later.
using ConnectFunction = std::function<void(const StreamConnectionPtr&)>;

}  // namespace alate
