#pragma once

#include <list>

#include "cluster/catalog/catalog_session.h"
#include "etcd/etcd_catalog.h"
#include "etcd/peer_network.h"
#include "etcd/second_disk_catalog.h"

namespace alate {

/// Serves the catalog to a store's nodes on a Unix socket, through the local etcd if that is
/// serving, and otherwise through a tunnel to another voter.
class CatalogGateway {
 public:
  /// Throws NetworkError if it cannot listen.
  CatalogGateway(Reactor& reactor, StoreDirectory directory, const LocalMember& member,
                 PeerNetwork& peers);

  /// Chooses the voter. `own_status` is that of this store.
  void select_voter(const SupervisorStatus& own_status);
  /// Retries requests. Returns whether the local etcd has returned a corrupt record.
  bool handle_tick();

  /// `is_settled` holds for `own_status`.
  void report_status(const SupervisorStatus& own_status, bool is_settled, bool is_superseded);
  bool has_quorum() const { return voter_.health.is_serving; }
  /// Reads the phases that the nodes have reported. The last one lasts while no node is connected.
  NodePhase update_node_phase();
  /// Whether the last active node has begun a drain. After its exit or crash the phase can be
  /// kDraining too, because of other nodes.
  bool is_drained() const { return is_drained_; }
  /// Whether `revision` includes every transaction that had committed when the drain began.
  bool covers_drain_start(Revision revision);

 private:
  void accept_node(FileDescriptor socket);
  void connect_to_voter(const StreamConnectionPtr& connection);
  void connect_to_store(StoreId store_id, const StreamConnectionPtr& connection);

  Reactor& reactor_;
  StoreDirectory directory_;
  const LocalMember& member_;
  PeerNetwork& peers_;
  StoreId store_id_;
  EtcdCatalog catalog_;
  SecondDiskCatalog second_disk_catalog_;  // What the nodes use.
  SupervisorStatus voter_;                 // Its store id is zero if there is none.
  MemberKey corrupt_voter_key_ = 0;        // Used only if no other voter serves.
  CatalogStatus status_;
  NodePhase node_phase_ = NodePhase::kJoining;
  bool has_active_node_ = false;  // At the last update, and none has disconnected since.
  bool is_drained_ = false;
  bool may_inherit_drain_ = true;             // From the previous router, until a node is active.
  bool is_recorded_as_inactive_ = false;      // By a peer, when this store last had a quorum.
  std::shared_ptr<Revision> drain_revision_;  // UINT64_MAX while it is being read.
  std::list<CatalogSession> sessions_;
};

}  // namespace alate
