#include "cluster/tasks/task_placement.h"

#include <algorithm>
#include <limits>
#include <tuple>

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLoadLifetime = 500ms;
/// A waiting attempt notices a new candidate after at most this long.
constexpr Duration kBlockageLifetime = 1s;
constexpr Duration kEntryLifetime = 100ms;
/// A larger argument belongs to one task, so a relay would only add a copy.
constexpr size_t kMaxRelayedArgumentSize = 64 << 10;
constexpr size_t kFullComparisonLimit = 16;
constexpr size_t kSampleSize = 4;
// Nodes on one machine share its cores, so attempts on a node's neighbors count a little.
constexpr double kMachineWeight = 1.0 / 32;
constexpr double kTransferCost = 0.25;
constexpr double kSaturatedTransferCost = 1e6;
/// A degraded node gets only the attempts for which no other has room.
constexpr double kDegradedNodeCost = 1e9;
/// With fewer executors, doing without one costs more than its delays do.
constexpr size_t kMinExecutorCountForAvoidance = 4;

constexpr int kAvoidedPenalty = 1;
constexpr int kDrainingPenalty = 2;
constexpr int kSilentPenalty = 4;
constexpr int kDownPenalty = 8;

}  // namespace

TaskPlacement::Decision TaskPlacement::place_attempt(const AttemptRequest& request,
                                                     const TaskLevel& level) {
  // A payload that this node had no memory for cannot be forwarded. The task raises the error.
  if (request.batch->procedure.dependencies.is_refused || request.argument.dependencies.is_refused)
    return {Outcome::kExecutor, services_.endpoint.get_node_id()};
  if (!needs_entry(request)) return select_executor(request, level);
  const NodeId entry = select_entry(request.avoided_node);
  if (entry == kNoNode || (request.hedge_reason != HedgeReason::kNone && peers_.is_silent(entry)))
    return {Outcome::kNoCandidate};
  return {pacer_.has_room({level, entry, true}) ? Outcome::kEntry : Outcome::kNoRoom, entry};
}

void TaskPlacement::record_blockage(UnplacedAttempt& attempt, const TaskLevel& level) {
  const Instant now = services_.endpoint.get_now();
  Blockage& blockage = attempt.blockage = {.expiry_time = now};
  if (needs_entry(attempt.request)) return;
  const std::span<const NodeId> candidates = list_candidates(attempt.request);
  for (const NodeId node : candidates) {
    if (!pacer_.has_room({level, node})) blockage.nodes.insert(node);
  }
  // A candidate with room has a penalty, which may end soon.
  blockage.expiry_time +=
      blockage.nodes.size() < candidates.size() ? TaskPacer::kRetryInterval : kBlockageLifetime;
}

bool TaskPlacement::is_still_blocked(const Blockage& blockage, const TaskLevel& level) const {
  return !blockage.nodes.empty() && services_.endpoint.get_now() < blockage.expiry_time &&
         std::ranges::none_of(blockage.nodes, [&](NodeId node) {
           return pacer_.has_room({level, node});
         });
}

bool TaskPlacement::needs_entry(const AttemptRequest& request) const {
  return request.executor == kNoNode && !request.bypasses_entry &&
         services_.servers.is_on_client() && !services_.membership.get_servers().empty() &&
         is_enabled(Safeguard::kTaskEntry) &&
         compute_payload_size(request.argument) <= kMaxRelayedArgumentSize;
}

// A client keeps one entry, which then has its code.
NodeId TaskPlacement::select_entry(NodeId avoided_node) {
  const Endpoint& endpoint = services_.endpoint;
  if (endpoint.get_now() < entry_expiry_time_ && compute_penalty(entry_, avoided_node) == 0)
    return entry_;
  const std::vector<const Member*>& servers = services_.servers.list_executors();
  if (servers.empty()) return kNoNode;
  entry_expiry_time_ = endpoint.get_now() + kEntryLifetime;
  const auto get_rank = [&](const Member* server) {
    return std::tuple(compute_penalty(server->id, avoided_node), peers_.is_degraded(server->id),
                      mix_bits(server->id ^ mix_bits(endpoint.get_node_id())));
  };
  return entry_ = std::ranges::min(servers, {}, get_rank)->id;
}

std::span<const NodeId> TaskPlacement::list_candidates(const AttemptRequest& request) {
  if (request.executor != kNoNode) return {&request.executor, 1};
  if (!request.dataset_name.empty()) {
    const DatasetLocation* location = services_.locator.find_location(request.dataset_name);
    return location != nullptr ? location->holders : std::span<const NodeId>();
  }
  const std::vector<const Member*>& servers = services_.servers.list_executors();
  executor_ids_.resize(servers.size());
  std::ranges::transform(servers, executor_ids_.begin(), &Member::id);
  return executor_ids_;
}

