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
// A larger result of a map goes straight to the caller, because a relay would only copy it.
constexpr size_t kMaxRelayedResultSize = 1024;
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
      admission_(services.endpoint, relay, host,
                 std::max(services.membership.get_self().thread_count, 1U)) {
  services.endpoint.register_service(ServiceId::kTaskExecutor, *this);
  relay.set_executor(*this);
  services.requests.register_method(
      Bytes(kExclusiveRunMethod),
      std::bind_front(&TaskExecutor::handle_exclusive_run_request, this));
  services.transfer.add_ready_listener([this](NodeId node) {
    if (unsent_results_.contains(node)) flush_results(node);
  });
}

void TaskExecutor::handle_frame(NodeId source, ByteView payload) {
  ByteReader reader(payload);
  const ExecutorFrame type = read_enum(reader, ExecutorFrame::kCancelPermitted);
  if (type == ExecutorFrame::kResume) return handle_resume(source, reader);
  const AttemptId id = read_attempt_id(reader, source);
  if (type == ExecutorFrame::kExclusive) return mark_exclusive(id);
  if (type == ExecutorFrame::kPermit) return permit_attempt(id);
  if (type == ExecutorFrame::kCancelPermitted && !attempts_.contains(id)) {
    host_.kill_untracked_attempt(id);
  }
  cancel_attempt(id);
}

void TaskExecutor::start_attempt(AttemptRequest request) {
  const NodeId self = services_.endpoint.get_node_id();
  const AttemptId id = request.id;
  if (is_misplaced(request))
    return relay_.report_attempt({{id}, ResultKind::kMisplaced, self, request.dataset_name});
  if (attempts_.contains(id) ||
      (request.hedge_reason == HedgeReason::kStraggler && host_.get_load() == kFullLoad))
    return relay_.report_attempt({{id}, ResultKind::kAbandoned});
  AttemptBatch& batch = *request.batch;
  if (batch.is_pinned) watch_caller(id.task.node);
  ++batch.running_count;
  Attempt& attempt =
      attempts_[id] = {.batch = request.batch,
                       .dataset_name = request.dataset_name,
                       .start_time = services_.endpoint.get_now(),
                       .is_pinned = batch.is_pinned,
                       .is_direct = batch.is_pinned,
                       .is_permitted = batch.is_permitted || !is_enabled(Safeguard::kClaim)};
  attempt.processes = admission_.add_attempt(std::move(request), attempt.is_permitted);
}

void TaskExecutor::cancel_relayed_attempt(const AttemptId& id) {
  const auto entry = attempts_.find(id);
  if (entry != attempts_.end() &&
      (!entry->second.is_direct || !is_enabled(Safeguard::kDirectAttemptSurvival)))
    cancel_attempt(id);
}

void TaskExecutor::make_direct(const AttemptId& id) {
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end() || std::exchange(entry->second.is_direct, true)) return;
  watch_caller(id.task.node);
  relay_.detach_attempts(id.task.node, {&id, 1});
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
  return callers;
}

bool TaskExecutor::is_misplaced(const AttemptRequest& request) const {
  return !request.dataset_name.empty() && !request.may_fetch_dataset &&
         datasets_.find_held_value(request.dataset_name) == nullptr;
}

void TaskExecutor::fetch_dataset(const AttemptRequest& request,
                                 const DatasetStore::FetchCallback& on_done) {
  const auto handle_result = [=, this, id = request.id](const DatasetStore::FetchResult& result) {
    const auto* failure = std::get_if<Failure>(&result);
    if (failure != nullptr && failure->kind != FailureKind::kInvalidName && attempts_.contains(id))
      abandon_attempt(
          {.id = id, .kind = ResultKind::kMisplaced, .value = {encode_completion(*failure)}});
    on_done(result);
  };
  datasets_.fetch_dataset(request.dataset_name, handle_result, request.dataset_hash);
}

void TaskExecutor::abandon_attempt(Result result) {
  make_direct(result.id);
  cancel_attempt(result.id);
  queue_result(std::move(result));
}

void TaskExecutor::complete_attempt(const AttemptId& id, ResultKind kind, Payload result,
                                    bool has_survivors, std::shared_ptr<void> charge) {
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end() || !entry->second.batch) return;
  Attempt& attempt = entry->second;
  if (kind == ResultKind::kRaised && attempt.has_migrated_loss) kind = ResultKind::kMigratedAndLost;
  if (kind == ResultKind::kDatasetUnreachable) {
    const uint32_t server_count = services_.servers.list_reachable_servers().size();
    result.bytes.insert(0, encode_fields(services_.endpoint.get_node_id(), server_count));
  }
  const bool is_summand = attempt.batch->is_sum && kind == ResultKind::kReturned;
  const bool is_large_summand = is_summand && result.bytes.size() > SumMerger::kMaxUnthrottledSize;
  const bool is_interactive = attempt.batch->account->get_service()->is_interactive();
  const bool is_batch_done = --std::exchange(attempt.batch, nullptr)->running_count == 0;
  datasets_.record_task(attempt.dataset_name, services_.endpoint.get_now() - attempt.start_time);
  const bool awaits_decision = !attempt.is_permitted && (has_survivors || attempt.has_dependents ||
                                                         dispatcher_.has_dependents(id));
  if (awaits_decision) make_direct(id);
  if (!attempt.is_direct && result.dependencies.is_empty() &&
      (is_summand || id.task.node == services_.endpoint.get_node_id() ||
       result.bytes.size() <= kMaxRelayedResultSize)) {
    relay_.report_attempt({.ids = {id}, .kind = kind, .value = std::move(result.bytes)});
    if (is_large_summand)
      relay_.get_sum_merger().call_when_merged(services_.endpoint.get_node_id(), [charge] {});
  } else {
    unsent_results_[id.task.node].push_back({id, kind, awaits_decision, std::move(result),
                                             std::move(charge),
                                             attempt.is_permitted || awaits_decision,
                                             !attempt.is_direct, is_interactive, is_large_summand});
    if (!is_batch_done) flush_results_later();
  }
  if (is_batch_done || kind != ResultKind::kReturned) flush_results(id.task.node);
  if (!awaits_decision) forget_attempt(id);
}

