// The life cycle of task groups, and the frames that carry attempts and their results.
#include "cluster/tasks/task_dispatcher.h"

#include <algorithm>
#include <utility>

#include "base/mix_bits.h"
#include "cluster/transfer/transfer.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// The executor holds a whole frame before it can refuse any of its tasks.
constexpr size_t kMaxBatchSize = 4 << 20;
// A task that crashes its node must not take the whole cluster down.
constexpr uint8_t kMaxLossCount = 8;
constexpr Duration kMinStragglerAge = 30ms;
constexpr Duration kReconnectionTimeout = 30s;

const Failure kCancellation{FailureKind::kCancelled, "the task was cancelled"};

}  // namespace

TaskDispatcher::TaskDispatcher(const ClusterServices& services)
    : services_(services),
      executors_(services.endpoint, services.membership),
      pacer_(services.endpoint, std::bind_front(&TaskDispatcher::place_tasks, this)) {
  services.endpoint.register_service(ServiceId::kTaskDispatcher, *this);
  services.transfer.add_ready_listener([this](NodeId node) {
    if (!unsent_attempts_.contains(node)) return;
    nodes_to_flush_.insert(node);
    services_.endpoint.request_flush(ServiceId::kTaskDispatcher);
  });
}

void TaskDispatcher::submit_group(const TaskGroupPtr& group) {
  const size_t task_count = group->tasks.size();
  group->first_serial = std::exchange(next_serial_, next_serial_ + task_count + 1);
  group->start_time = services_.endpoint.get_now();
  groups_.emplace(group->first_serial, group);
  counters_.submitted_count += task_count;
  if (group->shared_counts) group->shared_counts->total += task_count;
  if (group->parent) dependents_[*group->parent].group_serials.insert(group->first_serial);
  if (task_count == 0) return finish_group(group);
  place_tasks(group);
  start_tied_attempts(group);
  schedule_tick();
}

void TaskDispatcher::cancel_group(const TaskGroupPtr& group) {
  fail_group(group, 0, kCancellation);
}

void TaskDispatcher::fail_group(const TaskGroupPtr& group, size_t index,
                                std::optional<Failure> failure) {
  if (group->is_done) return;
  group->failed_index = index;
  group->may_have_caused_effects |= std::ranges::any_of(group->tasks, &Task::is_claimed);
  if (failure && failure->kind == FailureKind::kNodeDownNotApplied &&
      group->may_have_caused_effects) {
    failure->kind = FailureKind::kNodeDownUnknown;
  }
  group->failure = std::move(failure);
  for (size_t other_index = 0; other_index < group->tasks.size(); ++other_index) {
    for (const TaskAttempt& attempt : std::exchange(group->tasks[other_index].live_attempts, {})) {
      cancel_attempt(*group, other_index, attempt);
    }
    group->tasks[other_index].argument = {};
  }
  finish_group(group);
}

void TaskDispatcher::finish_group(const TaskGroupPtr& group) {
  group->is_done = true;
  group->procedure = {};
  pacer_.remove_group(*group);
  if (const auto entry = dependents_.find(group->parent.value_or(AttemptId()));
      entry != dependents_.end()) {
    Dependents& dependents = entry->second;
    dependents.group_serials.erase(group->first_serial);
    if (dependents.group_serials.empty() && dependents.undecided_attempts.empty()) {
      dependents_.erase(entry);
    }
  }
  const std::function<void()> on_done = std::exchange(group->on_done, nullptr);
  groups_.erase(group->first_serial);
  if (on_done) on_done();
}

std::vector<TaskGroupPtr> TaskDispatcher::list_groups() const {
  std::vector<TaskGroupPtr> groups;
  groups.reserve(groups_.size());
  for (const auto& entry : groups_) groups.push_back(entry.second);
  return groups;
}

TaskCounts TaskDispatcher::count_map_progress(Duration min_age) const {
  TaskCounts counts;
  for (const auto& [serial, group] : groups_) {
    if (group->tasks.size() > 1 && services_.endpoint.get_now() - group->start_time >= min_age) {
      counts.total += group->tasks.size();
      counts.completed += group->completed_count;
    }
  }
  return counts;
}

TaskDispatcher::AttemptLocation TaskDispatcher::find_attempt(const AttemptId& id) {
  auto entry = groups_.upper_bound(id.task.serial);
  if (entry == groups_.begin()) return {};
  const TaskGroupPtr& group = (--entry)->second;
  const size_t index = id.task.serial - group->first_serial;
  if (index >= group->tasks.size()) return {};
  auto& attempts = group->tasks[index].live_attempts;
  const auto attempt = std::ranges::find(attempts, id.number, &TaskAttempt::number);
  if (attempt == attempts.end()) return {};
  return {group, index, &*attempt};
}

AttemptId TaskDispatcher::get_attempt_id(const TaskGroup& group, size_t index,
                                         const TaskAttempt& attempt) const {
  return {{services_.endpoint.get_node_id(), group.first_serial + index}, attempt.number};
}

