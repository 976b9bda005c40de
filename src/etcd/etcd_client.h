#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "net/stream_connection.h"

namespace alate {

struct EtcdResponse {
  nlohmann::json body;
  std::string error;         ///< Empty on success.
  bool was_refused = false;  ///< The failed request had no effect, and never will.
};

/// Calls etcd's HTTP/JSON gateway, with one request at a time on each pooled connection.
/// Callbacks run from the reactor, and never inside a call to the client.
class EtcdClient {
 public:
  using Callback = std::function<void(const EtcdResponse&)>;
  /// Throwing DecodeError ends the stream.
  using MessageCallback = std::function<void(const nlohmann::json&)>;

  EtcdClient(Reactor& reactor, ConnectFunction connect)
      : reactor_(reactor), connect_(std::move(connect)) {}

  /// `path` follows /v3/. Except under maintenance/, a member that has no leader refuses at once.
  void send_request(std::string_view path, const nlohmann::json& body, Duration timeout,
                    Callback callback);
  /// Passes each message of a streaming response to `on_message`. It ends if the leader is lost.
  void open_stream(std::string_view path, const nlohmann::json& body, MessageCallback on_message,
                   Callback on_end);
  /// Fails every request and stream.
  void close_connections();

 private:
  struct Exchange;

  void start_exchange(const std::shared_ptr<Exchange>& exchange, std::string_view path,
                      std::string headers, const nlohmann::json& body);
  void parse_response(Exchange& exchange, ByteQueue& input);
  StreamConnectionPtr acquire_connection();

  Reactor& reactor_;
  ConnectFunction connect_;
  std::vector<StreamConnectionPtr> idle_connections_;
  std::set<StreamConnectionPtr> busy_connections_;
};

}  // namespace alate
