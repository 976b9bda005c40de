#include "cluster/tasks/task_executor.h"

#include <utility>

#include "base/format_count.h"
#include "cluster/storage/failure_encoding.h"
#include "cluster/transfer/transfer.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

// The caller of a map needs all results, so one waits this long for the rest of its batch.
constexpr Duration kResultBatchDelay = 5ms;
// A draining node lets younger attempts finish.
constexpr Duration kAbandonAge = 1s;
// A task that keeps coming back to a draining holder has no other holder yet.
constexpr uint32_t kMaxAbandonedAttemptNumber = 3;
constexpr std::string_view kExclusiveRunMethod = "exclusive_run";

}  // namespace

TaskExecutor::TaskExecutor(const ClusterServices& services, TaskRelay& relay,
                           TaskDispatcher& dispatcher, DatasetStore& datasets, TaskHost& host)
    : services_(services),
      relay_(relay),
      dispatcher_(dispatcher),
      datasets_(datasets),
      host_(host),
      runner_(services.endpoint, host, *this,
              std::max(services.membership.get_self().thread_count, 1U)),
      stealer_(services_, host, runner_, datasets,
               {[this] { return get_attempt_count(); },
                std::bind_front(&TaskExecutor::give_up_unstarted_attempts, this)}) {
  services.endpoint.register_service(ServiceId::kTaskExecutor, *this);
  relay.set_executor(*this);
  relay.get_congestion().set_dataset_test([&datasets] { return datasets.lacks_values(); });
  datasets.get_extra_holders().set_congestion_tests(
      {std::bind_front(&CongestionMonitor::is_overloaded, &relay.get_congestion()),
       std::bind_front(&CongestionMonitor::is_congested, &relay.get_congestion())});
  services.requests.register_method(
      Bytes(kExclusiveRunMethod),
      std::bind_front(&TaskExecutor::handle_exclusive_run_request, this));
  services.requests.register_method<DescribeAttemptsRequest>(
      std::bind_front(&TaskExecutor::handle_description_request, this));
  services.transfer.add_ready_listener([this](NodeId node) {
    if (unsent_results_.contains(node)) flush_results(node);
  });
}

void TaskExecutor::handle_frame(NodeId source, ByteView payload) {
  ByteReader reader(payload);
  const ExecutorFrame type = read_enum(reader, ExecutorFrame::kConfirmPermit);
  if (type == ExecutorFrame::kResume) return handle_resume(source, reader);
  const AttemptId id = read_attempt_id(reader, source);
  if (type == ExecutorFrame::kExclusive) return mark_exclusive(id);
  if (type == ExecutorFrame::kPermit) return permit_attempt(id);
  if (type == ExecutorFrame::kConfirmPermit) return confirm_permit(id);
  if (type == ExecutorFrame::kCancelPermitted && find_attempt(id) == nullptr) {
    host_.kill_untracked_attempt(id);
  }
  cancel_attempt(id);
}

void TaskExecutor::start_range(AttemptRange range) {
  reject_attempts(range);
  if (range.elements.empty()) return;
  range.batch->running_count += range.elements.size();
  const auto running = std::make_shared<RunningRange>(
      std::move(range), services_.endpoint.get_now(), host_.read_wall_clock());
  boost::unordered_flat_map<const TaskDataset*, std::shared_ptr<const Payload>> values;
  for (RunningRange::Slot& slot : running->get_slots()) {
    if (slot.dataset == nullptr) continue;
    const auto [entry, is_new] = values.try_emplace(slot.dataset);
    if (is_new) entry->second = datasets_.lease_held_value(slot.dataset->name, slot.dataset->hash);
    slot.dataset_value = entry->second;
  }
  runner_.add_range(running);
  stealer_.record_arrival();
  if (running->header.batch->is_pinned)
    running->ids.visit_ids([this](const AttemptId& id) { find_attempt(id); });
}

