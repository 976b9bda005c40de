#include "etcd/read_barrier.h"

namespace alate {
namespace {

constexpr size_t kMaxBarrierCount = 2;

}  // namespace

void ReadBarrier::send_barrier() {
  discard_completed_requests(queue_);
  if (queue_.empty() || !route_.is_usable || barrier_count_ == kMaxBarrierCount) return;
  ++barrier_count_;
  auto on_response = [this, batch = std::exchange(queue_, {})](const EtcdResponse& response) {
    --barrier_count_;
    Revision revision = 0;
    const std::string error =
        route_.decode_response(response, [&] { revision = read_response_revision(response.body); });
    for (const PendingRequestPtr& request : batch) {
      request->last_error = error;
      request->read_revision = revision;
      if (error.empty()) on_ordered_(request);
    }
    if (!error.empty()) queue_.insert(queue_.begin(), batch.begin(), batch.end());
    on_batch_end_();
  };
  route_.client.send_request("KV/DeleteRange",
                             encode_protobuf_field(rpc::RangeRequest::kKey, kUnusedKey),
                             kAttemptTimeout, std::move(on_response));
}

}  // namespace alate
