#include "node/proxy/update_combiner.h"

#include "node/proxy/proxy_component.h"
#include "value/identity.h"

namespace alate {
namespace {

/// While the request of `weak_batch` is in flight, asks the home to kill the updates whose callers
/// no longer wait. It repeats that, because a cancellation may overtake the request.
void schedule_cancellation(const BoundReference& proxy,
                           const std::weak_ptr<OperationBatch>& weak_batch) {
  get_node().get_endpoint().start_timer(UpdateRunner::kCallerCheckInterval, [proxy, weak_batch] {
    const std::shared_ptr<OperationBatch> batch = weak_batch.lock();
    if (!batch) return;
    Bytes details;
    ByteWriter writer(details);
    writer.write_fixed(ProxyHome::RequestKind::kCancelUpdates);
    const std::vector<RequestToken> tokens = batch->list_abandoned_requests();
    for (const RequestToken& token : tokens) writer.write_fixed(get_global_id(token.ref));
    if (!tokens.empty()) {
      get_proxy_service().send_request(get_handle(proxy).get_id(), details, {},
                                       [](const ProxyReply& /*reply*/) {});
    }
    schedule_cancellation(proxy, weak_batch);
  });
}

}  // namespace

void UpdateCombiner::submit_update(Proxy& proxy, RemoteUpdate update) {
  const auto add_update = [&](UpdateBatch& batch) {
    batch.proxy = &proxy;
    batch.updates.push_back(std::move(update));
  };
  if (!queue_operation(add_update)) return;
  const NodeLock lock;
  send_queued_batch(get_proxy_service(), proxy.get_reference());
}

std::optional<UpdateCombiner::EncodedBatch> UpdateCombiner::encode_batch(UpdateBatch& batch) {
  batch.operations = std::make_shared<OperationBatch>();
  Bytes details;
  ByteWriter writer(details);
  writer.write_fixed(ProxyHome::RequestKind::kUpdates);
  for (const auto& [start, owner, token] : batch.updates) {
    if (!token.is_pending()) continue;
    writer.write_fixed(get_global_id(token.ref));
    write_owner_id(writer, owner);
    batch.operations->add_operation({OperationKind::kUpdate, start.get_value()}, token);
  }
  schedule_cancellation(batch.proxy->get_reference(), batch.operations);
  try {
    return EncodedBatch{std::move(details), batch.operations->encode_request()};
  } catch (const SchemeError&) {
    return std::nullopt;
  }
}

void UpdateCombiner::complete_batch(const BoundReference& proxy, const UpdateBatch& batch,
                                    const ProxyReply& reply) {
  batch.operations->complete(BoundObject::from_reference(proxy), reply);
}

}  // namespace alate
