#pragma once

#include <array>
#include <boost/unordered_map.hpp>
#include <map>
#include <mutex>
#include <set>

#include "base/adaptive_mutex.h"
#include "base/fence.h"
#include "process/accounting/account.h"
#include "process/accounting/machine_limit.h"
#include "process/scheduler.h"
#include "process/workers/core_tokens.h"

namespace alate {

/// What the owners of the attempts in one frame of tasks have in common.
struct TaskOwnerTemplate {
  OwnerId id;  ///< Its `task` precedes or equals theirs, and has the same node.
  std::shared_ptr<Account> account;
  /// The OwnerTable's count of kills when none could match any of the attempts.
  std::atomic<uint64_t> verified_kill_count = UINT64_MAX;
};

/// Interns the owners, accounts and memory shares of a node. Thread-safe.
class OwnerTable {
 public:
  /// Zero `max_memory_bytes` selects half of the memory of the machine or control group.
  explicit OwnerTable(size_t max_memory_bytes);
  ~OwnerTable();

  /// Before the workers start. See MachineLimit.
  void attach_machine(const CoreTokenTable& table);

  OwnerPtr intern_owner(const OwnerId& id);
  /// As intern_owner, but usually takes no lock that all workers share.
  OwnerPtr intern_task_owner(TaskOwnerTemplate& common, uint64_t task_serial, uint32_t task_index,
                             uint32_t attempt);
  std::shared_ptr<Account> obtain_account(const OwnerId& id);
  /// For some minutes, new owners with this `client` are born killed.
  void record_killed_client(NodeId client);
  bool is_killed_client(NodeId client);
  /// New owners that match `fence` are born killed, until remove_fence() has been called as often.
  void add_fence(const Fence& fence);
  void remove_fence(const Fence& fence);
  std::optional<Fence> find_fence(const OwnerId& id);
  bool is_fenced(const OwnerId& id) { return find_fence(id).has_value(); }
  std::vector<OwnerPtr> list_owners();
  /// The owners with this `task` and `attempt`, in constant time.
  std::vector<OwnerPtr> list_attempt_owners(GlobalId task, uint32_t attempt);
  /// False only if no owner has this `client`. Does not visit the owners.
  bool may_have_owners(NodeId client);
  std::vector<AccountStats> get_account_stats();
  /// The clients that have a process, link or monitor here. Linear in the accounts, not in the
  /// owners.
  std::set<NodeId> list_hosted_clients();
  size_t get_memory_bytes() const { return std::max<int64_t>(budget_->used_bytes, 0); }
  const std::shared_ptr<MemoryBudget>& get_budget() const { return budget_; }

  /// The share of `client`, or for kNoNode that of the jobs and daemons of `user`.
  MemorySharePtr obtain_share(NodeId client, const std::string& user = {});
  /// Returns null if `payer` has exited.
  MemorySharePtr find_share(PayerId payer);
  struct ShareList {
    std::vector<MemorySharePtr> shares;
    PayerId next_payer;
  };
  /// Removes each share that has no account, if it retains almost nothing or `has_exited` holds for
  /// its client. Returns the others.
  ShareList prune_shares(const std::function<bool(NodeId)>& has_exited);

  /// Decays attained service and drops unused accounts, if that is due. Cheap otherwise.
  void decay_usage(Instant now) {
    if (now - last_decay_.load(std::memory_order_relaxed) >= kDecayInterval) decay_accounts(now);
  }

 private:
  static constexpr std::chrono::milliseconds kDecayInterval{100};

  /// Each task has an owner. With one table for all, a rehash would hold the node's lock for tens
  /// of milliseconds.
  struct alignas(64) OwnerShard {
    AdaptiveMutex mutex;  // Guards the shard. It precedes `mutex_`.
    /// By the hash of the attempt, or of the whole OwnerId outside a task.
    boost::unordered_multimap<size_t, std::weak_ptr<Owner>> owners;
    size_t prune_threshold = 0;
  };

  void decay_accounts(Instant now);
  OwnerShard& get_shard(GlobalId task) { return owner_shards_[task.serial % owner_shards_.size()]; }
  /// `create_owner` takes `id`, and is called with the shard's mutex if no owner has it.
  template <typename Id, typename Create>
  OwnerPtr find_or_create_owner(Id&& id, const Create& create_owner);
  // These need `mutex_`.
  bool is_born_killed(const OwnerId& id) const;
  const MemorySharePtr& intern_share(NodeId client, const std::string& user);
  const std::shared_ptr<Account>& intern_account(const OwnerId& id);
  void update_share_limits(Instant now);
  std::optional<Fence> find_matching_fence(const OwnerId& id) const;

  const std::shared_ptr<MemoryBudget> budget_;
  std::atomic<Instant> last_decay_ = Clock::now();
  std::atomic<uint64_t> kill_count_ = 0;  // Of added fences and killed clients.
  alignas(64) std::mutex mutex_;
  std::map<std::tuple<NodeId, std::string, std::string>, std::shared_ptr<Account>> accounts_;
  std::map<std::string, std::shared_ptr<AttainedService::UserTotal>> user_services_;
  /// The user is empty for a client.
  std::map<std::pair<NodeId, std::string>, PayerId> payers_;
  std::map<PayerId, MemorySharePtr> shares_;
  PayerId next_payer_ = kStoragePayer + 1;
  MachineLimit machine_limit_{{}, 0};
  std::array<OwnerShard, 64> owner_shards_;
  std::map<NodeId, Instant> killed_client_expiries_;
  std::multiset<Fence> fences_;
};

}  // namespace alate
