#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "codec/message.h"
#include "process/accounting/owner.h"
#include "process/messaging/request.h"
#include "process/messaging/signal.h"
#include "process/workers/event_poller.h"

namespace alate {

class Fiber;
class Machine;
struct Runtime;

struct SchedulerOptions {
  std::string node_name = "local";
  size_t worker_count = 1;
  /// The limit on all process heaps and mailboxes together. Zero means half of physical memory.
  size_t max_memory_bytes = 0;
  /// A file that names memory of the nodes of one machine, so that the batch work of each yields to
  /// the interactive work of all. Empty for a node that does not coordinate.
  std::string machine_load_path;
};

enum class ExitKind : uint8_t { kReturned, kRaised, kExited, kKilled, kMemoryLimit };

/// Called on the worker as the process exits. `value`, in the running heap, is the result for
/// kReturned and otherwise the exit reason. Copy or encode it before any effect: if the codec
/// throws, the callback is called again, after a collection or with kRaised and the codec's error.
using ExitCallback = std::function<void(ExitKind kind, Value value)>;

/// Runs on a worker whose `machine` has the process attached and stopped, so the functions for the
/// running process apply. If the process has exited, `machine` is null and the thread is any.
using ProcessAction = std::function<void(Machine* machine)>;

struct SpawnOptions {
  OwnerPtr owner;
  /// A pid from lease_serials. By default the scheduler allocates one.
  std::optional<Value> pid;
  /// A kLink or kMonitor from the parent, applied before the process runs.
  const Signal* watch = nullptr;
  /// The uncaught error of a process with a callback is not logged. See Process::can_migrate.
  ExitCallback on_exit;
  /// Any C++ state for the process's builtins: see get_current_attachment. Not inherited.
  std::shared_ptr<void> attachment;
  size_t attachment_bytes = 0;  ///< Charged to the process.
  /// See get_current_lineage. Zero derives it from the pid.
  uint64_t lineage = 0;
  /// For the REPL: a closure in the shared space, or #f. Unless the process returns, it does not
  /// exit: it moves to scope 0 and calls this with the reason. Its heap, mailbox and links stay.
  Value recovery_procedure = kFalse;
  /// See set_direct_delivery.
  bool accepts_direct_delivery = true;
  /// The process exits with `memory-limit` instead of running.
  bool is_refused = false;
};

/// Receives supervisors' reports, and those of errors that no link, monitor or callback observes.
using ErrorLogger =
    std::function<void(const OwnerId&, std::string_view event, const std::string& report)>;

enum class DeliveryStatus : uint8_t {
  kDelivered,
  kNoProcess,  ///< The target is not in this node's table.
  kRetry,      ///< The target has been snapshotted, and its migration is undecided.
};

/// The usage of one client or job on this node.
struct AccountStats {
  NodeId client = kNoNode;
  std::string user;
  std::string job;
  size_t process_count = 0;
  size_t memory_bytes = 0;
  uint64_t messages_sent = 0;
  Duration cpu_time{};
};

struct SchedulerStats {
  size_t worker_count = 0;
  size_t process_count = 0;
  size_t runnable_count = 0;
  size_t memory_bytes = 0;
  uint64_t spawn_count = 0;
  uint64_t messages_sent = 0;
};

/// Runs this node's processes on worker threads. At most one exists at a time.
///
/// Every method is thread-safe and returns promptly, unless its contract says otherwise. Processes
/// are named by pid, so a stale name is harmless. Migration is in process/migration.h.
class Scheduler {
 public:
  explicit Scheduler(const SchedulerOptions& options);
  ~Scheduler();

  // Set-up, before start_workers. The arguments must live until stop_workers returns.
  void set_transport(RemoteTransport* transport);
  void set_poller(EventPoller* poller);
  /// `request_claim` is called once per task Owner, on a worker, before the first outside effect of
  /// any of its processes. They wait until permit_effects or kill_owner.
  void set_claim_handler(std::function<void(const OwnerPtr&)> request_claim);
  void set_error_logger(ErrorLogger log_error);

  void start_workers();
  /// From now on, kills each process in a long built-in call, which would delay the node's exit.
  void cancel_long_calls();
  /// Joins the threads. Remaining processes are discarded without signals or callbacks.
  void stop_workers();
  /// After stop_workers: destroys what the suspended processes wait for.
  void discard_requests();

