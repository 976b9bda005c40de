#include "node/components/task_component.h"

#include <algorithm>
#include <utility>

#include "bytecode/named_procedure.h"
#include "cluster/routing/undelivered_messages.h"
#include "codec/sums/partial_sum.h"
#include "codec/wire/wire.h"
#include "heap/condition.h"
#include "node/components/fence_component.h"
#include "node/components/migration_component.h"
#include "node/components/scope_component.h"
#include "node/components/signal_component.h"
#include "node/components/transfer_component.h"
#include "node/profiling/trace_component.h"
#include "node/proxy/proxy_component.h"
#include "node/race_checks/cell_access_log.h"
#include "node/storage/storage_component.h"
#include "node/task_indexes.h"
#include "objects/file_output_port.h"
#include "process/accounting/memory_quota.h"
#include "process/accounting/result_backlog.h"
#include "process/workers/worker.h"
#include "value/identity.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// Roughly what the node keeps for a task besides its first process and its argument.
constexpr size_t kAttemptBytes = 3072;
/// About what the task was charged while it ran.
constexpr size_t kMaxUnchargedResultBytes = 6 << 10;
/// A smaller result is no part of the result backlog, because the windows of its tasks bound it.
constexpr size_t kMaxUncountedResultBytes = 1 << 10;

/// For this long after its arrival, a task whose share is full waits instead of failing.
constexpr std::chrono::seconds kMaxMemoryWait{2};
constexpr std::chrono::milliseconds kMemoryPollInterval{5};

AttemptId get_attempt_id(const OwnerId& owner) { return {owner.task, owner.attempt}; }

class OwnedProcesses final : public AttemptProcesses {
 public:
  /// `is_map_task` says that the first process of a map's task is among them.
  explicit OwnedProcesses(OwnerPtr owner, bool is_map_task = false)
      : owner_(std::move(owner)), is_map_task_(is_map_task) {}

  void permit_effects() override {
    // First, so that it precedes whatever the processes then ask of the node.
    post_to_node([owner = owner_, is_map_task = is_map_task_] {
      get_scope_component().add_owner(owner, is_map_task);
    });
    get_scheduler().permit_effects(*owner_);
  }
  void kill_processes() override { get_scheduler().kill_owner(*owner_); }

 private:
  OwnerPtr owner_;
  bool is_map_task_;
};

class ChargedAccount final : public BatchAccount {
 public:
  ChargedAccount(ByteReader context, GlobalId group, size_t byte_count)
      : owner{read_owner_id(context)},
        has_read_trailer(context.read_byte() != 0),
        level_(get_task_level(owner.id)) {
    owner.account = get_runtime().owners.obtain_account(owner.id);
    owner.id.task = group;
    ++owner.id.task_depth;
    service_ = {owner.account, &owner.account->get_service()};
    charge_.emplace(*owner.account, byte_count);
  }

  static ChargedAccount& from_attempt(const StartedAttempt& attempt) {
    return static_cast<ChargedAccount&>(*attempt.get_batch().account);
  }

  TaskLevel get_level() const override { return level_; }
  double get_memory_pressure() const override {
    return owner.account->get_share().get_expected_pressure();
  }
  bool has_computing_backlog() const override {
    size_t process_count = 0;
    size_t worker_count = 0;
    for (WorkerSlot& slot : get_runtime().pool.get_slots()) {
      process_count += slot.queue.count_preempted_processes(*owner.account);
      ++worker_count;
    }
    return process_count >= worker_count;
  }
  bool is_job() const override { return !owner.id.job.empty(); }
  const std::shared_ptr<AttainedService>& get_service() const override { return service_; }
  void release_queue_memory() override { charge_.reset(); }

  TaskOwnerTemplate owner;
  const bool has_read_trailer;

 private:
  TaskLevel level_;
  std::shared_ptr<AttainedService> service_;
  std::optional<MemoryCharge> charge_;
};

