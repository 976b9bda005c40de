#pragma once

#include "node/sockets/tcp_connection.h"
#include "objects/port.h"

namespace alate {

using SocketPtr = std::shared_ptr<ReservedSocket>;

/// Returns one without a descriptor. Throws as reserve_file_descriptor does.
SocketPtr reserve_socket(MemoryShare& share);

/// Returns an input and an output port, as two values. They take the content of `socket`.
Value make_connection_ports(Heap& heap, const SocketPtr& socket, std::string_view peer_name,
                            bool is_binary);

/// A port whose only transfer is OperationKind::kAccept. Its name is its address.
class TcpListener final : public Port {
 public:
  /// `share` pays for the descriptors of the accepted connections.
  TcpListener(const SocketPtr& socket, bool is_binary, MemorySharePtr share);
  ~TcpListener() override { TcpListener::close(); }

  void call_when_ready(std::function<void()>&& callback) override;

 private:
  std::optional<Value> transfer(const OperationContext& context,
                                const Operation& operation) override;
  void close() override;

  int descriptor_;
  const MemorySharePtr share_;
};

}  // namespace alate
