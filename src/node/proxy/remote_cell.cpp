#include "node/proxy/remote_cell.h"

#include "node/proxy/messages.h"
#include "node/proxy/proxy_component.h"

namespace alate {
namespace {

/// Returns -1 if the read has failed.
int64_t decode_version(const ProxyReply& reply) {
  if (reply.status != ProxyReply::Status::kApplied) return -1;
  try {
    const ScratchHeap scratch;
    const Value version = decode_results(scratch.get_heap(), reply.payload, 1)[0].value;
    return version.is_fixnum() ? version.get_fixnum() : -1;
  } catch (const std::exception&) {
    return -1;
  }
}

}  // namespace

void RemoteCell::store_replica(CellState state, bool is_from_task) {
  mark_if_collecting(state.content);
  const std::lock_guard lock(mutex_);
  if (policy_.record_version(state.version, is_from_task, Clock::now()) && state.content != kAbsent)
    replica_ = state;
}

Value RemoteCell::find_content(Proxy& proxy, int64_t version) {
  const Instant now = Clock::now();
  std::unique_lock lock(mutex_);
  if (version != replica_.version || !policy_.try_use(version, now)) return kAbsent;
  const Value content = replica_.content;
  mark_if_collecting(content);
  const bool needs_validation = policy_.try_begin_validation(now);
  lock.unlock();
  if (needs_validation) validate_replica(proxy);
  return content;
}

void RemoteCell::validate_replica(Proxy& proxy) {
  const NodeLock lock;
  const ScratchHeap scratch;
  const Operation operation{OperationKind::kReadVersion};
  get_proxy_service().send_request(proxy.get_id(), OperationBatch().encode_details(),
                                   encode_operations(scratch.get_heap(), {&operation, 1}),
                                   [this, pinned = Pinned(proxy)](const ProxyReply& reply) {
                                     const int64_t version = decode_version(reply);
                                     const std::lock_guard replica_lock(mutex_);
                                     policy_.end_validation(version, Clock::now());
                                   });
}

void RemoteCell::trace() {
  const std::lock_guard lock(mutex_);
  if (policy_.is_idle(Clock::now())) replica_.content = kAbsent;
  mark_if_collecting(replica_.content);
}

}  // namespace alate
