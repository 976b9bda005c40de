#include "builtins/ports/tcp_ports.h"

#include <netdb.h>

#include "net/socket.h"
#include "objects/input_port.h"
#include "objects/output_port.h"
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

class SocketOutputPort final : public OutputPort {
 public:
  SocketOutputPort(std::shared_ptr<TcpConnection> connection, std::string_view name, bool is_binary)
      : OutputPort(kOutput | kSocket | (is_binary ? kBinary : 0), name),
        connection_(std::move(connection)) {}
  ~SocketOutputPort() override {
    if (connection_) connection_->drop_output();
  }

  void call_when_ready(std::function<void()>&& callback) override {
    const std::lock_guard lock(mutex_);
    if (connection_) return connection_->call_when_writable(std::move(callback));
    call_when_polled(-1, Readiness::kWritable, std::move(callback));
  }

 private:
  bool prepare_append() override { return check_result(connection_->prepare_append()); }
  void append(const Heap&, ByteView bytes) override {
    check_result(connection_->append_output(bytes));
  }
  bool try_flush() override { return check_result(connection_->flush_output()); }
  bool prepare_close() override { return connection_->prepare_close(); }
  void close() override { check_result(std::exchange(connection_, nullptr)->close_output()); }

  /// Returns false for EAGAIN, and throws for any other error.
  bool check_result(int error) const {
    if (error != 0 && error != EAGAIN) throw_file_error("write to", get_name(), error);
    return error == 0;
  }

  std::shared_ptr<TcpConnection> connection_;  // Null once the port is closed.
};

}  // namespace

SocketPtr reserve_socket(MemoryShare& share) {
  return std::make_shared<ReservedSocket>(ReservedSocket{
      share.shared_from_this(), reserve_file_descriptor(share, DescriptorUse::kSocket)});
}

Value make_connection_ports(Heap& heap, const SocketPtr& socket, std::string_view peer_name,
                            bool is_binary) {
  const auto connection = TcpConnection::create(std::move(*socket), peer_name);
  const Port& input = *new InputPort(connection, peer_name, is_binary);
  const Port& output = *new SocketOutputPort(connection, peer_name, is_binary);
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
