#include "net/stream.h"

#include "net/socket.h"

namespace alate {
namespace {

constexpr size_t kReceiveBufferSize = size_t{256} << 10;

size_t check_transfer_size(ssize_t size) {
  if (size >= 0) return size;
  if (errno != EAGAIN && errno != EINTR) throw_network_error("connection failed");
  return 0;
}

}  // namespace

ByteView Stream::receive_bytes() {
  // One buffer per thread, not per stream, keeps an idle connection small.
  thread_local const auto buffer = std::make_unique_for_overwrite<char[]>(kReceiveBufferSize);
  const ssize_t size = ::recv(socket_.get(), buffer.get(), kReceiveBufferSize, 0);
  if (size == 0) throw EndOfStreamError("the peer closed the connection");
  return {buffer.get(), check_transfer_size(size)};
}

void Stream::read_some(ByteQueue& input) { input.append(receive_bytes()); }

size_t Stream::write_some(ByteView bytes) {
  return check_transfer_size(::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
}

}  // namespace alate