void TaskExecutor::reject_attempts(AttemptRange& range) {
  const AttemptSet no_ids(range.batch->group.node, range.number);
  // Batch work yields to an interactive account, so it does not count as load for one.
  const bool is_busy =
      range.hedge_reason == HedgeReason::kStraggler && host_.get_load() == kFullLoad &&
      (!range.batch->account->get_service()->is_interactive() || host_.has_interactive_backlog());
  // A process of an attempt may have arrived ahead of it.
  const auto tracked = attempts_.lower_bound(range.get_id(range.elements.front().serial));
  const bool may_be_tracked =
      tracked != attempts_.end() && tracked->first <= range.get_id(range.elements.back().serial);
  AttemptSet abandoned_ids = no_ids;
  boost::unordered_flat_map<const TaskDataset*, bool> is_held;
  std::map<std::string_view, AttemptSet> misplaced_ids;
  std::erase_if(range.elements, [&](const RangeElement& element) {
    if (element.dataset != nullptr && !range.may_fetch_dataset) {
      const auto [entry, is_new] = is_held.try_emplace(element.dataset);
      if (is_new) entry->second = datasets_.accepts_tasks(element.dataset->name);
      if (!entry->second) {
        misplaced_ids.try_emplace(element.dataset->name, no_ids)
            .first->second.add_serial(element.serial);
        return true;
      }
    }
    if (!is_busy && !(may_be_tracked && attempts_.contains(range.get_id(element.serial))))
      return false;
    abandoned_ids.add_serial(element.serial);
    return true;
  });
  for (const auto& [name, ids] : misplaced_ids) {
    relay_.report_attempts(
        {ids, ResultKind::kMisplaced, services_.endpoint.get_node_id(), {Bytes(name)}});
  }
  if (!abandoned_ids.is_empty()) relay_.report_attempts({abandoned_ids, ResultKind::kAbandoned});
}

TaskExecutor::Attempt* TaskExecutor::find_attempt(const AttemptId& id) {
  if (const auto entry = attempts_.find(id); entry != attempts_.end()) return &entry->second;
  std::optional<RangeRunner::TrackedAttempt> tracked = runner_.track_attempt(id);
  if (!tracked) return nullptr;
  const std::shared_ptr<AttemptBatch>& batch = tracked->range->header.batch;
  if (batch->is_pinned) watch_caller(id.task.node);
  return &(attempts_[id] = {.processes = std::move(tracked->processes),
                            .batch = batch,
                            .dataset = tracked->dataset,
                            .start_time = tracked->range->arrival_time,
                            .is_pinned = batch->is_pinned,
                            .is_direct = batch->is_pinned,
                            .is_permitted = batch->is_permitted || !is_enabled(Safeguard::kClaim)});
}

void TaskExecutor::cancel_relayed_attempts(const AttemptSet& ids) {
  AttemptSet other_ids = ids;
  for (const auto& [range, part] : runner_.cancel_attempts(ids)) {
    other_ids.remove_attempts(part);
    count_ended_attempts(*range->header.batch, part.get_size());
  }
  other_ids.visit_ids([this](const AttemptId& id) {
    const auto entry = attempts_.find(id);
    if (entry != attempts_.end() &&
        (!entry->second.is_direct || !is_enabled(Safeguard::kDirectAttemptSurvival)))
      cancel_attempt(id);
  });
}

void TaskExecutor::give_up_unstarted_attempts(const AttemptSet& ids, NodeId thief) {
  const AttemptSet unstarted_ids = runner_.prevent_starts(ids);
  if (unstarted_ids.is_empty()) return;
  cancel_relayed_attempts(unstarted_ids);
  relay_.report_attempts({unstarted_ids, ResultKind::kStolen, thief});
}

void TaskExecutor::count_ended_attempts(AttemptBatch& batch, size_t count) {
  if ((batch.running_count -= count) == 0 && unsent_results_.contains(batch.group.node))
    flush_results(batch.group.node);
}

void TaskExecutor::make_direct(const AttemptId& id) {
  Attempt* attempt = find_attempt(id);
  if (attempt == nullptr || std::exchange(attempt->is_direct, true)) return;
  watch_caller(id.task.node);
  relay_.detach_attempts(AttemptSet(id));
  relay_.send_adoptions(id.task.node);
}

