#include "node/proxy/cell_combiner.h"

#include "node/proxy/proxy_component.h"

namespace alate {

void CellCombiner::submit_operation(Proxy& proxy, const Operation& operation, RequestToken token) {
  const auto add_operation = [&](OperationBatch& batch) { batch.add_operation(operation, token); };
  if (!queue_operation(add_operation)) return;
  const NodeLock lock;
  send_queued_batch(get_proxy_service(), proxy.get_reference());
}

std::optional<CellCombiner::EncodedBatch> CellCombiner::encode_batch(OperationBatch& batch) {
  try {
    return EncodedBatch{batch.encode_details(), batch.encode_request()};
  } catch (const SchemeError&) {
    return std::nullopt;
  }
}

void CellCombiner::complete_batch(const BoundReference& proxy, const OperationBatch& batch,
                                  const ProxyReply& reply) {
  batch.complete(BoundObject::from_reference(proxy), reply);
}

}  // namespace alate
