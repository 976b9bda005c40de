#include "node/proxy/cell_combiner.h"

#include <mutex>

#include "node/proxy/proxy_component.h"

namespace alate {

void CellCombiner::submit_operation(Proxy& proxy, const Operation& operation, RequestToken token) {
  {
    const std::lock_guard lock(lock_);
    queued_batch_.add_operation(operation, token);
    has_written_ |= operation.has_effect();
    if (std::exchange(is_sending_, true)) return;
  }
  const NodeLock lock;
  send_queued_batch(proxy);
}

OperationBatch CellCombiner::take_queued_batch() {
  const std::lock_guard lock(lock_);
  is_sending_ = queued_batch_.get_waiter_count() != 0;
  return std::exchange(queued_batch_, {});
}

void CellCombiner::send_queued_batch(Proxy& proxy) {
  OperationBatch batch = take_queued_batch();
  if (batch.get_waiter_count() == 0) return;
  const Bytes details = batch.encode_details();
  Payload payload;
  try {
    payload = batch.encode_request();
  } catch (const SchemeError&) {
    return handle_reply(proxy, batch, {.status = ProxyReply::Status::kNotApplied});
  }
  get_proxy_service().send_request(
      proxy.get_id(), details, payload,
      [this, pinned = Pinned(proxy), batch = std::move(batch)](const ProxyReply& reply) {
        handle_reply(pinned.get_object<Proxy>(), batch, reply);
      });
}

void CellCombiner::handle_reply(Proxy& proxy, const OperationBatch& batch,
                                const ProxyReply& reply) {
  const bool is_applied = reply.status == ProxyReply::Status::kApplied;
  if (is_applied) count_repeated_reply(reply);
  batch.complete(proxy, reply);
  if (is_applied) return send_queued_batch(proxy);
  // Deferred, because the next request may fail at once and call this again.
  get_node().get_endpoint().start_timer(Duration::zero(), [this, pinned = Pinned(proxy)] {
    send_queued_batch(pinned.get_object<Proxy>());
  });
}

void CellCombiner::count_repeated_reply(const ProxyReply& reply) {
  constexpr size_t kReadLoopLength = 200;
  if (repeated_reply_count_ == kReadLoopLength) return;
  const size_t hash = std::hash<Bytes>()(reply.payload.bytes);
  repeated_reply_count_ =
      hash == std::exchange(last_reply_hash_, hash) ? repeated_reply_count_ + 1 : 0;
  const std::lock_guard lock(lock_);
  if (repeated_reply_count_ == kReadLoopLength && !has_written_) has_read_loop_notice_ = true;
}

}  // namespace alate
