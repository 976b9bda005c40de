#include "cluster/tasks/task_placement.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

#include "cluster/transfer/payload_requests.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLoadLifetime = 500ms;
/// A waiting attempt notices a new candidate after at most this long.
constexpr Duration kBlockageLifetime = 1s;
constexpr Duration kEntryLifetime = 100ms;
/// A larger argument belongs to one task, so a relay would only add a copy.
constexpr size_t kMaxRelayedArgumentSize = 64 << 10;
/// So that a few of the largest arguments are in transit at once.
constexpr size_t kMaxCountedArgumentSize = 256 << 10;
/// A piece waits until all of its arguments' segments have arrived.
constexpr size_t kMaxPieceByteCount = 256 << 10;
constexpr size_t kFullComparisonLimit = 16;
constexpr size_t kSampleSize = 4;
// Nodes on one machine share its cores, so attempts on a node's neighbors count a little.
constexpr double kMachineWeight = 1.0 / 32;
/// What another executor costs a map, with new code or a captured book; see
/// journal/few-executors.md.
constexpr Seconds kOpeningTime = 2ms;
/// In the times of one task. The maximum bounds the delay if code has suddenly become slow.
constexpr double kMinOpeningCost = 0.25;
constexpr double kMaxOpeningCost = 32;
/// The estimate of a task's time counts as this many samples.
constexpr double kTaskTimeWeight = 32;
constexpr size_t kMaxTaskTimeCount = 4096;
/// These only break ties.
constexpr double kMaxCoverageBonus = 1.0 / 8;
constexpr double kMaxAffinityCost = 1e-6;
constexpr size_t kPreferredSampleSize = 3;
constexpr double kSaturatedTransferCost = 1e6;
/// A degraded node gets only the attempts for which no other has room.
constexpr double kDegradedNodeCost = 1e9;
/// A map waits for its slowest executor, so a delay costs more than its mean.
constexpr double kCongestionWeight = 8;
/// Stands in for an unknown time. If the tasks are much longer, they are rebalanced.
constexpr Duration kAssumedTaskTime = 100us;
constexpr double kMaxCongestionCost = 256;
constexpr double kMaxUnbalancedCongestionCost = 3;

constexpr int kAvoidedPenalty = 1;
constexpr int kDrainingPenalty = 2;
constexpr int kSilentPenalty = 4;
constexpr int kDownPenalty = 8;

/// Uniform in [0, 1].
double draw_fraction(uint64_t seed) { return std::ldexp(static_cast<double>(mix_bits(seed)), -64); }

}  // namespace

/// The division of one range. Each attempt goes to the cheapest of its candidates, whose cost it
/// then raises. So neighboring attempts, which often take a similar time, are spread evenly.
class TaskPlacement::Plan {
 public:
  Plan(TaskPlacement& placement, const AttemptRange& range, const TaskFlow& flow,
       NodeId preferred_entry)
      : placement_(placement),
        services_(placement.services_),
        header_(range),
        level_(flow.level),
        is_small_map_(flow.is_small),
        preferred_entry_(preferred_entry),
        serial_(++placement.plan_count_),
        uses_entry_(placement.needs_entry(range)),
        is_holder_(range.executor == kNoNode && range.elements.front().dataset != nullptr),
        fills_threads_(is_holder_ ||
                       services_.servers.list_executors().size() > kFullComparisonLimit),
        opening_cost_(is_holder_ && range.number == 1
                          ? placement.estimate_opening_cost(range.batch->code_key, flow.level)
                          : kMinOpeningCost),
        placed_count_(placement.get_attempt_count(kNoNode, flow.level.account)),
        element_count_(range.elements.size()) {
    if (is_holder_ && !uses_entry_ && range.elements.size() > 1) count_coverage(range);
  }

