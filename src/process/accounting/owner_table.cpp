#include "process/accounting/owner_table.h"

#include <unistd.h>

#include <cmath>
#include <fstream>

#include "base/mix_bits.h"
#include "process/accounting/machine_usage.h"

namespace alate {
namespace {

constexpr Seconds kUsageHalfLife{4};
/// An account without processes is kept until its usage has decayed to this, so that a client
/// cannot reset its usage between two tasks.
constexpr std::chrono::microseconds kNegligibleUsage{100};

constexpr std::chrono::minutes kKilledScopeRetention{2};

}  // namespace

size_t get_default_memory_limit() {
  size_t available = static_cast<size_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE) / 2;
  if (size_t group_limit = 0; std::ifstream("/sys/fs/cgroup/memory.max") >> group_limit) {
    available = std::min(available, group_limit / 2);
  }
  return available;
}

OwnerTable::OwnerTable(size_t max_memory_bytes) : budget_(std::make_shared<MemoryBudget>()) {
  budget_->max_bytes = max_memory_bytes != 0 ? max_memory_bytes : get_default_memory_limit();
}

OwnerTable::~OwnerTable() {
  for (const OwnerPtr& owner : list_owners()) owner->self_reference_.reset();
}

OwnerPtr OwnerTable::intern_owner(const OwnerId& id) {
  const std::lock_guard guard(mutex_);
  if (owners_.size() > prune_threshold_) {
    erase_if(owners_, [](const auto& entry) { return entry.second.expired(); });
    prune_threshold_ = 2 * owners_.size() + 64;
  }
  std::weak_ptr<Owner>& entry = owners_[id];
  OwnerPtr owner = entry.lock();
  if (!owner) {
    std::shared_ptr<Account>& account = accounts_[{id.client, id.user, id.job}];
    if (!account) account = std::make_shared<Account>(budget_);
    entry = owner = std::make_shared<Owner>(id, account);
    owner->is_killed_ = killed_scope_expiries_.contains({id.client, id.scope}) ||
                        killed_scope_expiries_.contains({id.client, std::nullopt});
  }
  return owner;
}

void OwnerTable::record_killed_scope(NodeId client, std::optional<uint64_t> scope) {
  const std::lock_guard guard(mutex_);
  killed_scope_expiries_[{client, scope}] = Clock::now() + kKilledScopeRetention;
}

std::vector<OwnerPtr> OwnerTable::list_owners() {
  std::vector<OwnerPtr> owners;
  const std::lock_guard guard(mutex_);
  for (const auto& entry : owners_) {
    if (OwnerPtr owner = entry.second.lock()) owners.push_back(std::move(owner));
  }
  return owners;
}

std::vector<AccountStats> OwnerTable::get_account_stats() {
  std::map<const Account*, size_t> process_counts;
  for (const OwnerPtr& owner : list_owners()) {
    process_counts[&owner->get_account()] += owner->get_process_count();
  }
  std::vector<AccountStats> stats;
  const std::lock_guard guard(mutex_);
  stats.reserve(accounts_.size());
  for (const auto& [key, account] : accounts_) {
    const auto& [client, user, job] = key;
    stats.push_back({.client = client,
                     .user = user,
                     .job = job,
                     .process_count = process_counts[account.get()],
                     .memory_bytes = account->get_memory_bytes(),
                     .messages_sent = account->get_messages_sent(),
                     .cpu_time = account->get_cpu_time()});
  }
  return stats;
}

void OwnerTable::decay_accounts(Instant now) {
  const std::lock_guard guard(mutex_);
  if (now <= last_decay_.load()) return;
  const double retained_fraction = std::exp2(-((now - last_decay_.exchange(now)) / kUsageHalfLife));
  for (const auto& [key, account] : accounts_) {
    account->decay_usage(retained_fraction);
    const Duration cpu_time = account->get_cpu_time();
    account->machine_usage =
        record_machine_usage(machine_buckets_, mix_bits(boost::hash_value(key)),
                             cpu_time - std::exchange(account->published_cpu_time, cpu_time), now);
  }
  std::erase_if(killed_scope_expiries_, [&](const auto& entry) { return entry.second < now; });
  std::erase_if(accounts_, [](const auto& entry) {
    return entry.second.use_count() == 1 && entry.second->get_recent_usage() < kNegligibleUsage;
  });
}

}  // namespace alate