ResultKind classify_raised_value(Value raised) {
  if (!ConditionRef::matches(raised)) return ResultKind::kRaised;
  const ConditionRef condition(raised);
  // An error from the catalog names no node that is down, and so has the name of this one.
  const Value node = load_slot(raised, ConditionRef::kNode);
  const bool is_catalog_error = condition.has_kind(ErrorKind::kNodeDown) && is_symbol(node) &&
                                get_symbol_name(node) == get_node().get_options().name;
  return is_catalog_error || condition.has_kind(ErrorKind::kDatasetLost)
             ? ResultKind::kDatasetUnreachable
             : ResultKind::kRaised;
}

/// With a `task_index`, a raised value is encoded as (value . task_index).
std::pair<ResultKind, Payload> encode_result(Heap& heap, ExitKind kind, Value value,
                                             const std::optional<size_t>& summand_index,
                                             std::optional<Value> task_index) {
  if (kind == ExitKind::kReturned && summand_index) {
    return {ResultKind::kReturned, encode_summand(heap, value, *summand_index)};
  }
  if (kind == ExitKind::kKilled) return {ResultKind::kKilled, {}};
  if (kind == ExitKind::kMemoryLimit) {
    value = make_condition(
        heap, {ErrorKind::kLimit, "the task exceeded its client's share of --max-memory"});
  }
  const ResultKind result_kind =
      kind == ExitKind::kReturned ? ResultKind::kReturned : classify_raised_value(value);
  if (kind != ExitKind::kReturned && task_index) value = heap.make_pair(value, *task_index);
  return {result_kind, encode_value(heap, value, {.moves_large_graphs = false})};
}

AttemptResult make_memory_refusal(bool has_read_trailer) {
  const ScratchHeap scratch;
  auto [kind, value] = encode_result(scratch.get_heap(), ExitKind::kMemoryLimit, kFalse, {},
                                     has_read_trailer ? std::optional(kFalse) : std::nullopt);
  if (has_read_trailer) append_read_trailer(value.bytes, {});
  return {kind, std::move(value)};
}

}  // namespace

StartedAttempt& get_current_attempt() {
  return *static_cast<StartedAttempt*>(get_current_attachment());
}

StartedAttempt* find_current_attempt() {
  void* attachment = Worker::find_current() != nullptr ? get_current_attachment() : nullptr;
  // That of a service's handler has another type.
  if (attachment == nullptr || !get_current_owner().get_id().is_task()) return nullptr;
  return static_cast<StartedAttempt*>(attachment);
}

TaskLevel get_task_level(const OwnerId& caller) {
  return {boost::hash_value(std::tie(caller.client, caller.user, caller.job)), caller.task_depth};
}

bool acquire_exclusive_run(Exclusivity reason) {
  if (get_current_owner().is_exclusive(reason)) return true;
  const OwnerPtr owner = get_current_owner().shared_from_this();
  const auto handle_reply = [owner, reason, pid = get_current_pid()](bool is_granted) {
    if (!is_granted) return;  // The cancellation is on the way.
    owner->mark_exclusive(reason);
    get_scheduler().wake_process(pid);
  };
  post_to_node([=] {
    get_task_component().send_attempt_request(owner->get_id(), [=] {
      get_task_component().get_executor().request_exclusive_run(get_attempt_id(owner->get_id()),
                                                                reason, handle_reply);
    });
  });
  return false;
}

Bytes encode_task_context(const OwnerId& owner, bool has_read_trailer) {
  Bytes context;
  ByteWriter writer(context);
  write_owner_id(writer, owner);
  writer.write_fixed(has_read_trailer);
  return context;
}