void TaskExecutor::watch_caller(NodeId caller) {
  services_.endpoint.watch_peer(caller);
  ++direct_attempt_counts_[caller];
}

void TaskExecutor::unwatch_caller(NodeId caller) {
  services_.endpoint.unwatch_peer(caller);
  if (--direct_attempt_counts_.at(caller) == 0) direct_attempt_counts_.erase(caller);
}

std::set<NodeId> TaskExecutor::list_callers() const {
  std::set<NodeId> callers;
  for (const auto& entry : attempts_) callers.insert(entry.first.task.node);
  for (const RunningRangePtr& range : runner_.list_ranges())
    callers.insert(range->ids.get_caller());
  return callers;
}

void TaskExecutor::fetch_dataset(const AttemptId& id, const TaskDataset& dataset,
                                 const DatasetStore::FetchCallback& on_done) {
  const auto handle_result = [=, this](const DatasetStore::FetchResult& result) {
    const auto* failure = std::get_if<Failure>(&result);
    if (failure != nullptr && failure->kind != FailureKind::kInvalidName &&
        find_attempt(id) != nullptr)
      abandon_attempt(
          {.id = id, .kind = ResultKind::kMisplaced, .value = {encode_completion(*failure)}});
    on_done(result);
  };
  Attempt* attempt = find_attempt(id);
  if (attempt == nullptr || !attempt->batch)
    return datasets_.fetch_dataset(dataset.name, handle_result, dataset.hash);
  const auto lease = attempt->dataset_lease = std::make_shared<ScanWindows::Lease>();
  datasets_.lease_dataset(dataset.name, dataset.hash, attempt->batch->account->get_level(), lease,
                          handle_result);
}

void TaskExecutor::abandon_attempt(Result result) {
  make_direct(result.id);
  cancel_attempt(result.id);
  queue_result(std::move(result));
}

void TaskExecutor::complete_attempts(RangeResults results) {
  const RangeHeader& header = results.range->header;
  const Duration duration = services_.endpoint.get_now() - results.range->arrival_time;
  const bool is_interactive = header.batch->account->get_service()->is_interactive();
  for (const auto& [dataset, count] : results.dataset_counts)
    datasets_.get_extra_holders().record_tasks(dataset->name, count, duration, is_interactive);
  relay_.record_task_times(*header.batch, results.ids.get_size(), results.run_time);
  if (!results.report.ids.is_empty()) relay_.report_attempts(std::move(results.report));
  if (!results.direct_results.empty()) {
    std::vector<Result>& queue = unsent_results_[results.ids.get_caller()];
    for (auto& [serial, value, charge, phases] : results.direct_results) {
      if (!results.ids.has_serial(serial)) continue;
      queue.push_back({.id = header.get_id(serial),
                       .kind = ResultKind::kReturned,
                       .value = std::move(value),
                       .charge = std::move(charge),
                       .is_relayed = true,
                       .is_interactive = is_interactive,
                       .phases = phases});
    }
    flush_results(results.ids.get_caller());
  }
  count_ended_attempts(*header.batch, results.ids.get_size());
}

