#include "net/http_server.h"

#include <fcntl.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <deque>
#include <thread>

#include "net/socket.h"

namespace alate {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using ErrorCode = boost::system::error_code;

constexpr size_t kMaxConnectionCount = 64;
constexpr std::chrono::seconds kRequestTimeout{10};
constexpr std::chrono::milliseconds kAcceptRetryInterval{100};

/// One connection, which carries one request.
struct Exchange {
  explicit Exchange(tcp::socket socket) : stream(std::move(socket)) {}

  boost::beast::tcp_stream stream;
  boost::beast::flat_buffer buffer;
  http::request_parser<http::empty_body> parser;
  http::response<http::string_body> response;
};

}  // namespace

class HttpServer::Listener {
 public:
  Listener(const std::string& address, Handler handler) : handler_(std::move(handler)) {
    const bool is_ipv6 = look_up_address(parse_host_port(address)).storage.ss_family == AF_INET6;
    acceptor_.assign(is_ipv6 ? tcp::v6() : tcp::v4(),
                     fcntl(listen_tcp(address).get(), F_DUPFD_CLOEXEC, 0));
    accept_connection();
    thread_ = std::thread([this] { context_.run(); });
  }

  ~Listener() {
    context_.stop();
    thread_.join();
  }

 private:
  void accept_connection() {
    acceptor_.async_accept([this](ErrorCode error, tcp::socket socket) {
      if (error) {
        retry_timer_.expires_after(kAcceptRetryInterval);
        retry_timer_.async_wait([this](ErrorCode) { accept_connection(); });
        return;
      }
      read_request(std::make_shared<Exchange>(std::move(socket)));
      accept_connection();
    });
  }

  void read_request(const std::shared_ptr<Exchange>& exchange) {
    // The oldest connection is closed, so that idle ones cannot exclude a health check.
    std::erase_if(exchanges_, [](const auto& other) { return other.expired(); });
    if (exchanges_.size() == kMaxConnectionCount) {
      exchanges_.front().lock()->stream.close();
      exchanges_.pop_front();
    }
    exchanges_.push_back(exchange);
    exchange->stream.expires_after(kRequestTimeout);
    http::async_read_header(exchange->stream, exchange->buffer, exchange->parser,
                            [this, exchange](ErrorCode error, size_t) {
                              if (!error) write_response(exchange);
                            });
  }

  HttpResponse compute_response(http::verb method, std::string_view target) {
    if (method != http::verb::get && method != http::verb::head)
      return {.status = 405, .body = "only GET and HEAD are allowed\n"};
    try {
      return handler_(target.substr(0, target.find('?')));
    } catch (const std::exception& error) {
      return {.status = 500, .body = error.what()};
    }
  }

  void write_response(const std::shared_ptr<Exchange>& exchange) {
    const auto& request = exchange->parser.get();
    HttpResponse content = compute_response(request.method(), request.target());
    auto& response = exchange->response;
    response.result(content.status);
    response.set(http::field::content_type, content.content_type);
    response.set(http::field::cache_control, "no-store");
    response.set(http::field::allow, "GET, HEAD");
    response.keep_alive(false);
    response.content_length(content.body.size());
    if (request.method() != http::verb::head) response.body() = std::move(content.body);
    http::async_write(exchange->stream, response, [exchange](ErrorCode, size_t) {});
  }

  Handler handler_;
  asio::io_context context_{1};
  tcp::acceptor acceptor_{context_};
  asio::steady_timer retry_timer_{context_};
  std::deque<std::weak_ptr<Exchange>> exchanges_;
  std::thread thread_;
};

HttpServer::HttpServer(const std::string& address, Handler handler)
    : listener_(std::make_unique<Listener>(address, std::move(handler))) {}

HttpServer::~HttpServer() = default;

}  // namespace alate
