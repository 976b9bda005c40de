#include "net/connector.h"

#include <fmt/format.h>

#include "base/background_thread.h"
#include "base/log.h"
#include "net/tcp_dialer.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHandshakeTimeout = 5s;
constexpr Duration kHandshakeExpiryInterval = 500ms;
constexpr size_t kMaxHandshakeCount = 512;
constexpr Duration kRejectionLogInterval = 1s;
constexpr Duration kNameLookupPollInterval = 1ms;
constexpr Duration kNameLookupLifetime = 5s;

const char* select_remedy(const ClusterLineage& own, const ClusterLineage& peer) {
  if (peer.has_ancestor(own.id)) {
    return "the peer's cluster is a recovery of this one, so run `alate cluster recover --follow` "
           "on this machine";
  }
  if (own.id == 0) {
    return "after `alate cluster recover --follow`, a machine joins only a later recovery of its "
           "cluster";
  }
  if (own.has_ancestor(peer.id)) {
    return "this cluster is a recovery of the peer's, so run `alate cluster recover --follow` on "
           "the peer";
  }
  if (own.shares_ancestor(peer)) {
    return "both are recoveries of one cluster, so run `alate cluster recover --follow` on the "
           "machines of one of them";
  }
  return kUnrelatedClusterRemedy;
}

}  // namespace

Connector::Connector(Reactor& reactor, Bytes secret, uint32_t wire_version,
                     CatalogPort* catalog_port)
    : reactor_(reactor),
      tls_context_(std::move(secret)),
      wire_version_(wire_version),
      catalog_port_(catalog_port),
      max_handshake_count_(std::min(kMaxHandshakeCount, raise_descriptor_limit() / 4)) {}

void Connector::listen(const std::string& address, std::function<RouterHello()> make_hello,
                       HelloCallback on_hello) {
  auto on_accept = [this, make_hello = std::move(make_hello),
                    on_hello = std::move(on_hello)](FileDescriptor socket) {
    if (handshakes_.size() >= max_handshake_count_) evict_oldest_inbound_handshake();
    configure_tcp(socket.get());
    send_hello(start_handshake(std::move(socket), TlsRole::kServer, on_hello,
                               std::bind_front(&Connector::log_rejection, this)),
               make_hello());
  };
  reactor_.add_listener(listen_tcp(address), std::move(on_accept));
}

void Connector::dial(const std::string& address, HelloCallback on_hello, ErrorCallback on_error) {
  try {
    if (const std::optional<SocketAddress> target = poll_socket_address(address)) {
      const auto on_connected = [this, on_hello = std::move(on_hello),
                                 on_error](FileDescriptor socket) {
        start_handshake(std::move(socket), TlsRole::kClient, on_hello, on_error);
      };
      dial_tcp(reactor_, *target, on_connected, on_error);
    } else {
      reactor_.start_timer(kNameLookupPollInterval,
                           [=, this] { dial(address, on_hello, on_error); });
    }
  } catch (const NetworkError& error) {
    reactor_.start_timer(
        Duration::zero(),
        [on_error = std::move(on_error), reason = CloseReason{error.what()}] { on_error(reason); });
  }
}

std::optional<SocketAddress> Connector::poll_socket_address(const std::string& address) {
  const HostPort host_port = parse_host_port(address);
  if (const auto numeric_address = parse_numeric_address(host_port)) return numeric_address;
  NameLookup& lookup = name_lookups_[address];
  const Instant now = Clock::now();
  if (now >= lookup.expiry) {
    const auto task = std::make_shared<std::packaged_task<SocketAddress()>>(
        [host_port] { return look_up_address(host_port); });
    const std::shared_future<SocketAddress> result = task->get_future();
    try {
      start_background_thread("alate-lookup", [task] { (*task)(); });
    } catch (const std::system_error& error) {
      throw NetworkError(fmt::format("cannot look up {}: {}", address, error.what()));
    }
    lookup = {.result = result, .expiry = Instant::max()};
  }
  if (lookup.result.wait_for(0s) != std::future_status::ready) return std::nullopt;
  lookup.expiry = std::min(lookup.expiry, now + kNameLookupLifetime);
  return lookup.result.get();
}

Connection& Connector::start_handshake(FileDescriptor socket, TlsRole role, HelloCallback on_hello,
                                       ErrorCallback on_error) {
  Connection& connection =
      reactor_.add_connection(tls_context_.create_stream(std::move(socket), role));
  const auto handshake = handshakes_.insert(
      handshakes_.end(), {&connection, role == TlsRole::kServer, Clock::now() + kHandshakeTimeout,
                          std::move(on_hello), std::move(on_error)});
  connection.on_frame = [this, handshake](const RoutedFrame& frame) {
    finish_handshake(handshake, frame);
  };
  connection.on_close = [this, handshake](const CloseReason& reason) {
    handshake->on_error(reason);
    handshakes_.erase(handshake);
  };
  if (!is_expiry_scheduled_) expire_handshakes();
  return connection;
}