TaskComponent::TaskComponent(Node& node)
    : scheduler_(node.get_scheduler()),
      storage_(node.get_component<StorageComponent>()),
      thread_count_(std::max(node.get_membership().get_self().thread_count, 1U)),
      services_{node.get_endpoint(),
                node.get_membership(),
                node.get_requests(),
                node.get_component<TransferComponent>().get_transfer(),
                storage_.get_payload_requests(),
                storage_.get_service().get_server_view(),
                node.get_component<CatalogComponent>().get_catalog(),
                storage_.get_service().get_files(),
                storage_.get_quota(),
                storage_.get_service().get_locator()},
      relay_(services_, *this),
      dispatcher_(services_, relay_, node.get_component<ScopeComponent>().get_home(), *this),
      executor_(services_, relay_, dispatcher_, storage_.get_service().get_datasets(), *this) {
  scheduler_.set_claim_handler([this](const OwnerPtr& owner) {
    post_to_node([=, this] {
      send_attempt_request(owner->get_id(), [=, this] {
        join_attempt(owner);
        executor_.request_claim(get_attempt_id(owner->get_id()));
      });
    });
  });
}

void TaskComponent::send_attempt_request(const OwnerId& owner, std::function<void()> send) {
  claims_.add_request(get_task_level(owner).account, owner.task.node, std::move(send));
}

void TaskComponent::submit_group(const TaskGroupPtr& group, const OwnerPtr& caller) {
  const OwnerId& owner = caller->get_id();
  OwnerId context = owner;
  context.leave_task();
  group->enclosing_scope = shorten_path(context.enclosing_scopes, services_.endpoint.get_node_id());
  group->context = encode_task_context(context, true);
  group->caller_owner = caller;
  if (!owner.job.empty()) job_listener_->handle_job_group(owner, group);
  group->parent = find_parent_attempt(owner);
  if (!caller->may_cause_effects()) {
    if (!caller->is_killed()) {
      executor_.track_attempt(*group->parent, std::make_unique<OwnedProcesses>(caller));
    }
    group->request_parent_claim = [this, id = *group->parent,
                                   account = get_task_level(owner).account] {
      claims_.add_request(account, id.task.node, [this, id] { executor_.request_claim(id); });
    };
  }
  if (group->pinned_node != kNoNode)
    get_fence_service().record_process_destination(group->pinned_node);
  if (group->ends_with_caller) get_trace_component().watch_map(group, caller);
  dispatcher_.submit_group(group);
  if (caller->is_killed()) dispatcher_.cancel_group(group);
}

void TaskComponent::add_permitted_process(const OwnerPtr& owner) {
  if (owner->may_cause_effects()) return;
  scheduler_.permit_effects(*owner);
  get_scope_component().add_owner(owner);
  executor_.report_permitted_arrival(get_attempt_id(owner->get_id()));
}

void TaskComponent::add_remote_process(const OwnerPtr& owner, GlobalId pid, NodeId destination) {
  if (!owner->may_cause_effects()) owner->add_remote_process(pid);
  if (!owner->get_id().job.empty()) job_listener_->handle_remote_job_process(owner->get_id());
  join_attempt(owner, destination);
}

void TaskComponent::record_departure(Value pid, NodeId destination) {
  OwnerPtr owner;
  if (const LockedProcess process = get_runtime().processes.find_process(pid))
    owner = process->owner->shared_from_this();
  if (owner && !owner->may_cause_effects())
    add_remote_process(owner, get_global_id(pid), destination);
}

// Without the permit, a process can signal on other nodes only the remote processes of its owner.
std::vector<size_t> TaskComponent::count_activities(const std::vector<AttemptId>& ids) {
  const bool expects_arrival =
      get_node().get_component<MigrationComponent>().get_migration().get_prepared_count() > 0;
  std::vector<size_t> counts(ids.size(), expects_arrival ? 1 : 0);
  std::vector<std::pair<size_t, OwnerPtr>> indexed_owners;
  for (size_t index = 0; index < ids.size(); ++index) {
    for (OwnerPtr& owner :
         get_runtime().owners.list_attempt_owners(ids[index].task, ids[index].number)) {
      counts[index] += owner->get_process_count();
      indexed_owners.emplace_back(index, std::move(owner));
    }
  }
  // After the processes, because one may send a signal and exit meanwhile.
  const std::set<GlobalId> targets =
      get_node().get_component<SignalComponent>().list_pending_targets();
  for (const auto& [index, owner] : indexed_owners)
    counts[index] += owner->has_any_remote_process(targets) ? 1 : 0;
  return counts;
}

