#include "net/tcp_dialer.h"

#include <memory>
#include <vector>

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAttemptInterval = 250ms;
constexpr size_t kMaxAttemptCount = 4;
/// After the start of the last attempt.
constexpr Duration kConnectTimeout = 2s;

/// The reactor's callbacks own it.
struct TcpDial : std::enable_shared_from_this<TcpDial> {
  void start_attempt() {
    if (is_finished) return;
    try {
      const int socket = sockets.emplace_back(connect_tcp(address)).get();
      reactor->watch_descriptor(
          socket, EPOLLOUT,
          [self = shared_from_this(), index = sockets.size() - 1] { self->check_attempt(index); });
      ++watched_count;
    } catch (const NetworkError& error) {
      return report_error(error.what());
    }
    check_attempt(sockets.size() - 1);
    if (is_finished) return;
    if (sockets.size() < kMaxAttemptCount) {
      reactor->start_timer(kAttemptInterval,
                           [self = shared_from_this()] { self->start_attempt(); });
    } else {
      reactor->start_timer(kConnectTimeout, [self = shared_from_this()] {
        self->report_error("connection failed: Connection timed out");
      });
    }
  }

  void check_attempt(size_t index) {
    try {
      if (!is_connected(sockets[index].get())) return;
      on_connected(std::move(finish_attempts()[index]));
    } catch (const NetworkError& error) {
      is_finished = false;  // The error may be that of `on_connected`.
      report_error(error.what());
    }
  }

  void report_error(const std::string& message) {
    if (is_finished) return;
    finish_attempts();
    reactor->start_timer(Duration::zero(),
                         [self = shared_from_this(), message] { self->on_error({message}); });
  }

  std::vector<FileDescriptor> finish_attempts() {
    is_finished = true;
    for (; watched_count > 0; --watched_count)
      reactor->unwatch_descriptor(sockets[watched_count - 1].get());
    return std::exchange(sockets, {});
  }

  Reactor* reactor = nullptr;
  SocketAddress address;
  std::function<void(FileDescriptor)> on_connected;
  std::function<void(const CloseReason&)> on_error;
  std::vector<FileDescriptor> sockets;
  size_t watched_count = 0;
  bool is_finished = false;
};

}  // namespace

void dial_tcp(Reactor& reactor, const SocketAddress& address,
              std::function<void(FileDescriptor)> on_connected,
              std::function<void(const CloseReason&)> on_error) {
  const auto dial = std::make_shared<TcpDial>();
  dial->reactor = &reactor;
  dial->address = address;
  dial->on_connected = std::move(on_connected);
  dial->on_error = std::move(on_error);
  dial->start_attempt();
}

}  // namespace alate
