#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/backoff.h"
#include "cluster/membership/membership.h"
#include "net/transport.h"

namespace alate {

/// The error of a node whose `name` the cluster has refused.
inline std::string describe_name_conflict(const std::string& name) {
  return "the name " + name + " is already used by a live node";
}

/// Connects membership, which knows only node ids, to the transport's addresses. It joins through
/// the configured addresses, and keeps trying any at which no live member listens, so that a seed
/// that restarts alone merges with the cluster again. A client tries few addresses at a time, from
/// a random one on, so that many clients together do not flood the servers. While it reaches no
/// server, it also tries the machines that it has learned from gossip. Needs the NodeLock.
class Joiner final : public Service {
 public:
  /// A node that may found the cluster first tries `former_peer_addresses`, which are those of
  /// StoreDirectory::list_peer_addresses().
  Joiner(Endpoint& endpoint, Membership& membership, Transport& transport,
         const std::vector<std::string>& addresses, std::vector<std::string> former_peer_addresses);

  /// Once this node has joined, it treats `address` as a seed, to merge with any node there.
  void add_merge_address(std::string address) { merge_addresses_.push_back(std::move(address)); }

  void start_join();
  /// Why the join cannot succeed, if it cannot.
  std::optional<std::string> find_permanent_error() const;
  /// The latest result for each address, for the user.
  std::string describe_attempts() const;

  void handle_address_resolved(const std::string& address, NodeId node);
  void handle_address_error(const std::string& address, const std::string& reason,
                            bool is_permanent);

  void handle_frame(NodeId /*source*/, ByteView /*payload*/) override {}
  void handle_member_change(const Member& member) override;

 private:
  struct Seed {
    NodeId node = kNoNode;
    std::string error = "no answer";
    bool is_error_permanent = false;
  };

  void resolve_seeds();
  /// For a client, which needs only one seed.
  void start_client_round();
  void resolve_next_seed();
  void resolve_unadvertised_seed();
  void resolve_learned_addresses();
  bool needs_any_seed() const;
  void schedule_founding();
  /// Whether every configured seed other than this node has a permanent error, and there is one.
  bool is_refused_by_all_seeds() const;

  Endpoint& endpoint_;
  Membership& membership_;
  Transport& transport_;
  std::map<std::string, Seed> seeds_;
  std::vector<std::string> join_addresses_;  // The configured seeds.
  std::vector<std::string> former_peer_addresses_;
  std::vector<std::string> merge_addresses_;
  std::map<std::string, std::string> learned_addresses_;  // Of a client, by machine.
  bool has_decommissioned_peer_;
  Backoff retry_backoff_;
  std::set<std::string> untried_addresses_;  // Of a client.
  size_t next_seed_index_;                   // Modulo the number of seeds.
  size_t next_learned_index_;                // Modulo the number of learned addresses.
  size_t remaining_seed_count_ = 0;          // In a client's current round.
  size_t unanswered_round_count_ = 0;
  bool may_found_ = false;
};

}  // namespace alate