void TaskExecutor::record_migrated_loss(const AttemptId& id) {
  if (const auto entry = attempts_.find(id); entry != attempts_.end())
    entry->second.has_migrated_loss = true;
}

void TaskExecutor::join_attempt(const AttemptId& id, std::unique_ptr<AttemptProcesses> processes) {
  track_attempt(id, std::move(processes));
  attempts_.at(id).has_dependents = true;
  make_direct(id);
}

void TaskExecutor::track_attempt(const AttemptId& id, std::unique_ptr<AttemptProcesses> processes) {
  const auto [entry, is_new] = attempts_.try_emplace(id);
  if (!is_new) return;
  entry->second.processes = std::move(processes);
  watch_caller(id.task.node);
  send_attempt_frame(services_.endpoint, id.task.node, DispatcherFrame::kJoin, id);
}

void TaskExecutor::report_permitted_arrival(const AttemptId& id) {
  permit_attempt(id);
  if (services_.endpoint.is_unreachable(id.task.node)) return;
  send_attempt_frame(services_.endpoint, id.task.node, DispatcherFrame::kJoin, id);
}

void TaskExecutor::request_claim(const AttemptId& id) {
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end() || std::exchange(entry->second.has_requested_claim, true)) return;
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
  send_reply(!dispatcher_.is_cancelled(id));
}

void TaskExecutor::mark_exclusive(const AttemptId& id) {
  if (const auto entry = attempts_.find(id); entry != attempts_.end())
    entry->second.is_exclusive = true;
}

void TaskExecutor::permit_attempt(const AttemptId& id) {
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end()) return;
  entry->second.is_permitted = true;
  entry->second.processes->permit_effects();
  if (!entry->second.batch) forget_attempt(id);
  dispatcher_.apply_parent_decision(id, true);
}

void TaskExecutor::cancel_attempt(const AttemptId& id) {
  if (const auto entry = attempts_.find(id); entry != attempts_.end()) {
    entry->second.processes->kill_processes();
    if (entry->second.batch && --entry->second.batch->running_count == 0) {
      flush_results(id.task.node);
    }
    forget_attempt(id);
  }
  dispatcher_.apply_parent_decision(id, false);
}

void TaskExecutor::forget_attempt(const AttemptId& id) {
  const Attempt& attempt = attempts_.at(id);
  if (attempt.is_direct) unwatch_caller(id.task.node);
  if (attempt.is_pinned) relay_.report_attempt({{id}, ResultKind::kAdopted});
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
  admission_.start_attempts();
  for (const NodeId caller : std::exchange(callers_to_flush_, {})) {
    Bytes frame;
    ByteWriter writer(frame);
    writer.write_fixed(DispatcherFrame::kResults);
    std::vector<Result>& results = unsent_results_[caller];
    std::vector<AttemptId> detached_ids;
    for (Result& result : results) {
      if (std::exchange(result.needs_adoption, false)) detached_ids.push_back(result.id);
    }
    relay_.detach_attempts(caller, detached_ids);
    const bool is_interactive = std::ranges::any_of(results, &Result::is_interactive);
    std::vector<Result> retained;
    std::vector<std::shared_ptr<void>> summand_charges;
    const size_t sent_count = std::erase_if(results, [&](const Result& result) {
      if (!services_.transfer.prepare_dependencies(caller, result.value.dependencies)) return false;
      write_attempt_id(writer, result.id);
      writer.write_fixed(result.kind);
      writer.write_byte(result.has_survivors);
      services_.transfer.write_payload(writer, caller, result.value);
      if (result.is_large_summand) summand_charges.push_back(result.charge);
      if (result.is_irreplaceable) {
        retained.push_back(result);
      } else if (result.charge) {
        retained.push_back({.charge = result.charge});
      }
      return true;
    });
    if (sent_count > 0) services_.endpoint.send_frame(caller, ServiceId::kTaskDispatcher, frame);
    if (sent_count > 0 && is_interactive) relay_.request_urgency(caller);
    if (sent_count > 0) {
      const bool has_charge = std::ranges::any_of(
          retained, [](const Result& result) { return result.charge != nullptr; });
      retained.push_back({.charge = drain_guard_});
      services_.endpoint.retain_until_acknowledged(
          caller, std::make_shared<std::vector<Result>>(std::move(retained)));
      // Further tasks may wait for the charges, so the acknowledgement must not be delayed.
      if (has_charge) services_.endpoint.call_when_acknowledged(caller, [](bool) {});
    }
    if (!summand_charges.empty())
      relay_.get_sum_merger().call_when_merged(caller, [summand_charges] {});
    if (results.empty()) unsent_results_.erase(caller);
  }
}

bool TaskExecutor::may_abandon_attempt(const AttemptId& id) const {
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end()) return false;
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
  std::set<AttemptId> abandoned;
  size_t running_count = 0;
  for (const auto& [id, attempt] : attempts_) {
    const NodeId caller = id.task.node;
    const bool is_awaited = may_be_client(caller) ? !services_.endpoint.is_abandoned(caller)
                                                  : !services_.endpoint.is_unreachable(caller);
    if (!attempt.batch || !is_awaited) continue;
    ++running_count;
    const bool needs_this_holder = id.number > kMaxAbandonedAttemptNumber &&
                                   datasets_.find_held_value(attempt.dataset_name) != nullptr;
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
