#include "process/scheduler.h"

#include <cstdio>

#include "base/background_thread.h"
#include "base/check.h"
#include "jit/tier.h"
#include "process/messaging/signal_delivery.h"
#include "process/messaging/watch_quota.h"
#include "process/symbols.h"
#include "process/workers/watchdog.h"
#include "process/workers/worker.h"
#include "value/identity.h"

namespace alate {
namespace {

/// Signalling this many processes takes about half a millisecond, for which the caller may hold the
/// node's lock.
constexpr size_t kMaxInlineSignalCount = 5000;

Scheduler* current_scheduler = nullptr;
Runtime* current_runtime = nullptr;

}  // namespace

Scheduler& get_scheduler() { return *current_scheduler; }
Runtime& get_runtime() { return *current_runtime; }

Scheduler::Scheduler(const SchedulerOptions& options)
    : runtime_(std::make_unique<Runtime>(options)) {
  ALATE_CHECK(current_scheduler == nullptr);
  jit::install_native_tier();
  current_scheduler = this;
  current_runtime = runtime_.get();
  set_local_node_name(options.node_name);
  set_claim_handler([this](const OwnerPtr& owner) { permit_effects(*owner); });
  set_error_logger([](const OwnerId&, std::string_view, const std::string& report) {
    std::fprintf(stderr, "%s\n", report.c_str());
  });
}

Scheduler::~Scheduler() {
  stop_workers();
  cancel_node_callbacks();
  runtime_.reset();
  current_scheduler = nullptr;
  current_runtime = nullptr;
}

void Scheduler::set_transport(RemoteTransport* transport) { runtime_->transport = transport; }

void Scheduler::set_poller(EventPoller* poller) { runtime_->pool.set_poller(poller); }

void Scheduler::set_claim_handler(std::function<void(const OwnerPtr&)> request_claim) {
  runtime_->request_claim = std::move(request_claim);
}

void Scheduler::set_error_logger(ErrorLogger log_error) {
  runtime_->log_error = std::move(log_error);
}

void Scheduler::start_workers() {
  for (WorkerSlot& slot : runtime_->pool.get_slots())
    runtime_->workers.start_primary_worker(*runtime_, slot);
  runtime_->watchdog = std::make_unique<Watchdog>(*runtime_);
}

void Scheduler::cancel_long_calls() { runtime_->are_long_calls_cancelled = true; }

void Scheduler::stop_workers() {
  cancel_long_calls();
  runtime_->pool.request_stop();
  // The watchdog no longer does this.
  for (Worker* worker : runtime_->workers.get_workers()) worker->is_call_overdue = true;
  if (runtime_->watchdog) runtime_->watchdog->join_thread();
  runtime_->workers.join_threads();
  runtime_->background.stop_threads();
  runtime_->urgent_background.stop_threads();
}

void Scheduler::discard_requests() {
  for (Process& process : runtime_->processes.get_records()) {
    if (process.get_pid().is_pid()) process.request.reset();
  }
}

OwnerPtr Scheduler::intern_owner(const OwnerId& id) { return runtime_->owners.intern_owner(id); }

void Scheduler::signal_processes(Owner& owner, void (Scheduler::*signal)(Value pid)) {
  auto signal_all = [this, signal, retained = owner.shared_from_this()] {
    retained->visit_pids([&](Value pid) { (this->*signal)(pid); });
  };
  if (owner.get_process_count() <= kMaxInlineSignalCount) return signal_all();
  runtime_->background.submit_work(&owner, std::move(signal_all));
}

void Scheduler::kill_owner(Owner& owner) {
  owner.is_killed_ = true;
  signal_processes(owner, &Scheduler::kill_if_owner_is_killed);
}

size_t Scheduler::kill_owners(const std::function<bool(const OwnerId&)>& matches) {
  size_t process_count = 0;
  for (const OwnerPtr& owner : runtime_->owners.list_owners()) {
    if (!matches(owner->get_id())) continue;
    process_count += owner->get_process_count();
    kill_owner(*owner);
  }
  return process_count;
}

void Scheduler::kill_client(NodeId client) {
  runtime_->owners.record_killed_client(client);
  if (runtime_->owners.may_have_owners(client))
    kill_owners([&](const OwnerId& id) { return id.client == client; });
  remove_client_monitors(*runtime_, client);
}

void Scheduler::permit_effects(Owner& owner) {
  owner.may_cause_effects_ = true;
  signal_processes(owner, &Scheduler::wake_process);
}

void Scheduler::kill_if_owner_is_killed(Value pid) {
  const LockedProcess process = runtime_->processes.find_process(pid);
  if (process && process->owner->is_killed()) runtime_->request_kill(*process);
}

void Scheduler::kill_process(Value pid) {
  if (const LockedProcess process = runtime_->processes.find_process(pid)) {
    runtime_->request_kill(*process);
  }
}

void Scheduler::wake_process(Value pid) { runtime_->wake_process(pid); }

bool Scheduler::has_process(Value pid) const {
  return runtime_->processes.find_process(pid) != nullptr;
}

std::vector<Scheduler::ListedProcess> Scheduler::list_processes() const {
  std::vector<ListedProcess> listed;
  for (Process& process : runtime_->processes.get_records()) {
    if (!process.get_pid().is_pid()) continue;
    const std::lock_guard guard(process.lock);
    if (process.get_pid().is_pid() && !process.flags.is_exiting) {
      listed.push_back(
          {process.get_pid(), !process.is_root(), process.owner->get_id().client == kNoNode});
    }
  }
  return listed;
}

void Scheduler::run_on_process(Value pid, ProcessAction action) {
  const LockedProcess process = runtime_->processes.find_process(pid);
  if (!process) return action(nullptr);
  process->get_extension().actions.push_back(std::move(action));
  runtime_->interrupt_process(*process);
}

DeliveryStatus Scheduler::deliver_signal(const Signal& signal, MessagePtr&& payload) {
  // A process that learns of an exit may reuse the name at once.
  if ((signal.kind == SignalKind::kDown || signal.kind == SignalKind::kExit) &&
      !is_watch_refusal(signal)) {
    const bool has_exited =
        signal.failure == SignalFailure::kNone || signal.failure == SignalFailure::kNoProcess;
    runtime_->names.unregister_remote_process(signal.sender, has_exited);
  }
  return alate::deliver_signal(*runtime_, signal, std::move(payload));
}

void Scheduler::answer_no_process(const Signal& signal) {
  if (const auto answer = make_failure_answer(signal, SignalFailure::kNoProcess))
    route_signal(*runtime_, *answer);
}

void Scheduler::report_loss(Value sender, Value target, Value node_name) {
  const LockedProcess process = runtime_->processes.find_process(sender);
  if (!process) return;
  process->get_extension().losses.push_back({target, Pinned(node_name)});
  process->get_extension().has_had_loss = true;
  runtime_->make_ready(*process);
}

Value Scheduler::find_name(Value name) const { return runtime_->names.find_name(name); }

size_t Scheduler::get_runnable_count() const { return runtime_->pool.get_runnable_count(); }

SchedulerStats Scheduler::get_stats() const {
  SchedulerStats stats{.worker_count = runtime_->pool.get_slots().size(),
                       .runnable_count = get_runnable_count(),
                       .memory_bytes = runtime_->owners.get_memory_bytes()};
  // Exits are read first, so that each has its spawn counted.
  uint64_t exit_count = 0;
  for (Worker* worker : runtime_->workers.get_workers())
    exit_count += worker->get_meter().get_exit_count();
  for (Worker* worker : runtime_->workers.get_workers()) {
    stats.spawn_count += worker->get_meter().get_spawn_count();
    stats.messages_sent += worker->get_meter().get_message_count();
  }
  stats.spawn_count += runtime_->external_spawn_count;
  stats.process_count = stats.spawn_count - exit_count;
  return stats;
}

std::vector<AccountStats> Scheduler::get_account_stats() const {
  return runtime_->owners.get_account_stats();
}

}  // namespace alate
