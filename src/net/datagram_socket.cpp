#include "net/datagram_socket.h"

#include <array>

#include "base/check.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr size_t kBatchSize = 32;
/// A flood must not starve the connections.
constexpr size_t kMaxDatagramsPerRead = 16 * kBatchSize;
constexpr Duration kReadInterval = 4ms;
constexpr Duration kRateWindow = 40ms;
/// The timer is used from this mean interval between datagrams, until it has doubled.
constexpr Duration kBusyDatagramInterval = 1ms;

}  // namespace

struct DatagramSocket::Batch {
  Batch() {
    for (size_t index = 0; index < kBatchSize; ++index) {
      parts[index] = {buffers[index].data(), kMaxDatagramSize};
      headers[index].msg_hdr = {.msg_name = &addresses[index].storage,
                                .msg_namelen = sizeof(sockaddr_storage),
                                .msg_iov = &parts[index],
                                .msg_iovlen = 1};
    }
  }

  std::array<mmsghdr, kBatchSize> headers{};
  std::array<iovec, kBatchSize> parts;
  std::array<SocketAddress, kBatchSize> addresses;
  std::array<std::array<char, kMaxDatagramSize>, kBatchSize> buffers;
};

DatagramSocket::DatagramSocket(Reactor& reactor, const SocketAddress& address, Handler on_datagram)
    : reactor_(reactor),
      address_(address),
      socket_(bind_udp(address)),
      on_datagram_(std::move(on_datagram)) {
  reactor_.watch_descriptor(socket_.get(), EPOLLIN, [this] {
    if (!is_read_by_timer_) read_datagrams();
  });
}

DatagramSocket::~DatagramSocket() = default;

char* DatagramSocket::add_datagram(const SocketAddress& destination, size_t size) {
  ALATE_CHECK(size <= kMaxDatagramSize);
  if (output_ == nullptr) output_ = std::make_unique<Batch>();
  if (output_count_ == kBatchSize) flush_datagrams();
  const size_t index = output_count_++;
  std::memcpy(&output_->addresses[index].storage, &destination.storage, destination.size);
  output_->headers[index].msg_hdr.msg_namelen = destination.size;
  output_->parts[index].iov_len = size;
  return output_->buffers[index].data();
}

void DatagramSocket::flush_datagrams() {
  for (size_t index = 0; index < output_count_;) {
    index += std::max(
        ::sendmmsg(socket_.get(), &output_->headers[index], output_count_ - index, MSG_NOSIGNAL),
        1);
  }
  output_count_ = 0;
}

void DatagramSocket::read_datagrams() {
  if (input_ == nullptr) input_ = std::make_unique<Batch>();
  size_t total_count = 0;
  for (size_t count = kBatchSize; count == kBatchSize && total_count < kMaxDatagramsPerRead;) {
    count = std::max(::recvmmsg(socket_.get(), input_->headers.data(), kBatchSize, 0, nullptr), 0);
    total_count += count;
    for (size_t index = 0; index < count; ++index) {
      mmsghdr& header = input_->headers[index];
      SocketAddress& source = input_->addresses[index];
      source.size = std::exchange(header.msg_hdr.msg_namelen, sizeof(sockaddr_storage));
      on_datagram_(*this, source, {input_->buffers[index].data(), header.msg_len});
    }
  }
  update_read_mode(total_count);
  if (is_read_by_timer_) {
    reactor_.start_timer(total_count < kMaxDatagramsPerRead ? kReadInterval : kReadInterval / 8,
                         [this] { read_datagrams(); });
  }
}

void DatagramSocket::update_read_mode(size_t datagram_count) {
  window_datagram_count_ += datagram_count;
  const Instant now = Clock::now();
  if (now - window_start_time_ < kRateWindow) return;
  const Duration elapsed = now - std::exchange(window_start_time_, now);
  const bool is_busy =
      std::cmp_greater_equal(std::exchange(window_datagram_count_, 0) * (is_read_by_timer_ ? 2 : 1),
                             elapsed / kBusyDatagramInterval);
  if (std::exchange(is_read_by_timer_, is_busy) != is_busy)
    reactor_.set_watched_events(socket_.get(), is_busy ? 0 : uint32_t{EPOLLIN});
}

}  // namespace alate