void TaskDispatcher::handle_flush() {
  for (const NodeId node : std::exchange(nodes_to_flush_, {})) {
    std::vector<AttemptId>& queue = unsent_attempts_[node];
    send_attempts(node, queue);
    if (queue.empty()) unsent_attempts_.erase(node);
  }
}

// Consecutive attempts of one group share a frame. Those that wait for a segment stay in `queue`.
void TaskDispatcher::send_attempts(NodeId node, std::vector<AttemptId>& queue) {
  Transfer& transfer = services_.transfer;
  Bytes frame;
  ByteWriter writer(frame);
  const auto send_frame = [&] {
    if (!frame.empty()) services_.endpoint.send_frame(node, ServiceId::kTaskExecutor, frame);
    frame.clear();
  };
  const TaskGroup* current_group = nullptr;
  bool is_procedure_ready = false;
  std::erase_if(queue, [&](const AttemptId& id) {
    const auto [group, index, attempt] = find_attempt(id);
    if (attempt == nullptr) return true;
    if (std::exchange(current_group, group.get()) != group.get() ||
        !is_enabled(Safeguard::kTaskBatching)) {
      send_frame();
      is_procedure_ready = transfer.prepare_dependencies(node, group->procedure.dependencies);
    }
    Task& task = group->tasks[index];
    if (!is_procedure_ready || !transfer.prepare_dependencies(node, task.argument.dependencies)) {
      return false;
    }
    // A task that is never hedged needs no round trip for its claim.
    const bool is_permitted = group->pinned_node != kNoNode && !group->request_parent_claim;
    if (frame.empty()) {
      writer.write_fixed(ExecutorFrame::kRun);
      writer.write_byte(is_permitted);
      writer.write_byte(group->pinned_node != kNoNode);
      writer.write_bytes(group->context);
      transfer.write_payload(writer, node, group->procedure);
    }
    write_attempt_id(writer, id);
    writer.write_fixed(mix_bits(group->lineage + mix_bits(index + 1)));
    writer.write_bytes(task.target->first);
    if (!task.target->first.empty()) writer.write_fixed(task.target->second.dataset_hash);
    transfer.write_payload(writer, node, task.argument);
    writer.write_byte(attempt->window_weight);
    task.is_claimed = is_permitted;
    attempt->is_sent = true;
    if (frame.size() > kMaxBatchSize) send_frame();
    return true;
  });
  send_frame();
}

void TaskDispatcher::handle_frame(NodeId source, ByteView payload) {
  ByteReader reader(payload);
  const DispatcherFrame type = read_enum(reader, DispatcherFrame::kClaim);
  if (type == DispatcherFrame::kResults) return handle_results(source, reader);
  if (type == DispatcherFrame::kStarted) return handle_start_report(reader);
  handle_join(source, read_attempt_id(reader, services_.endpoint.get_node_id()),
              type == DispatcherFrame::kClaim);
}

void TaskDispatcher::handle_results(NodeId source, ByteReader& reader) {
  executors_.record_load(source, reader.read_byte());
  while (!reader.is_at_end()) {
    const AttemptId id = read_attempt_id(reader, services_.endpoint.get_node_id());
    const ResultKind kind = read_enum(reader, ResultKind::kMisplaced);
    const bool has_survivors = reader.read_byte() != 0;
    Payload result = services_.transfer.read_payload(reader, source);
    const AttemptLocation location = find_attempt(id);
    if (location.attempt == nullptr) continue;  // Its cancellation is on the way.
    if (kind == ResultKind::kMisplaced) {
      handle_misplaced_attempt(location);
    } else if (kind >= ResultKind::kAbandoned) {
      handle_lost_attempt(location, kind);
      place_tasks(location.group);
    } else {
      complete_task(location, kind, std::move(result), has_survivors);
    }
  }
}

void TaskDispatcher::complete_task(const AttemptLocation& location, ResultKind kind, Payload result,
                                   bool has_survivors) {
  const TaskGroupPtr& group = location.group;
  if (kind == ResultKind::kKilled) {
    return fail_group(group, location.index,
                      Failure{FailureKind::kCancelled, "the task was killed"});
  }
  const TaskAttempt& winner = cancel_other_attempts(location);
  std::set<NodeId> nodes(winner.joined_nodes.begin(), winner.joined_nodes.end());
  if (has_survivors) nodes.insert(winner.node);
  group->may_have_caused_effects |= !nodes.empty();
  unwatch_joined_nodes(winner);
  permit_survivors(*group, get_attempt_id(*group, location.index, winner), std::move(nodes));
  release_attempt(*group, winner);

  Task& task = group->tasks[location.index];
  task.live_attempts.clear();
  task.result = std::move(result);
  if (group->on_result) group->on_result(task);
  task.argument = {};
  if (kind == ResultKind::kRaised) return fail_group(group, location.index, std::nullopt);
  if (group->shared_counts) ++group->shared_counts->completed;
  if (++group->completed_count == group->tasks.size()) return finish_group(group);
  if (group->completed_count == (group->tasks.size() + 1) / 2) {
    const Duration median_age = services_.endpoint.get_now() - group->start_time;
    group->next_straggler_check =
        group->start_time + std::max(median_age * 3 / 2, kMinStragglerAge);
    schedule_tick(group->next_straggler_check);
  }
}

