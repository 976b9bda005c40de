#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <mutex>
#include <span>

#include "process/accounting/account.h"
#include "process/scheduler.h"

namespace alate {

/// Half of the memory of the machine or control group.
size_t get_default_memory_limit();

/// Interns the owners and accounts of a node. Thread-safe.
class OwnerTable {
 public:
  /// Zero `max_memory_bytes` selects a default from the machine's memory.
  explicit OwnerTable(size_t max_memory_bytes);
  ~OwnerTable();

  /// Before the workers start. See record_machine_usage.
  void set_machine_buckets(std::span<std::atomic<uint64_t>> buckets) { machine_buckets_ = buckets; }

  OwnerPtr intern_owner(const OwnerId& id);
  /// For some minutes, new owners with this `client` and `scope` (default: any) are born killed.
  void record_killed_scope(NodeId client, std::optional<uint64_t> scope);
  std::vector<OwnerPtr> list_owners();
  std::vector<AccountStats> get_account_stats();
  size_t get_memory_bytes() const { return std::max<int64_t>(budget_->used_bytes, 0); }

  /// Decays recent usage and drops unused accounts, if that is due. Cheap otherwise.
  void decay_usage(Instant now) {
    if (now - last_decay_.load(std::memory_order_relaxed) >= kDecayInterval) decay_accounts(now);
  }

 private:
  static constexpr std::chrono::milliseconds kDecayInterval{100};

  void decay_accounts(Instant now);

  const std::shared_ptr<MemoryBudget> budget_;
  std::atomic<Instant> last_decay_ = Clock::now();
  std::mutex mutex_;
  std::map<std::tuple<NodeId, std::string, std::string>, std::shared_ptr<Account>> accounts_;
  std::span<std::atomic<uint64_t>> machine_buckets_;
  boost::unordered_flat_map<OwnerId, std::weak_ptr<Owner>> owners_;
  size_t prune_threshold_ = 0;
  std::map<std::pair<NodeId, std::optional<uint64_t>>, Instant> killed_scope_expiries_;
};

}  // namespace alate
