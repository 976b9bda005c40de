// The life cycle of task groups and their attempts.
#include "cluster/tasks/task_dispatcher.h"

#include <algorithm>
#include <utility>

#include "base/format_count.h"
#include "cluster/membership/reconnection.h"
#include "cluster/scopes/scope_home.h"
#include "cluster/storage/failure_encoding.h"
#include "cluster/tasks/async_call.h"
#include "cluster/transfer/payload_requests.h"
#include "cluster/transfer/transfer.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// Bounds one hold of the node's lock.
constexpr size_t kTasksPerStep = 1024;
// A task that crashes its node must not take the whole cluster down.
constexpr uint8_t kMaxLossCount = 8;
// Later attempts fetch their dataset, so that a location that stays stale cannot stop the task.
constexpr uint8_t kMisplacedCountBeforeFetch = 3;
// By then, both holders have failed to fetch the dataset.
constexpr uint8_t kMaxMisplacedCount = kMisplacedCountBeforeFetch + 3;
// After a pause of the caller, every node seems down for a moment. With the failure timeout, this
// stays under the 5 s within which a failure must be reported.
constexpr Duration kPlacementTimeout = 600ms;
constexpr Duration kPlacementRetryInterval = 50ms;
// Includes one whole epoch after the return of the network.
constexpr Duration kClientAnswerTimeout = 2 * kFailureTimeout;
// Of one map. A brief silence of its entry must not cause a lookup for each task.
constexpr size_t kMaxEarlyLookupCount = 16;
constexpr Duration kFailedLookupLifetime = 2s;

const Failure kCancellation{FailureKind::kCancelled, "the task was cancelled"};

/// A larger procedure may be shared with other calls, which only the entry can exploit.
constexpr size_t kMaxCoalescedSize = 4 << 10;
/// A flow that waits for room counts all of its calls, so it must have few.
constexpr uint64_t kMaxCoalescedSerialCount = 256;

bool may_coalesce(const TaskGroup& group) {
  const Task& task = group.tasks.front();
  return group.tasks.size() == 1 && !group.ends_with_caller && !group.is_sum &&
         group.pinned_node == kNoNode && task.get_dataset_name().empty() &&
         task.argument.dependencies.is_empty() &&
         compute_payload_size(group.procedure) + task.argument.bytes.size() <= kMaxCoalescedSize;
}

bool is_lost_async(const TaskGroup& group) {
  return !group.ends_with_caller && group.failure &&
         group.failure->kind == FailureKind::kNodeDownUnknown;
}

}  // namespace

TaskDispatcher::TaskDispatcher(const ClusterServices& services, TaskRelay& relay, ScopeHome& scopes,
                               TaskHost& host)
    : services_(services),
      relay_(relay),
      scopes_(scopes),
      host_(host),
      hedger_(services.endpoint, std::bind_front(&TaskDispatcher::start_attempt, this)) {
  services.endpoint.register_service(ServiceId::kTaskDispatcher, *this);
  relay.set_caller(*this);
}

void TaskDispatcher::submit_group(const TaskGroupPtr& group) {
  const size_t task_count = group->tasks.size();
  group->first_serial = std::exchange(next_serial_, next_serial_ + task_count + 1);
  group->start_time = services_.endpoint.get_now();
  groups_.emplace(group->first_serial, group);
  scopes_.open_scope(group->first_serial, group->ends_with_caller, group->enclosing_scope);
  counters_.submitted_count += task_count;
  if (group->shared_counts) group->shared_counts->total += task_count;
  if (group->parent) dependents_[*group->parent].group_serials.insert(group->first_serial);
  if (group->completed_count == task_count) return finish_group(group);
  if (may_coalesce(*group)) return coalesce_group(*group);
  group->batch = create_batch(*group, false);
  supply_attempts(group->first_serial);
  relay_.place_group(group->batch->group);
}

