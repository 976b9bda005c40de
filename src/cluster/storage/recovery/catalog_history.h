#pragma once

#include <optional>
#include <vector>

#include "cluster/storage/files/file_record.h"
#include "cluster/storage/storage_context.h"

namespace alate {

/// Counts the cluster ids that the catalog has had. A recovered catalog repeats revisions of the
/// former cluster, so only this count orders its puts after the files that it adopts.
class CatalogHistory {
 public:
  explicit CatalogHistory(const StorageContext& context) : context_(context) {}

  /// Reads or increments the count, unless it is known. Then `on_done` runs during the call.
  void load_count(CompletionCallback on_done);
  /// Exceeds each FileRecord::first_revision of the former clusters, once load_count() has
  /// succeeded.
  Revision get_revision_base() const { return count_ * kRevisionsPerHistory; }
  /// Exceeds the revision of each entry that a former cluster wrote. kAbsentRevision until
  /// load_count() has succeeded.
  Revision get_start_revision() const { return revision_; }
  /// The same, but also kAbsentRevision if no forced recovery has been counted.
  Revision get_recovery_revision() const { return count_ > 1 ? revision_ : kAbsentRevision; }
  /// The start revision of the cluster that succeeded the former cluster `cluster_id`. For an id
  /// that this catalog has not had, it is this cluster's, because any former one may precede that.
  Revision get_end_revision(uint64_t cluster_id) const;

 private:
  struct FormerCluster {
    uint64_t cluster_id = 0;
    Revision start_revision = kAbsentRevision;
  };

  void handle_entry(const CatalogResult& result);
  void finish_load(const std::optional<Failure>& failure);

  StorageContext context_;
  uint64_t count_ = 0;
  Revision revision_ = kAbsentRevision;         // Of the entry with `count_`.
  std::vector<FormerCluster> former_clusters_;  // Oldest first.
  std::vector<CompletionCallback> waiting_callbacks_;
};

}  // namespace alate
