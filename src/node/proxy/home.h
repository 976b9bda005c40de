#pragma once

#include <span>

#include "cluster/proxy/proxy_service.h"
#include "node/proxy/messages.h"

namespace alate {

/// Applies other nodes' requests to the objects of this node. Guarded by the NodeLock.
class ProxyHome {
 public:
  /// The first byte of ProxyRequest::details.
  enum class RequestKind : uint8_t {
    kOperations,  ///< Then the number of reads that share the answer of the first, as a varint.
    kUpdate,      ///< Then an OwnerId. The payload starts the process that runs `box-update!`.
  };

  ProxyHome(Endpoint& endpoint, ProxyService& service) : endpoint_(endpoint), service_(service) {}

  void handle_request(ProxyRequest&& request);

 private:
  /// Returns false, with no effect, if the object is not ready.
  bool try_apply_request(const ProxyRequest& request);
  void start_update(const ProxyRequest& request, ByteReader& details);
  void send_results(const ProxyRequest& request, Heap& heap,
                    std::span<const OperationResult> results, size_t operation_count);

  Endpoint& endpoint_;
  ProxyService& service_;
};

}  // namespace alate