std::shared_ptr<AttemptBatch> TaskDispatcher::create_batch(TaskGroup& group, bool is_coalesced) {
  const bool is_pinned = group.pinned_node != kNoNode;
  auto batch = std::make_shared<AttemptBatch>(
      AttemptBatch{.group = {services_.endpoint.get_node_id(), group.first_serial},
                   .lineage = group.lineage,
                   .code_key = group.code_key,
                   .submit_time = host_.read_wall_clock(),
                   .is_pinned = is_pinned,
                   // A task that is never hedged needs no round trip for its claim.
                   .is_permitted = is_pinned && !group.request_parent_claim,
                   .is_sum = group.is_sum,
                   .ends_with_caller = group.ends_with_caller,
                   .is_idempotent = group.is_idempotent,
                   .is_coalesced = is_coalesced,
                   .context = group.context,
                   .procedure = std::exchange(group.procedure, {}),
                   .arrival_time = group.start_time});
  batch->account = host_.open_account(*batch, 0);
  return batch;
}

void TaskDispatcher::coalesce_group(TaskGroup& group) {
  Payload& argument = group.tasks.front().argument;
  argument = pack_async_call(
      {std::exchange(group.procedure, {}), std::move(argument.bytes), group.lineage});
  if (!open_async_batch_ || open_async_batch_->context != group.context ||
      open_async_batch_->is_idempotent != group.is_idempotent ||
      group.first_serial - open_async_batch_->group.serial >= kMaxCoalescedSerialCount) {
    open_async_batch_ = create_batch(group, true);
    services_.endpoint.request_flush(ServiceId::kTaskDispatcher);
  }
  group.batch = open_async_batch_;
  supply_attempts(group.first_serial);
}

void TaskDispatcher::supply_attempts(uint64_t group_serial) {
  const auto entry = groups_.find(group_serial);
  if (entry == groups_.end() || entry->second->is_done) return;
  TaskGroup& group = *entry->second;
  RangeHeader header{group.batch};
  for (const size_t index : group.take_unsubmitted_indexes(kTasksPerStep)) {
    DatasetTasks& dataset_tasks = *group.tasks[index].dataset_tasks;
    if (dataset_tasks.dataset == nullptr) update_dataset(group, dataset_tasks);
    add_attempt(group, index, header);
  }
}

void TaskDispatcher::start_attempt(TaskGroup& group, size_t index, NodeId avoided_node,
                                   HedgeReason hedge_reason) {
  if (hedge_reason != HedgeReason::kNone) ++counters_.hedged_count;
  update_dataset(group, *group.tasks[index].dataset_tasks);
  RangeHeader header{
      .batch = group.batch, .avoided_node = avoided_node, .hedge_reason = hedge_reason};
  add_attempt(group, index, header);
}

void TaskDispatcher::add_attempt(TaskGroup& group, size_t index, RangeHeader& header,
                                 bool is_stolen) {
  Task& task = group.tasks[index];
  task.live_attempts.push_back({.number = ++task.attempt_count});
  header.number = task.attempt_count;
  if (group.pinned_node != kNoNode) header.executor = group.pinned_node;
  header.bypasses_entry = task.bypasses_entry;
  task.is_stolen = is_stolen;
  header.may_fetch_dataset = is_stolen || task.misplaced_count >= kMisplacedCountBeforeFetch;
  relay_.add_attempt(header,
                     {group.first_serial + index, task.dataset_tasks->dataset, task.argument});
}

void TaskDispatcher::update_dataset(TaskGroup& group, DatasetTasks& dataset_tasks) {
  const std::string& name = *dataset_tasks.name;
  if (name.empty()) return;
  const DatasetRecordPtr record =
      services_.servers.is_on_client() ? services_.locator.find_record(name) : nullptr;
  const auto hash = record ? std::optional(record->metadata.digest) : std::nullopt;
  if (dataset_tasks.dataset == nullptr || dataset_tasks.dataset->hash != hash)
    dataset_tasks.dataset = group.batch->add_dataset({name, hash});
}

void TaskDispatcher::cancel_group(const TaskGroupPtr& group) {
  // A task that has failed with its node may still be running there.
  if (!group->is_done || is_lost_async(*group)) end_scope(*group, CancelledTasks::make_all());
  fail_group(group, 0, kCancellation);
}

void TaskDispatcher::cancel_async(const TaskGroupPtr& group) {
  if (!group->is_done) return cancel_group(group);
  scopes_.end_scope(group->first_serial, CancelledTasks::make_all(), /*may_have_members=*/true);
  const GlobalId task{services_.endpoint.get_node_id(), group->first_serial};
  const auto undecided = undecided_attempts_.lower_bound({task, 0});
  if (undecided != undecided_attempts_.end() && undecided->first.task == task)
    decide_attempt(AttemptId(undecided->first), false);
}

