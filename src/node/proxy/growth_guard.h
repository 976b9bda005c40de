#pragma once

#include <functional>
#include <map>
#include <vector>

#include "cluster/frame_codec.h"
#include "cluster/proxy/proxy_service.h"
#include "cluster/request_service.h"
#include "cluster/transfer/transfer.h"
#include "objects/bound_object.h"
#include "process/accounting/memory_share.h"

namespace alate {

/// The reply follows the release of the blobs that the receiver has pinned at the sender.
struct ReleasePinsRequest {
  static constexpr std::string_view kMethod = "transfer.release_pins";
  using Reply = EmptyReply;
};

/// Returns a share that pays for the write `request` and is nearly full, or null. The writer is on
/// another node and may be another client, so it is refused before any process of the object's
/// payer would be. Thread-safe.
MemorySharePtr find_full_share(const ProxyRequest& request);

/// Throws a limit error for a write to `object` unless `full_share` is null.
void check_growth(const BoundObject& object, const MemorySharePtr& full_share);

/// Frees the garbage in a share's retained bytes, which include the blobs that only their senders'
/// pins keep alive. Needs the NodeLock.
class ShareReclaimer {
 public:
  ShareReclaimer(Endpoint& endpoint, RequestService& requests, Transfer& transfer);

  /// Makes the senders release their pins, runs a census, and calls `on_done`. The callbacks for
  /// one share run in order.
  void reclaim_share(const MemorySharePtr& share, std::function<void()> on_done);

 private:
  void finish_reclaim(const MemorySharePtr& share);

  Endpoint& endpoint_;
  RequestService& requests_;
  Transfer& transfer_;
  std::map<PayerId, std::vector<std::function<void()>>> callbacks_;
};

}  // namespace alate
