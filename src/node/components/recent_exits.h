#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "base/ids.h"

namespace alate {

/// The clients of the processes that have exited last. The loss of a message shows only seconds
/// after its send, and a report that has no client goes to the node's log.
class RecentExits {
 public:
  void add_exit(GlobalId pid, NodeId client) {
    if (client == kNoNode) return;
    if (newer_clients_.size() == kGenerationSize) {
      std::swap(newer_clients_, older_clients_);
      newer_clients_.clear();
    }
    newer_clients_.emplace(pid, client);
  }

  /// Returns kNoNode if `pid` had no client, or is no longer recorded.
  NodeId find_client(GlobalId pid) const {
    for (const auto* clients : {&newer_clients_, &older_clients_}) {
      if (const auto entry = clients->find(pid); entry != clients->end()) return entry->second;
    }
    return kNoNode;
  }

 private:
  static constexpr size_t kGenerationSize = 8192;

  boost::unordered_flat_map<GlobalId, NodeId> newer_clients_;
  boost::unordered_flat_map<GlobalId, NodeId> older_clients_;
};

}  // namespace alate
