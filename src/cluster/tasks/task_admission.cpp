#include "cluster/tasks/task_admission.h"

#include <algorithm>
#include <utility>

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryInterval = 20ms;
/// If no attempt of a level ends in this time, it may use all of the account's memory.
constexpr Seconds kIdleMemoryTimeout = 10s;
/// The same on a node whose workers are all busy, where the attempts are probably computing.
constexpr Seconds kBusyMemoryTimeout = 10min;

}  // namespace

struct TaskAdmission::Attempt {
  const AttemptId id;
  const TaskLevel level;
  AttemptRequest request;  // Until the start.
  bool is_permitted = false;
  bool is_killed = false;
  bool has_handle = true;
  std::unique_ptr<AttemptProcesses> processes;  // From the start.
  Instant start_time;
};

class TaskAdmission::AttemptHandle final : public AttemptProcesses {
 public:
  AttemptHandle(TaskAdmission& admission, std::shared_ptr<Attempt> attempt)
      : admission_(admission), attempt_(std::move(attempt)) {}
  ~AttemptHandle() override {
    attempt_->has_handle = false;
    if (attempt_->processes) admission_.release_attempt(*attempt_);
  }

  void permit_effects() override {
    attempt_->is_permitted = true;
    if (attempt_->processes) attempt_->processes->permit_effects();
  }
  void kill_processes() override {
    attempt_->is_killed = true;
    attempt_->request = {};
    if (attempt_->processes) attempt_->processes->kill_processes();
  }

 private:
  TaskAdmission& admission_;
  std::shared_ptr<Attempt> attempt_;
};

std::unique_ptr<AttemptProcesses> TaskAdmission::add_attempt(AttemptRequest request,
                                                             bool is_permitted) {
  const TaskLevel level = request.batch->account->get_level();
  auto& batches = accounts_[level.account].queues[level.depth].batches;
  if (batches.empty() || batches.back().batch != request.batch) {
    batches.push_back({request.batch, endpoint_.get_now()});
    accounts_[level.account].service = request.batch->account->get_service();
    pending_accounts_.insert(level.account);
    endpoint_.request_flush(ServiceId::kTaskExecutor);
  }
  auto attempt =
      std::make_shared<Attempt>(Attempt{request.id, level, std::move(request), is_permitted});
  batches.back().attempts.push_back(attempt);
  return std::make_unique<AttemptHandle>(*this, std::move(attempt));
}

void TaskAdmission::start_attempts() {
  for (const uint64_t key : std::exchange(pending_accounts_, {})) start_account_attempts(key);
}

void TaskAdmission::report_running(const TaskLevel& level, const AttemptId& id) {
  std::erase(accounts_[level.account].starting_attempts, id);
  start_account_attempts(level.account);
}

bool TaskAdmission::has_interactive_backlog() const {
  return std::ranges::any_of(accounts_, [](const auto& entry) {
    return !entry.second.starting_attempts.empty() && entry.second.service->is_interactive();
  });
}

void TaskAdmission::start_account_attempts(uint64_t account_key) {
  Account& account = accounts_[account_key];
  while (!account.queues.empty() && account.starting_attempts.size() < max_starting_count_) {
    const std::optional<uint32_t> depth = select_depth(account);
    if (!depth) {
      pending_accounts_.insert(account_key);
      return schedule_retry();
    }
    start_next_attempt(account, *depth);
  }
  if (account.queues.empty() && account.starting_attempts.empty()) accounts_.erase(account_key);
}

// Returns the shallowest depth that invariants 2 and 3 allow, which is usually the deepest.
std::optional<uint32_t> TaskAdmission::select_depth(Account& account) {
  std::optional<uint32_t> selected_depth;
  Instant oldest_arrival = Instant::max();
  for (auto& [depth, queue] : account.queues) {
    const QueuedBatch& oldest = queue.batches.front();
    const TaskLevel deeper_level{oldest.batch->account->get_level().account, depth + 1};
    const Instant deeper_time =
        std::min(oldest_arrival, relay_.get_pacer().get_oldest_wait_time(deeper_level));
    if (deeper_time != Instant::max() && !queue.blocked_since) {
      queue.blocked_since = endpoint_.get_now();
    }
    if (deeper_time > queue.blocked_since && !is_short_of_memory(*oldest.batch)) {
      selected_depth = depth;
    }
    oldest_arrival = std::min(oldest_arrival, oldest.arrival_time);
  }
  return selected_depth;
}

// A level may take half of the memory that its account had left. While none of its attempts ends,
// they may be waiting for queued ones, so the limit rises until the host refuses an attempt.
bool TaskAdmission::is_short_of_memory(const AttemptBatch& batch) {
  const auto entry = running_attempts_.find(batch.account->get_level());
  if (entry == running_attempts_.end() || entry->second.count < min_running_count_) return false;
  RunningAttempts& running = entry->second;
  const double pressure = batch.account->get_memory_pressure();
  const double initial = std::min(pressure, running.initial_pressure.value_or(pressure));
  running.initial_pressure = initial;
  const double half_room = (1 - initial) / 2;
  if (pressure - initial <= half_room) {
    running.blocked_since.reset();
    return false;
  }
  if (!running.blocked_since) running.blocked_since = endpoint_.get_now();
  const double elapsed_fraction =
      (endpoint_.get_now() - *running.blocked_since) /
      (host_.get_load() == kFullLoad ? kBusyMemoryTimeout : kIdleMemoryTimeout);
  return elapsed_fraction < 1 && pressure - initial > half_room * (1 + elapsed_fraction);
}

void TaskAdmission::start_next_attempt(Account& account, uint32_t depth) {
  Queue& queue = account.queues.at(depth);
  queue.blocked_since.reset();
  QueuedBatch& batch = queue.batches.front();
  const std::shared_ptr<Attempt> attempt = std::move(batch.attempts[batch.next_index]);
  if (++batch.next_index == batch.attempts.size()) {
    batch.batch->account->release_queue_memory();
    queue.batches.pop_front();
    if (queue.batches.empty()) account.queues.erase(depth);
  }
  if (attempt->is_killed) return;
  attempt->start_time = endpoint_.get_now();
  attempt->processes = host_.start_attempt(std::move(attempt->request), attempt->is_permitted);
  if (!attempt->has_handle) return;
  account.starting_attempts.push_back(attempt->id);
  ++running_attempts_[attempt->level].count;
  relay_.report_start(attempt->id);
}

void TaskAdmission::release_attempt(const Attempt& attempt) {
  auto& starting_attempts = accounts_[attempt.level.account].starting_attempts;
  const bool has_run = std::erase(starting_attempts, attempt.id) == 0;
  const auto running = running_attempts_.find(attempt.level);
  // A brief attempt is not one of those whose memory the queue is waiting for.
  if (has_run && endpoint_.get_now() - attempt.start_time >= kRetryInterval) {
    running->second.blocked_since.reset();
  }
  if (--running->second.count == 0) running_attempts_.erase(running);
  if (starting_attempts.size() == max_starting_count_) return;
  pending_accounts_.insert(attempt.level.account);
  endpoint_.request_flush(ServiceId::kTaskExecutor);
}

void TaskAdmission::schedule_retry() {
  if (std::exchange(is_retry_scheduled_, true)) return;
  endpoint_.start_timer(kRetryInterval, [this] {
    is_retry_scheduled_ = false;
    start_attempts();
  });
}

}  // namespace alate