void TaskDispatcher::cancel_groups(const std::function<bool(ByteView)>& matches) {
  std::vector<TaskGroupPtr> groups;
  for (const auto& [serial, group] : groups_) {
    if (matches(group->context)) groups.push_back(group);
  }
  for (const TaskGroupPtr& group : groups) cancel_group(group);
}

// An attempt without the claim needs no scope, because each node that has it waits for a decision.
void TaskDispatcher::end_scope(const TaskGroup& group, const CancelledTasks& cancelled_tasks) {
  scopes_.end_scope(group.first_serial, cancelled_tasks,
                    group.has_had_claim || group.may_have_caused_effects);
}

// An error cancels the other tasks of a map, but not what its finished ones have left running.
void TaskDispatcher::end_failed_scope(const TaskGroup& group) {
  if (is_lost_async(group)) return scopes_.end_scope_later(group.first_serial);
  CancelledTasks cancelled_tasks;
  for (size_t index = 0; index < group.tasks.size(); ++index)
    cancelled_tasks.append_task(index, !group.tasks[index].is_complete);
  end_scope(group, cancelled_tasks);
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
  group->is_done = true;
  if (!try_retain_scope(group)) end_failed_scope(*group);
  cancel_tasks(group, 0);
  finish_group(group);
}

void TaskDispatcher::cancel_tasks(const TaskGroupPtr& group, size_t first_index) {
  const size_t end_index = std::min(first_index + kTasksPerStep, group->tasks.size());
  for (size_t index = first_index; index < end_index; ++index) {
    cancel_task(*group, index);
    group->tasks[index].argument = {};
    if (index != group->failed_index) group->tasks[index].result = {};
  }
  if (end_index == group->tasks.size()) {
    groups_.erase(group->first_serial);
  } else {
    // A delay of zero would continue in the same hold of the node's lock.
    services_.endpoint.start_timer(Duration(1), [=, this] { cancel_tasks(group, end_index); });
  }
}

void TaskDispatcher::cancel_task(TaskGroup& group, size_t index) {
  for (const TaskAttempt& attempt : std::exchange(group.tasks[index].live_attempts, {}))
    cancel_attempt(group, index, attempt);
}

void TaskDispatcher::finish_group(const TaskGroupPtr& group) {
  group->is_done = true;
  group->batch.reset();
  group->caller_owner.reset();
  if (!group->failed_index && !try_retain_scope(group)) end_scope(*group, {});
  services_.endpoint.cancel_timer(group->straggler_timer);
  if (const auto entry = dependents_.find(group->parent.value_or(AttemptId()));
      entry != dependents_.end()) {
    Dependents& dependents = entry->second;
    dependents.group_serials.erase(group->first_serial);
    if (dependents.group_serials.empty() && dependents.undecided_attempts.empty()) {
      dependents_.erase(entry);
    }
  }
  const std::function<void()> on_done = std::exchange(group->on_done, nullptr);
  if (!group->failed_index) groups_.erase(group->first_serial);
  if (on_done) on_done();
}

bool TaskDispatcher::try_retain_scope(const TaskGroupPtr& group) {
  if (!group->has_handle || !group->tasks[0].is_complete ||
      !(group->has_had_claim || group->may_have_caused_effects || group->pinned_node != kNoNode))
    return false;
  group->scope_guard = retained_scopes_.retain_scope(group->first_serial);
  return true;
}

TaskCounts TaskDispatcher::count_map_progress(Duration min_age) const {
  TaskCounts counts;
  for (const auto& [serial, group] : groups_) {
    if (!group->is_done && group->tasks.size() > 1 &&
        services_.endpoint.get_now() - group->start_time >= min_age) {
      counts.total += group->tasks.size();
      counts.completed += group->completed_count;
    }
  }
  return counts;
}

TaskDispatcher::AttemptLocation TaskDispatcher::find_attempt(const AttemptId& id) const {
  auto entry = groups_.upper_bound(id.task.serial);
  if (entry == groups_.begin()) return {};
  const TaskGroupPtr& group = (--entry)->second;
  const size_t index = id.task.serial - group->first_serial;
  if (index >= group->tasks.size()) return {};
  auto& attempts = group->tasks[index].live_attempts;
  const auto attempt = std::ranges::find(attempts, id.number, &TaskAttempt::number);
  return {group, index, attempt == attempts.end() || group->is_done ? nullptr : &*attempt};
}

