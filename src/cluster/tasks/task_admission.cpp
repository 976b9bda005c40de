#include "cluster/tasks/task_admission.h"

#include <algorithm>
#include <mutex>
#include <utility>

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryInterval = 20ms;
/// If no attempt of a level ends in this time, it may use all of the account's memory.
constexpr Seconds kIdleMemoryTimeout = 10s;
/// The same on a node whose workers are all busy, where the attempts are probably computing.
constexpr Seconds kBusyMemoryTimeout = 10min;
/// A level may take half of what was free, so up to this pressure none is short of memory.
constexpr double kMaxSafePressure = 0.5;
/// If no attempt of a saturated map ends in this time, they may be polling for the queued ones, so
/// all start. A job waits longer, since its checkpoints need tasks that finish.
constexpr Duration kMapStallTimeout = 3s;
constexpr Duration kJobMapStallTimeout = 20s;

}  // namespace

template <typename Key, typename State>
std::shared_ptr<State> TaskAdmission::WeakTable<Key, State>::obtain_state(
    const Key& key, const auto&... arguments) {
  if (states_.size() > prune_threshold_) {
    std::erase_if(states_, [](const auto& entry) { return entry.second.expired(); });
    prune_threshold_ = 2 * states_.size() + 16;
  }
  std::weak_ptr<State>& entry = states_[key];
  std::shared_ptr<State> state = entry.lock();
  if (!state) entry = state = std::make_shared<State>(arguments...);
  return state;
}

TaskAdmission::TaskAdmission(Endpoint& endpoint, TaskHost& host, size_t thread_count,
                             Callbacks callbacks)
    : endpoint_(endpoint),
      host_(host),
      callbacks_(std::move(callbacks)),
      thread_count_(static_cast<int64_t>(thread_count)),
      credit_count_(2 * thread_count) {}

void TaskAdmission::add_range(const RunningRangePtr& range) {
  const TaskLevel key = range->header.batch->account->get_level();
  request_start(key.account);
  const std::lock_guard guard(mutex_);
  range->level = levels_.obtain_state(key, key);
  if (const AttemptBatch& batch = *range->header.batch; batch.ends_with_caller)
    range->map = maps_.obtain_state(batch.group);
  Account& account = accounts_[key.account];
  account.queues[key.depth].ranges.push_back(range);
  update_queues(account);
}

void TaskAdmission::set_unplaced_time(const TaskLevel& level, Instant time) {
  request_start(level.account);
  const std::lock_guard guard(mutex_);
  Account& account = accounts_[level.account];
  account.queues[level.depth].unplaced_time = time;
  update_queues(account);
}

void TaskAdmission::request_start(uint64_t account_key) {
  pending_accounts_.insert(account_key);
  endpoint_.request_flush(ServiceId::kTaskExecutor);
}

void TaskAdmission::start_attempts() {
  for (const uint64_t key : std::exchange(pending_accounts_, {})) use_credits(key, false);
}

void TaskAdmission::pass_credit(const RunningRangePtr& range, Instant now) {
  const double pressure = range->header.batch->account->get_memory_pressure();
  if (range->map) ++range->map->running_count;
  if (!range->level->is_preceded && pressure <= kMaxSafePressure && !is_map_saturated(*range)) {
    RunningRange::Slot* slot = range->take_slot();
    if (slot != nullptr && start_attempt(range, *slot, pressure, now)) return;
  }
  use_credits(range->level->key.account, true);
}

bool TaskAdmission::has_queued_attempts(uint64_t account_key) {
  const std::lock_guard guard(mutex_);
  const auto entry = accounts_.find(account_key);
  return entry != accounts_.end() &&
         std::ranges::any_of(entry->second.queues, [](const auto& queue) {
           return !queue.second.ranges.empty() && !queue.second.ranges.back()->is_exhausted();
         });
}

