#pragma once

#include <boost/unordered_map.hpp>
#include <span>
#include <string>
#include <vector>

#include "cluster/cluster_services.h"
#include "cluster/tasks/peer_monitor.h"
#include "cluster/tasks/task_pacer.h"

namespace alate {

/// Chooses where an attempt goes next. A server chooses its executor. A client leaves that to one
/// server, its *entry*, so it sends a procedure once and needs no dataset locations.
class TaskPlacement {
 public:
  enum class Outcome : uint8_t {
    kExecutor,     ///< `node` runs the attempt.
    kEntry,        ///< `node` places it.
    kNoRoom,       ///< The windows of the candidates are full.
    kNoCandidate,  ///< No node is known that could run it, or that would help a hedge.
  };
  struct Decision {
    Outcome outcome;
    NodeId node = kNoNode;
  };

  TaskPlacement(const ClusterServices& services, PeerMonitor& peers, const TaskPacer& pacer)
      : services_(services), peers_(peers), pacer_(pacer) {}

  Decision place_attempt(const AttemptRequest& request, const TaskLevel& level);
  /// Call after Outcome::kNoRoom.
  void record_blockage(UnplacedAttempt& attempt, const TaskLevel& level);
  bool is_still_blocked(const Blockage& blockage, const TaskLevel& level) const;

  /// Adds `change` to the number of attempts that this node has placed on `executor`.
  void count_attempts(NodeId executor, uint64_t account, int change);
  /// For the attempts that this node executes, whoever placed them.
  void add_local_attempt(const TaskLevel& level) { ++local_attempt_counts_[level]; }
  void remove_local_attempt(const TaskLevel& level);
  void record_load(NodeId executor, uint8_t load);

 private:
  struct Executor {
    uint64_t machine_key = 0;
    uint32_t thread_count = 1;
    uint8_t load = 0;
    Instant load_time;
  };

  bool needs_entry(const AttemptRequest& request) const;
  NodeId select_entry(NodeId avoided_node);
  std::span<const NodeId> list_candidates(const AttemptRequest& request);
  Decision select_executor(const AttemptRequest& request, const TaskLevel& level);
  /// A node is used only if no candidate has a lower penalty.
  int compute_penalty(NodeId node, NodeId avoided_node, bool is_holder = false) const;
  bool has_less_work(NodeId node, NodeId other, uint64_t account) const;
  double estimate_transfer_cost(const AttemptRequest& request, const TaskLevel& level) const;
  double estimate_cost(NodeId node, uint64_t account, double transfer_cost);
  size_t get_attempt_count(uint64_t node_or_machine, uint64_t account) const;
  Executor& get_executor(NodeId node);

  ClusterServices services_;
  PeerMonitor& peers_;
  const TaskPacer& pacer_;
  boost::unordered_map<NodeId, Executor> executors_;
  /// By a node or Executor::machine_key, and an account. Never zero.
  boost::unordered_flat_map<std::pair<uint64_t, uint64_t>, size_t> attempt_counts_;
  boost::unordered_flat_map<TaskLevel, size_t> local_attempt_counts_;
  std::vector<NodeId> executor_ids_;
  size_t rotation_ = 0;
  NodeId entry_ = kNoNode;
  Instant entry_expiry_time_;
};

}  // namespace alate