  void place_element(RangeElement element) {
    // A payload that this node had no memory for cannot be forwarded. The task raises the error.
    if (header_.batch->procedure.dependencies.is_refused ||
        element.argument.dependencies.is_refused) {
      const NodeId self = services_.endpoint.get_node_id();
      add_to_candidate(get_candidate(self), Outcome::kExecutor, self, std::move(element));
    } else if (uses_entry_ && compute_payload_size(element.argument) <= kMaxRelayedArgumentSize) {
      place_on_entry(std::move(element));
    } else {
      place_on_executor(std::move(element));
    }
  }
  std::vector<Piece> take_pieces() { return std::move(pieces_); }

 private:
  struct Choice {
    NodeId node = kNoNode;
    Candidate* candidate = nullptr;  // Null until it is compared.
    /// A substitute that may not have the dataset in memory. Loading it takes far longer than a
    /// queue.
    bool is_standby = false;
  };
  /// The candidates for the attempts with one dataset, or with none.
  struct Choices {
    boost::container::small_vector<Choice, 4> open;  // Their windows may have room.
    size_t element_count = 0;
    Blockage blockage;
    int blocked_penalty = kDownPenalty;  // The lowest of those whose windows are full.
    std::optional<size_t> rejected_piece_index;
  };

  void count_coverage(const AttemptRange& range) {
    for (const RangeElement& element : range.elements) ++get_choices(element.dataset).element_count;
    if (choices_.size() == 1) return;
    for (const auto& [dataset, choices] : choices_) {
      for (const Choice& choice : choices.open) coverage_[choice.node] += choices.element_count;
    }
  }

  void place_on_entry(RangeElement element) {
    if (!entry_) {
      entry_ =
          preferred_entry_ != kNoNode && placement_.compute_penalty(preferred_entry_, kNoNode) == 0
              ? preferred_entry_
              : placement_.select_entry(header_.avoided_node);
      if (header_.hedge_reason != HedgeReason::kNone && placement_.peers_.is_silent(*entry_))
        entry_ = kNoNode;
      open_window(entry_candidate_, {level_, *entry_, true, is_small_map_});
    }
    if (*entry_ != kNoNode && has_room(entry_candidate_)) {
      add_to_candidate(entry_candidate_, Outcome::kEntry, *entry_, std::move(element));
      return;
    }
    auto& piece_index = *entry_ != kNoNode ? entry_blocked_piece_index_
                                           : get_choices(element.dataset).rejected_piece_index;
    if (!piece_index)
      piece_index = add_piece(*entry_ != kNoNode ? Outcome::kNoRoom : Outcome::kNoCandidate);
    pieces_[*piece_index].elements.push_back(std::move(element));
  }

  void place_on_executor(RangeElement element) {
    Choices& choices = get_choices(element.dataset);
    if (!choices.rejected_piece_index) {
      const Choice best = select_choice(choices);
      const int penalty = best.candidate != nullptr ? best.candidate->penalty : kDownPenalty;
      const bool is_hedge = header_.hedge_reason != HedgeReason::kNone;
      if (penalty < kDownPenalty && penalty <= choices.blocked_penalty &&
          (!is_hedge || (penalty == 0 && may_help_hedge(best)))) {
        Piece& piece =
            add_to_candidate(*best.candidate, Outcome::kExecutor, best.node, std::move(element));
        if ((opening_cost_ > 1 || has_congested_holder_) && piece.unused_holder == kNoNode)
          record_unused_holder(choices, *best.candidate, piece);
        return;
      }
      choices.rejected_piece_index = choices.blocked_penalty < penalty
                                         ? obtain_blocked_piece(choices)
                                         : add_piece(Outcome::kNoCandidate);
    }
    pieces_[*choices.rejected_piece_index].elements.push_back(std::move(element));
  }

  static void record_unused_holder(const Choices& choices, const Candidate& best, Piece& piece) {
    if (best.attempt_count <= best.thread_count) return;
    for (const auto& [node, candidate, is_standby] : choices.open) {
      if (candidate == nullptr || is_standby || candidate->penalty != 0 ||
          candidate->attempt_count > 0)
        continue;
      piece.unused_holder = node;
      piece.holder_count = choices.open.size();
    }
  }

  bool may_help_hedge(const Choice& choice) const {
    if (choice.is_standby) return header_.hedge_reason == HedgeReason::kLongSilence;
    return header_.hedge_reason != HedgeReason::kStraggler ||
           placement_.has_less_work(choice.node, header_.avoided_node, level_.account);
  }