AttemptId TaskDispatcher::get_attempt_id(const TaskGroup& group, size_t index,
                                         const TaskAttempt& attempt) const {
  return {{services_.endpoint.get_node_id(), group.first_serial + index}, attempt.number};
}

void TaskDispatcher::handle_frame(NodeId source, ByteView payload) {
  ByteReader reader(payload);
  const DispatcherFrame type = read_enum(reader, DispatcherFrame::kPermittedJoin);
  if (type == DispatcherFrame::kResults) return handle_results(source, reader);
  const AttemptId id = read_attempt_id(reader, services_.endpoint.get_node_id());
  if (type <= DispatcherFrame::kClaim || type == DispatcherFrame::kPermittedJoin)
    return handle_join(source, id, type);
  if (type == DispatcherFrame::kPermitted) return handle_permit_confirmation(source, id);
  update_job_presence(source, id.task.serial, type == DispatcherFrame::kPresent);
}

void TaskDispatcher::update_job_presence(NodeId source, uint64_t job_serial, bool is_present) {
  const auto [entry, is_new] = job_serials_by_occupied_node_.try_emplace(source);
  if (is_new) services_.endpoint.watch_peer(source);
  entry->second.erase(job_serial);
  if (is_present) entry->second.insert(job_serial);
  if (!entry->second.empty()) return;
  job_serials_by_occupied_node_.erase(entry);
  services_.endpoint.unwatch_peer(source);
}

void TaskDispatcher::report_process_losses(NodeId peer) {
  const auto entry = job_serials_by_occupied_node_.extract(peer);
  if (entry.empty()) return;
  services_.endpoint.unwatch_peer(peer);
  const Member* member = services_.membership.find_member(peer);
  if (member != nullptr && member->is_draining && member->drain_backlog == DrainBacklog::kNone)
    return;
  for (const uint64_t serial : entry.mapped()) {
    const auto group = groups_.find(serial);
    if (group != groups_.end() && group->second->on_process_loss)
      group->second->on_process_loss(peer);
  }
}

std::set<NodeId> TaskDispatcher::list_occupied_nodes() const {
  std::set<NodeId> nodes;
  for (const auto& [node, serials] : job_serials_by_occupied_node_) nodes.insert(node);
  return nodes;
}

std::vector<GlobalId> TaskDispatcher::list_unfinished_tasks(
    const std::function<bool(ByteView)>& matches) const {
  std::vector<GlobalId> tasks;
  for (const auto& [serial, group] : groups_) {
    if (group->is_done || !matches(group->context)) continue;
    for (size_t index = 0; index < group->tasks.size(); ++index) {
      if (!group->tasks[index].is_complete)
        tasks.push_back({services_.endpoint.get_node_id(), serial + index});
    }
  }
  return tasks;
}

void TaskDispatcher::handle_results(NodeId source, ByteReader& reader) {
  std::vector<std::tuple<AttemptId, ResultKind, bool, PhaseTimes, Payload>> results;
  std::vector<AttemptSet> ended_ids;
  while (!reader.is_at_end()) {
    const AttemptId id = read_attempt_id(reader, services_.endpoint.get_node_id());
    const ResultKind kind = read_enum(reader, ResultKind::kMisplaced);
    const bool has_survivors = reader.read_byte() != 0;
    const PhaseTimes phases = PhaseTimes::read(reader);
    results.emplace_back(id, kind, has_survivors, phases,
                         services_.transfer.read_payload(reader, source));
    if (kind < ResultKind::kAbandoned) append_attempts(ended_ids, AttemptSet(id));
  }
  for (const AttemptSet& ids : ended_ids) relay_.forget_attempts(ids);
  for (auto& [id, kind, has_survivors, phases, result] : results) {
    const AttemptLocation location = find_attempt(id);
    if (location.attempt == nullptr) continue;  // Its cancellation is on the way.
    if (kind == ResultKind::kMisplaced) {
      relay_.remove_attempt(id);
      ByteReader failure_reader(result.bytes);
      handle_misplaced_attempt(location, source, read_completion(failure_reader));
    } else if (kind == ResultKind::kAbandoned && has_survivors) {
      // The attempt still runs on a draining node. It finishes there if its permit has been sent.
      if (location.group->tasks[location.index].is_claimed && !location.group->request_parent_claim)
        continue;
      send_attempt_frame(services_.endpoint, source, ExecutorFrame::kCancel, id);
      handle_lost_attempt(location, kind, source);
    } else if (kind >= ResultKind::kAbandoned) {
      handle_lost_attempt(location, kind, source);
    } else {
      TaskTimes times;
      times.add_attempt(location.index, source, phases);
      record_times(location.group, times);
      complete_task(location, kind, std::move(result), has_survivors);
    }
  }
}

