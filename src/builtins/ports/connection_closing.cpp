#include "builtins/ports/connection_closing.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cerrno>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "base/descriptor_poller.h"

namespace alate {
namespace {

struct ConnectionRegistry {
  std::mutex mutex;
  std::set<int> descriptors;
};

ConnectionRegistry& get_registry() {
  static auto* const registry = new ConnectionRegistry;
  return *registry;
}

/// Follows the delivery of a socket's last output.
class OutputDelivery {
 public:
  explicit OutputDelivery(int descriptor) : descriptor_(descriptor) {
    ::shutdown(descriptor, SHUT_WR);
  }

  /// Discards input, and returns whether the socket may be closed.
  bool poll_is_finished() {
    constexpr size_t kMaxDiscardedSize = 16 << 20;
    constexpr std::chrono::minutes kStallTimeout{2};
    // After the end of the input, the kernel delivers the rest by itself.
    const ssize_t size = ::recv(descriptor_, nullptr, kMaxDiscardedSize, MSG_TRUNC);
    if (size == 0 || (size < 0 && errno != EAGAIN && errno != EINTR)) return true;
    int unacknowledged_size = 0;
    ::ioctl(descriptor_, SIOCOUTQ, &unacknowledged_size);
    if (std::exchange(unacknowledged_size_, unacknowledged_size) != unacknowledged_size)
      progress_time_ = Clock::now();
    return unacknowledged_size == 0 || Clock::now() > progress_time_ + kStallTimeout;
  }

 private:
  int descriptor_;
  int unacknowledged_size_ = 0;
  Instant progress_time_;
};

struct ClosingConnection {
  ClosingConnection(std::shared_ptr<void> reservation, FileDescriptor socket)
      : reservation(std::move(reservation)), socket(std::move(socket)) {}

  std::shared_ptr<void> reservation;
  FileDescriptor socket;
  OutputDelivery delivery{socket.get()};
};

void close_when_delivered(const std::shared_ptr<ClosingConnection>& connection) {
  if (!connection->delivery.poll_is_finished()) {
    return call_when_descriptor_ready(connection->socket.get(), Readiness::kReadable, Duration(),
                                      [connection] { close_when_delivered(connection); });
  }
  const std::lock_guard lock(get_registry().mutex);
  get_registry().descriptors.erase(connection->socket.get());
}

}  // namespace

void register_connection(const FileDescriptor& socket) {
  const std::lock_guard lock(get_registry().mutex);
  get_registry().descriptors.insert(socket.get());
}

void close_connection(FileDescriptor socket, std::shared_ptr<void> reservation) {
  close_when_delivered(
      std::make_shared<ClosingConnection>(std::move(reservation), std::move(socket)));
}

void wait_for_socket_output() {
  ConnectionRegistry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  std::vector<OutputDelivery> deliveries(registry.descriptors.begin(), registry.descriptors.end());
  while (true) {
    std::erase_if(deliveries, [](OutputDelivery& delivery) { return delivery.poll_is_finished(); });
    if (deliveries.empty()) return;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
}

}  // namespace alate