  /// Returns this node, or the next in the account's own order of the executors, if that has a free
  /// thread. So an account's small maps meet the same executors, which have its code.
  std::optional<Choice> select_preferred_choice(const Choices& choices) {
    const Member& self = services_.membership.get_self();
    const auto try_node = [&](NodeId node) {
      Candidate& candidate = get_candidate(node);
      return candidate.penalty == 0 && candidate.cost < 1 && has_room(candidate)
                 ? std::optional(Choice{node, &candidate})
                 : std::nullopt;
    };
    std::optional<Choice> choice =
        services_.servers.is_executor(self.id) ? try_node(self.id) : std::nullopt;
    const size_t first_index = (mix_bits(level_.account + mix_bits(self.id)) >> 32) +
                               placed_count_ / std::max(self.thread_count, 1U);
    for (size_t offset = 0; !choice && offset < kPreferredSampleSize; ++offset)
      choice = try_node(choices.open[(first_index + offset) % choices.open.size()].node);
    return choice;
  }

  // Of many candidates only a few are compared, in rotation.
  Choice select_choice(Choices& choices) {
    auto& open = choices.open;
    if (!is_holder_ && open.size() > kFullComparisonLimit && header_.number == 1) {
      if (const std::optional<Choice> choice = select_preferred_choice(choices)) return *choice;
    }
    size_t sample_size = open.size() <= kFullComparisonLimit ? open.size() : kSampleSize;
    size_t index = ++placement_.rotation_ + (mix_bits(services_.endpoint.get_node_id()) >> 32);
    const auto get_rank = [](const Choice& choice) {
      return std::tuple(choice.candidate->penalty, choice.is_standby, choice.candidate->cost);
    };
    Choice best;
    for (size_t count = open.size(); count > 0 && sample_size > 0; --count) {
      if (index >= open.size()) index %= open.size();
      Choice& choice = open[index];
      if (choice.candidate == nullptr) choice.candidate = &get_candidate(choice.node);
      if (!has_room(*choice.candidate)) {
        choices.blockage.nodes.insert(choice.node);
        choices.blocked_penalty = std::min(choices.blocked_penalty, choice.candidate->penalty);
        open.erase(open.begin() + static_cast<ptrdiff_t>(index));
        continue;
      }
      if (choice.candidate->penalty == 0) --sample_size;
      if (best.candidate == nullptr || get_rank(choice) < get_rank(best)) best = choice;
      ++index;
    }
    return best;
  }

  Choices& get_choices(const TaskDataset* dataset) {
    if (last_choices_ != nullptr && dataset == last_dataset_) return *last_choices_;
    const auto [entry, is_new] = choices_.try_emplace(dataset);
    last_dataset_ = dataset;
    Choices& choices = *(last_choices_ = &entry->second);
    if (!is_new) return choices;
    if (header_.executor != kNoNode) {
      choices.open.push_back({header_.executor});
    } else if (dataset == nullptr) {
      for (const Member* server : services_.servers.list_executors())
        choices.open.push_back({server->id});
    } else if (const DatasetLocation* location = services_.locator.find_location(dataset->name)) {
      for (const NodeId node : location->holders) {
        choices.open.push_back({.node = node,
                                .is_standby = std::ranges::count(location->substitutes, node) > 0 &&
                                              placement_.congestion_.lacks_datasets(node)});
      }
    }
    return choices;
  }

  Candidate& get_candidate(NodeId node) {
    Executor& executor = placement_.get_executor(node);
    Candidate& candidate = executor.candidate;
    if (candidate.plan_serial == serial_) return candidate;
    candidate = {serial_, placement_.compute_penalty(node, header_.avoided_node, is_holder_)};
    candidate.thread_count = executor.thread_count;
    candidate.attempt_count = placement_.get_attempt_count(node, level_.account);
    candidate.base_cost = placement_.estimate_base_cost(node, level_.account);
    if (node != services_.endpoint.get_node_id()) add_remote_costs(node, candidate);
    add_congestion_cost(node, candidate);
    update_cost(candidate);
    open_window(candidate, {level_, node});
    return candidate;
  }

