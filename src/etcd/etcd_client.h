#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "etcd/grpc_connection.h"
#include "etcd/protobuf.h"

namespace alate {

struct EtcdResponse {
  ProtobufMessage body;      ///< Valid during the callback.
  std::string error;         ///< Empty on success.
  bool was_refused = false;  ///< The failed request had no effect, and never will.
};

/// Calls etcd's gRPC API, with one request at a time on each pooled connection, so that no request
/// waits behind the events of a watch. Callbacks run from the reactor, and never inside a call to
/// the client.
class EtcdClient {
 public:
  using Callback = std::function<void(const EtcdResponse&)>;

  EtcdClient(Reactor& reactor, ConnectFunction connect)
      : reactor_(reactor), connect_(std::move(connect)) {}

  /// `method` is like "KV/Range". Except under Maintenance/, a member that has no leader refuses at
  /// once.
  void send_request(std::string_view method, ByteView request, Duration timeout, Callback callback);
  /// Passes each message of a streaming response to `on_message`. It ends if the leader is lost.
  void open_stream(std::string_view method, ByteView request,
                   GrpcConnection::MessageCallback on_message, GrpcConnection::EndCallback on_end);
  /// Fails every request and stream.
  void close_connections();

 private:
  using ConnectionPtr = std::shared_ptr<GrpcConnection>;

  ConnectionPtr acquire_connection();
  void start_call(const ConnectionPtr& connection, std::string_view method,
                  GrpcConnection::Headers headers, ByteView request,
                  GrpcConnection::MessageCallback on_message, GrpcConnection::EndCallback on_end);

  Reactor& reactor_;
  ConnectFunction connect_;
  std::vector<ConnectionPtr> idle_connections_;
  std::set<ConnectionPtr> busy_connections_;
};

}  // namespace alate
