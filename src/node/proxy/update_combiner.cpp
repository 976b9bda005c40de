#include "node/proxy/update_combiner.h"

#include "node/proxy/proxy_component.h"
#include "value/identity.h"

namespace alate {

void UpdateCombiner::submit_update(Proxy& proxy, RemoteUpdate update) {
  if (!queue_operation([&](UpdateBatch& batch) { batch.updates.push_back(std::move(update)); }))
    return;
  const NodeLock lock;
  send_queued_batch(get_proxy_service(), proxy.get_reference());
}

std::optional<UpdateCombiner::EncodedBatch> UpdateCombiner::encode_batch(UpdateBatch& batch) {
  Bytes details;
  ByteWriter writer(details);
  writer.write_fixed(ProxyHome::RequestKind::kUpdates);
  for (const auto& [start, owner, token, unanswered] : batch.updates) {
    if (!token.is_pending()) continue;
    writer.write_fixed(get_global_id(token.ref));
    write_owner_id(writer, owner);
    batch.operations.add_operation({OperationKind::kUpdate, start.get_value()}, token);
  }
  try {
    return EncodedBatch{std::move(details), batch.operations.encode_request()};
  } catch (const SchemeError&) {
    return std::nullopt;
  }
}

void UpdateCombiner::complete_batch(const BoundReference& proxy, const UpdateBatch& batch,
                                    const ProxyReply& reply) {
  batch.operations.complete(BoundObject::from_reference(proxy), reply);
}

}  // namespace alate
