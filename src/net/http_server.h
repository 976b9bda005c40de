#pragma once

#include <functional>
#include <memory>
#include <string>

namespace alate {

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
};

/// Answers GET and HEAD requests on a thread of its own. The size and duration of a request and the
/// number of connections are bounded.
class HttpServer {
 public:
  /// Gets the target without its query. Runs on the server's thread.
  using Handler = std::function<HttpResponse(std::string_view path)>;

  /// Listens on HOST:PORT. Throws NetworkError.
  HttpServer(const std::string& address, Handler handler);
  ~HttpServer();

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace alate
