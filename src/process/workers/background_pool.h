#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

namespace alate {

/// Runs work that starts in a network handler, belongs to no process, and takes too long for the
/// thread that holds the node's lock. Threads start on demand, and end when idle. Thread-safe.
class BackgroundPool {
 public:
  static constexpr size_t kMaxThreadCount = 8;

  /// kBlocking work may wait for I/O indefinitely. So it runs outside a MutatorScope, and may use
  /// Values only under the NodeLock.
  enum class WorkKind : uint8_t { kComputing, kBlocking };

  /// See set_thread_boosted.
  explicit BackgroundPool(bool is_boosted = false) : is_boosted_(is_boosted) {}
  explicit BackgroundPool(WorkKind kind) : is_boosted_(false), kind_(kind) {}
  ~BackgroundPool() { stop_threads(); }

  /// Functions with the same `key` run one at a time, in order. They may use Values as a built-in
  /// procedure does, but have no worker.
  void submit_work(const void* key, std::function<void()> work);
  /// Starts a thread that never ends, so that work runs even if no further thread can start.
  void reserve_thread();
  /// Whether a function with `key` is waiting or running.
  bool has_work(const void* key);

  /// Finishes the functions that are running, and drops all others.
  void stop_threads();

 private:
  void start_thread(bool is_permanent);
  void run_thread(bool is_permanent);

  const bool is_boosted_;
  const WorkKind kind_ = WorkKind::kComputing;
  std::mutex mutex_;
  std::condition_variable work_added_;
  std::map<const void*, std::deque<std::function<void()>>> queues_;
  std::deque<const void*> ready_keys_;  // Those of `queues_` for which nothing is running.
  std::vector<std::thread> threads_;
  std::vector<std::thread::id> ended_thread_ids_;
  bool is_stopping_ = false;
};

}  // namespace alate
