#pragma once

#include <list>
#include <map>
#include <set>
#include <string>

#include "cluster/catalog/local_member.h"
#include "etcd/store_directory.h"
#include "net/connector.h"
#include "net/stream_connection.h"

namespace alate {

/// A supervisor's TLS connections to those of other stores, which arrive through their routers'
/// ports. A link carries SupervisorStatus both ways. A tunnel carries one connection of etcd, and
/// its receiver checks the cluster id and that it runs the member that the dialer means. A
/// sentinel is idle, so the exit of its peer closes it without a reset, which a firewall does not.
class PeerNetwork {
 public:
  /// Passes statuses to `member`. Then it calls `on_change`, unless the peer is a spare.
  PeerNetwork(Reactor& reactor, Connector& connector, StoreDirectory directory, LocalMember& member,
              std::function<void()> on_change);

  void accept_stream(ReleasedStream stream);
  /// Closes silent links, and dials those of `addresses` that have none.
  void maintain_links(const std::set<std::string>& addresses);
  /// Sends `status` on each link between members, or on all, and first on each later one.
  void broadcast_status(const SupervisorStatus& status, bool includes_spares);

  /// Whether the supervisor at `address` has closed its sentinel in order, and the last attempt to
  /// connect there was refused. A refusal alone may come from a firewall.
  bool has_exited(const std::string& address) const;

  /// Tunnels the local etcd's connections to each other member in `member_list`.
  void listen_for_members(const MemberList& member_list);
  /// Attaches `connection` to the client socket of the etcd of `member`, or closes it.
  void connect_to_client_socket(const StreamConnectionPtr& connection,
                                const SupervisorStatus& member);

 private:
  enum class StreamKind : uint8_t { kLink, kRaftTunnel, kClientTunnel, kSentinel };
  struct Link {
    StreamConnectionPtr connection;
    std::string dialed_address;
    Instant input_time;
    StoreId store_id = 0;
    bool is_spare = false;
  };
  struct Sentinel {
    StreamConnectionPtr connection;
    bool is_answered = false;
  };

  void dial_stream(const StreamConnectionPtr& connection, const std::string& address,
                   StreamKind kind, MemberKey target_key);
  void handle_stream_header(const StreamConnectionPtr& connection, ByteView header);
  void add_link(const StreamConnectionPtr& connection, const std::string& dialed_address);
  /// Dials a sentinel, unless `address` has an open one and `is_new_link` is false.
  void maintain_sentinel(const std::string& address, bool is_new_link);
  /// Splices `connection` with one that `connect` attaches.
  void splice_connection(const StreamConnectionPtr& connection, const ConnectFunction& connect);
  /// Does so once replication with `peer` is allowed.
  void splice_when_allowed(const StreamConnectionPtr& connection, StoreId peer, Instant deadline,
                           const ConnectFunction& connect);

  Reactor& reactor_;
  Connector& connector_;
  StoreDirectory directory_;
  LocalMember& member_;
  std::function<void()> on_change_;
  Bytes status_message_;
  std::list<Link> links_;
  std::map<std::string, Instant> next_dial_times_;
  std::map<std::string, Sentinel> sentinels_;
  std::set<std::string> refusing_addresses_;
  std::set<std::string> incompatible_addresses_;  // Another secret, wire version or cluster id.
  std::map<std::string, int> listeners_;          // Descriptors by socket name.
};

}  // namespace alate