void Connector::finish_handshake(HandshakeIterator handshake, const RoutedFrame& frame) {
  const RouterHello hello = parse_hello(frame);
  const Handshake finished = std::move(*handshake);
  handshakes_.erase(handshake);
  finished.connection->on_close = [](const CloseReason&) {};
  finished.on_hello(*finished.connection, hello);
}

void Connector::send_hello(Connection& connection, const RouterHello& hello) const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.write_fixed(wire_version_);
  const ClusterLineage cluster =
      catalog_port_ != nullptr ? catalog_port_->get_lineage() : hello.cluster;
  writer.write_fixed(cluster.id);
  writer.write_varint(cluster.ancestor_ids.size());
  for (const uint64_t id : cluster.ancestor_ids) writer.write_fixed(id);
  writer.write_byte(catalog_port_ != nullptr && catalog_port_->is_single_machine());
  writer.write_fixed(hello.router);
  writer.write_fixed(hello.node);
  writer.write_byte(hello.lane == TransportLane::kBulk);
  writer.write_byte(hello.is_listening);
  writer.write_byte(hello.is_catalog_stream);
  connection.send_frame({.kind = RoutedKind::kHello, .payload = payload});
}

RouterHello Connector::parse_hello(const RoutedFrame& frame) const {
  if (frame.kind != RoutedKind::kHello) throw DecodeError("the first frame is not a hello");
  ByteReader reader(frame.payload);
  if (const auto version = reader.read_fixed<uint32_t>(); version != wire_version_) {
    throw IncompatiblePeerError("the peer uses wire version " + std::to_string(version) +
                                " and this build uses wire version " +
                                std::to_string(wire_version_));
  }
  ClusterLineage cluster{.id = reader.read_fixed<uint64_t>()};
  for (size_t count = reader.read_count(); count > 0; --count)
    cluster.ancestor_ids.push_back(reader.read_fixed<uint64_t>());
  check_cluster(cluster, reader.read_byte() != 0);
  return {.router = reader.read_fixed<RouterId>(),
          .node = reader.read_fixed<NodeId>(),
          .lane = reader.read_byte() != 0 ? TransportLane::kBulk : TransportLane::kNormal,
          .is_listening = reader.read_byte() != 0,
          .is_catalog_stream = reader.read_byte() != 0,
          .cluster = std::move(cluster)};
}

void Connector::check_cluster(const ClusterLineage& peer, bool is_single_machine) const {
  if (catalog_port_ == nullptr) return;
  const ClusterLineage own = catalog_port_->get_lineage();
  if (is_single_machine && own.id == 0 && !catalog_port_->is_single_machine()) {
    throw IncompatiblePeerError(
        "the peer was started with --single-machine; to add machines, start it without that "
        "option");
  }
  if (peer.id == 0) return;
  if (own.accepts_cluster(peer)) return;
  if (peer.has_ancestor(own.id)) catalog_port_->handle_descendant_peer();
  throw IncompatiblePeerError(fmt::format(
      "the peer has cluster id {:016x} and this data directory has cluster id {:016x}; {}", peer.id,
      own.id != 0 ? own.id : own.ancestor_ids.back(), select_remedy(own, peer)));
}

void Connector::log_rejection(const CloseReason& reason) {
  if (!reason.is_permanent || Clock::now() < next_rejection_log_time_) return;
  next_rejection_log_time_ = Clock::now() + kRejectionLogInterval;
  log_warning("connection_rejected", {{"reason", reason.message}});
}

// Refusing the newest instead would let idle connections lock out every real peer.
void Connector::evict_oldest_inbound_handshake() {
  const auto oldest = std::ranges::find_if(handshakes_, [](const Handshake& handshake) {
    return handshake.is_inbound && !handshake.connection->is_closed();
  });
  if (oldest != handshakes_.end()) oldest->connection->close({"too many pending handshakes"});
}

void Connector::expire_handshakes() {
  const Instant now = Clock::now();
  for (const Handshake& handshake : handshakes_) {
    if (handshake.deadline > now) break;
    handshake.connection->close({"the handshake timed out"});
  }
  is_expiry_scheduled_ = !handshakes_.empty();
  if (is_expiry_scheduled_) {
    reactor_.start_timer(kHandshakeExpiryInterval, [this] { expire_handshakes(); });
  }
}

}  // namespace alate
