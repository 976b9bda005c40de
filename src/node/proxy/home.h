#pragma once

#include <span>

#include "cluster/proxy/proxy_service.h"
#include "node/proxy/messages.h"

namespace alate {

/// Applies other nodes' requests to the objects of this node. Long operations run in the
/// BackgroundPool, outside the NodeLock.
class ProxyHome {
 public:
  /// The first byte of ProxyRequest::details.
  enum class RequestKind : uint8_t {
    kOperations,  ///< Then the number of reads that share the answer of the first, as a varint.
    kUpdate,      ///< Then an OwnerId. The payload starts the process that runs `box-update!`.
    kCall,        ///< Then an OwnerId. The payload is a thunk; see home_call.h.
  };

  ProxyHome(Endpoint& endpoint, ProxyService& service) : endpoint_(endpoint), service_(service) {}

  /// Needs the NodeLock.
  void handle_request(ProxyRequest&& request);

 private:
  void offload_request(const ProxyRequest& request);
  /// Needs no lock. With `must_be_brief`, long work goes to offload_request instead.
  void apply_request(const ProxyRequest& request, bool must_be_brief);
  void start_update(const ProxyRequest& request, ByteReader& details);
  void send_results(const ProxyRequest& request, Heap& heap,
                    std::span<const OperationResult> results, size_t operation_count);

  Endpoint& endpoint_;
  ProxyService& service_;
};

}  // namespace alate
