#pragma once

#include <memory>
#include <thread>

#include "process/workers/worker_pool.h"

namespace alate {

class Worker;
struct Runtime;

/// Owns a node's workers, primary and spare, and their threads. Thread-safe.
class WorkerThreads {
 public:
  /// A client stalls at most two workers of a run queue, so this covers eight clients at once.
  static constexpr size_t kMaxSpareCount = 16;
  /// What a busy thread keeps that no payer is charged for: its nursery, the survivors that it is
  /// copying, and its malloc arena. Spares may take an eighth of --max-memory, but each run queue
  /// may have one.
  static constexpr size_t kBytesPerSpare = size_t{16} << 20;

  explicit WorkerThreads(size_t slot_count);
  ~WorkerThreads();

  /// The workers that have been started, in a fixed order. None is removed before destruction.
  std::span<Worker* const> get_workers() const {
    return {published_workers_.data(), published_count_.load(std::memory_order_acquire)};
  }

  // These throw if the OS refuses a thread, a timer or address space.
  void start_primary_worker(Runtime& runtime, WorkerSlot& slot);
  /// Gives `slot` a server with a thread, unless all the spares that it may have are stalled.
  void start_spare_worker(Runtime& runtime, WorkerSlot& slot);

  /// Call once the pool is stopping, and nothing starts a worker any more.
  void join_threads();

 private:
  void add_worker(Runtime& runtime, WorkerSlot& slot, WorkerStatus& status);
  void start_thread(WorkerStatus& status);

  std::vector<Worker*> published_workers_;  // Has its final size from the start.
  std::atomic<size_t> published_count_ = 0;

  std::mutex mutex_;  // Guards the members below.
  std::vector<std::unique_ptr<WorkerStatus>> spare_statuses_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<std::thread> threads_;  // Parallel to `workers_`.
};

}  // namespace alate