  OwnerPtr intern_owner(const OwnerId& id);
  /// Kills the owner's processes on this node. Exit callbacks run later, on workers.
  void kill_owner(Owner& owner);
  /// Applies kill_owner to each matching owner, and returns the number of their processes.
  size_t kill_owners(const std::function<bool(const OwnerId&)>& matches);
  /// Kills a client's processes on this node, and any that arrive later.
  void kill_client(NodeId client);
  void permit_effects(Owner& owner);

  /// Starts a process and returns its pid. The root of `start` is a thunk, or the list
  /// (procedure parameters argument ...), where `parameters` is the VM's parameter register.
  /// Over its account's quota, the process exits with `memory-limit` instead of running.
  Value spawn_process(MessagePtr start, SpawnOptions options);
  /// Reserves `count` consecutive pid serials of this node and returns the first.
  uint64_t lease_serials(uint32_t count);

  void kill_process(Value pid);
  /// Re-executes the builtin in which the process is suspended, or is about to suspend.
  void wake_process(Value pid);
  bool has_process(Value pid) const;
  struct ListedProcess {
    Value pid;
    bool is_migratable;
    bool is_daemon;
  };
  std::vector<ListedProcess> list_processes() const;
  /// Stops the process at its next safepoint and calls `action` once. An action that replaces the
  /// current frame, as for Ctrl-C, must call cancel_request.
  void run_on_process(Value pid, ProcessAction action);

  /// Applies a signal to a process of this node. `payload` is null if the signal has none, and is
  /// consumed only with kDelivered. Sends the kReply of a kAcknowledgedMessage or kInspect.
  DeliveryStatus deliver_signal(const Signal& signal, MessagePtr&& payload);
  /// Sends the no-process answer, if its kind has one, for a signal whose target has exited.
  void answer_no_process(const Signal& signal);

  /// Records that a message from `sender` to `target` on the node `node_name` may have been lost,
  /// so that a `recv` without `after` raises, unless a monitor or link of `sender` reports the
  /// failure.
  void report_loss(Value sender, Value target, Value node_name);

  /// Returns the pid registered under the symbol `name`, or #f.
  Value find_name(Value name) const;

  /// For the node collector. Calls the visitors for every fiber, message and other Value that the
  /// scheduler holds, stopping one process at a time. Blocks until done; not for a worker thread.
  struct RootVisitor {
    /// Returning true asks for a major collection of the process, if it has run since the last.
    std::function<bool(Fiber&, Value mailbox_root)> visit_fiber;
    std::function<void(const Message&)> visit_message;
    std::function<void(Value)> visit_value;
    /// Called before and after the others for each process, with the payer of its MemoryShare.
    std::function<void(PayerId)> begin_process;
    std::function<void(PayerId, Value pid)> end_process;
  };
  void visit_roots(const RootVisitor& visitor);
  /// Blocks until each worker has been between two processes, or idle. An idle worker may
  /// still be inside EventPoller::poll_events. Not for a worker thread.
  void await_safepoints();

  /// The number of processes that are running or waiting for a worker. Cheap enough for each task.
  size_t get_runnable_count() const;
  SchedulerStats get_stats() const;
  std::vector<AccountStats> get_account_stats() const;

 private:
  /// A process may leave its owner after it was listed, as a REPL's does when it recovers.
  void kill_if_owner_is_killed(Value pid);
  void signal_processes(Owner& owner, void (Scheduler::*signal)(Value pid));

  std::unique_ptr<Runtime> runtime_;
};

/// The scheduler of this OS process, which must exist.
Scheduler& get_scheduler();

// For builtins: these refer to the process that the calling worker is running.

Value get_current_pid();
Owner& get_current_owner();
/// Moves the running process to `owner`. The REPL calls it to open each evaluation scope.
void set_current_owner(const OwnerPtr& owner);
/// SpawnOptions::attachment, or null.
void* get_current_attachment();
/// A hash of the process's position in its task's spawn tree, which is the same on a rerun.
uint64_t get_current_lineage();
/// The lineage for the running process's next child or task.
uint64_t take_child_lineage();
uint64_t peek_child_lineage();
/// Calls `handler` on a worker when the running process exits or leaves this node.
void add_exit_handler(std::function<void()> handler);

/// While `guard` is not null, anything that would block raises, and migration waits. The guard is
/// dropped, with no scheduler lock held, if the process exits.
void set_critical_section(std::shared_ptr<void> guard);
bool is_in_critical_section();

/// Call before writing a shared cell, table or file. If it returns false, the process belongs to a
/// task attempt without the claim, and the builtin must return `call.suspend()`. Sends check it
/// too.
bool acquire_effect_permission();

}  // namespace alate
