// The pool's 8 threads run, in order for each object, another node's operations on a port or on a
// cell with over 32 KB of content or operands. They also kill the processes of a task or evaluation
// that has over 5,000. A message, spawn or migrated process of over 32 KB is decoded by the
// receiving process instead.

#include "process/workers/background_pool.h"

#include <algorithm>
#include <optional>
#include <system_error>
#include <utility>

#include "base/log.h"
#include "base/resource_usage.h"
#include "base/system_allocator.h"
#include "process/workers/thread_priority.h"
#include "value/call_limits.h"
#include "value/mutator_scope.h"
#include "value/shared_space.h"

namespace alate {
namespace {

/// Bounds the duration of one function.
class BackgroundLimits final : public CallLimits {
 public:
  BackgroundLimits() { is_call_overdue = true; }

 private:
  void check_overdue_call() override {
    if (Clock::now() < next_check_) return;
    next_check_ += kCheckInterval;
    if (!start_cpu_time_) start_cpu_time_ = get_thread_cpu_time();
    check_call_duration(get_thread_cpu_time() - *start_cpu_time_,
                        get_shared_space_usage().live_bytes);
  }
  size_t get_temporary_limit() override { return SIZE_MAX; }

  static constexpr std::chrono::milliseconds kCheckInterval{100};

  Instant next_check_ = Clock::now() + kCheckInterval;
  std::optional<Duration> start_cpu_time_;
  const Scope scope_{this};
};

}  // namespace

void BackgroundPool::submit_work(const void* key, std::function<void()> work) {
  const std::lock_guard guard(mutex_);
  if (is_stopping_) return;
  const auto [queue, is_new] = queues_.try_emplace(key);
  queue->second.push_back(std::move(work));
  if (is_new) ready_keys_.push_back(key);
  work_added_.notify_one();
  for (const std::thread::id id : std::exchange(ended_thread_ids_, {})) {
    const auto thread = std::ranges::find(threads_, id, &std::thread::get_id);
    thread->join();
    threads_.erase(thread);
  }
  if (threads_.size() >= std::min(queues_.size(), kMaxThreadCount)) return;
  try {
    start_thread(false);
  } catch (const std::system_error& error) {
    // The next submission tries again.
    log_warning("background_thread_unavailable", {{"reason", error.what()}});
  }
}

void BackgroundPool::reserve_thread() {
  const std::lock_guard guard(mutex_);
  start_thread(true);
}

void BackgroundPool::start_thread(bool is_permanent) {
  const pthread_t thread =
      threads_.emplace_back([=, this] { run_thread(is_permanent); }).native_handle();
  pthread_setname_np(thread, "alate-offload");
  undo_inherited_idle_class(thread);
}

bool BackgroundPool::has_work(const void* key) {
  const std::lock_guard guard(mutex_);
  return queues_.contains(key);
}

void BackgroundPool::run_thread(bool is_permanent) {
  constexpr std::chrono::seconds kIdleTimeout{5};
  if (is_boosted_) set_thread_boosted(true);
  const auto has_event = [this] { return is_stopping_ || !ready_keys_.empty(); };
  for (std::unique_lock guard(mutex_);;) {
    if (!work_added_.wait_for(guard, kIdleTimeout, has_event)) {
      guard.unlock();
      flush_thread_cache();
      guard.lock();
      if (!has_event() && is_permanent) continue;
      if (!has_event()) return ended_thread_ids_.push_back(std::this_thread::get_id());
    }
    if (is_stopping_) return;
    const auto queue = queues_.find(ready_keys_.front());
    ready_keys_.pop_front();
    std::function<void()> work = std::move(queue->second.front());
    queue->second.pop_front();
    guard.unlock();
    {
      std::optional<MutatorScope> mutator;
      if (kind_ == WorkKind::kComputing) mutator.emplace();
      BackgroundLimits limits;
      std::exchange(work, nullptr)();
    }
    guard.lock();
    if (queue->second.empty()) {
      queues_.erase(queue);
    } else {
      ready_keys_.push_back(queue->first);
    }
  }
}

void BackgroundPool::stop_threads() {
  std::unique_lock guard(mutex_);
  is_stopping_ = true;
  std::vector<std::thread> threads = std::exchange(threads_, {});
  guard.unlock();
  work_added_.notify_all();
  for (std::thread& thread : threads) thread.join();
  guard.lock();
  const auto dropped_queues = std::exchange(queues_, {});
  guard.unlock();
}

}  // namespace alate
