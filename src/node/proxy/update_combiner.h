#pragma once

#include <deque>

#include "cluster/proxy/request_combiner.h"
#include "node/proxy/batch.h"
#include "process/accounting/owner.h"
#include "process/spin_lock.h"

namespace alate {

/// A call of `box-update!` on a proxy.
struct RemoteUpdate {
  Pinned start;  ///< Read-only. See Scheduler::spawn_process.
  OwnerId owner;
  RequestToken token;
  std::shared_ptr<void> unanswered;  ///< From withdraw_if_abandoned.
  bool travels_alone = false;        ///< The home had no memory for a request that included it.
};

/// The updates that travel in one request.
struct UpdateBatch {
  bool is_empty() const { return updates.empty(); }
  bool has_writes() const { return true; }

  std::deque<RemoteUpdate> updates;
  OperationBatch operations;  ///< Filled when the batch is sent.
};

/// Combines the `box-update!` calls of this node's processes on one remote cell. They do not travel
/// with other operations, because reads continue while an update runs. Thread-safe.
class UpdateCombiner final : private RequestCombiner<UpdateBatch, SpinLock> {
 public:
  explicit UpdateCombiner(bool is_resumable) : RequestCombiner(is_resumable) {}

  /// `proxy` owns this combiner.
  void submit_update(Proxy& proxy, RemoteUpdate update);

 private:
  // These run under the NodeLock.
  UpdateBatch extract_batch(UpdateBatch& queued) override;
  std::optional<EncodedBatch> encode_batch(UpdateBatch& batch) override;
  void complete_batch(const BoundReference& proxy, const UpdateBatch& batch,
                      const ProxyReply& reply) override;

  /// Both nodes hold all results of a batch at once, so this follows the size of the replies.
  size_t max_batch_size_ = 16;
};

}  // namespace alate
