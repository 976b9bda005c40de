#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>
#include <vector>

#include "cluster/groups/group_lookup.h"

namespace alate {

struct ModelWorld;

/// The true members of the one group of a simulation, against which every lookup is checked.
///
/// A process is a member from the return of its join until it leaves, exits or is lost with its
/// node. If the source of its migration crashes, it is lost until it starts at the destination.
class GroupHistory {
 public:
  explicit GroupHistory(ModelWorld& world) : world_(world) {}

  void record_join(GlobalId pid);
  void record_leave(GlobalId pid);
  /// Returns the function that checks the result of a lookup that `caller` starts now.
  std::function<void(const LookupResult&)> begin_lookup(NodeId caller, LookupScope scope);

  /// `node` now has a reason to be recorded as a host.
  void record_host(NodeId node);
  /// Whether the last record_host() for `node` was at `start` or later.
  bool was_host_since(NodeId node, Instant start) const;

  /// The catalog has failed the reservation that `node` began at `start`, for `pid`.
  void record_refusal(GlobalId pid, NodeId node, Instant start);
  bool was_refused_since(GlobalId pid, NodeId node, Instant start) const;

 private:
  struct Lookup {
    NodeId caller = kNoNode;
    LookupScope scope = LookupScope::kAll;
    Instant start;
    std::set<GlobalId> constant_members;
    std::set<GlobalId> possible_members;
  };

  bool is_node_crashed(NodeId node) const;
  bool is_lost(GlobalId pid) const;
  bool may_omit(const Lookup& lookup, GlobalId pid) const;
  void check_members(const Lookup& lookup, const std::vector<GlobalId>& members);

  ModelWorld& world_;
  std::set<GlobalId> members_;  // Including the lost ones.
  std::list<Lookup> lookups_;
  std::map<NodeId, Instant> host_times_;
  std::map<std::pair<GlobalId, NodeId>, Instant> refusal_times_;
};

}  // namespace alate
