#pragma once

#include <span>

#include "cluster/proxy/proxy_service.h"
#include "node/proxy/growth_guard.h"
#include "node/proxy/messages.h"
#include "node/proxy/update_runner.h"

namespace alate {

/// Applies other nodes' requests to the objects of this node. Long operations run in the
/// BackgroundPool, outside the NodeLock.
class ProxyHome {
 public:
  /// The first byte of ProxyRequest::details.
  enum class RequestKind : uint8_t {
    /// Then the number of reads that share the answer of the first, as a varint, and optionally an
    /// id for kWithdrawal.
    kOperations,
    kUpdates,     ///< Then the details of UpdateRunner::start_updates.
    kWithdrawal,  ///< Then the id of an update or a waiting request. It has no payload.
    kCall,        ///< Then an OwnerId. The payload is a thunk; see home_call.h.
    kVersion,     ///< Of a cell; see VersionReader. It has no payload.
  };

  ProxyHome(Endpoint& endpoint, ProxyService& service, RequestService& requests, Transfer& transfer)
      : endpoint_(endpoint),
        service_(service),
        update_runner_(service),
        reclaimer_(endpoint, requests, transfer) {}

  /// Needs the NodeLock.
  void handle_request(ProxyRequest&& request);

 private:
  void offload_request(const ProxyRequest& request);
  /// Needs no lock. With `must_be_brief`, long work goes to offload_request instead.
  void apply_request(const ProxyRequest& request, bool must_be_brief);
  void send_version(const ProxyRequest& request);
  void retry_after_reclaim(const ProxyRequest& request, const MemorySharePtr& share);
  /// Dispatches `request` again once its object is ready, unless it has been withdrawn by `id`.
  void park_request(const ProxyRequest& request, std::optional<GlobalId> id);
  void withdraw_operation(GlobalId id);
  void send_results(const ProxyRequest& request, Heap& heap,
                    std::span<const OperationResult> results, size_t operation_count);

  Endpoint& endpoint_;
  ProxyService& service_;
  UpdateRunner update_runner_;
  ShareReclaimer reclaimer_;
  std::map<GlobalId, ProxyRequest> parked_requests_;  ///< Those with an id.
};

}  // namespace alate