bool TaskComponent::may_abandon_process(Value pid) const {
  const LockedProcess process = get_runtime().processes.find_process(pid);
  return process && process->owner->get_id().is_task() &&
         executor_.may_abandon_attempt(get_attempt_id(process->owner->get_id()));
}

void TaskComponent::join_attempt(const OwnerPtr& owner, NodeId destination) {
  if (owner->may_cause_effects() || owner->is_killed()) return;
  executor_.join_attempt(get_attempt_id(owner->get_id()), std::make_unique<OwnedProcesses>(owner),
                         destination);
}

std::unique_ptr<BatchAccount> TaskComponent::open_account(const AttemptBatch& batch,
                                                          size_t byte_count) {
  auto account =
      std::make_unique<ChargedAccount>(ByteReader(batch.context), batch.group, byte_count);
  if (const AttainedService& service = *account->get_service(); service.is_interactive()) {
    get_runtime().pool.get_batch_limiter().record_interactive_task(&service,
                                                                   services_.endpoint.get_now());
  }
  return account;
}

bool TaskComponent::start_attempt(StartedAttempt started) {
  ChargedAccount& account = ChargedAccount::from_attempt(started);
  const AttemptId id = started.get_id();
  const AttemptBatch& batch = started.get_batch();
  OwnerPtr owner = get_runtime().owners.intern_task_owner(
      account.owner, id.task.serial, batch.is_coalesced ? 0 : started.get_task_index(), id.number);
  if (!started.attach_processes(std::make_shared<OwnedProcesses>(owner, batch.ends_with_caller)))
    return false;
  auto attempt = std::make_shared<StartedAttempt>(std::move(started));
  if (account.get_memory_pressure() > kMaxRemoteSpawnPressure) {
    post_to_node([this, attempt, owner] { wait_for_memory(attempt, owner); });
  } else {
    spawn_first_process(std::move(attempt), std::move(owner));
  }
  return true;
}

// The memory may be that of processes that have just been killed, and have yet to exit.
void TaskComponent::wait_for_memory(const std::shared_ptr<StartedAttempt>& attempt,
                                    const OwnerPtr& owner) {
  const ChargedAccount& account = ChargedAccount::from_attempt(*attempt);
  if (account.get_memory_pressure() <= kMaxRemoteSpawnPressure)
    return spawn_first_process(attempt, owner);
  Endpoint& endpoint = services_.endpoint;
  if (!owner->is_killed() &&
      endpoint.get_now() - attempt->get_batch().arrival_time < kMaxMemoryWait) {
    endpoint.start_timer(kMemoryPollInterval, [=, this] { wait_for_memory(attempt, owner); });
    return;
  }
  // Without a process, because attempts can arrive faster than refused processes exit.
  attempt->report_result(make_memory_refusal(account.has_read_trailer), false);
}

void TaskComponent::spawn_first_process(std::shared_ptr<StartedAttempt> attempt, OwnerPtr owner) {
  static const Value kEntryPoint = find_named_procedure("%run-task").value();
  SpawnOptions options{.owner = std::move(owner)};
  options.lineage = attempt->get_lineage();
  options.on_exit = [this, attempt](ExitKind kind, Value value) {
    handle_attempt_exit(*attempt, kind, value);
  };
  options.attachment_bytes = kAttemptBytes + attempt->argument.bytes.size();
  options.attachment = std::move(attempt);
  scheduler_.spawn_process(make_message(kEntryPoint), std::move(options));
}

