#pragma once

#include <boost/unordered_map.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/membership/membership.h"

namespace alate {

/// What one caller knows about the nodes that run its tasks: their load, and whether they answer.
/// It watches each node that has an attempt outstanding.
class ExecutorTable {
 public:
  ExecutorTable(Endpoint& endpoint, Membership& membership)
      : endpoint_(endpoint), membership_(membership) {}

  void add_attempt(NodeId node);
  void remove_attempt(NodeId node);
  size_t get_attempt_count(NodeId node) { return get_executor(node).attempt_count; }
  bool is_on_same_machine(NodeId first, NodeId second) {
    return get_executor(first).machine_attempt_count == get_executor(second).machine_attempt_count;
  }
  void record_load(NodeId node, uint8_t load);

  /// Returns the node on which one more task should finish first. `candidates` is not empty. Of
  /// many candidates only a few are compared, in rotation.
  NodeId select_node(const std::vector<NodeId>& candidates);

  /// Probes the nodes that have attempts and have been silent. Returns whether any is suspect.
  bool probe_silent_nodes();
  /// How long a probe of `node` has been overdue, or zero. A node with an overdue probe is suspect:
  /// that is a reason to hedge, and never a failure.
  Duration get_overdue_duration(NodeId node) const;
  bool has_unanswered_probe(NodeId node) { return get_executor(node).probe_time.has_value(); }
  bool is_suspect(NodeId node) const { return get_overdue_duration(node) > Duration::zero(); }

 private:
  struct Executor {
    size_t attempt_count = 0;
    size_t* machine_attempt_count = nullptr;
    uint32_t thread_count = 1;
    uint8_t load = 0;
    Instant load_time;
    Instant busy_since;
    Instant answer_time;
    std::optional<Instant> probe_time;
  };

  Executor& get_executor(NodeId node);
  double estimate_cost(NodeId node);

  Endpoint& endpoint_;
  Membership& membership_;
  boost::unordered_map<NodeId, Executor> executors_;
  std::map<std::string, size_t> machine_attempt_counts_;
  Duration round_trip_time_{};  // A low quantile over all nodes.
  size_t rotation_ = 0;
};

}  // namespace alate