// Of many candidates only a few are compared, in rotation.
TaskPlacement::Decision TaskPlacement::select_executor(const AttemptRequest& request,
                                                       const TaskLevel& level) {
  const std::span<const NodeId> candidates = list_candidates(request);
  const bool is_holder = request.executor == kNoNode && !request.dataset_name.empty();
  constexpr double kFullWindowCost = std::numeric_limits<double>::infinity();
  const double transfer_cost = estimate_transfer_cost(request, level);
  std::pair best_rank(kDownPenalty, 0.0);
  NodeId best_node = kNoNode;
  size_t sample_size = candidates.size() <= kFullComparisonLimit ? candidates.size() : kSampleSize;
  const size_t start_index = ++rotation_ + (mix_bits(services_.endpoint.get_node_id()) >> 32);
  for (size_t offset = 0; offset < candidates.size() && sample_size > 0; ++offset) {
    const NodeId node = candidates[(start_index + offset) % candidates.size()];
    const bool has_room = pacer_.has_room({level, node});
    const std::pair rank(
        compute_penalty(node, request.avoided_node, is_holder),
        has_room ? estimate_cost(node, level.account, transfer_cost) : kFullWindowCost);
    if (rank.first == 0 && has_room) --sample_size;
    if (rank < best_rank) std::tie(best_rank, best_node) = std::pair(rank, node);
  }
  if (best_node == kNoNode || (request.hedge_reason != HedgeReason::kNone && best_rank.first > 0))
    return {Outcome::kNoCandidate};
  if (request.hedge_reason == HedgeReason::kStraggler &&
      !has_less_work(best_node, request.avoided_node, level.account))
    return {Outcome::kNoCandidate};
  return {best_rank.second == kFullWindowCost ? Outcome::kNoRoom : Outcome::kExecutor, best_node};
}

// This node no longer counts an attempt that has become direct, so `other` has at least one.
bool TaskPlacement::has_less_work(NodeId node, NodeId other, uint64_t account) const {
  return other != kNoNode && 2 * get_attempt_count(node, account) <
                                 std::max<size_t>(get_attempt_count(other, account), 1);
}

int TaskPlacement::compute_penalty(NodeId node, NodeId avoided_node, bool is_holder) const {
  // A location has a holder that gossip reports as down only if that holder answers this node.
  if (is_holder ? services_.endpoint.is_unreachable(node) : services_.membership.is_down(node))
    return kDownPenalty;
  return (node == avoided_node ? kAvoidedPenalty : 0) +
         (services_.servers.is_draining(node) ? kDrainingPenalty : 0) +
         (peers_.is_silent(node) ? kSilentPenalty : 0);
}

// In attempts per thread. If this node has more parents than threads, then so do the other holders,
// and exchanging their nested tasks would only add traffic.
double TaskPlacement::estimate_transfer_cost(const AttemptRequest& request,
                                             const TaskLevel& level) const {
  if (request.dataset_name.empty() || level.depth == 0) return kTransferCost;
  const auto parents = local_attempt_counts_.find({level.account, level.depth - 1});
  return parents != local_attempt_counts_.end() &&
                 parents->second > services_.membership.get_self().thread_count
             ? kSaturatedTransferCost
             : 1;
}

// CPU is shared per user, so the length of another user's queue does not matter. Only whether the
// node has other work at all does.
double TaskPlacement::estimate_cost(NodeId node, uint64_t account, double transfer_cost) {
  if (!is_enabled(Safeguard::kLoadBalancing)) return 0;
  const Executor& executor = get_executor(node);
  const Endpoint& endpoint = services_.endpoint;
  const bool has_recent_load = endpoint.get_now() - executor.load_time < kLoadLifetime;
  const double foreign_load = has_recent_load ? 0.5 * executor.load / kFullLoad : 0;
  if (node == endpoint.get_node_id()) transfer_cost = 0;
  const bool is_avoided = peers_.is_degraded(node) && services_.servers.list_executors().size() >=
                                                          kMinExecutorCountForAvoidance;
  return (get_attempt_count(node, account) +
          kMachineWeight * get_attempt_count(executor.machine_key, account)) /
             executor.thread_count +
         foreign_load + transfer_cost + (is_avoided ? kDegradedNodeCost : 0);
}

TaskPlacement::Executor& TaskPlacement::get_executor(NodeId node) {
  Executor& executor = executors_[node];
  if (executor.machine_key == 0) {
    const Member* member = services_.membership.find_member(node);
    executor.machine_key = std::hash<std::string>()(member ? member->machine : "");
    executor.thread_count = member ? std::max(member->thread_count, 1U) : 1;
  }
  return executor;
}

void TaskPlacement::count_attempts(NodeId executor, uint64_t account, int change) {
  for (const uint64_t key : {executor, get_executor(executor).machine_key}) {
    const auto entry = attempt_counts_.try_emplace({key, account}).first;
    if ((entry->second += change) == 0) attempt_counts_.erase(entry);
  }
}

size_t TaskPlacement::get_attempt_count(uint64_t node_or_machine, uint64_t account) const {
  const auto entry = attempt_counts_.find({node_or_machine, account});
  return entry != attempt_counts_.end() ? entry->second : 0;
}

void TaskPlacement::remove_local_attempt(const TaskLevel& level) {
  if (--local_attempt_counts_[level] == 0) local_attempt_counts_.erase(level);
}

void TaskPlacement::record_load(NodeId executor, uint8_t load) {
  Executor& entry = get_executor(executor);
  entry.load = load;
  entry.load_time = services_.endpoint.get_now();
}

}  // namespace alate
