#include "etcd/gateway_status.h"

#include "cluster/catalog/catalog_messages.h"
#include "cluster/wire_format.h"
#include "net/stream_connection.h"

namespace alate {

std::optional<CatalogStatus> fetch_gateway_status(const StoreDirectory& directory) {
  Reactor reactor;
  std::optional<CatalogStatus> status;
  const auto connection = std::make_shared<StreamConnection>(reactor);
  connection->receive_messages([&](ByteView message) {
    ByteReader reader(message);
    reader.read_raw(make_request_header(CatalogMessage::kStatus, 0).size());
    status = read_catalog_status(reader);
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