void TaskExecutor::complete_attempt(const AttemptId& id, AttemptResult result) {
  Attempt* attempt = find_attempt(id);
  if (attempt == nullptr || !attempt->batch) return;
  auto& [kind, value, has_survivors, charge, run_time, phases] = result;
  const NodeId self = services_.endpoint.get_node_id();
  if (kind == ResultKind::kRaised && attempt->has_migrated_loss)
    kind = ResultKind::kMigratedAndLost;
  if (kind == ResultKind::kDatasetUnreachable) {
    const uint32_t server_count = services_.servers.count_permanent_servers();
    value.bytes.insert(0, encode_fields(self, server_count));
  }
  const std::shared_ptr<AttemptBatch> batch = std::exchange(attempt->batch, nullptr);
  const bool is_large_summand = batch->is_sum && kind == ResultKind::kReturned &&
                                value.bytes.size() > SumMerger::kMaxUnthrottledSize;
  if (attempt->dataset != nullptr) {
    datasets_.get_extra_holders().record_tasks(attempt->dataset->name, 1,
                                               services_.endpoint.get_now() - attempt->start_time,
                                               batch->account->get_service()->is_interactive());
  }
  if (kind == ResultKind::kReturned) relay_.record_task_times(*batch, 1, run_time);
  const bool awaits_decision =
      !attempt->is_permitted &&
      (has_survivors || attempt->has_dependents || dispatcher_.has_dependents(id));
  if (awaits_decision) make_direct(id);
  if (!attempt->is_direct && may_relay_result(*batch, self, kind, value)) {
    AttemptReport report{.ids = AttemptSet(id), .kind = kind};
    report.values.push_back(std::move(value.bytes));
    if (batch->ends_with_caller)
      report.times.add_attempt(id.task.serial - batch->group.serial, self, phases);
    relay_.report_attempts(std::move(report));
    if (is_large_summand)
      relay_.get_sum_merger().call_when_merged(self, [retained = std::move(charge)] {});
  } else {
    unsent_results_[id.task.node].push_back(
        {id, kind, awaits_decision || attempt->has_dependents, std::move(value), std::move(charge),
         attempt->is_permitted || awaits_decision, !attempt->is_direct,
         batch->account->get_service()->is_interactive(), is_large_summand, phases});
    if (kind != ResultKind::kReturned || batch->is_coalesced) {
      flush_results(id.task.node);
    } else if (batch->running_count > 1) {
      flush_results_later();
    }
  }
  count_ended_attempts(*batch, 1);
  if (!awaits_decision) forget_attempt(id);
}

void TaskExecutor::record_migrated_loss(const AttemptId& id) {
  if (Attempt* attempt = find_attempt(id)) attempt->has_migrated_loss = true;
}

void TaskExecutor::join_attempt(const AttemptId& id, std::unique_ptr<AttemptProcesses> processes,
                                NodeId destination) {
  track_attempt(id, std::move(processes));
  Attempt& attempt = attempts_.at(id);
  attempt.has_dependents = true;
  attempt.event_count = ++event_count_;
  if (destination != kNoNode) attempt.destinations[destination] = attempt.event_count;
  make_direct(id);
}

void TaskExecutor::track_attempt(const AttemptId& id, std::unique_ptr<AttemptProcesses> processes) {
  if (Attempt* attempt = find_attempt(id)) {
    if (!attempt->batch) attempt->event_count = ++event_count_;
    return;
  }
  attempts_[id] = {.processes = std::move(processes), .event_count = ++event_count_};
  watch_caller(id.task.node);
  send_attempt_frame(services_.endpoint, id.task.node, DispatcherFrame::kJoin, id);
}

void TaskExecutor::report_permitted_arrival(const AttemptId& id) {
  permit_attempt(id);
  if (services_.endpoint.is_unreachable(id.task.node)) return;
  send_attempt_frame(services_.endpoint, id.task.node, DispatcherFrame::kPermittedJoin, id);
}

void TaskExecutor::request_claim(const AttemptId& id) {
  Attempt* attempt = find_attempt(id);
  if (attempt == nullptr || std::exchange(attempt->has_requested_claim, true)) return;
  if (awaits_review(id)) return;  // The review cancels the attempt or sends the claim.
  make_direct(id);
  send_attempt_frame(services_.endpoint, id.task.node, DispatcherFrame::kClaim, id);
}

void TaskExecutor::request_exclusive_run(const AttemptId& id, Exclusivity reason,
                                         std::function<void(bool)> on_done) {
  make_direct(id);
  mark_exclusive(id);
  Bytes request;
  ByteWriter writer(request);
  write_attempt_id(writer, id);
  writer.write_fixed(reason);
  const auto handle_reply = [=, this, on_done = std::move(on_done)](std::optional<ByteView> reply) {
    // Without a reply there has been a failure, after which a rerun may repeat output. A put must
    // wait, because a caller that does not know of it would report the outcome not-applied.
    if (reply || reason != Exclusivity::kDatasetPut) return on_done(reply != encode_fields(false));
    if (services_.endpoint.is_abandoned(id.task.node)) return on_done(false);
    request_exclusive_run(id, reason, on_done);
  };
  services_.requests.send_request(id.task.node, kExclusiveRunMethod, request, handle_reply);
}

