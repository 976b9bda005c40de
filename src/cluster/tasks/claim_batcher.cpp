#include "cluster/tasks/claim_batcher.h"

namespace alate {

void ClaimBatcher::add_request(uint64_t account, NodeId caller, std::function<void()> send) {
  if (caller == endpoint_.get_node_id()) return send();
  if (!admission_.has_queued_attempts(account)) {
    send_batch(account);
    return send();
  }
  Batch& batch = batches_[account];
  if (batch.requests.empty())
    batch.timer = endpoint_.start_timer(kMaxDelay, [this, account] { send_batch(account); });
  batch.requests.push_back(std::move(send));
}

void ClaimBatcher::send_batch(uint64_t account) {
  const auto entry = batches_.extract(account);
  if (!entry) return;
  endpoint_.cancel_timer(entry.mapped().timer);
  for (const auto& send : entry.mapped().requests) send();
}

}  // namespace alate