bool TaskAdmission::is_map_saturated(const RunningRange& range) const {
  const AdmittedMap* map = range.map.get();
  return map != nullptr && map->running_count > thread_count_ && !range.is_exhausted() &&
         (!map->is_stalled || map->has_new_exit) &&
         range.header.batch->account->has_computing_backlog();
}

bool TaskAdmission::must_wait_for_map(const RunningRange& range) {
  if (!is_map_saturated(range)) return false;
  AdmittedMap& map = *range.map;
  const Instant now = host_.read_clock();
  if (map.has_new_exit.exchange(false)) map.exit_time = now;
  const bool is_job = range.header.batch->account->is_job();
  map.is_stalled = now - map.exit_time >= (is_job ? kJobMapStallTimeout : kMapStallTimeout);
  map.is_waiting = !map.is_stalled;
  return !map.is_stalled;
}

bool TaskAdmission::promote_startable_range(Queue& queue) {
  // Such a range may fill its window, in which the other maps of an interactive session would wait.
  const auto may_block_client = [](const RunningRangePtr& range) {
    return range->header.needs_start_report && !range->header.batch->account->is_job();
  };
  if (may_block_client(queue.ranges.back())) return true;
  const AdmittedMap* waiting_map = nullptr;
  for (auto range = queue.ranges.begin(); range != queue.ranges.end(); ++range) {
    const AdmittedMap* map = (*range)->map.get();
    if (map != nullptr && (map == waiting_map || must_wait_for_map(**range))) {
      waiting_map = map;
      continue;
    }
    queue.ranges.splice(queue.ranges.begin(), queue.ranges, range);
    return true;
  }
  return false;
}

void TaskAdmission::record_exit(const RunningRange& range, Duration run_time) {
  AdmissionLevel& level = *range.level;
  --level.running_count;
  if (AdmittedMap* map = range.map.get()) {
    --map->running_count;
    if (!map->has_new_exit) map->has_new_exit = true;
    if (map->is_waiting && map->is_waiting.exchange(false)) use_credits(level.key.account, false);
  }
  if (!level.is_short_of_memory) return;
  // A brief attempt is not one of those whose memory the queue is waiting for.
  if (run_time >= kRetryInterval) level.memory_wait_time = Instant::max();
  // Later, because the process still has its memory.
  host_.post_callback([this, key = level.key.account] { request_start(key); });
}

void TaskAdmission::use_credits(uint64_t account_key, bool returns_credit) {
  for (;;) {
    std::unique_lock guard(mutex_);
    const auto entry = accounts_.find(account_key);
    if (entry == accounts_.end()) return;
    Account& account = entry->second;
    account.used_credit_count -= size_t{returns_credit};
    if (account.used_credit_count == credit_count_) return;
    bool is_retry_needed = false;
    const auto [range, slot] = select_attempt(account, is_retry_needed);
    if (slot == nullptr) {
      if (is_retry_needed) schedule_retry(account_key);
      if (account.queues.empty() && account.used_credit_count == 0) accounts_.erase(entry);
      return;
    }
    const bool has_more_work =
        ++account.used_credit_count < credit_count_ && !account.queues.empty();
    guard.unlock();
    returns_credit = !start_attempt(
        range, *slot, range->header.batch->account->get_memory_pressure(), host_.read_clock());
    if (!returns_credit && !has_more_work) return;
  }
}

bool TaskAdmission::start_attempt(const RunningRangePtr& range, RunningRange::Slot& slot,
                                  double pressure, Instant now) {
  AdmissionLevel& level = *range->level;
  if (level.running_count++ == 0 || pressure < level.initial_pressure)
    level.initial_pressure = pressure;
  if (level.is_short_of_memory && pressure <= kMaxSafePressure) {
    level.is_short_of_memory = false;
    level.memory_wait_time = Instant::max();
  }
  slot.start_time = now;
  if (callbacks_.start_attempt(range, slot)) return true;
  --level.running_count;
  return false;
}