void TaskDispatcher::record_times(const TaskGroupPtr& group, const TaskTimes& times) const {
  if (group && !group->is_done && group->ends_with_caller)
    group->times.add_results(times, host_.read_clock() - group->start_time);
}

void TaskDispatcher::handle_report(AttemptReport report) {
  if (report.times.attempt_count > 0)
    record_times(find_attempt(report.ids.get_first_id()).group, report.times);
  if (report.is_partial_sum()) return handle_partial_sum(std::move(report));
  size_t position = 0;
  report.ids.visit_ids([&](const AttemptId& id) {
    const AttemptLocation location = find_attempt(id);
    if (location.attempt != nullptr && report.kind < ResultKind::kAbandoned) {
      complete_task(location, report.kind, {std::move(report.values[position])}, false);
    } else if (location.attempt != nullptr) {
      handle_attempt_report(location, report);
    }
    ++position;
  });
}

void TaskDispatcher::handle_attempt_report(const AttemptLocation& location,
                                           const AttemptReport& report) {
  TaskGroup& group = *location.group;
  if (report.kind == ResultKind::kMisplaced) {
    handle_misplaced_attempt(location, report.node, std::nullopt);
  } else if (report.kind == ResultKind::kUnplaced) {
    handle_unplaced_attempt(location, *report.failure);
  } else if (report.kind == ResultKind::kStolen) {
    handle_stolen_attempt(location, report.node);
  } else if (report.kind == ResultKind::kSilent) {
    // If the entry is lost, this client places the task. Its lookup must not start only then.
    if (const std::string& name = group.tasks[location.index].get_dataset_name();
        location.index < kMaxEarlyLookupCount && !name.empty() &&
        services_.servers.is_on_client() && !services_.locator.find_record(name)) {
      start_early_lookup(location.group, location.index);
    }
    hedger_.handle_silence(group, location.index, *location.attempt, report.node);
  } else if (report.kind == ResultKind::kRecovered) {
    cancel_other_attempts(location).is_silent = false;
  } else {
    handle_lost_attempt(location, report.kind, report.node);
  }
}

void TaskDispatcher::start_early_lookup(const TaskGroupPtr& group, size_t index) {
  group->tasks[index].has_early_lookup = true;
  const Instant start_time = services_.endpoint.get_now();
  const auto record_failure = [=, this](const DatasetLocator::LookupResult& result) {
    const auto* failure = std::get_if<Failure>(&result);
    const Instant now = services_.endpoint.get_now();
    if (failure != nullptr &&
        (failure->kind == FailureKind::kNodeDownNotApplied || now - start_time >= kCatalogTimeout))
      group->failed_lookups[index] = {*failure, now};
  };
  services_.locator.look_up_record(group->tasks[index].get_dataset_name(), record_failure);
}

bool TaskDispatcher::report_failed_lookup(const TaskGroupPtr& group, size_t index) {
  const auto lookup = group->failed_lookups.find(index);
  if (lookup == group->failed_lookups.end() || is_reconnecting() ||
      services_.endpoint.get_now() - lookup->second.time >= kFailedLookupLifetime ||
      services_.locator.find_record(group->tasks[index].get_dataset_name())) {
    return false;
  }
  fail_group(group, index, lookup->second.failure);
  return true;
}

void TaskDispatcher::complete_task(const AttemptLocation& location, ResultKind kind, Payload result,
                                   bool has_survivors) {
  const TaskGroupPtr& group = location.group;
  if (kind == ResultKind::kKilled) {
    return fail_group(group, location.index,
                      Failure{FailureKind::kCancelled, "the task was killed"});
  }
  if (kind == ResultKind::kDatasetUnreachable && rerun_outside_partition(location, result.bytes))
    return;
  if (kind == ResultKind::kMigratedAndLost && group->is_idempotent &&
      group->pinned_node == kNoNode &&
      group->tasks[location.index].loss_count + 1 < kMaxLossCount) {
    return handle_lost_attempt(location, ResultKind::kLost, location.attempt->node);
  }
  accept_attempt(location, has_survivors);
  store_result(*group, location.index, std::move(result));
  if (kind == ResultKind::kReturned) return handle_progress(group);
  if (group->shared_counts) --group->shared_counts->completed;
  fail_group(group, location.index, std::nullopt);
}

