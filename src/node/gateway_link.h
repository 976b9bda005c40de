#pragma once

#include <string>

#include "cluster/catalog/remote_catalog.h"
#include "net/reactor_thread.h"
#include "net/stream_connection.h"

namespace alate {

/// Connects a node's RemoteCatalog to the Unix socket of its store's CatalogGateway, from a thread
/// that takes the NodeLock for each call to the catalog.
class GatewayLink final : public RemoteCatalog::Link {
 public:
  explicit GatewayLink(std::string socket_path) : socket_path_(std::move(socket_path)) {}
  /// The caller must not hold the NodeLock.
  ~GatewayLink() override { thread_.stop_thread(); }

  void start_thread(RemoteCatalog& catalog);
  void stop_thread() { thread_.stop_thread(); }
  void send_message(ByteView message) override;

 private:
  void connect_to_gateway(RemoteCatalog& catalog);

  std::string socket_path_;
  ReactorThread thread_;
  StreamConnectionPtr connection_;  // The pointer is guarded by the NodeLock.
};

}  // namespace alate
