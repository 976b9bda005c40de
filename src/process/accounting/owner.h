#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/exclusivity.h"
#include "base/scope.h"
#include "process/accounting/map_throttle.h"
#include "process/spin_lock.h"
#include "value/value.h"

namespace alate {

class Account;
class Process;

/// Says on whose behalf a process runs. A child inherits it, also on another node.
struct OwnerId {
  /// The client node whose exit kills the process, or kNoNode for daemons and jobs.
  NodeId client = kNoNode;
  std::string user;
  /// The written form of the job's name, or empty outside a job.
  std::string job;
  /// The client's evaluation that started the process. Ctrl-C kills one scope.
  uint64_t scope = 0;
  /// The task that the process belongs to. `task.node` is kNoNode outside a task.
  GlobalId task;
  uint32_t attempt = 0;
  /// How many tasks enclose the process.
  uint32_t task_depth = 0;
  uint32_t task_index = 0;     ///< Of `task` in its map.
  ScopePath enclosing_scopes;  ///< The tasks other than `task` that enclose the process.

  bool is_task() const { return task.node != kNoNode; }
  /// The outermost task of the job. Empty outside a job.
  GlobalId get_job_task() const;
  /// `enclosing_scopes`, followed by `task`.
  ScopePath get_scope_path() const;
  /// Moves `task` to `enclosing_scopes`. The process then needs no claim, but ends with the task.
  void leave_task();
  friend bool operator==(const OwnerId&, const OwnerId&) = default;
};

size_t hash_value(const OwnerId& id);
void write_owner_id(ByteWriter& writer, const OwnerId& id);
/// Throws DecodeError.
OwnerId read_owner_id(ByteReader& reader);

/// The processes of this node that have one OwnerId. Obtained from Scheduler::intern_owner; lives
/// while it has a process or an OwnerPtr. Thread-safe.
class Owner : public std::enable_shared_from_this<Owner> {
 public:
  Owner(OwnerId id, std::shared_ptr<Account> account)
      : id_(std::move(id)), account_(std::move(account)), may_cause_effects_(!id_.is_task()) {}

  const OwnerId& get_id() const { return id_; }
  Account& get_account() const { return *account_; }
  size_t get_process_count() const { return process_count_.load(std::memory_order_relaxed); }
  /// True after Scheduler::kill_owner. Its processes exit with `killed`, later ones included.
  bool is_killed() const { return is_killed_.load(std::memory_order_relaxed); }
  /// False for a task attempt until Scheduler::permit_effects.
  bool may_cause_effects() const { return may_cause_effects_.load(std::memory_order_acquire); }
  /// Whether no other attempt of the task runs, or will run except after a failure.
  bool is_exclusive(Exclusivity reason) const {
    return exclusivity_ >= reason || may_cause_effects();
  }
  void mark_exclusive(Exclusivity reason) {
    if (reason > exclusivity_) exclusivity_ = reason;
  }

  /// Calls `visit`, which must not throw, with no lock held, on at least the processes that exist
  /// throughout. The caller needs an OwnerPtr.
  void visit_pids(const std::function<void(Value)>& visit);
  // For the scheduler. Removing the last process may destroy this object.
  /// Returns true the first time.
  bool record_claim_request() { return !has_requested_claim_.exchange(true); }
  void add_process(Process& process);
  void remove_process(Process& process);

  /// Records a process on another node that belongs to the same task attempt: a child or the parent
  /// of a process here. A signal to it is not an outside effect.
  void add_remote_process(GlobalId pid) {
    const std::lock_guard guard(lock_);
    remote_processes_.insert(pid);
  }
  bool has_remote_process(GlobalId pid) {
    const std::lock_guard guard(lock_);
    return remote_processes_.contains(pid);
  }
  bool has_any_remote_process(const std::set<GlobalId>& pids);
  std::vector<GlobalId> list_remote_processes();

  /// Of a task's first process, whose claim guards it.
  std::optional<MapThrottle::Member> throttle_member;
  /// For the ScopeComponent. The node's lock guards it.
  bool is_scope_member = false;

 private:
  friend class OwnerTable;
  friend class Scheduler;

  // These need the lock.
  static void link_process(Process& process, Process*& link);
  /// Returns `self_reference_` if the list has become empty.
  std::shared_ptr<Owner> unlink_process(Process& process);

  const OwnerId id_;
  const std::shared_ptr<Account> account_;
  std::atomic<bool> is_killed_ = false;
  std::atomic<bool> may_cause_effects_;
  std::atomic<Exclusivity> exclusivity_ = Exclusivity::kNone;
  std::atomic<bool> has_requested_claim_ = false;

  // Written at each spawn and exit, so kept off the cache line that each activation reads.
  alignas(64) SpinLock lock_;
  Process* first_process_ = nullptr;
  std::atomic<size_t> process_count_ = 0;
  std::set<GlobalId> remote_processes_;
  std::shared_ptr<Owner> self_reference_;  // Set while `first_process_` is not null.
};

using OwnerPtr = std::shared_ptr<Owner>;

}  // namespace alate
