#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "cluster/membership/membership.h"
#include "cluster/request_service.h"

namespace alate {

/// The reply has those of `cell_hashes` whose home is the receiver, and that it has collected.
struct ListCollectedCellsRequest {
  static constexpr std::string_view kMethod = "list-collected-cells";
  using Reply = std::vector<uint64_t>;
  std::vector<uint64_t> cell_hashes;
};

/// Finds the shared cells that can no longer be used, given their hashes (base/cell_hash.h).
///
/// A cell is *dead* only if its home says that it has collected it, or is a client that has exited.
/// So no cell is dead whose home is unknown or does not answer, or is a server that has exited,
/// whose drain may have moved it.
class CellLiveness {
 public:
  using HashList = std::vector<uint64_t>;
  using Callback = std::function<void(HashList dead_hashes)>;

  /// Registers its method with `requests`. The references must outlive it. `is_collected` tells
  /// whether a hash is that of a cell of this node that has been collected, and had not moved.
  CellLiveness(Endpoint& endpoint, const Membership& membership, RequestService& requests,
               std::function<bool(uint64_t)> is_collected);

  /// Calls `callback` exactly once, during this call or later. One request of bounded size is in
  /// flight at a time.
  void find_dead_cells(const HashList& cell_hashes, Callback callback);

  void handle_client_exit(NodeId client);

 private:
  struct Query;

  void send_next_request(const std::shared_ptr<Query>& query);

  Endpoint& endpoint_;
  const Membership& membership_;
  RequestService& requests_;
  boost::unordered_flat_set<uint32_t> exited_client_tags_;
};

}  // namespace alate
