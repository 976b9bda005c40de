#pragma once

#include "cluster/proxy/request_combiner.h"
#include "node/proxy/batch.h"
#include "process/spin_lock.h"

namespace alate {

/// Combines the operations of this node's processes on one remote cell. Thread-safe.
class CellCombiner final : private RequestCombiner<OperationBatch, SpinLock> {
 public:
  explicit CellCombiner(bool is_resumable) : RequestCombiner(is_resumable) {}

  /// `proxy` owns this combiner.
  void submit_operation(Proxy& proxy, const Operation& operation, RequestToken token);

 private:
  // These run under the NodeLock.
  OperationBatch extract_batch(OperationBatch& queued) override;
  std::optional<EncodedBatch> encode_batch(OperationBatch& batch) override;
  void complete_batch(const BoundReference& proxy, const OperationBatch& batch,
                      const ProxyReply& reply) override;
  /// The home had no memory for `batch`, and applied none of it. Only a single write fails.
  void split_refused_batch(const BoundObject& proxy, OperationBatch batch, const ProxyReply& reply);

  size_t max_write_count_ = SIZE_MAX;  ///< Per request. A refusal halves it.
  /// A home refuses a large write only after seconds, so the small operations that have waited
  /// meanwhile get the next request. They are concurrent with the writes that they overtake.
  enum class Turn : uint8_t { kInOrder, kSmallOperationsNext, kSmallOperationsSent };
  Turn turn_ = Turn::kInOrder;
};

}  // namespace alate