bool TaskDispatcher::rerun_outside_partition(const AttemptLocation& location, Bytes& result) {
  ByteReader reader(result);
  const auto executor = reader.read_fixed<NodeId>();
  const auto server_count = reader.read_fixed<uint32_t>();
  result = Bytes(reader.get_remaining());
  TaskGroup& group = *location.group;
  Task& task = group.tasks[location.index];
  if (group.pinned_node != kNoNode || task.is_claimed ||
      task.exclusivity == Exclusivity::kDatasetPut ||
      server_count >= services_.servers.count_permanent_servers()) {
    return false;
  }
  std::vector<NodeId>& failed_executors = group.partitioned_executors[location.index];
  failed_executors.push_back(executor);
  const NodeId next_executor = services_.servers.select_random_server(failed_executors);
  if (next_executor == kNoNode || failed_executors.size() >= kMaxLossCount) return false;

  cancel_attempt(group, location.index, remove_attempt(location));
  task.exclusivity = Exclusivity::kNone;
  task.bypasses_entry = true;  // The entry may be on the same side of the partition.
  if (!task.live_attempts.empty()) return true;
  update_dataset(group, *task.dataset_tasks);
  RangeHeader header{.batch = group.batch, .avoided_node = executor};
  // Placement would prefer the partitioned executors, which are idle.
  if (task.get_dataset_name().empty()) header.executor = next_executor;
  add_attempt(group, location.index, header);
  ++counters_.rerun_count;
  return true;
}

void TaskDispatcher::accept_attempt(const AttemptLocation& location, bool has_survivors) {
  TaskGroup& group = *location.group;
  const TaskAttempt& winner = cancel_other_attempts(location);
  std::set<NodeId> nodes(winner.joined_nodes.begin(), winner.joined_nodes.end());
  if (has_survivors) nodes.insert(winner.node);
  Task& task = group.tasks[location.index];
  task.is_bound |= !nodes.empty();
  group.may_have_caused_effects |= !nodes.empty();
  const AttemptId id = get_attempt_id(group, location.index, winner);
  release_peers(id, winner);
  permit_survivors(group, id, std::move(nodes));
  relay_.remove_attempt(id);
  task.live_attempts.clear();
}

void TaskDispatcher::store_result(TaskGroup& group, size_t index, Payload result) {
  Task& task = group.tasks[index];
  task.result = std::move(result);
  if (group.on_result) group.on_result(task);
  task.argument = {};
  if (group.is_sum && !task.result.bytes.empty() && task.result.dependencies.is_empty()) {
    group.unmerged_indexes.push_back(index);
    group.unmerged_size += task.result.bytes.size();
    group.max_summand_size = std::max(group.max_summand_size, task.result.bytes.size());
  }
  if (std::exchange(task.is_complete, true)) return;
  ++group.completed_count;
  if (group.shared_counts) ++group.shared_counts->completed;
}

void TaskDispatcher::handle_progress(const TaskGroupPtr& group) {
  merge_results(group);
  if (group->completed_count < group->tasks.size()) {
    hedger_.handle_progress(group);
  } else if (!group->is_merging) {
    finish_group(group);
  }
}

TaskAttempt TaskDispatcher::remove_attempt(const AttemptLocation& location) {
  auto& attempts = location.group->tasks[location.index].live_attempts;
  TaskAttempt removed = *location.attempt;
  attempts_by_peer_.remove_key(removed.node,
                               get_attempt_id(*location.group, location.index, removed));
  attempts.erase(std::ranges::find(attempts, removed.number, &TaskAttempt::number));
  return removed;
}

void TaskDispatcher::handle_misplaced_attempt(const AttemptLocation& location, NodeId node,
                                              std::optional<Failure> fetch_failure) {
  Task& task = location.group->tasks[location.index];
  services_.locator.remove_holder(task.get_dataset_name(), node);
  task.bypasses_entry = true;
  if (task.misplaced_count < kMaxMisplacedCount) ++task.misplaced_count;
  if (fetch_failure && task.misplaced_count == kMaxMisplacedCount)
    return handle_unplaced_attempt(location, std::move(*fetch_failure));
  remove_attempt(location);
  if (task.live_attempts.empty() && !report_failed_lookup(location.group, location.index))
    start_attempt(*location.group, location.index);
}

