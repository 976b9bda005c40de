// All payers together get 3/4 of --max-memory, less 256 KiB each for up to 1/8. The growth of
// others never lowers a process share below 1.5 times its use, so many payers can fill a node from
// about 55%. A payer that finds the node full gets 1/64, falling to 1/4096 as more such payers
// arrive.

#include "process/accounting/owner_table.h"

#include <unistd.h>

#include <algorithm>
#include <cmath>

namespace alate {
namespace {

/// An account without processes is kept for this long after it last ran, for its service and its
/// statistics.
constexpr std::chrono::seconds kAccountRetention{30};
constexpr std::chrono::minutes kKilledClientRetention{2};

/// A smaller share is not worth reading the machine's memory for.
constexpr int64_t kMinPublishedDemand = 16 << 20;
constexpr int64_t kOverheadBytesPerPayer = 256 << 10;
constexpr size_t kNegligibleRetainedBytes = 256 << 10;

/// Memory in the shared space counts half, because no collection copies it.
int64_t get_discounted_bytes(const MemoryShare& share) { return share.get_retained_bytes() / 2; }

size_t hash_attempt(GlobalId task, uint32_t attempt) {
  return boost::hash_value(std::tie(task, attempt));
}

}  // namespace

OwnerTable::OwnerTable(size_t max_memory_bytes) : budget_(std::make_shared<MemoryBudget>()) {
  budget_->max_bytes =
      max_memory_bytes != 0 ? max_memory_bytes : read_machine_memory().total_bytes / 2;
}

OwnerTable::~OwnerTable() {
  for (const OwnerPtr& owner : list_owners()) owner->self_reference_.reset();
  for (const auto& [payer, share] : shares_) share->unstarted_task_pids.clear();
}

void OwnerTable::attach_machine(const CoreTokenTable& table) {
  machine_limit_ = MachineLimit(table.get_memory_slots(), getpid());
}

const MemorySharePtr& OwnerTable::intern_share(NodeId client, const std::string& user) {
  const auto [entry, is_new] =
      payers_.try_emplace({client, client == kNoNode ? user : ""}, next_payer_);
  MemorySharePtr& share = shares_[entry->second];
  if (is_new) {
    share = std::make_shared<MemoryShare>(budget_, next_payer_++,
                                          PayerName{client, entry->first.second});
  }
  return share;
}

MemorySharePtr OwnerTable::obtain_share(NodeId client, const std::string& user) {
  const std::lock_guard guard(mutex_);
  return intern_share(client, user);
}

MemorySharePtr OwnerTable::find_share(PayerId payer) {
  const std::lock_guard guard(mutex_);
  const auto entry = shares_.find(payer);
  return entry == shares_.end() ? nullptr : entry->second;
}

OwnerTable::ShareList OwnerTable::prune_shares(const std::function<bool(NodeId)>& has_exited) {
  const std::lock_guard guard(mutex_);
  std::erase_if(accounts_, [&](const auto& entry) {
    const NodeId client = std::get<NodeId>(entry.first);
    return entry.second.use_count() == 1 && client != kNoNode && has_exited(client);
  });
  ShareList list{.next_payer = next_payer_};
  std::erase_if(payers_, [&](const auto& entry) {
    const NodeId client = entry.first.first;
    const MemorySharePtr& share = shares_[entry.second];
    if (share.use_count() == 1 && share->get_watch_count() == 0 && share->get_notice_bytes() == 0 &&
        (share->get_retained_bytes() + share->get_unverified_bytes() < kNegligibleRetainedBytes ||
         (client != kNoNode && has_exited(client)))) {
      shares_.erase(entry.second);
      return true;
    }
    list.shares.push_back(share);
    return false;
  });
  return list;
}

void OwnerTable::update_share_limits(Instant now) {
  int64_t demand = 0;
  for (const auto& [payer, share] : shares_) {
    demand = std::max<int64_t>(demand, share->get_used_bytes() - get_discounted_bytes(*share));
  }
  const int64_t max_demand = demand < kMinPublishedDemand ? budget_->max_bytes
                                                          : machine_limit_.exchange_demand(
                                                                demand, read_machine_memory(), now);
  budget_->overhead_bytes =
      std::min<int64_t>(std::ssize(shares_) * kOverheadBytesPerPayer, budget_->max_bytes / 8);
  int64_t reserved_bytes = 0;
  for (const auto& [payer, share] : shares_) {
    share->machine_limit = max_demand + get_discounted_bytes(*share);
    reserved_bytes += share->update_reservation(0);
  }
  // Existing reservations have priority, and the sum of all must fit in the node.
  const int64_t max_reserved_bytes = budget_->get_free_bytes() + budget_->get_overcommitted_bytes();
  for (const auto& [payer, share] : shares_) {
    const int64_t max_added_bytes = std::max<int64_t>(max_reserved_bytes - reserved_bytes, 0);
    reserved_bytes -= share->update_reservation(0);
    reserved_bytes += share->update_reservation(max_added_bytes);
  }
  budget_->reserved_bytes = reserved_bytes;
}

const std::shared_ptr<Account>& OwnerTable::intern_account(const OwnerId& id) {
  std::shared_ptr<Account>& account = accounts_[{id.client, id.user, id.job}];
  if (!account) {
    auto& user_service = user_services_[id.user];
    if (!user_service) user_service = std::make_shared<AttainedService::UserTotal>();
    account = std::make_shared<Account>(intern_share(id.client, id.user), id.client != kNoNode,
                                        user_service);
  }
  return account;
}

std::shared_ptr<Account> OwnerTable::obtain_account(const OwnerId& id) {
  const std::lock_guard guard(mutex_);
  return intern_account(id);
}

template <typename Id, typename Create>
OwnerPtr OwnerTable::find_or_create_owner(Id&& id, const Create& create_owner) {
  auto& [mutex, owners, prune_threshold] = get_shard(id.task);
  const std::lock_guard guard(mutex);
  if (owners.size() > prune_threshold) {
    erase_if(owners, [](const auto& entry) { return entry.second.expired(); });
    prune_threshold = 2 * owners.size() + 4;
  }
  const size_t hash = id.is_task() ? hash_attempt(id.task, id.attempt) : hash_value(id);
  for (auto [entry, end] = owners.equal_range(hash); entry != end;) {
    OwnerPtr owner = entry->second.lock();
    if (owner && owner->get_id() == id) return owner;
    entry = owner ? std::next(entry) : owners.erase(entry);
  }
  OwnerPtr owner = create_owner(std::forward<Id>(id));
  owners.emplace(hash, owner);
  return owner;
}

bool OwnerTable::is_born_killed(const OwnerId& id) const {
  return killed_client_expiries_.contains(id.client) || find_matching_fence(id);
}

OwnerPtr OwnerTable::intern_owner(const OwnerId& id) {
  return find_or_create_owner(id, [this](const OwnerId& new_id) {
    const std::lock_guard guard(mutex_);
    OwnerPtr owner = std::make_shared<Owner>(new_id, intern_account(new_id));
    owner->is_killed_ = is_born_killed(new_id);
    return owner;
  });
}

// A kill that this misses is counted later, so its list_owners() waits for the shard's mutex.
OwnerPtr OwnerTable::intern_task_owner(TaskOwnerTemplate& common, uint64_t task_serial,
                                       uint32_t task_index, uint32_t attempt) {
  OwnerId id = common.id;
  id.task.serial = task_serial;
  id.task_index = task_index;
  id.attempt = attempt;
  return find_or_create_owner(std::move(id), [&](OwnerId new_id) {
    OwnerPtr owner = std::make_shared<Owner>(std::move(new_id), common.account);
    if (common.verified_kill_count == kill_count_) return owner;
    const std::lock_guard guard(mutex_);
    owner->is_killed_ = is_born_killed(owner->get_id());
    if (!owner->is_killed()) common.verified_kill_count = kill_count_.load();
    return owner;
  });
}

void OwnerTable::record_killed_client(NodeId client) {
  const std::lock_guard guard(mutex_);
  killed_client_expiries_[client] = Clock::now() + kKilledClientRetention;
  ++kill_count_;
}

bool OwnerTable::is_killed_client(NodeId client) {
  const std::lock_guard guard(mutex_);
  return killed_client_expiries_.contains(client);
}

void OwnerTable::add_fence(const Fence& fence) {
  const std::lock_guard guard(mutex_);
  fences_.insert(fence);
  ++kill_count_;
}

void OwnerTable::remove_fence(const Fence& fence) {
  const std::lock_guard guard(mutex_);
  fences_.extract(fence);
}

std::optional<Fence> OwnerTable::find_fence(const OwnerId& id) {
  const std::lock_guard guard(mutex_);
  return find_matching_fence(id);
}

std::optional<Fence> OwnerTable::find_matching_fence(const OwnerId& id) const {
  if (fences_.empty()) return std::nullopt;
  using enum Fence::Kind;
  for (const Fence& fence : {Fence{kUser, {}, id.user}, Fence{kJob, {}, id.job},
                             Fence{kEvaluation, {id.client, id.scope}}}) {
    if (fences_.contains(fence)) return fence;
  }
  return std::nullopt;
}

std::vector<OwnerPtr> OwnerTable::list_owners() {
  std::vector<OwnerPtr> owners;
  for (OwnerShard& shard : owner_shards_) {
    const std::lock_guard guard(shard.mutex);
    for (const auto& entry : shard.owners) {
      if (OwnerPtr owner = entry.second.lock()) owners.push_back(std::move(owner));
    }
  }
  return owners;
}

std::vector<OwnerPtr> OwnerTable::list_attempt_owners(GlobalId task, uint32_t attempt) {
  std::vector<OwnerPtr> owners;
  OwnerShard& shard = get_shard(task);
  const std::lock_guard guard(shard.mutex);
  const auto [begin, end] = shard.owners.equal_range(hash_attempt(task, attempt));
  for (auto entry = begin; entry != end; ++entry) {
    OwnerPtr owner = entry->second.lock();
    if (owner && owner->get_id().task == task && owner->get_id().attempt == attempt)
      owners.push_back(std::move(owner));
  }
  return owners;
}

// Each owner has a reference to its account.
bool OwnerTable::may_have_owners(NodeId client) {
  const std::lock_guard guard(mutex_);
  for (auto entry = accounts_.lower_bound({client, "", ""});
       entry != accounts_.end() && std::get<NodeId>(entry->first) == client; ++entry) {
    if (entry->second.use_count() > 1) return true;
  }
  return false;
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

std::set<NodeId> OwnerTable::list_hosted_clients() {
  std::set<NodeId> clients;
  const std::lock_guard guard(mutex_);
  for (const auto& [key, account] : accounts_) {
    if (account->live_owner_count > 0) clients.insert(std::get<NodeId>(key));
  }
  for (const auto& [payer, share] : shares_) {
    if (share->get_watch_count() > 0) clients.insert(share->get_name().client);
  }
  clients.erase(kNoNode);
  return clients;
}

void OwnerTable::decay_accounts(Instant now) {
  const std::lock_guard guard(mutex_);
  if (now <= last_decay_.load()) return;
  const double retained_fraction =
      std::exp2(-((now - last_decay_.exchange(now)) / kServiceHalfLife));
  for (const auto& [key, account] : accounts_) {
    account->get_service().decay_time(retained_fraction);
  }
  update_share_limits(now);
  std::erase_if(killed_client_expiries_, [&](const auto& entry) { return entry.second < now; });
  std::erase_if(accounts_, [&](const auto& entry) {
    return entry.second.use_count() == 1 &&
           now - entry.second->get_last_run_time() > kAccountRetention;
  });
  std::erase_if(user_services_, [](const auto& entry) { return entry.second.use_count() == 1; });
}

}  // namespace alate
