#include "cluster/tasks/executor_table.h"

#include <algorithm>
#include <limits>

#include "cluster/tasks/task_frames.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLoadLifetime = 500ms;
constexpr Duration kMinProbeInterval = 20ms;
constexpr Duration kMaxProbeInterval = 1s;
constexpr Duration kProbeTimeout = 50ms;  // Plus two round trips.
constexpr size_t kFullComparisonLimit = 16;
constexpr size_t kSampleSize = 4;
// Nodes on one machine share its cores, so attempts on a node's neighbors count a little.
constexpr double kMachineWeight = 1.0 / 32;

}  // namespace

ExecutorTable::Executor& ExecutorTable::get_executor(NodeId node) {
  Executor& executor = executors_[node];
  if (executor.machine_attempt_count == nullptr) {
    const Member* member = membership_.find_member(node);
    executor.machine_attempt_count = &machine_attempt_counts_[member ? member->machine : ""];
    executor.thread_count = member ? std::max(member->thread_count, 1U) : 1;
  }
  return executor;
}

void ExecutorTable::add_attempt(NodeId node) {
  Executor& executor = get_executor(node);
  ++*executor.machine_attempt_count;
  executor.busy_since = endpoint_.get_now();
  if (executor.attempt_count++ > 0) return;
  executor.answer_time = endpoint_.get_now();
  endpoint_.watch_peer(node);
}

void ExecutorTable::remove_attempt(NodeId node) {
  Executor& executor = get_executor(node);
  --*executor.machine_attempt_count;
  if (--executor.attempt_count == 0) endpoint_.unwatch_peer(node);
}

void ExecutorTable::record_load(NodeId node, uint8_t load) {
  Executor& executor = get_executor(node);
  executor.load = load;
  executor.load_time = executor.answer_time = endpoint_.get_now();
}

// CPU is shared per client, so the length of another client's queue does not matter. Only whether
// the node has other work at all does.
double ExecutorTable::estimate_cost(NodeId node) {
  if (!is_enabled(Safeguard::kLoadBalancing)) return 0;
  const Executor& executor = get_executor(node);
  const bool has_recent_load = endpoint_.get_now() - executor.load_time < kLoadLifetime;
  const double foreign_load = has_recent_load ? 0.5 * executor.load / kFullLoad : 0;
  const double transfer_cost = node == endpoint_.get_node_id() ? 0 : 0.25;
  return (executor.attempt_count + kMachineWeight * *executor.machine_attempt_count) /
             executor.thread_count +
         foreign_load + transfer_cost;
}

NodeId ExecutorTable::select_node(const std::vector<NodeId>& candidates) {
  const size_t count = candidates.size() <= kFullComparisonLimit ? candidates.size() : kSampleSize;
  NodeId best_node = kNoNode;
  double best_cost = std::numeric_limits<double>::infinity();
  for (size_t offset = 0; offset < count; ++offset) {
    const NodeId node = candidates[(rotation_ + offset) % candidates.size()];
    if (const double cost = estimate_cost(node); cost < best_cost) {
      best_cost = cost;
      best_node = node;
    }
  }
  ++rotation_;
  return best_node;
}

bool ExecutorTable::probe_silent_nodes() {
  const Instant now = endpoint_.get_now();
  bool has_suspect = false;
  for (auto& [node, executor] : executors_) {
    if (executor.attempt_count == 0 || node == endpoint_.get_node_id()) continue;
    has_suspect |= is_suspect(node);
    const Duration interval =
        std::clamp((now - executor.busy_since) / 4, kMinProbeInterval, kMaxProbeInterval);
    if (executor.probe_time || now - executor.answer_time < interval) continue;
    executor.probe_time = now;
    endpoint_.call_when_acknowledged(node, [this, now, probed = &executor](bool is_acknowledged) {
      probed->probe_time.reset();
      probed->answer_time = endpoint_.get_now();
      if (is_acknowledged) {
        round_trip_time_ = std::min(endpoint_.get_now() - now, 2 * round_trip_time_ + 1ms);
      }
    });
  }
  return has_suspect;
}

Duration ExecutorTable::get_overdue_duration(NodeId node) const {
  const auto executor = executors_.find(node);
  if (executor == executors_.end() || !executor->second.probe_time) return {};
  const Instant deadline = *executor->second.probe_time + kProbeTimeout + 2 * round_trip_time_;
  return std::max(endpoint_.get_now() - deadline, Duration::zero());
}

}  // namespace alate
