#include "node/proxy/growth_guard.h"

#include "base/completion_barrier.h"
#include "cluster/timing.h"
#include "codec/wire/node_blob.h"
#include "process/accounting/memory_quota.h"
#include "process/runtime.h"
#include "process/scheduler.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// For this long after a census has found a share nearly full, writes are refused without another.
constexpr Duration kRefusalDuration = 1s;

bool is_full_for_owner(const MemoryShare& share) {
  constexpr double kMaxPressure = 0.5;
  return share.get_pressure() > kMaxPressure && share.get_retained_bytes() > share.get_limit() / 4;
}

PayerId get_blob_payer(const BlobPtr& blob) {
  return NodeBlob::from_pointer(blob).get_owner().get_payer();
}

}  // namespace

MemorySharePtr find_full_share(const ProxyRequest& request) {
  OwnerTable& owners = get_runtime().owners;
  MemorySharePtr share = owners.find_share(BoundObject::from_reference(request.object).get_payer());
  if (share && is_full_for_owner(*share)) return share;
  // The writer itself pays for a value that arrives as a blob.
  for (const BlobPtr& blob : request.payload.dependencies.blobs) {
    share = owners.find_share(get_blob_payer(blob));
    if (share && share->get_retained_bytes() > kMaxSpawnPressure * share->get_limit()) return share;
  }
  return nullptr;
}

void check_growth(const BoundObject& object, const MemorySharePtr& full_share) {
  if (!full_share) return;
  if (full_share->get_payer() != object.get_payer())
    throw SchemeError(ErrorKind::kLimit, describe_memory_use(*full_share));
  throw SchemeError(ErrorKind::kLimit,
                    "the owner of " + object.get_subject() +
                        " has nearly filled its share of --max-memory at the home node");
}

ShareReclaimer::ShareReclaimer(Endpoint& endpoint, RequestService& requests, Transfer& transfer)
    : endpoint_(endpoint), requests_(requests), transfer_(transfer) {
  requests.register_method<ReleasePinsRequest>([this](auto /*request*/, auto respond) {
    transfer_.release_unneeded_blobs(respond.get_requester(), respond);
  });
}

void ShareReclaimer::reclaim_share(const MemorySharePtr& share, std::function<void()> on_done) {
  auto& callbacks = callbacks_[share->get_payer()];
  callbacks.push_back(std::move(on_done));
  if (callbacks.size() > 1) return;

  const std::set<NodeId> senders = transfer_.list_pinning_senders(
      [&](const BlobPtr& blob) { return get_blob_payer(blob) == share->get_payer(); });
  const auto count_reply = make_completion_barrier(senders.size(), [this, share] {
    get_runtime().request_census([this, share] { finish_reclaim(share); });
  });
  for (const NodeId sender : senders) {
    requests_.send_request(
        sender, ReleasePinsRequest(), [count_reply](std::optional<EmptyReply>) { count_reply(); },
        endpoint_.get_timing().pin_release_timeout);
  }
}

void ShareReclaimer::finish_reclaim(const MemorySharePtr& share) {
  if (is_full_for_owner(*share)) share->next_reclaim_time = Clock::now() + kRefusalDuration;
  const auto entry = callbacks_.extract(share->get_payer());
  for (const auto& callback : entry.mapped()) callback();
}

}  // namespace alate