// Selects the shallowest depth that the invariants allow, which is usually the deepest.
TaskAdmission::Selection TaskAdmission::select_attempt(Account& account, bool& is_retry_needed) {
  for (update_queues(account);; update_queues(account)) {
    Queue* selected_queue = nullptr;
    Instant deeper_time = Instant::max();
    for (auto& [depth, queue] : account.queues) {
      if (!queue.ranges.empty()) {
        is_retry_needed = true;
        // Its attempts wait for their own map, which is no reason for shallower ones to wait.
        if (!promote_startable_range(queue)) continue;
        const RunningRange& oldest = *queue.ranges.front();
        if (deeper_time != Instant::max() && !queue.blocked_since)
          queue.blocked_since = host_.read_clock();
        if (deeper_time > queue.blocked_since && !is_short_of_memory(oldest))
          selected_queue = &queue;
        deeper_time = std::min(deeper_time, oldest.arrival_time);
      }
      deeper_time = std::min(deeper_time, queue.unplaced_time);
    }
    if (selected_queue == nullptr) return {};
    is_retry_needed = false;
    selected_queue->blocked_since.reset();
    Selection selection{selected_queue->ranges.front()};
    selection.slot = selection.range->take_slot();
    if (selection.slot == nullptr) continue;
    if (selection.range->is_exhausted()) update_queues(account);
    return selection;
  }
}

void TaskAdmission::update_queues(Account& account) {
  for (auto entry = account.queues.begin(); entry != account.queues.end();) {
    std::list<RunningRangePtr>& ranges = entry->second.ranges;
    for (; !ranges.empty() && ranges.front()->is_exhausted(); ranges.pop_front()) {
      const RunningRangePtr& range = ranges.front();
      range->header.batch->account->release_queue_memory();
      if (range->header.needs_start_report)
        host_.post_callback([this, range] { callbacks_.report_start(range->ids); });
    }
    if (!ranges.empty()) ranges.front()->level->is_preceded = entry != account.queues.begin();
    const bool is_unused = ranges.empty() && entry->second.unplaced_time == Instant::max();
    entry = is_unused ? account.queues.erase(entry) : std::next(entry);
  }
}

// A level may take half of the memory that its account had left. While none of its attempts ends,
// they may be waiting for queued ones, so the limit rises until the host refuses an attempt.
bool TaskAdmission::is_short_of_memory(const RunningRange& range) {
  AdmissionLevel& level = *range.level;
  const size_t running_count = level.running_count;
  if (running_count == 0) level.memory_wait_time = Instant::max();
  if (running_count < credit_count_) return false;
  const double pressure = range.header.batch->account->get_memory_pressure();
  const double initial = level.initial_pressure = std::min(pressure, level.initial_pressure.load());
  const double half_room = (1 - initial) / 2;
  level.is_short_of_memory = pressure - initial > half_room;
  if (!level.is_short_of_memory) {
    level.memory_wait_time = Instant::max();
    return false;
  }
  const Instant now = host_.read_clock();
  const Instant wait_time = level.memory_wait_time = std::min(level.memory_wait_time.load(), now);
  const double elapsed_fraction =
      (now - wait_time) / (host_.get_load() == kFullLoad ? kBusyMemoryTimeout : kIdleMemoryTimeout);
  return elapsed_fraction < 1 && pressure - initial > half_room * (1 + elapsed_fraction);
}

void TaskAdmission::schedule_retry(uint64_t account_key) {
  const bool is_scheduled = !retried_accounts_.empty();
  retried_accounts_.insert(account_key);
  if (is_scheduled) return;
  const auto retry = [this] {
    const std::lock_guard guard(mutex_);
    for (const uint64_t key : std::exchange(retried_accounts_, {})) request_start(key);
  };
  host_.post_callback([this, retry] { endpoint_.start_timer(kRetryInterval, retry); });
}

}  // namespace alate
