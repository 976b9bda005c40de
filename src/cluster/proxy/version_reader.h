#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/proxy/proxy_service.h"

namespace alate {

/// Asks the homes of cells for their versions, on behalf of all processes of one node.
///
/// Invariant: a caller gets the answer to a request that left after its call.
///
/// The callers of one cell share requests. The first request leaves at once. While others are in
/// flight, the next leaves after a delay in proportion to how long the cell has been in continuous
/// demand. So the last task of a short map waits for about one round trip, not two, and a long map
/// has one request in flight. The requests of a short map and their replies are urgent, like its
/// tasks.
class VersionReader {
 public:
  /// Gets no version if the home is unreachable.
  using Callback = std::function<void(std::optional<int64_t> version)>;

  /// A home answers a request that has `request_details` with send_reply. `service` must outlive
  /// this object.
  VersionReader(ProxyService& service, Bytes request_details)
      : service_(service), request_details_(std::move(request_details)) {}

  /// Calls `callback` exactly once, possibly before returning, and holds `cell` until then.
  void read_version(const BoundReference& cell, Callback callback);

  static void send_reply(ProxyService& service, const ProxyRequest& request, int64_t version);

 private:
  /// Exists while a request for `cell` is in flight.
  struct Demand {
    BoundReference cell;
    Instant start_time;
    Instant last_send_time;
    size_t request_count = 0;
    std::vector<Callback> queued_callbacks;
    std::optional<TimerId> timer;  ///< For the request of `queued_callbacks`.
  };

  void send_request(GlobalId id);
  void handle_reply(GlobalId id, std::vector<Callback> callbacks, const ProxyReply& reply);

  ProxyService& service_;
  const Bytes request_details_;
  std::map<GlobalId, Demand> demands_;
};

}  // namespace alate
