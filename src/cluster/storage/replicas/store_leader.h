#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/storage/files/cluster_quota.h"
#include "cluster/storage/replicas/rebalancer.h"
#include "cluster/storage/replicas/replica_collector.h"
#include "cluster/storage/replicas/replica_drain.h"
#include "cluster/storage/replicas/replica_reconciler.h"
#include "cluster/storage/replicas/replica_scrubber.h"
#include "cluster/storage/retirement/retirement_resumer.h"

namespace alate {

/// The work that one node does for its whole store: it alone follows every record, keeps the commit
/// markers, repairs and collects replicas, and tells the store's other nodes what they should hold.
class StoreLeader {
 public:
  StoreLeader(const StorageContext& context, FileStore& files, const ClusterQuota& cluster_quota,
              const CatalogHistory& history, DatasetLocator& locator, DatasetHolder& holder);

  void handle_tick();
  /// `node` may have missed or released datasets that it should hold.
  void reassign_datasets(NodeId node);
  void request_assignment() { assigned_version_.reset(); }

  FileIndex& get_index() { return index_; }
  ReplicaReconciler& get_reconciler() { return reconciler_; }
  ReplicaDrain& get_drain() { return drain_; }
  /// Nothing until the leader has caught up with the catalog.
  std::optional<StoreUsage> get_usage() const;

 private:
  void assign_dataset(const std::string& key);
  void send_assignments(NodeId node);
  void finish_assignment();
  void measure_free_space();

  StorageContext context_;
  StoreTable& stores_;
  const ClusterQuota& cluster_quota_;
  DatasetLocator& locator_;
  DatasetHolder& holder_;
  FileIndex index_;
  ReplicaReconciler reconciler_;
  ReplicaRemover remover_;
  ReplicaCollector collector_;
  ReplicaDrain drain_;
  ReplicaScrubber scrubber_;
  Rebalancer rebalancer_;
  std::optional<QuotaAccounting> accounting_;
  std::optional<RetirementResumer> retirement_resumer_;
  bool is_accounting_scheduled_ = false;
  IncrementalScan<FileIndex::EntryMap> assignment_scan_;
  std::optional<uint64_t> assigned_version_;
  std::map<NodeId, Bytes> unsent_assignments_;
  std::set<NodeId> informed_nodes_;  // They know the datasets that name them as holders.
  uint64_t free_bytes_ = 0;
  Instant next_measurement_time_;
  CallbackGuard guard_;
};

}  // namespace alate
