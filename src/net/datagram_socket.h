#pragma once

#include <functional>
#include <memory>

#include "net/reactor.h"
#include "net/socket.h"

namespace alate {

/// A UDP socket that sends and receives many datagrams per system call. Above 1,000 received
/// datagrams a second it is read every 4 ms, which saves a wake-up for each.
class DatagramSocket {
 public:
  /// What remains of the 1,280 bytes that every IPv6 link carries.
  static constexpr size_t kMaxDatagramSize = 1232;

  using Handler = std::function<void(DatagramSocket&, const SocketAddress& source, ByteView)>;

  /// Throws NetworkError. `reactor` must not dispatch events after this object is destroyed.
  DatagramSocket(Reactor& reactor, const SocketAddress& address, Handler on_datagram);
  DatagramSocket(const DatagramSocket&) = delete;
  ~DatagramSocket();

  const SocketAddress& get_address() const { return address_; }

  /// Queues a datagram of `size` bytes, which the caller must write to the result at once.
  char* add_datagram(const SocketAddress& destination, size_t size);
  /// Sends the queued datagrams, and drops those that the kernel refuses.
  void flush_datagrams();

 private:
  struct Batch;

  void read_datagrams();
  void update_read_mode(size_t datagram_count);

  Reactor& reactor_;
  const SocketAddress address_;
  const FileDescriptor socket_;
  const Handler on_datagram_;
  std::unique_ptr<Batch> input_;  // Both are allocated on first use.
  std::unique_ptr<Batch> output_;
  size_t output_count_ = 0;
  Instant window_start_time_;
  size_t window_datagram_count_ = 0;
  bool is_read_by_timer_ = false;
};

}  // namespace alate
