#include "etcd/gateway_status.h"

#include "cluster/catalog/catalog_frames.h"
#include "net/stream_connection.h"

namespace alate {

std::optional<CatalogStatus> fetch_gateway_status(const StoreDirectory& directory) {
  Reactor reactor;
  std::optional<CatalogStatus> status;
  const auto connection = std::make_shared<StreamConnection>(reactor);
  connection->receive_messages([&](ByteView message) {
    CatalogFrames::dispatch(
        message, [&](const CatalogStatusFrame& frame) { status = frame.status; },
        kRefuseCatalogFrame);
    connection->close();
  });
  connection->connect_to_path(directory.get_gateway_socket_path());
  const Instant deadline = Clock::now() + std::chrono::milliseconds(500);
  while (!connection->is_closed() && Clock::now() < deadline) {
    reactor.wait_for_events(reactor.prepare_wait(deadline - Clock::now()));
    reactor.dispatch_events();
  }
  return status;
}

}  // namespace alate