void TaskDispatcher::handle_stolen_attempt(const AttemptLocation& location, NodeId thief) {
  remove_attempt(location);
  TaskGroup& group = *location.group;
  if (!group.tasks[location.index].live_attempts.empty()) return;
  RangeHeader header{.batch = group.batch, .executor = thief};
  add_attempt(group, location.index, header, /*is_stolen=*/true);
}

void TaskDispatcher::handle_unplaced_attempt(const AttemptLocation& location, Failure failure) {
  remove_attempt(location);
  Task& task = location.group->tasks[location.index];
  if (task.is_stolen && task.live_attempts.empty())
    return start_attempt(*location.group, location.index, failure.node);
  task.bypasses_entry |= !task.get_dataset_name().empty();
  if (!task.live_attempts.empty() || report_failed_lookup(location.group, location.index)) return;
  const Instant now = services_.endpoint.get_now();
  task.blocked_since = std::min(task.blocked_since, now);
  const bool is_transient = task.get_dataset_name().empty()
                                ? location.group->pinned_node == kNoNode
                                : failure.kind == FailureKind::kHoldersLost;
  if (is_transient && (now - task.blocked_since < kPlacementTimeout || is_reconnecting())) {
    services_.endpoint.start_timer(kPlacementRetryInterval,
                                   [this, group = location.group, index = location.index] {
                                     if (!group->is_done && !group->tasks[index].is_complete)
                                       start_attempt(*group, index, group->tasks[index].lost_node);
                                   });
    return;
  }
  if (is_transient && task.lost_node != kNoNode) failure.node = task.lost_node;
  fail_group(location.group, location.index, std::move(failure));
}

void TaskDispatcher::handle_lost_attempt(const AttemptLocation& location, ResultKind cause,
                                         NodeId node) {
  const TaskGroupPtr& group = location.group;
  Task& task = group->tasks[location.index];
  const TaskAttempt lost = remove_attempt(location);
  cancel_attempt(*group, location.index, lost);
  if (group->pinned_node != kNoNode && !lost.is_direct() && may_resume_attempts(node))
    cause = ResultKind::kNotFound;  // It was never sent.
  task.lost_node = node;
  // The entry may be cut off from a holder that this node reaches.
  task.bypasses_entry |= !task.get_dataset_name().empty() && cause == ResultKind::kLost &&
                         !services_.endpoint.is_unreachable(node);
  task.bypasses_entry |= task.has_early_lookup && cause == ResultKind::kLost;
  task.blocked_since = Instant::max();
  task.exclusivity = Exclusivity::kNone;
  // The executor never got the permit, so no other node was sent one.
  if ((cause == ResultKind::kNotFound || !lost.is_direct()) &&
      (lost.joined_nodes.empty() || is_enabled(Safeguard::kPermitConfirmation)))
    task.is_claimed = false;
  // No permit is sent until the parent has the claim.
  if (group->request_parent_claim) task.is_claimed = false;

  const auto fail = [&](const std::string& reason) {
    const FailureKind kind =
        task.is_claimed ? FailureKind::kNodeDownUnknown : FailureKind::kNodeDownNotApplied;
    const std::string name = services_.membership.get_name(node);
    fail_group(group, location.index,
               Failure{kind, "node " + name + " is down, and the task " + reason, node});
  };
  if (group->pinned_node != kNoNode && cause != ResultKind::kNotFound)
    return fail("was pinned to it");
  if (task.is_claimed && !group->is_idempotent && is_enabled(Safeguard::kClaimFinality)) {
    return fail("had begun an outside effect; (idempotent proc) allows a rerun");
  }
  if (services_.endpoint.is_unreachable(node) && !services_.endpoint.has_exited(node))
    fail_if_servers_are_silent(group, location.index);
  if (!task.live_attempts.empty()) return;
  const bool is_expected =
      cause == ResultKind::kAbandoned ||
      (services_.servers.is_ephemeral(node) && is_enabled(Safeguard::kEphemeralLoss));
  if (!is_expected && !is_reconnecting() && ++task.loss_count >= kMaxLossCount)
    return fail("was lost too often to be rerun");
  task.had_claim |= std::exchange(task.is_claimed, false);
  group->may_have_caused_effects |= task.had_claim;
  if (report_failed_lookup(group, location.index)) return;
  start_attempt(*group, location.index, node);
  ++counters_.rerun_count;
}