  void add_remote_costs(NodeId node, Candidate& candidate) const {
    if (!fills_threads_) {
      candidate.base_cost += kMinOpeningCost;
    } else if (is_holder_ && level_.depth > 0) {
      // The parent waits for two more hops, however many tasks make them.
      candidate.base_cost +=
          std::max(opening_cost_, placement_.estimate_nested_transfer_cost(level_));
    } else {
      candidate.opening_cost = opening_cost_;
    }
    if (!is_holder_) return;
    candidate.base_cost += kMaxAffinityCost * draw_fraction(node + level_.account);
    // Prefers the holder that can take the most of the range without opening another.
    if (const auto entry = coverage_.find(node); entry != coverage_.end()) {
      const double capacity = candidate.thread_count * std::ceil(opening_cost_);
      const double coverage = std::min(static_cast<double>(entry->second), capacity);
      candidate.opening_cost -= kMaxCoverageBonus * (1 - 1 / coverage);
    }
  }

  void add_congestion_cost(NodeId node, Candidate& candidate) {
    // Few executors share tasks without a dataset evenly, whatever those cost.
    if (!fills_threads_ || !placement_.congestion_.is_congested(node)) return;
    const double cost = placement_.estimate_congestion_cost(node, header_.batch->code_key,
                                                            level_.account + serial_);
    // Only the attempts on a dataset are rebalanced, so others pass over `node` for few rounds.
    candidate.opening_cost += is_holder_ ? cost : std::min(cost, kMaxUnbalancedCongestionCost);
    has_congested_holder_ |= is_holder_ && header_.number == 1;
  }

  void update_cost(Candidate& candidate) const {
    if (!is_enabled(Safeguard::kLoadBalancing)) return;
    const size_t count = candidate.attempt_count;
    const size_t round_count = count / candidate.thread_count;
    candidate.cost = candidate.base_cost + (count == 0 ? candidate.opening_cost : 0) +
                     (fills_threads_ ? static_cast<double>(round_count)
                                     : static_cast<double>(count) / candidate.thread_count);
  }

  void open_window(Candidate& candidate, const TaskWindow& window) const {
    candidate.room = placement_.pacer_.get_room(window);
    candidate.max_piece_size = placement_.pacer_.get_max_range_size(window);
  }

  static bool has_room(const Candidate& candidate) {
    return candidate.room.attempt_count > 0 && candidate.room.byte_count > 0;
  }

  size_t add_piece(Outcome outcome, NodeId node = kNoNode) {
    pieces_.push_back({outcome, node});
    return pieces_.size() - 1;
  }

  /// Attempts that wait for the same nodes share a piece, which one check then skips.
  size_t obtain_blocked_piece(Choices& choices) {
    const auto [entry, is_new] =
        blocked_piece_indexes_.try_emplace(choices.blockage.nodes, pieces_.size());
    if (is_new) pieces_[add_piece(Outcome::kNoRoom)].blockage = choices.blockage;
    // A candidate with room has a penalty, which may end soon.
    Instant& expiry_time = pieces_[entry->second].blockage.expiry_time;
    expiry_time = std::min(
        expiry_time, services_.endpoint.get_now() +
                         (choices.open.empty() ? kBlockageLifetime : TaskPacer::kRetryInterval));
    return entry->second;
  }

  Piece& add_to_candidate(Candidate& candidate, Outcome outcome, NodeId node,
                          RangeElement element) {
    if (!candidate.piece_index) {
      candidate.piece_index = add_piece(outcome, node);
      // Most ranges have one destination.
      if (pieces_.size() == 1)
        pieces_.front().elements.reserve(std::min(element_count_, candidate.max_piece_size));
    }
    Piece& piece = pieces_[*candidate.piece_index];
    const bool shares_segments =
        !piece.elements.empty() &&
        have_same_dependencies(element.argument, piece.elements.back().argument);
    const size_t byte_count = std::min(
        shares_segments ? element.argument.bytes.size() : compute_payload_size(element.argument),
        kMaxCountedArgumentSize);
    piece.elements.push_back(std::move(element));
    piece.byte_count += byte_count;
    ++placed_count_;
    ++candidate.attempt_count;
    update_cost(candidate);
    candidate.room.attempt_count -= std::min<size_t>(candidate.room.attempt_count, 1);
    candidate.room.byte_count -= std::min(candidate.room.byte_count, byte_count);
    if (piece.elements.size() >= candidate.max_piece_size ||
        piece.byte_count >= kMaxPieceByteCount || !is_enabled(Safeguard::kTaskBatching))
      candidate.piece_index.reset();
    return piece;
  }

