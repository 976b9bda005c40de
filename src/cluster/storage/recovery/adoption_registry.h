#pragma once

#include <functional>
#include <set>
#include <string>

#include "cluster/storage/recovery/catalog_history.h"
#include "cluster/storage/replicas/store_table.h"

namespace alate {

/// Records the stores whose commit markers the catalog has adopted since its last forced recovery.
/// Any other machine that is not decommissioned may still have commits that the catalog lacks.
class AdoptionRegistry {
 public:
  AdoptionRegistry(const StorageContext& context, CatalogHistory& history, StoreTable& stores)
      : context_(context), history_(history), stores_(stores) {}

  /// Call it periodically on a store leader whose FileIndex is synchronized.
  void record_adoption(bool has_former_markers);

  /// Updates the results of the getters. `on_done` may run during the call.
  void read_records(const std::function<void(bool has_failed)>& on_done);
  /// The labels of the stores that are neither adopted nor replaced. A store that was already lost
  /// in the former cluster is replaced by any with its label. Empty if there has been no recovery.
  const std::set<std::string>& get_pending_machines() const { return pending_machines_; }
  const CatalogHistory& get_history() const { return history_; }
  Revision get_recovery_revision() const { return history_.get_recovery_revision(); }

 private:
  void read_pending_machines(const std::function<void(bool has_failed)>& on_done);

  StorageContext context_;
  CatalogHistory& history_;
  StoreTable& stores_;
  bool is_recorded_ = false;
  bool is_complete_ = false;
  std::set<std::string> pending_machines_;
};

}  // namespace alate
