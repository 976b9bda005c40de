// A node learns of an account's service on other servers from its tasks and their results. Work
// that starts no task and ends with nothing left to run is refunded, for up to half of a worker's
// time.
//
// Within an account, processes that a message or timer has woken get half of the 1 ms time slices,
// computing processes (those preempted twice in a row) a quarter, and tasks that have not started a
// quarter. Unused shares go to the others, in that order. While a killed process waits behind many
// processes of its account, they get minimal time slices.
//
// For 0.5 s after a node gets tasks of an account that is not batch work, batch work leaves two of
// its workers free: an eighth of over 16 workers, and never more than half.

#include "process/workers/process_selector.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeSlice = 1ms;
constexpr size_t kLongQueueSize = 256;
constexpr RunClass kClassRotation[] = {RunClass::kWoken, RunClass::kPreempted, RunClass::kWoken,
                                       RunClass::kUnstarted};

/// An account with less service, such as a feed, takes no core token from another.
constexpr Duration kFeedService = 2ms;
/// An account with less service runs even without a core token.
constexpr Duration kMaxServiceWithoutToken = 20ms;
/// An account with more runs in the OS's idle class.
constexpr Duration kIdleClassService = 40ms;
/// An account waits for its own stall for this long, so that ordinary collections do not give it
/// more threads than `--threads`.
constexpr Duration kOwnStallTimeout = 10ms;

}  // namespace

void ProcessSelector::advance_slice(Instant now) {
  has_slice_ended_ = now >= slice_end_;
  if (has_slice_ended_) {
    slice_end_ = now + kTimeSlice;
    ++slice_count_;
    policy_.max_backlog_for_start = SIZE_MAX;
  }
  policy_.preferred_class = kClassRotation[slice_count_ % std::size(kClassRotation)];
}

ServiceRank ProcessSelector::get_first_rank(const Account* running) {
  const ServiceRank queued_rank = slot_.queue.get_first_rank(policy_);
  const ServiceRank running_rank = running != nullptr ? running->get_rank() : ServiceRank();
  return queued_rank.precedes(running_rank) ? queued_rank : running_rank;
}

void ProcessSelector::rebalance_work(const Account* running, Instant now) {
  ServiceRank rank = get_first_rank(running);
  if (!rank.has_account()) return;
  // Accounts with similar service take turns, which is no reason to move processes.
  if (!status_.is_spare && pool_.steal_work(slot_, rank, rank.account_service / 8 + kTimeSlice)) {
    rank = get_first_rank(running);
  }

  const Duration service = rank.account_service;
  const bool is_long_work = service > kFeedService;
  const bool has_token = core_lease_.acquire_token(service, now, is_long_work);
  if (pool_.get_slots().size() > 1) {
    const bool may_run = (has_token || rank.is_interactive) && admit_account(rank, now);
    set_boosted(rank.is_interactive || !may_run);
    policy_.service_limit = may_run ? Duration::max() : kMaxInteractiveLocalService;
    return;
  }
  // A worker that is moved or starved could hold a lock, so these are only for a node's sole one.
  if (is_long_work) core_lease_.move_to_unshared_cpu(now);
  // Linux wakes threads on a CPU in the idle class even if another is free, which delays them.
  priority_.set_idle_class(
      core_lease_.is_machine_busy() && has_token && service > kIdleClassService, now);
  policy_.service_limit = has_token ? Duration::max() : kMaxServiceWithoutToken;
}

bool ProcessSelector::admit_account(const ServiceRank& rank, Instant now) {
  if (status_.is_spare) return true;
  BatchLimiter& limiter = pool_.get_batch_limiter();
  if (rank.is_interactive) limiter.release_worker(get_slot_index());
  return rank.is_interactive || limiter.admit_worker(get_slot_index(), rank.account, now);
}

bool ProcessSelector::is_preemption_due(const Account& running) {
  const ServiceRank rank = running.get_rank();
  if (rank.account_service > policy_.service_limit) return true;
  if (slot_.queue.get_size() == 0) return false;
  const ServiceRank queued_rank = slot_.queue.get_first_rank(policy_);
  return has_slice_ended_ ? !rank.precedes(queued_rank, kTimeSlice)
                          : queued_rank.precedes(rank, kTimeSlice);
}

// A queued process cannot be moved forward, so those ahead of it get the shortest slices instead.
bool ProcessSelector::is_interrupt_delayed(Account& running) const {
  if (slot_.queue.get_size() < kLongQueueSize) return false;
  const Process* process = running.interrupted_process.load(std::memory_order_acquire);
  if (process == nullptr) return false;
  if (process->has_interrupt.load(std::memory_order_relaxed)) return true;
  running.interrupted_process.compare_exchange_strong(process, nullptr);
  return false;
}

void ProcessSelector::begin_idle_period(Instant now) {
  core_lease_.release_token();
  if (!status_.is_spare) pool_.get_batch_limiter().release_worker(get_slot_index());
  priority_.set_idle_class(false, now);
  set_boosted(true);
}

// Of the nodes that share a machine's cores, only the executor has several workers.
void ProcessSelector::set_boosted(bool is_boosted) {
  priority_.set_boosted(is_boosted && core_lease_.has_tokens() && pool_.get_slots().size() > 1);
}

void ProcessSelector::end_idle_period(Instant now) { slice_end_ = now + kTimeSlice; }

bool ProcessSelector::acquire_queued_work(Instant now) {
  if (status_.is_spare && !get_first_rank(nullptr).has_account()) {
    pool_.offer_surplus(slot_);
    return false;
  }
  const auto has_eligible_process = [&] {
    return policy_.service_limit == Duration::max() || slot_.queue.has_eligible_node(policy_);
  };
  if (has_eligible_process()) return true;
  rebalance_work(nullptr, now);
  return has_eligible_process();
}

// By share and not by account, because each of one user's jobs has an account.
void ProcessSelector::update_excluded_shares(Instant now) {
  if (!status_.is_spare) return;
  policy_.excluded_shares.clear();
  for (const WorkerStatus* status = &slot_.primary; status != &status_;
       status = status->next_spare) {
    const MemoryShare* share = status->share.load(std::memory_order_relaxed);
    bool is_excluded = now - status->get_last_service() < kOwnStallTimeout;
    for (const WorkerStatus* other = &slot_.primary; other != status; other = other->next_spare)
      is_excluded |= other->share.load(std::memory_order_relaxed) == share;
    if (is_excluded) policy_.excluded_shares.push_back(share);
  }
}

}  // namespace alate
