#include "node/proxy/update_combiner.h"

#include "node/proxy/proxy_component.h"
#include "node/proxy/work_estimate.h"
#include "value/identity.h"

namespace alate {

void UpdateCombiner::submit_update(Proxy& proxy, RemoteUpdate update) {
  if (!queue_operation([&](UpdateBatch& batch) { batch.updates.push_back(std::move(update)); }))
    return;
  const NodeLock lock;
  send_queued_batch(get_proxy_service(), proxy.get_reference());
}

UpdateBatch UpdateCombiner::extract_batch(UpdateBatch& queued) {
  UpdateBatch batch;
  while (!queued.is_empty() && batch.updates.size() < max_batch_size_) {
    batch.updates.push_back(std::move(queued.updates.front()));
    queued.updates.pop_front();
    if (batch.updates.back().travels_alone) break;
  }
  return batch;
}

std::optional<UpdateCombiner::EncodedBatch> UpdateCombiner::encode_batch(UpdateBatch& batch) {
  Bytes details;
  ByteWriter writer(details);
  writer.write_fixed(ProxyHome::RequestKind::kUpdates);
  for (const auto& [start, owner, token, unanswered, travels_alone] : batch.updates) {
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
  const size_t size = batch.updates.size();
  if (reply.status == ProxyReply::Status::kTooLarge && size > 1) {
    // None was applied. The caller sends the next request.
    std::ignore = queue_operation([&](UpdateBatch& queued) {
      queued.updates.insert(queued.updates.begin(), batch.updates.begin(), batch.updates.end());
      for (size_t index = 0; index < size; ++index) queued.updates[index].travels_alone = true;
    });
    return;
  }
  if (reply.status == ProxyReply::Status::kApplied) {
    max_batch_size_ =
        is_small_payload(reply.payload) ? std::max(max_batch_size_, 2 * size) : (size + 1) / 2;
  }
  batch.operations.complete(BoundObject::from_reference(proxy), reply);
}

}  // namespace alate
