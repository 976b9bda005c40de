#include "process/workers/run_queue.h"

#include <algorithm>
#include <mutex>

namespace alate {
namespace {

constexpr size_t kWokenIndex = static_cast<size_t>(RunClass::kWoken);
constexpr size_t kPreemptedIndex = static_cast<size_t>(RunClass::kPreempted);
// Bounds the time for which a thief walks a list while it holds the victim's lock.
constexpr size_t kMaxStolenCount = 64;
constexpr uint32_t kPopsPerLockWait = 16;
constexpr size_t kCandidateCount = 32;
constexpr size_t kSelectionsPerSort = 256;

bool is_excluded(const Account& account, std::span<const MemoryShare* const> shares) {
  return !shares.empty() && std::ranges::count(shares, &account.get_share()) != 0;
}

}  // namespace

inline void RunQueue::List::append_list(const List& other) {
  (length == 0 ? head : tail->next_runnable) = other.head;
  tail = other.tail;
  length += other.length;
}

inline RunQueue::List RunQueue::List::remove_prefix(size_t prefix_length) {
  List prefix{head, head, prefix_length};
  for (size_t index = 1; index < prefix_length; ++index) prefix.tail = prefix.tail->next_runnable;
  head = prefix.tail->next_runnable;
  length -= prefix_length;
  return prefix;
}

inline size_t RunQueue::append_list(const List& list, Account& account, size_t class_index) {
  size_t index = 0;
  while (index < active_count_ && queues_[index].account != &account) ++index;
  if (index == active_count_) {
    if (active_count_++ == queues_.size()) [[unlikely]]
      queues_.emplace_back();
    queues_[index].account = &account;
    ++change_count_;
  }
  queues_[index].lists[class_index].append_list(list);
  queues_[index].length += list.length;
  const size_t size = get_size() + list.length;
  size_.store(size, std::memory_order_relaxed);
  return size;
}

inline RunQueue::List RunQueue::remove_prefix(AccountQueue& queue, size_t class_index,
                                              size_t prefix_length) {
  const List prefix = queue.lists[class_index].remove_prefix(prefix_length);
  size_.store(get_size() - prefix_length, std::memory_order_relaxed);
  queue.length -= prefix_length;
  if (queue.length == 0) {
    AccountQueue& last = queues_[--active_count_];
    if (&last != &queue) std::swap(queue, last);
    ++change_count_;
  }
  return prefix;
}

[[gnu::noinline]] size_t RunQueue::update_candidates() {
  if (active_count_ <= kCandidateCount) return 0;
  if (change_count_ >= kCandidateCount / 2 || ++selection_count_ >= kSelectionsPerSort) {
    change_count_ = selection_count_ = 0;
    const std::span queues = std::span(queues_).first(active_count_);
    for (AccountQueue& queue : queues) {
      const ServiceRank rank = queue.account->get_rank();
      // Rounded, because other workers add to a user's service during this loop.
      queue.sort_key = {rank.user_service / std::chrono::milliseconds(8), rank.account_service};
    }
    std::ranges::partial_sort(queues.rbegin(), queues.rbegin() + kCandidateCount, queues.rend(), {},
                              &AccountQueue::sort_key);
  }
  return active_count_ - kCandidateCount;
}

inline RunQueue::AccountQueue* RunQueue::find_least_served(
    Duration service_limit, std::span<const MemoryShare* const> excluded) {
  if (active_count_ == 1 && service_limit == Duration::max() && excluded.empty())
    return queues_.data();
  AccountQueue* best = nullptr;
  ServiceRank best_rank;
  for (size_t index = update_candidates(); index < active_count_; ++index) {
    AccountQueue& queue = queues_[index];
    const ServiceRank rank = queue.account->get_rank();
    if (rank.precedes(best_rank) && !is_excluded(*queue.account, excluded) &&
        (rank.account_service <= service_limit || queue.lists[kWokenIndex].length != 0)) {
      best = &queue;
      best_rank = rank;
    }
  }
  return best;
}

[[gnu::flatten]] size_t RunQueue::push_node(RunQueueNode& node, Account& account,
                                            RunClass run_class) {
  const std::lock_guard guard(lock_);
  return append_list({&node, &node, 1}, account, static_cast<size_t>(run_class));
}

[[gnu::flatten]] RunQueueNode* RunQueue::pop_node(const Policy& policy) {
  if (get_size() == 0) return nullptr;
  const std::lock_guard guard(lock_);
  AccountQueue* queue = find_least_served(policy.service_limit, policy.excluded_shares);
  if (queue == nullptr) return nullptr;
  const bool is_limited = policy.service_limit != Duration::max() &&
                          queue->account->get_service().get_time() > policy.service_limit;
  auto class_index = static_cast<size_t>(policy.preferred_class);
  const bool is_start_deferred =
      policy.preferred_class == RunClass::kUnstarted &&
      queue->lists[kPreemptedIndex].length > policy.max_backlog_for_start;
  if (is_limited || is_start_deferred || queue->lists[class_index].length == 0) {
    class_index = 0;
    while (queue->lists[class_index].length == 0) ++class_index;
  }
  pop_count_.store(get_pop_count() + 1 + kPopsPerLockWait * SpinLock::take_wait_count(),
                   std::memory_order_relaxed);
  return remove_prefix(*queue, class_index, 1).head;
}

bool RunQueue::has_eligible_node(const Policy& policy) {
  const std::lock_guard guard(lock_);
  return find_least_served(policy.service_limit, policy.excluded_shares) != nullptr;
}

bool RunQueue::steal_from(RunQueue& victim, const ServiceRank& rank, Duration margin) {
  AccountQueue stolen;
  {
    const std::lock_guard guard(victim.lock_);
    AccountQueue* queue = victim.find_least_served(Duration::max(), {});
    if (queue == nullptr || !queue->account->get_rank().precedes(rank, margin)) return false;
    stolen = *queue;
    for (size_t index = 0; index < kRunClassCount; ++index) {
      const size_t count = std::min((stolen.lists[index].length + 1) / 2, kMaxStolenCount);
      if (count != 0) stolen.lists[index] = victim.remove_prefix(*queue, index, count);
    }
  }
  const std::lock_guard guard(lock_);
  for (size_t index = 0; index < kRunClassCount; ++index) {
    if (stolen.lists[index].length != 0) append_list(stolen.lists[index], *stolen.account, index);
  }
  return true;
}

size_t RunQueue::get_size_synchronized() {
  const std::lock_guard guard(lock_);
  return get_size();
}

bool RunQueue::has_account(const Account& account) {
  if (get_size() == 0) return false;
  const std::lock_guard guard(lock_);
  return std::ranges::count(std::span(queues_).first(active_count_), &account,
                            &AccountQueue::account) > 0;
}

size_t RunQueue::count_preempted_processes(const Account& account) {
  if (get_size() == 0) return 0;
  const std::lock_guard guard(lock_);
  const auto queues = std::span(queues_).first(active_count_);
  const auto queue = std::ranges::find(queues, &account, &AccountQueue::account);
  return queue != queues.end() ? queue->lists[kPreemptedIndex].length : 0;
}

Duration RunQueue::find_backlog_service() {
  Duration service = Duration::max();
  if (get_size() == 0) return service;
  const std::lock_guard guard(lock_);
  for (size_t index = update_candidates(); index < active_count_; ++index) {
    const AccountQueue& queue = queues_[index];
    const ServiceRank rank = queue.account->get_rank();
    if (rank.is_interactive && queue.length > queue.lists[kWokenIndex].length)
      service = std::min(service, rank.account_service);
  }
  return service;
}

ServiceRank RunQueue::get_first_rank(const Policy& policy) {
  const std::lock_guard guard(lock_);
  const AccountQueue* queue = find_least_served(Duration::max(), policy.excluded_shares);
  return queue != nullptr ? queue->account->get_rank() : ServiceRank();
}

}  // namespace alate
