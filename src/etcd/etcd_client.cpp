#include "etcd/etcd_client.h"

#include <fmt/format.h>

namespace alate {
namespace {

constexpr size_t kMaxIdleConnectionCount = 16;

}  // namespace

void EtcdClient::send_request(std::string_view method, ByteView request, Duration timeout,
                              Callback callback) {
  const ConnectionPtr connection = acquire_connection();
  const StreamConnectionPtr& stream = connection->get_stream();
  const auto response = std::make_shared<Bytes>();  // Destroyed at the end of the call.
  reactor_.start_timer(timeout, [stream, pending = std::weak_ptr(response)] {
    if (!pending.expired()) stream->close();
  });
  start_call(
      connection, method,
      {{"grpc-timeout", fmt::format("{}m", timeout / std::chrono::milliseconds(1))}}, request,
      [response](ByteView message) { *response = message; },
      [stream, response, callback = std::move(callback)](const std::string& error) {
        callback({{*response}, error, !stream->was_attached() || error == "etcdserver: no leader"});
      });
}

void EtcdClient::open_stream(std::string_view method, ByteView request,
                             GrpcConnection::MessageCallback on_message,
                             GrpcConnection::EndCallback on_end) {
  start_call(acquire_connection(), method, {}, request, std::move(on_message), std::move(on_end));
}

void EtcdClient::start_call(const ConnectionPtr& connection, std::string_view method,
                            GrpcConnection::Headers headers, ByteView request,
                            GrpcConnection::MessageCallback on_message,
                            GrpcConnection::EndCallback on_end) {
  if (!method.starts_with("Maintenance/")) headers.emplace_back("hasleader", "true");
  const auto position = busy_connections_.insert(connection).first;
  auto release_connection = [this, position, on_end = std::move(on_end)](const std::string& error) {
    const ConnectionPtr released = busy_connections_.extract(position).value();
    if (idle_connections_.size() < kMaxIdleConnectionCount) {
      idle_connections_.push_back(released);
    } else {
      released->get_stream()->close();
    }
    on_end(error);
  };
  connection->start_call(fmt::format("/etcdserverpb.{}", method), std::move(headers), request,
                         std::move(on_message), std::move(release_connection));
}

EtcdClient::ConnectionPtr EtcdClient::acquire_connection() {
  std::erase_if(idle_connections_, [](const ConnectionPtr& connection) {
    return connection->get_stream()->is_closed();
  });
  if (idle_connections_.empty()) {
    ConnectionPtr connection = GrpcConnection::create(reactor_);
    connect_(connection->get_stream());
    return connection;
  }
  ConnectionPtr connection = std::move(idle_connections_.back());
  idle_connections_.pop_back();
  return connection;
}

void EtcdClient::close_connections() {
  for (const ConnectionPtr& connection : idle_connections_) connection->get_stream()->close();
  for (const ConnectionPtr& connection : busy_connections_) connection->get_stream()->close();
}

}  // namespace alate
