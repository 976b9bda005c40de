#pragma once

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "net/stream_connection.h"

struct nghttp2_session;

namespace alate {

/// A gRPC client's HTTP/2 connection, with one call at a time.
class GrpcConnection {
 public:
  using Headers = std::vector<std::pair<std::string, std::string>>;
  /// Throwing DecodeError closes the connection.
  using MessageCallback = std::function<void(ByteView)>;
  /// `error` is empty on success. The connection is then free for another call, unless it is
  /// closed.
  using EndCallback = std::function<void(const std::string& error)>;

  /// Callbacks stop when the result is destroyed.
  static std::shared_ptr<GrpcConnection> create(Reactor& reactor);

  /// Sends `request` as the only message to the method at `path`.
  void start_call(const std::string& path, Headers headers, ByteView request,
                  MessageCallback on_message, EndCallback on_end);
  const StreamConnectionPtr& get_stream() const { return stream_; }

 private:
  struct Call {
    MessageCallback on_message;
    EndCallback on_end;
    ByteQueue request;
    ByteQueue response;
    std::string error = "etcd did not answer";
    bool has_succeeded = false;
    bool has_ended = false;
  };

  explicit GrpcConnection(Reactor& reactor);
  void handle_input(ByteQueue& input);
  void send_frames();
  void end_call();

  StreamConnectionPtr stream_;
  std::shared_ptr<nghttp2_session> session_;
  Call call_;  // Has no callbacks between calls.
};

}  // namespace alate
