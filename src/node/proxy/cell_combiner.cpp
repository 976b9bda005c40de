#include "node/proxy/cell_combiner.h"

#include "node/proxy/proxy_component.h"

namespace alate {

void CellCombiner::submit_operation(Proxy& proxy, const Operation& operation, RequestToken token) {
  const auto add_operation = [&](OperationBatch& batch) { batch.add_operation(operation, token); };
  if (!queue_operation(add_operation)) return;
  const NodeLock lock;
  send_queued_batch(get_proxy_service(), proxy.get_reference());
}

OperationBatch CellCombiner::extract_batch(OperationBatch& queued) {
  if (std::exchange(turn_, Turn::kInOrder) == Turn::kSmallOperationsNext) {
    if (OperationBatch small = queued.extract_small_operations(); !small.is_empty()) {
      turn_ = Turn::kSmallOperationsSent;
      return small;
    }
  }
  return queued.extract_prefix(max_write_count_);
}

std::optional<CellCombiner::EncodedBatch> CellCombiner::encode_batch(OperationBatch& batch) {
  batch.withdraw_abandoned_operations();
  try {
    return EncodedBatch{batch.encode_details(), batch.encode_request()};
  } catch (const SchemeError&) {
    return std::nullopt;
  }
}

void CellCombiner::complete_batch(const BoundReference& proxy, const OperationBatch& batch,
                                  const ProxyReply& reply) {
  if (reply.status == ProxyReply::Status::kTooLarge && batch.has_writes())
    return split_refused_batch(BoundObject::from_reference(proxy), batch, reply);
  if (turn_ == Turn::kInOrder)
    max_write_count_ = std::max(max_write_count_, 2 * batch.get_write_count() + 1);
  batch.complete(BoundObject::from_reference(proxy), reply);
}

void CellCombiner::split_refused_batch(const BoundObject& proxy, OperationBatch batch,
                                       const ProxyReply& reply) {
  max_write_count_ = batch.get_write_count() / 2;
  if (batch.has_large_write()) turn_ = Turn::kSmallOperationsNext;
  if (batch.get_write_count() == 1) {
    OperationBatch reads = batch.extract_reads();
    batch.complete(proxy, reply);
    batch = std::move(reads);
  }
  // The caller of complete_batch() sends the next request.
  std::ignore = queue_operation([&](OperationBatch& queued) { queued.prepend_operations(batch); });
}

}  // namespace alate
