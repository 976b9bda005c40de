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
  std::optional<EncodedBatch> encode_batch(OperationBatch& batch) override;
  void complete_batch(const BoundReference& proxy, const OperationBatch& batch,
                      const ProxyReply& reply) override;
};

}  // namespace alate
