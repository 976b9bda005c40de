#pragma once

#include <boost/unordered_map.hpp>
#include <span>
#include <string>
#include <vector>

#include "cluster/cluster_services.h"
#include "cluster/tasks/congestion_monitor.h"
#include "cluster/tasks/peer_monitor.h"
#include "cluster/tasks/task_pacer.h"

namespace alate {

/// Chooses where the attempts of a range go next. A server chooses their executors. A client leaves
/// that to one server, its *entry*, so it sends a procedure once and needs no dataset locations.
///
/// Each executor that a map reaches must receive and compile its code, and may be the slowest. So
/// tasks fill the threads of one executor before they go to another. Tasks on datasets also queue
/// there, for about as long as that costs, if their code has been measured as fast. For the nested
/// tasks of a parent on a holder, that cost includes a round trip.
class TaskPlacement {
 public:
  enum class Outcome : uint8_t {
    kExecutor,     ///< `node` runs the attempts.
    kEntry,        ///< `node` places them.
    kNoRoom,       ///< The windows of their candidates are full.
    kNoCandidate,  ///< No node is known that could run them, or that would help a hedge.
  };
  /// Attempts with the same outcome. With kNoCandidate, they also have the same dataset.
  struct Piece {
    Outcome outcome;
    NodeId node = kNoNode;
    std::vector<RangeElement> elements;
    size_t byte_count = 0;  ///< For a WindowShare.
    Blockage blockage;      ///< For kNoRoom.
    /// Set if attempts queue on `node` only because their code has been fast, or another holder is
    /// congested: that holder of their dataset, and how many holders it has.
    NodeId unused_holder = kNoNode;
    size_t holder_count = 0;
  };

  TaskPlacement(const ClusterServices& services, PeerMonitor& peers,
                const CongestionMonitor& congestion, const TaskPacer& pacer)
      : services_(services), peers_(peers), congestion_(congestion), pacer_(pacer) {}

  /// Moves the elements of `range` to pieces, which fit in their windows together.
  /// A client uses `preferred_entry` if that answers.
  std::vector<Piece> split_range(AttemptRange& range, const TaskFlow& flow, NodeId preferred_entry);
  bool is_still_blocked(const Blockage& blockage, const TaskLevel& level) const;

  /// Adds `change` to the number of attempts that this node has placed on `executor`.
  void count_attempts(NodeId executor, uint64_t account, int change);
  /// Whether this node has placed under half as many attempts on `node` as on `other`.
  bool has_less_work(NodeId node, NodeId other, uint64_t account) const;
  /// For the attempts that this node executes, whoever placed them.
  void count_local_attempts(const TaskLevel& level, int change);
  void record_load(NodeId executor, uint8_t load);
  /// `count` tasks with this TaskGroup::code_key have run for about `mean_time` each.
  void record_task_times(uint64_t code_key, size_t count, Duration mean_time);
  /// Zero if unknown.
  Duration estimate_task_time(uint64_t code_key) const;

 private:
  class Plan;
  /// A destination in one Plan.
  struct Candidate {
    uint64_t plan_serial = 0;
    /// A node is used only if no candidate has a lower penalty.
    int penalty = 0;
    double cost = 0;  // In the times of one task.
    double base_cost = 0;
    double opening_cost = 0;  // Until it has an attempt of the account.
    size_t attempt_count = 0;
    uint32_t thread_count = 1;
    WindowShare room;
    size_t max_piece_size = 0;
    std::optional<size_t> piece_index;
  };
  struct Executor {
    uint64_t machine_key = 0;
    uint32_t thread_count = 1;
    uint8_t load = 0;
    Instant load_time;
    Candidate candidate;
  };

  bool needs_entry(const AttemptRange& range) const;
  NodeId select_entry(NodeId avoided_node);
  int compute_penalty(NodeId node, NodeId avoided_node, bool is_holder = false) const;
  /// The time that using another executor costs, in the times of one task.
  double estimate_opening_cost(uint64_t code_key, const TaskLevel& level) const;
  /// What the congestion of `node` costs a map that uses it, in the times of one task.
  double estimate_congestion_cost(NodeId node, uint64_t code_key, uint64_t random_seed) const;
  double estimate_nested_transfer_cost(const TaskLevel& level) const;
  /// What delays a task on `node`, apart from the attempts that this node has placed there.
  double estimate_base_cost(NodeId node, uint64_t account);
  size_t get_attempt_count(uint64_t node_or_machine, uint64_t account) const;
  Executor& get_executor(NodeId node);

  ClusterServices services_;
  PeerMonitor& peers_;
  const CongestionMonitor& congestion_;
  const TaskPacer& pacer_;
  boost::unordered_map<NodeId, Executor> executors_;
  /// By a node, an Executor::machine_key or kNoNode for all, and an account. Never zero.
  boost::unordered_flat_map<std::pair<uint64_t, uint64_t>, size_t> attempt_counts_;
  boost::unordered_flat_map<TaskLevel, size_t> local_attempt_counts_;
  boost::unordered_flat_map<uint64_t, Seconds> task_times_;  // By code key.
  uint64_t plan_count_ = 0;
  size_t rotation_ = 0;
  NodeId entry_ = kNoNode;
  Instant entry_expiry_time_;
};

}  // namespace alate
