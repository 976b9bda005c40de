#pragma once

#include <functional>
#include <set>
#include <utility>

#include "cluster/membership/membership.h"

namespace alate {

/// After a restart of every server, only the stores that were running during a client's join have
/// saved that client. Tells whether this server knows of too few stores to rely on their files.
class RestartQuorum {
 public:
  RestartQuorum(const Endpoint& endpoint, const Membership& membership)
      : endpoint_(endpoint), membership_(membership) {}

  /// Before the join. `store_count` may be outdated, so `has_catalog_quorum` overrides it.
  void require_stores(size_t store_count, std::function<bool()> has_catalog_quorum) {
    required_store_count_ = store_count;
    has_catalog_quorum_ = std::move(has_catalog_quorum);
    deadline_ = endpoint_.get_now() + kAbandonmentTimeout;
  }

  /// Ends the wait for good if its condition holds now.
  void update_state() {
    if (!is_pending()) return;
    std::set<uint64_t> store_ids;
    for (const Member* server : membership_.get_servers()) store_ids.insert(server->store_id);
    // The quorum of each lookup counts these, from the time of their failure.
    for (const Member& server : membership_.list_failed_servers()) {
      if (server.state == MemberState::kDown) store_ids.insert(server.store_id);
    }
    store_ids.erase(0);
    if (store_ids.size() >= required_store_count_ || endpoint_.get_now() >= deadline_ ||
        has_catalog_quorum_()) {
      required_store_count_ = 0;
    }
  }
  bool is_pending() const { return required_store_count_ > 1; }

 private:
  const Endpoint& endpoint_;
  const Membership& membership_;
  std::function<bool()> has_catalog_quorum_;
  size_t required_store_count_ = 0;
  Instant deadline_;
};

}  // namespace alate
