#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/catalog/catalog_status.h"
#include "cluster/membership/server_view.h"
#include "cluster/storage/datasets/dataset_record.h"

namespace alate {

/// A node without a data directory is a store of its own, in memory.
inline StoreId get_member_store(const Member& member) {
  return member.store_id != 0 ? member.store_id : member.id;
}

/// Derives the roles of the servers from membership alone. Nodes with the same view of the servers
/// agree without a message, so a failure, a restart or a drain needs no write to the catalog.
class Placement {
 public:
  struct Server {
    NodeId id;
    uint64_t name_hash;
  };
  /// A data directory and the servers that share it. A machine usually has one.
  struct Store {
    std::string machine;
    /// Runs the StoreLeader. Safety does not depend on there being only one.
    NodeId leader = kNoNode;
    std::vector<Server> available_servers;  ///< Not draining, unless every server is.
  };
  using StoreMap = std::map<StoreId, Store>;

  Placement(Endpoint& endpoint, Membership& membership)
      : endpoint_(endpoint), membership_(membership), servers_(endpoint, membership) {}

  using CatalogMemberSource = std::function<std::span<const CatalogStatus::Member>()>;
  void set_catalog_member_source(CatalogMemberSource source) {
    get_catalog_members_ = std::move(source);
  }
  void record_member_change(const Member& member);
  const ServerView& get_servers() const { return servers_; }
  /// Increases when the reachable servers or their roles change, also if they change back.
  uint64_t get_version() const;

  /// The stores that have a reachable server. An ephemeral one has none.
  /// Valid until the endpoint is next driven.
  const StoreMap& get_stores() const;
  /// The stores with a server that is reachable, or is not known to have exited.
  size_t count_running_stores() const;
  /// Whether enough of `store_count` running stores are unreachable to have a quorum of their own.
  bool may_be_outside_quorum(size_t store_count) const;
  bool may_be_outside_quorum() const { return may_be_outside_quorum(count_running_stores()); }
  /// These return kNoNode if `store` is unreachable.
  NodeId find_leader(StoreId store) const;
  NodeId select_random_node(StoreId store) const;

  /// The nodes that should keep the dataset in memory, without its extra holders. An unavailable
  /// named holder is replaced by a node on an unused machine, preferably one that has a replica.
  std::vector<NodeId> compute_holders(const DatasetRecord& record) const;
  /// Also the available extra holders.
  std::vector<NodeId> compute_all_holders(const DatasetRecord& record) const;
  /// The named holders that only gossip reports as down. Empty if the file is readable without
  /// them.
  std::vector<NodeId> list_partitioned_holders(const DatasetRecord& record) const;

 private:
  struct NamedServer {
    NodeId id;
    const Store* store;
  };

  /// Whether the store of `member` is unreachable, and may be running behind a partition.
  bool is_silent(const CatalogStatus::Member& member) const;

  Endpoint& endpoint_;
  Membership& membership_;
  ServerView servers_;
  std::map<std::string, std::pair<NodeId, StoreId>> known_servers_;  // By name. Only with disks.
  std::set<StoreId> known_stores_;
  CatalogMemberSource get_catalog_members_;
  uint64_t change_count_ = 0;
  mutable std::set<StoreId> silent_stores_;
  mutable std::optional<uint64_t> input_version_;
  mutable uint64_t server_hash_ = 0;
  mutable uint64_t version_ = 0;
  mutable StoreMap stores_;
  mutable boost::unordered_flat_map<std::string, NamedServer> available_servers_;
  mutable size_t available_machine_count_ = 0;
};

/// A rendezvous hash: the same on every node.
inline uint64_t rank_for_file(const UploadId& file_id, uint64_t name_hash) {
  return mix_bits(file_id[0] ^ name_hash);
}

}  // namespace alate
