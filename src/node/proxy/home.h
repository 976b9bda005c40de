#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/proxy_service.h"
#include "node/proxy/messages.h"

namespace alate {

/// The use of one cell of this node by other nodes, over the last second or two.
struct HotCell {
  GlobalId id;
  std::string name;  ///< Such as "variable total".
  double operations_per_second = 0;
  double requests_per_second = 0;
};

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
  std::vector<HotCell> list_hot_cells();

 private:
  /// Returns false, with no effect, if the object is not ready.
  bool try_apply_request(const ProxyRequest& request);
  void start_update(const ProxyRequest& request, ByteReader& details);
  void send_results(const ProxyRequest& request, Heap& heap,
                    std::span<const OperationResult> results, size_t operation_count);
  void advance_usage_window();

  Endpoint& endpoint_;
  ProxyService& service_;
  Instant window_start_;
  std::map<GlobalId, HotCell> window_counts_;  ///< Totals, until the window ends.
  std::vector<HotCell> hot_cells_;
};

}  // namespace alate