// Each further server that a client tried would take another failure timeout.
void TaskDispatcher::fail_if_servers_are_silent(const TaskGroupPtr& group, size_t index) {
  Endpoint& endpoint = services_.endpoint;
  const auto are_servers_silent = [this, &endpoint, start_time = group->start_time] {
    return !is_reconnecting() &&
           std::ranges::none_of(services_.membership.get_servers(), [&](const Member* server) {
             return endpoint.has_answered_since(server->id, start_time);
           });
  };
  const NodeId lost_node = group->tasks[index].lost_node;
  if (!services_.servers.is_on_client() || std::exchange(group->has_timed_out_attempt, true) ||
      endpoint.has_answered_since(lost_node, group->start_time) || !are_servers_silent())
    return;
  for (const Member* server : services_.membership.get_servers()) endpoint.probe_peer(server->id);
  const Duration age = endpoint.get_now() - group->start_time;
  const Duration delay = std::max<Duration>(kFailureTimeout - age, {}) + kPlacementTimeout;
  endpoint.start_timer(delay, [=, this] {
    if (are_servers_silent())
      fail_group(group, index,
                 Failure{FailureKind::kNodeDownNotApplied, "no server is reachable", lost_node});
  });
}

bool TaskDispatcher::is_reconnecting() const {
  if (services_.membership.get_self().is_client)
    return is_awaiting_network(services_.endpoint, services_.membership);
  return services_.endpoint.has_resumed_within(kFailureTimeout);
}

bool TaskDispatcher::may_resume_attempts(NodeId executor) const {
  const Endpoint& endpoint = services_.endpoint;
  if (!services_.membership.get_self().is_client || endpoint.has_exited(executor)) return false;
  if (!endpoint.is_unreachable(executor)) return true;
  const Member* member = services_.membership.find_member(executor);
  if (member == nullptr || !member->is_live()) return false;
  if (!member->is_client) return is_reconnecting();
  // Gossip reports the failure of a server, but not that of another client.
  return endpoint.has_resumed_within(kClientAnswerTimeout) ||
         (endpoint.has_resumed_within(kNetworkReturnTimeout) &&
          endpoint.get_now() < disconnection_time_ + kClientAnswerTimeout);
}

void TaskDispatcher::handle_epoch_end(NodeId peer) {
  if (services_.membership.get_self().is_client &&
      services_.servers.list_reachable_servers().empty())
    disconnection_time_ = services_.endpoint.get_now();
  const bool may_resume = may_resume_attempts(peer);
  report_process_losses(peer);
  Bytes resumed_ids;
  ByteWriter writer(resumed_ids);
  for (const AttemptId& id : attempts_by_peer_.list_keys(peer)) {
    const AttemptLocation location = find_attempt(id);
    if (location.attempt == nullptr) continue;
    const bool is_resumable =
        location.group->tasks[location.index].is_claimed || location.group->pinned_node != kNoNode;
    // Any other attempt may be waiting for its process on a joined node that has failed.
    if (is_resumable && location.attempt->node != peer) {
      location.group->has_lost_joined_node = true;
      continue;
    }
    if (is_resumable && may_resume) {
      write_attempt_id(writer, id);
    } else {
      handle_lost_attempt(location, ResultKind::kLost, peer);
    }
  }
  if (resumed_ids.empty()) return;
  services_.endpoint.send_frame(peer, ServiceId::kTaskExecutor,
                                encode_fields(ExecutorFrame::kResume), Lane::kNormal, resumed_ids);
}

// An executor kills an attempt without the claim if its caller stops, also if nobody awaits it.
void TaskDispatcher::continue_drain(std::vector<std::string>& remaining) {
  size_t task_count = 0;
  for (const auto& [serial, group] : groups_) {
    const bool is_job = group->parent && group->parent->number == 0;  // JobRunner lists it.
    if (!group->is_done && !is_job) task_count += group->tasks.size() - group->completed_count;
  }
  if (task_count > 0)
    remaining.push_back(format_count(task_count, "unfinished task") + " started from this node");
}

}  // namespace alate