void TaskComponent::handle_attempt_exit(StartedAttempt& attempt, ExitKind kind, Value value) {
  Worker& worker = Worker::get_current();
  const Owner& owner = get_current_owner();
  const bool has_read_trailer = ChargedAccount::from_attempt(attempt).has_read_trailer;
  const auto summand_index =
      attempt.get_batch().is_sum ? std::optional(attempt.get_task_index()) : std::nullopt;
  // No client flushes a job's files at its exit. An error repeats this call with kRaised.
  if (kind == ExitKind::kReturned && !owner.get_id().job.empty())
    FileOutputPort::flush_opened_files(get_global_id(worker.get_process().get_pid()));
  auto [result_kind, result] =
      encode_result(worker.get_heap(), kind, value, summand_index,
                    has_read_trailer ? std::optional(find_task_index(worker.get_machine(), value))
                                     : std::nullopt);
  if (has_read_trailer && result_kind != ResultKind::kKilled) {
    const Value cell_root = result.dependencies.is_empty() ? kFalse : value;
    append_read_trailer(result.bytes, CellAccessLog::export_reads(worker.get_machine(), cell_root));
  }
  std::shared_ptr<void> charge;
  const size_t size = compute_payload_size(result);
  if (size > kMaxUncountedResultBytes) {
    charge = add_to_result_backlog(get_runtime(), owner.get_account().get_share(), size);
  }
  if (size > kMaxUnchargedResultBytes) {
    // Tasks that are already running are held back by a review, if many finish at once.
    uncharged_shared_bytes += result.bytes.size();
  }
  if (owner.get_process_count() > 1 && !owner.get_id().job.empty()) {
    post_to_node([this, survivors = scheduler_.intern_owner(owner.get_id())] {
      job_presence_.report_arrival(survivors);
    });
  }
  const auto fence =
      kind == ExitKind::kKilled ? get_runtime().owners.find_fence(owner.get_id()) : std::nullopt;
  if (fence) {
    // The fence may cover the caller too, so it precedes the result.
    post_to_node([caller = owner.get_id().task.node, fence] {
      get_fence_service().forward_fence(caller, *fence);
    });
  } else if (kind == ExitKind::kKilled && !owner.get_id().enclosing_scopes.empty()) {
    post_to_node([id = owner.get_id()] { get_scope_component().forward_cancellations(id); });
  }
  attempt.report_result(
      {result_kind, std::move(result), owner.get_process_count() > 1, std::move(charge)},
      worker.get_process().child_count > 0);
}

void TaskComponent::post_after_output(NodeId caller, std::function<void()> callback) {
  post_to_node([caller, callback = std::move(callback)]() mutable {
    if (!is_client_node(get_node().get_membership(), caller)) return callback();
    get_node().get_component<ProxyComponent>().get_console_relay().call_when_flushed(
        caller, std::move(callback));
  });
}

void TaskComponent::kill_untracked_attempt(const AttemptId& id) {
  for (const OwnerPtr& owner : get_runtime().owners.list_attempt_owners(id.task, id.number))
    scheduler_.kill_owner(*owner);
}

void TaskComponent::merge_sums(SumParts parts, SumCallback on_done) {
  const void* key = parts.get();
  get_runtime().urgent_background.submit_work(
      key, [this, parts = std::move(parts), on_done = std::move(on_done)]() mutable {
        std::optional<Bytes> sum = add_sums(*parts);
        if (sum) parts->clear();
        const NodeLock lock;
        std::exchange(on_done, nullptr)(std::move(sum));
      });
}

std::optional<Bytes> TaskComponent::add_sums(const std::vector<Bytes>& parts) {
  // They are not the work of the process that this thread may be running.
  const CallLimits::Scope unlimited(nullptr);
  TaskReads reads;
  std::vector<ByteView> terms;
  terms.reserve(parts.size());
  for (const Bytes& part : parts) terms.push_back(parse_read_trailer(part, reads));
  std::optional<Bytes> sum = alate::merge_sums(terms);
  if (sum) append_read_trailer(*sum, reads);
  return sum;
}

Duration TaskComponent::find_backlog_service() {
  Duration service = Duration::max();
  for (WorkerSlot& slot : get_runtime().pool.get_slots())
    service = std::min(service, slot.queue.find_backlog_service());
  return service;
}

uint8_t TaskComponent::get_load() {
  return kFullLoad * std::min(scheduler_.get_runnable_count(), thread_count_) / thread_count_;
}

}  // namespace alate