void TaskExecutor::handle_exclusive_run_request(ReplyAddress address, ByteView request) {
  ByteReader reader(request);
  const AttemptId id = read_attempt_id(reader, services_.endpoint.get_node_id());
  const Exclusivity reason = read_enum(reader, Exclusivity::kDatasetPut);
  const auto send_reply = [this, address](bool is_granted) {
    services_.requests.send_reply(address, encode_fields(is_granted));
  };
  if (const auto parent = dispatcher_.make_exclusive(id, reason)) {
    return request_exclusive_run(*parent, reason, send_reply);
  }
  send_reply(dispatcher_.may_attempt_continue(id));
}

void TaskExecutor::mark_exclusive(const AttemptId& id) {
  if (Attempt* attempt = find_attempt(id)) attempt->is_exclusive = true;
}

void TaskExecutor::permit_attempt(const AttemptId& id) {
  Attempt* attempt = find_attempt(id);
  if (attempt == nullptr) return;
  attempt->is_permitted = true;
  attempt->processes->permit_effects();
  if (!attempt->batch) forget_attempt(id);
  dispatcher_.apply_parent_decision(id, true);
}

// If the first process has ended, the caller gets its result or learns of its loss.
void TaskExecutor::confirm_permit(const AttemptId& id) {
  const Attempt* attempt = find_attempt(id);
  if (attempt == nullptr || !attempt->batch) return;
  permit_attempt(id);
  send_attempt_frame(services_.endpoint, id.task.node, DispatcherFrame::kPermitted, id);
}

void TaskExecutor::cancel_attempt(const AttemptId& id) {
  if (Attempt* attempt = find_attempt(id)) {
    attempt->processes->kill_processes();
    if (attempt->batch) count_ended_attempts(*attempt->batch, 1);
    forget_attempt(id);
  }
  dispatcher_.apply_parent_decision(id, false);
}

void TaskExecutor::forget_attempt(const AttemptId& id) {
  const Attempt& attempt = attempts_.at(id);
  if (attempt.is_direct) unwatch_caller(id.task.node);
  if (attempt.is_pinned) relay_.report_attempts({AttemptSet(id), ResultKind::kAdopted});
  attempts_.erase(id);
}

void TaskExecutor::queue_result(Result result) {
  const NodeId caller = result.id.task.node;
  unsent_results_[caller].push_back(std::move(result));
  flush_results(caller);
}

void TaskExecutor::flush_results(NodeId caller) {
  callers_to_flush_.insert(caller);
  services_.endpoint.request_flush(ServiceId::kTaskExecutor);
}

void TaskExecutor::flush_results_later() {
  if (std::exchange(is_flush_timer_running_, true)) return;
  services_.endpoint.start_timer(kResultBatchDelay, [this] {
    is_flush_timer_running_ = false;
    for (const auto& entry : unsent_results_) flush_results(entry.first);
  });
}

void TaskExecutor::handle_flush() {
  runner_.get_admission().start_attempts();
  for (const NodeId caller : std::exchange(callers_to_flush_, {})) send_results(caller);
}

