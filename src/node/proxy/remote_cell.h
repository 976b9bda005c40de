#pragma once

#include "cluster/proxy/replica_policy.h"
#include "node/proxy/cell_combiner.h"
#include "objects/shared_cell.h"

namespace alate {

/// What a node keeps for a cell whose home is elsewhere: its queued operations, and a replica of
/// its content. Thread-safe.
class RemoteCell final : public Proxy::State {
 public:
  /// Separate, so that no operation that must fail within 5 s waits behind a resumable one.
  CellCombiner& get_combiner(bool is_resumable) { return is_resumable ? resumable_ : plain_; }

  void store_replica(CellState state, bool is_from_task);
  /// Returns the content for `version`, or kAbsent. May start a validation. `proxy` owns this.
  Value find_content(Proxy& proxy, int64_t version);
  void trace() override;

 private:
  void validate_replica(Proxy& proxy);

  CellCombiner plain_{false};
  CellCombiner resumable_{true};
  std::mutex mutex_;  ///< Guards the members below.
  ReplicaPolicy policy_;
  CellState replica_{kAbsent};
};

}  // namespace alate
