#include "etcd/etcd_client.h"

#include <fmt/format.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

namespace alate {
namespace {

namespace http = boost::beast::http;
using nlohmann::json;

constexpr size_t kMaxIdleConnectionCount = 16;

json parse_json_object(std::string_view text) {
  json object = json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!object.is_object()) throw DecodeError("etcd's response is not a JSON object");
  return object;
}

EtcdResponse convert_response(const http::response<http::string_body>& message) {
  EtcdResponse response{.body = parse_json_object(message.body())};
  if (message.result() == http::status::ok) return response;
  response.error = response.body.value("message", "etcd failed");
  response.was_refused = response.error == "etcdserver: no leader";
  return response;
}

}  // namespace

struct EtcdClient::Exchange {
  Callback callback;
  MessageCallback on_message;
  StreamConnection* connection = nullptr;  // Its callbacks own the exchange.
  http::response_parser<http::string_body> parser;
};

void EtcdClient::send_request(std::string_view path, const json& body, Duration timeout,
                              Callback callback) {
  const auto exchange = std::make_shared<Exchange>();
  exchange->callback = std::move(callback);
  start_exchange(exchange, path,
                 fmt::format("Grpc-Timeout: {}m\r\n", timeout / std::chrono::milliseconds(1)),
                 body);
  reactor_.start_timer(timeout, [weak_exchange = std::weak_ptr(exchange)] {
    if (const auto pending = weak_exchange.lock()) pending->connection->close();
  });
}

void EtcdClient::open_stream(std::string_view path, const json& body, MessageCallback on_message,
                             Callback on_end) {
  const auto exchange = std::make_shared<Exchange>();
  exchange->callback = std::move(on_end);
  exchange->on_message = std::move(on_message);
  start_exchange(exchange, path, "", body);
}

void EtcdClient::start_exchange(const std::shared_ptr<Exchange>& exchange, std::string_view path,
                                std::string headers, const json& body) {
  const StreamConnectionPtr connection = acquire_connection();
  busy_connections_.insert(connection);
  exchange->connection = connection.get();
  exchange->parser.eager(true);
  exchange->parser.body_limit(UINT32_MAX);
  connection->on_input = [this, exchange](ByteQueue& input) { parse_response(*exchange, input); };
  connection->on_close = [this, exchange] {
    busy_connections_.erase(exchange->connection->shared_from_this());
    exchange->callback(
        {.error = "etcd did not answer", .was_refused = !exchange->connection->was_attached()});
  };
  if (!path.starts_with("maintenance/")) headers += "Grpc-Metadata-hasleader: true\r\n";
  const std::string content = body.dump();
  connection->send_bytes(
      fmt::format("POST /v3/{} HTTP/1.1\r\nHost: localhost\r\n{}Content-Length: {}\r\n\r\n", path,
                  headers, content.size()));
  connection->send_bytes(content);
}

void EtcdClient::parse_response(Exchange& exchange, ByteQueue& input) {
  std::string& body = exchange.parser.get().body();
  const size_t previous_size = body.size();
  while (!input.is_empty() && !exchange.parser.is_done()) {
    boost::system::error_code error;
    const ByteView bytes = input.get_content();
    input.consume(exchange.parser.put(boost::asio::buffer(bytes.data(), bytes.size()), error));
    if (error == http::error::need_more) break;
    if (error) throw DecodeError(error.message());
  }
  if (exchange.on_message) {
    size_t start = 0;
    for (size_t end = body.find('\n', previous_size); end != std::string::npos;
         end = body.find('\n', start)) {
      exchange.on_message(parse_json_object(ByteView(body).substr(start, end - start)));
      start = end + 1;
    }
    body.erase(0, start);
    if (exchange.parser.is_done()) exchange.connection->close();
    return;
  }
  if (!exchange.parser.is_done()) return;

  const EtcdResponse response = convert_response(exchange.parser.get());
  const StreamConnectionPtr connection = exchange.connection->shared_from_this();
  connection->on_input = [](ByteQueue&) { throw DecodeError("unsolicited response"); };
  connection->on_close = nullptr;
  busy_connections_.erase(connection);
  if (idle_connections_.size() < kMaxIdleConnectionCount) {
    idle_connections_.push_back(connection);
  } else {
    connection->close();
  }
  exchange.callback(response);
}

StreamConnectionPtr EtcdClient::acquire_connection() {
  std::erase_if(idle_connections_, std::mem_fn(&StreamConnection::is_closed));
  if (idle_connections_.empty()) {
    auto connection = std::make_shared<StreamConnection>(reactor_);
    connect_(connection);
    return connection;
  }
  StreamConnectionPtr connection = std::move(idle_connections_.back());
  idle_connections_.pop_back();
  return connection;
}

void EtcdClient::close_connections() {
  for (const StreamConnectionPtr& connection : idle_connections_) connection->close();
  for (const StreamConnectionPtr& connection : busy_connections_) connection->close();
}

}  // namespace alate