  TaskPlacement& placement_;
  const ClusterServices& services_;
  const RangeHeader& header_;
  const TaskLevel level_;
  const bool is_small_map_;
  const NodeId preferred_entry_;
  const uint64_t serial_;
  const bool uses_entry_;
  const bool is_holder_;
  /// If not, tasks are spread evenly, which on few executors costs little.
  const bool fills_threads_;
  const double opening_cost_;
  size_t placed_count_;  // By this node, for the account.
  const size_t element_count_;
  bool has_congested_holder_ = false;
  boost::unordered_flat_map<NodeId, size_t>
      coverage_;  // How many of the attempts each holder can run.
  std::optional<NodeId> entry_;
  Candidate entry_candidate_;
  std::optional<size_t> entry_blocked_piece_index_;
  boost::unordered_flat_map<const TaskDataset*, Choices> choices_;
  const TaskDataset* last_dataset_ = nullptr;
  Choices* last_choices_ = nullptr;
  std::map<decltype(Blockage::nodes), size_t> blocked_piece_indexes_;
  std::vector<Piece> pieces_;
};

std::vector<TaskPlacement::Piece> TaskPlacement::split_range(AttemptRange& range,
                                                             const TaskFlow& flow,
                                                             NodeId preferred_entry) {
  Plan plan(*this, range, flow, preferred_entry);
  for (RangeElement& element : std::exchange(range.elements, {}))
    plan.place_element(std::move(element));
  return plan.take_pieces();
}

bool TaskPlacement::is_still_blocked(const Blockage& blockage, const TaskLevel& level) const {
  return !blockage.nodes.empty() && services_.endpoint.get_now() < blockage.expiry_time &&
         std::ranges::none_of(blockage.nodes, [&](NodeId node) {
           return pacer_.has_room({level, node});
         });
}

bool TaskPlacement::needs_entry(const AttemptRange& range) const {
  // A hedge does not wait for a lookup, so the entry places it if this node knows no holder.
  const auto has_location = [this](const RangeElement& element) {
    return element.dataset == nullptr || services_.locator.find_record(element.dataset->name);
  };
  const bool bypasses_entry =
      range.bypasses_entry && (range.hedge_reason == HedgeReason::kNone ||
                               std::ranges::all_of(range.elements, has_location));
  return range.executor == kNoNode && !bypasses_entry && services_.servers.is_on_client() &&
         !services_.membership.get_servers().empty() && is_enabled(Safeguard::kTaskEntry);
}

