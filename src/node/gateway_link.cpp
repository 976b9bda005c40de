#include "node/gateway_link.h"

#include "node/node.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kReconnectDelay{50};

}  // namespace

void GatewayLink::start_thread(RemoteCatalog& catalog) {
  thread_.post_task([this, &catalog] { connect_to_gateway(catalog); });
  thread_.start_thread();
}

void GatewayLink::send_message(ByteView message) {
  thread_.post_task(
      [connection = connection_, copy = Bytes(message)] { connection->send_message(copy); });
}

void GatewayLink::connect_to_gateway(RemoteCatalog& catalog) {
  const auto connection = std::make_shared<StreamConnection>(thread_.get_reactor());
  connection->on_close = [this, &catalog] {
    thread_.get_reactor().start_timer(kReconnectDelay,
                                      [this, &catalog] { connect_to_gateway(catalog); });
    const NodeLock lock;
    catalog.handle_disconnected();
  };
  connection->receive_messages([&catalog](ByteView message) {
    const NodeLock lock;
    catalog.handle_message(message);
  });
  connection->connect_to_path(socket_path_);
  if (connection->is_closed()) return;
  const NodeLock lock;
  connection_ = connection;
  catalog.handle_connected();
}

}  // namespace alate
