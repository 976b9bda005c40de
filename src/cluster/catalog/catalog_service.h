#pragma once

#include <map>
#include <memory>
#include <vector>

#include "cluster/catalog/catalog_session.h"
#include "cluster/catalog/catalog_state.h"
#include "cluster/catalog/remote_catalog.h"
#include "cluster/membership/membership.h"

namespace alate {

/// Gives a node its catalog, and serves that catalog to other nodes. Call one use_*() method first.
class CatalogService final : public Service, private RemoteCatalog::Link {
 public:
  CatalogService(Endpoint& endpoint, Membership& membership);

  /// Keeps the catalog in this node's memory. The cluster id is the node's id.
  void use_memory();
  /// Forwards to `host`, which has called use_memory().
  void use_host(NodeId host);
  /// Forwards to any live server that is not ephemeral.
  void use_any_server();
  /// Forwards over `link`, whose owner drives the result.
  RemoteCatalog& use_link(RemoteCatalog::Link& link, ClusterId cluster_id);

  Catalog& get_catalog() { return *catalog_; }
  const CatalogStatus& get_status() const { return status_; }
  /// `listener` runs whenever CatalogStatus::cluster_id has changed.
  void add_cluster_id_listener(std::function<void()> listener) {
    cluster_id_listeners_.push_back(std::move(listener));
  }

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;
  void handle_peer_reachable(NodeId peer) override;
  void handle_member_change(const Member& member) override;
  void continue_drain(std::vector<std::string>& remaining) override;
  bool can_move_state() const override { return !is_drain_settled(); }
  /// Whether this draining node must keep running for the job of another store's node.
  bool is_needed_by_remote_job() const;
  /// Whether the other of two machines may still regard this store as drained, and therefore
  /// confirm puts without it.
  bool is_undrain_pending() const;

 private:
  void request_connection() override;
  void send_message(ByteView message) override;
  /// A random server that is neither down nor draining, or kNoNode. It is on the machine that
  /// was selected least recently.
  NodeId select_active_server();
  void schedule_host_check();
  void leave_unsuitable_host();
  void set_status(const CatalogStatus& status);
  void report_node_phase();
  bool is_drain_settled() const { return status_.is_draining && status_.is_settled; }
  bool has_active_server(StoreId store_id) const;
  /// Whether this store votes, and the catalog has no quorum without the stores that are draining.
  bool is_vote_needed() const;

  Endpoint& endpoint_;
  Membership& membership_;
  CatalogState state_;
  std::unique_ptr<Catalog> catalog_;
  RemoteCatalog* remote_catalog_ = nullptr;                 // `catalog_`, unless that is in memory.
  std::function<NodeId()> select_host_;                     // Empty unless the link is a channel.
  NodeId host_ = kNoNode;                                   // Watched.
  std::map<std::string, uint64_t> host_selection_indexes_;  // The latest, by machine.
  uint64_t host_selection_count_ = 0;
  bool is_host_change_scheduled_ = false;
  CatalogStatus status_;
  bool is_store_drained_ = false;  // A new router learns it from its nodes.
  std::vector<std::function<void()>> cluster_id_listeners_;
  std::map<NodeId, CatalogSession> sessions_;
};

}  // namespace alate