// A client keeps one entry, which then has its code.
NodeId TaskPlacement::select_entry(NodeId avoided_node) {
  const Endpoint& endpoint = services_.endpoint;
  if (endpoint.get_now() < entry_expiry_time_ && compute_penalty(entry_, avoided_node) == 0)
    return entry_;
  const ServerView& view = services_.servers;
  const std::vector<const Member*>& servers = view.list_permanent_executors().empty()
                                                  ? view.list_executors()
                                                  : view.list_permanent_executors();
  if (servers.empty()) return kNoNode;
  entry_expiry_time_ = endpoint.get_now() + kEntryLifetime;
  const auto get_rank = [&](const Member* server) {
    return std::tuple(compute_penalty(server->id, avoided_node), peers_.is_degraded(server->id),
                      congestion_.is_congested(server->id),
                      mix_bits(server->id ^ mix_bits(endpoint.get_node_id())));
  };
  return entry_ = std::ranges::min(servers, {}, get_rank)->id;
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

Duration TaskPlacement::estimate_task_time(uint64_t code_key) const {
  const auto entry = task_times_.find(code_key);
  return entry != task_times_.end() ? std::chrono::ceil<Duration>(entry->second) : Duration();
}

double TaskPlacement::estimate_opening_cost(uint64_t code_key, const TaskLevel& level) const {
  const Duration time = estimate_task_time(code_key);
  if (time == Duration()) return kMinOpeningCost;
  // A parent on a holder waits for no frame unless one of its tasks leaves.
  const Duration round_trip_time = level.depth > 0 ? peers_.get_mean_round_trip_time() : Duration();
  return std::clamp((kOpeningTime + round_trip_time) / time, kMinOpeningCost, kMaxOpeningCost);
}

// The random factor divides the maps among holders with similar delays, which all nodes would
// otherwise rank alike until the next notice.
double TaskPlacement::estimate_congestion_cost(NodeId node, uint64_t code_key,
                                               uint64_t random_seed) const {
  const Duration time = estimate_task_time(code_key);
  const double cost = kCongestionWeight * Seconds(congestion_.get_delay(node)) /
                      (time != Duration() ? time : kAssumedTaskTime);
  return std::min(cost, kMaxCongestionCost) * (0.5 + draw_fraction(node + mix_bits(random_seed)));
}

void TaskPlacement::record_task_times(uint64_t code_key, size_t count, Duration mean_time) {
  if (code_key == 0 || mean_time <= Duration()) return;
  if (task_times_.size() >= kMaxTaskTimeCount) task_times_.clear();
  Seconds& time = task_times_.try_emplace(code_key, mean_time).first->second;
  const auto weight = static_cast<double>(count);
  time += (mean_time - time) * weight / (weight + kTaskTimeWeight);
}

// If this node has more parents than threads, then so do the other holders, and exchanging their
// nested tasks would only add traffic.
double TaskPlacement::estimate_nested_transfer_cost(const TaskLevel& level) const {
  const auto parents = local_attempt_counts_.find({level.account, level.depth - 1});
  return parents != local_attempt_counts_.end() &&
                 parents->second > services_.membership.get_self().thread_count
             ? kSaturatedTransferCost
             : 1;
}

// CPU is shared per user, so the length of another user's queue does not matter. Only whether the
// node has other work at all does.
double TaskPlacement::estimate_base_cost(NodeId node, uint64_t account) {
  const Executor& executor = get_executor(node);
  const Endpoint& endpoint = services_.endpoint;
  const bool has_recent_load = endpoint.get_now() - executor.load_time < kLoadLifetime;
  const double foreign_load = has_recent_load ? 0.5 * executor.load / kFullLoad : 0;
  const bool is_avoided = peers_.is_degraded(node) && services_.servers.list_executors().size() >=
                                                          CongestionMonitor::kMinExecutorCount;
  const size_t neighbor_count =
      get_attempt_count(executor.machine_key, account) - get_attempt_count(node, account);
  return kMachineWeight * neighbor_count / executor.thread_count + foreign_load +
         (is_avoided ? kDegradedNodeCost : 0);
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
  for (const uint64_t key : {executor, get_executor(executor).machine_key, kNoNode}) {
    const auto entry = attempt_counts_.try_emplace({key, account}).first;
    if ((entry->second += change) == 0) attempt_counts_.erase(entry);
  }
}

size_t TaskPlacement::get_attempt_count(uint64_t node_or_machine, uint64_t account) const {
  const auto entry = attempt_counts_.find({node_or_machine, account});
  return entry != attempt_counts_.end() ? entry->second : 0;
}

void TaskPlacement::count_local_attempts(const TaskLevel& level, int change) {
  const auto entry = local_attempt_counts_.try_emplace(level).first;
  if ((entry->second += change) == 0) local_attempt_counts_.erase(entry);
}

void TaskPlacement::record_load(NodeId executor, uint8_t load) {
  Executor& entry = get_executor(executor);
  entry.load = load;
  entry.load_time = services_.endpoint.get_now();
}

}  // namespace alate