TaskAttempt TaskDispatcher::remove_attempt(const AttemptLocation& location) {
  auto& attempts = location.group->tasks[location.index].live_attempts;
  TaskAttempt removed = *location.attempt;
  attempts.erase(std::ranges::find(attempts, removed.number, &TaskAttempt::number));
  cancel_attempt(*location.group, location.index, removed);
  return removed;
}

void TaskDispatcher::handle_misplaced_attempt(const AttemptLocation& location) {
  Task& task = location.group->tasks[location.index];
  services_.locator.remove_holder(task.target->first, remove_attempt(location).node);
  if (!task.live_attempts.empty()) return;
  task.target->second.unplaced_indexes.push_back(location.index);
  place_tasks(location.group);
}

void TaskDispatcher::handle_lost_attempt(const AttemptLocation& location, ResultKind cause) {
  const TaskGroupPtr& group = location.group;
  Task& task = group->tasks[location.index];
  const TaskAttempt lost = remove_attempt(location);
  task.target->second.lost_node = lost.node;
  task.exclusivity = Exclusivity::kNone;
  // The executor never got the permit, and no other node was sent one.
  if (cause == ResultKind::kNotFound && lost.joined_nodes.empty()) task.is_claimed = false;

  const auto fail = [&](const std::string& reason) {
    const FailureKind kind =
        task.is_claimed ? FailureKind::kNodeDownUnknown : FailureKind::kNodeDownNotApplied;
    const std::string name = services_.membership.get_name(lost.node);
    fail_group(group, location.index,
               Failure{kind, "node " + name + " is down, and the task " + reason, lost.node});
  };
  if (group->pinned_node != kNoNode && cause != ResultKind::kNotFound)
    return fail("was pinned to it");
  if (task.is_claimed && !group->is_idempotent && is_enabled(Safeguard::kClaimFinality)) {
    return fail("had begun an outside effect; (idempotent proc) allows a rerun");
  }
  if (!task.live_attempts.empty()) return;
  if (cause != ResultKind::kAbandoned && !is_reconnecting() && ++task.loss_count >= kMaxLossCount)
    return fail("was lost too often to be rerun");
  group->may_have_caused_effects |= std::exchange(task.is_claimed, false);
  task.target->second.unplaced_indexes.push_back(location.index);
  ++counters_.rerun_count;
}

bool TaskDispatcher::is_reconnecting() const {
  const bool is_client = services_.membership.get_self().is_client;
  return services_.endpoint.has_resumed_within(is_client ? kReconnectionTimeout : kFailureTimeout);
}

bool TaskDispatcher::may_resume_attempts(NodeId executor) const {
  const Endpoint& endpoint = services_.endpoint;
  if (!services_.membership.get_self().is_client || endpoint.has_exited(executor)) return false;
  const Member* member = services_.membership.find_member(executor);
  return !endpoint.is_unreachable(executor) ||
         (is_reconnecting() && member != nullptr && member->is_live());
}

void TaskDispatcher::handle_epoch_end(NodeId peer) {
  unsent_attempts_.erase(peer);
  const bool may_resume = may_resume_attempts(peer);
  Bytes resumed_ids;
  ByteWriter writer(resumed_ids);
  for (const TaskGroupPtr& group : list_groups()) {
    for (size_t index = 0; index < group->tasks.size(); ++index) {
      Task& task = group->tasks[index];
      if (may_resume && (task.is_claimed || group->pinned_node != kNoNode)) {
        if (!task.live_attempts.empty() && task.live_attempts.front().node == peer)
          write_attempt_id(writer, get_attempt_id(*group, index, task.live_attempts.front()));
        continue;
      }
      // An attempt may be waiting for its process on a joined node that has failed.
      const auto is_lost = [&](const TaskAttempt& attempt) {
        return attempt.node == peer || (!task.is_claimed && group->pinned_node == kNoNode &&
                                        std::ranges::count(attempt.joined_nodes, peer) > 0);
      };
      for (auto attempt = std::ranges::find_if(task.live_attempts, is_lost);
           attempt != task.live_attempts.end();
           attempt = std::ranges::find_if(task.live_attempts, is_lost)) {
        handle_lost_attempt({group, index, &*attempt}, ResultKind::kLost);
      }
    }
    place_tasks(group);
  }
  if (resumed_ids.empty()) return;
  services_.endpoint.send_frame(peer, ServiceId::kTaskExecutor,
                                encode_fields(ExecutorFrame::kResume), Lane::kNormal, resumed_ids);
}

}  // namespace alate
