#pragma once

#include <future>
#include <list>
#include <string>
#include <unordered_map>

#include "base/cluster_lineage.h"
#include "net/reactor.h"
#include "net/socket.h"
#include "net/tls_stream.h"

namespace alate {

/// Ends the error for a peer whose cluster has no history in common with this store's.
inline constexpr char kUnrelatedClusterRemedy[] =
    "correct --join, pass another --dir, or delete the stored data with `alate cluster reset`";

/// What a router says about itself when a connection opens.
struct RouterHello {
  RouterId router = 0;
  NodeId node = kNoNode;                        ///< From the acceptor: a server behind the port.
  TransportLane lane = TransportLane::kNormal;  ///< From the dialer: the connection's use.
  bool is_listening = false;
  bool is_catalog_stream = false;  ///< From the dialer: the connection is for CatalogPort.
  ClusterLineage cluster;          ///< Connector supplies that of its CatalogPort, if it has one.
};

/// What a router needs from the supervisor of its machine's catalog. Thread-safe.
class CatalogPort {
 public:
  virtual ~CatalogPort() = default;

  /// A connection to a cluster that the result does not accept fails permanently.
  virtual ClusterLineage get_lineage() const = 0;
  /// If so, a store without a cluster id fails permanently to connect to this one.
  virtual bool is_single_machine() const { return false; }
  /// A peer belongs to a forced recovery of this store's cluster.
  virtual void handle_descendant_peer() = 0;
  /// Takes over an authenticated connection from another machine's supervisor.
  virtual void accept_stream(ReleasedStream stream) = 0;
};

/// Opens TCP connections between routers: name lookup, TLS, the version check and their limits.
///
/// The acceptor's hello comes first, so a dialer that already has a connection to that router can
/// close the new one before the acceptor adopts it.
class Connector {
 public:
  /// Must either close the connection or replace both of its callbacks.
  using HelloCallback = std::function<void(Connection&, const RouterHello&)>;
  using ErrorCallback = std::function<void(const CloseReason&)>;

  /// Without `catalog_port`, it does not check cluster ids.
  Connector(Reactor& reactor, Bytes secret, uint32_t wire_version,
            CatalogPort* catalog_port = nullptr);

  /// Accepts connections on `address`, sends each `make_hello()`, and waits for the dialer's.
  void listen(const std::string& address, std::function<RouterHello()> make_hello,
              HelloCallback on_hello);

  /// Calls exactly one of the callbacks, from the loop. To keep the connection, `on_hello` must
  /// call send_hello().
  void dial(const std::string& address, HelloCallback on_hello, ErrorCallback on_error);

  void send_hello(Connection& connection, const RouterHello& hello) const;

 private:
  struct Handshake {
    Connection* connection;
    bool is_inbound;
    Instant deadline;
    HelloCallback on_hello;
    ErrorCallback on_error;
  };
  using HandshakeIterator = std::list<Handshake>::iterator;

  struct NameLookup {
    std::shared_future<SocketAddress> result;
    Instant expiry;
  };

  /// Returns nothing while another thread looks up the host name.
  std::optional<SocketAddress> poll_socket_address(const std::string& address);
  Connection& start_handshake(FileDescriptor socket, TlsRole role, HelloCallback on_hello,
                              ErrorCallback on_error);
  void finish_handshake(HandshakeIterator handshake, const RoutedFrame& frame);
  RouterHello parse_hello(const RoutedFrame& frame) const;
  void check_cluster(const ClusterLineage& peer, bool is_single_machine) const;
  void log_rejection(const CloseReason& reason);
  void evict_oldest_inbound_handshake();
  void expire_handshakes();

  Reactor& reactor_;
  TlsContext tls_context_;
  uint32_t wire_version_;
  CatalogPort* catalog_port_;
  size_t max_handshake_count_;
  std::list<Handshake> handshakes_;  // Oldest first.
  Instant next_rejection_log_time_;
  bool is_expiry_scheduled_ = false;
  std::unordered_map<std::string, NameLookup> name_lookups_;
};

}  // namespace alate