void TaskExecutor::send_results(NodeId caller) {
  Bytes frame = encode_fields(DispatcherFrame::kResults);
  ByteWriter writer(frame);
  std::vector<Result>& results = unsent_results_[caller];
  bool is_interactive = false;
  std::vector<AttemptSet> released_ids;
  std::vector<Result> retained;
  std::vector<std::shared_ptr<void>> summand_charges;
  std::vector<Result> waiting_results;
  for (Result& result : results) {
    const bool is_relayed = std::exchange(result.is_relayed, false);
    if (!services_.transfer.prepare_dependencies(caller, result.value.dependencies)) {
      // The failure of a relay must not restart the transfer.
      if (is_relayed) relay_.detach_attempts(AttemptSet(result.id));
      waiting_results.push_back(std::move(result));
      continue;
    }
    if (is_relayed) append_attempts(released_ids, AttemptSet(result.id));
    is_interactive |= result.is_interactive;
    write_attempt_id(writer, result.id);
    writer.write_fixed(result.kind);
    writer.write_byte(result.has_survivors);
    result.phases.write(writer);
    services_.transfer.write_payload(writer, caller, result.value);
    if (result.is_large_summand) summand_charges.push_back(result.charge);
    if (result.is_irreplaceable) {
      retained.push_back(std::move(result));
    } else if (result.charge) {
      retained.push_back({.charge = std::move(result.charge)});
    }
  }
  const bool has_sent = waiting_results.size() < results.size();
  results = std::move(waiting_results);
  if (results.empty()) unsent_results_.erase(caller);
  relay_.send_adoptions(caller);
  if (!has_sent) return;
  services_.endpoint.send_frame(caller, ServiceId::kTaskDispatcher, frame);
  if (is_interactive) relay_.request_urgency(caller);
  const bool has_charge =
      std::ranges::any_of(retained, [](const Result& result) { return result.charge != nullptr; });
  retained.push_back({.charge = drain_guard_});
  services_.endpoint.retain_until_acknowledged(
      caller, std::make_shared<std::vector<Result>>(std::move(retained)));
  // Further tasks may wait for the charges, so the acknowledgement must not be delayed.
  if (has_charge) services_.endpoint.call_when_acknowledged(caller, [](bool) {});
  for (const AttemptSet& ids : released_ids) relay_.release_attempts(ids);
  if (!summand_charges.empty())
    relay_.get_sum_merger().call_when_merged(caller, [summand_charges] {});
}

bool TaskExecutor::may_abandon_attempt(const AttemptId& id) const {
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end()) return runner_.is_unfinished(id);
  const Attempt& attempt = entry->second;
  return attempt.batch && !attempt.is_pinned && !attempt.is_exclusive &&
         !attempt.has_requested_claim && !attempt.is_permitted;
}

void TaskExecutor::request_rerun(const AttemptId& id) {
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end() || !entry->second.has_dependents ||
      services_.endpoint.is_unreachable(id.task.node)) {
    return abandon_attempt({id, ResultKind::kAbandoned});
  }
  // Its process on another node may have the claim, so it runs until the caller cancels it.
  if (!std::exchange(entry->second.has_requested_rerun, true))
    queue_result({.id = id, .kind = ResultKind::kAbandoned, .has_survivors = true});
}

void TaskExecutor::continue_drain(std::vector<std::string>& remaining) {
  const bool has_other_server =
      !std::ranges::all_of(services_.servers.list_reachable_servers(), &Member::is_draining);
  for (const RunningRangePtr& range : runner_.list_ranges())
    range->ids.visit_ids([this](const AttemptId& id) { find_attempt(id); });
  std::set<AttemptId> abandoned;
  size_t running_count = runner_.get_attempt_count();
  for (const auto& [id, attempt] : attempts_) {
    const NodeId caller = id.task.node;
    const bool is_awaited = may_be_client(caller) ? !services_.endpoint.is_abandoned(caller)
                                                  : !services_.endpoint.is_unreachable(caller);
    if (!attempt.batch || !is_awaited) continue;
    ++running_count;
    const bool needs_this_holder = id.number > kMaxAbandonedAttemptNumber &&
                                   attempt.dataset != nullptr &&
                                   datasets_.accepts_tasks(attempt.dataset->name);
    if (has_other_server && !needs_this_holder && may_abandon_attempt(id) &&
        services_.endpoint.get_now() - attempt.start_time > kAbandonAge) {
      abandoned.insert(id);
    }
  }
  for (const AttemptId& id : abandoned) request_rerun(id);
  resend_results_to_reachable_clients();
  for (const auto& entry : unsent_results_) running_count += entry.second.size();
  if (running_count > 0) remaining.push_back(format_count(running_count, "running task"));
  if (drain_guard_.use_count() > 1) remaining.emplace_back("unacknowledged task results");
  if (!kept_results_.empty()) {
    remaining.push_back(format_count(kept_results_.size(), "task result") +
                        " for unreachable clients");
  }
}

}  // namespace alate
