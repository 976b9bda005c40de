#include "builtins/ports/tcp_ports.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "builtins/ports/connection_closing.h"
#include "net/socket.h"
#include "objects/file_output_port.h"
#include "objects/input_port.h"
#include "process/accounting/file_quota.h"

namespace alate {
namespace {

std::string format_address(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  ::getnameinfo(reinterpret_cast<const sockaddr*>(&address.storage), address.size, host.data(),
                host.size(), port.data(), port.size(), NI_NUMERICHOST | NI_NUMERICSERV);
  return format_host_port(host.data(), std::stoi(port.data()));
}

std::string format_local_address(const FileDescriptor& socket) {
  SocketAddress address{.size = sizeof(sockaddr_storage)};
  ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address.storage), &address.size);
  return format_address(address);
}

}  // namespace

ReservedSocket::~ReservedSocket() {
  if (has_connection_ports) close_connection(std::move(descriptor), std::move(reservation));
}

SocketPtr reserve_socket(MemoryShare& share) {
  auto socket = std::make_shared<ReservedSocket>();
  socket->reservation = reserve_file_descriptor(share, DescriptorUse::kSocket);
  return socket;
}

Value make_connection_ports(Heap& heap, const SocketPtr& socket, std::string_view peer_name,
                            bool is_binary) {
  const int descriptor = socket->descriptor.get();
  const auto set_option = [&](int level, int name, int value) {
    ::setsockopt(descriptor, level, name, &value, sizeof(value));
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);  // The port has a buffer.
  // A read from a machine that has vanished raises after two minutes.
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 60);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 6);
  register_connection(socket->descriptor);
  socket->has_connection_ports = true;
  Port& input = InputPort::create_for_socket(descriptor, peer_name, is_binary);
  Port& output = FileOutputPort::create_for_socket(descriptor, peer_name, is_binary);
  input.set_reservation(socket);
  output.set_reservation(socket);
  return heap.make_object(ObjectType::kMultipleValues, {input.get_value(), output.get_value()});
}

TcpListener::TcpListener(const SocketPtr& socket, bool is_binary, MemorySharePtr share)
    : Port(kSocket | (is_binary ? kBinary : 0), format_local_address(socket->descriptor)),
      descriptor_(socket->descriptor.get()),
      share_(std::move(share)) {
  set_reservation(socket);
  count_external_allocation(kFileDescriptorCost);
}

std::optional<Value> TcpListener::transfer(const OperationContext& context,
                                           const Operation& operation) {
  if (operation.kind != OperationKind::kAccept) throw_unsupported_operation();
  require_open();
  // Past the quota, the connection stays in the kernel's queue.
  const SocketPtr socket = reserve_socket(*share_);
  SocketAddress peer{.size = sizeof(sockaddr_storage)};
  socket->descriptor =
      FileDescriptor(::accept4(descriptor_, reinterpret_cast<sockaddr*>(&peer.storage), &peer.size,
                               SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket->descriptor.is_open()) {
    if (errno == EAGAIN || errno == EINTR || errno == ECONNABORTED) return std::nullopt;
    throw_system_error("accept a connection on");
  }
  return make_connection_ports(context.heap, socket, format_address(peer),
                               has_flag(kBinary) || operation.first == kTrue);
}

void TcpListener::close() {
  if (descriptor_ >= 0) end_descriptor_waits(std::exchange(descriptor_, -1), Readiness::kReadable);
}

void TcpListener::call_when_ready(std::function<void()>&& callback) {
  const std::lock_guard lock(mutex_);
  call_when_polled(descriptor_, Readiness::kReadable, std::move(callback));
}

}  // namespace alate
