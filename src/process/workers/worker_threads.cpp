#include "process/workers/worker_threads.h"

#include "process/workers/worker.h"

namespace alate {

WorkerThreads::WorkerThreads(size_t slot_count)
    : published_workers_(slot_count * (1 + kMaxSpareCount)) {}

WorkerThreads::~WorkerThreads() = default;

void WorkerThreads::start_primary_worker(Runtime& runtime, WorkerSlot& slot) {
  const std::lock_guard guard(mutex_);
  start_worker(runtime, slot, slot.primary);
}

void WorkerThreads::start_spare_worker(Runtime& runtime, WorkerSlot& slot) {
  const std::lock_guard guard(mutex_);
  WorkerStatus* last = &slot.primary;
  size_t spare_count = 0;
  for (; last->next_spare != nullptr; last = last->next_spare) ++spare_count;
  if (spare_count == kMaxSpareCount) return;
  auto status = std::make_unique<WorkerStatus>(true);
  start_worker(runtime, slot, *status);
  last->next_spare = spare_statuses_.emplace_back(std::move(status)).get();
}

void WorkerThreads::start_worker(Runtime& runtime, WorkerSlot& slot, WorkerStatus& status) {
  auto worker = std::make_unique<Worker>(runtime, slot, status);
  std::thread& thread = threads_.emplace_back([this, worker = worker.get()] {
    // The node collector must know of the worker before it touches a value.
    { const std::lock_guard guard(mutex_); }
    worker->run_until_stopped();
  });
  pthread_setname_np(thread.native_handle(), status.is_spare ? "alate-spare" : "alate-worker");
  published_workers_[workers_.size()] = worker.get();
  workers_.push_back(std::move(worker));
  published_count_ = workers_.size();
}

void WorkerThreads::join_threads() {
  std::unique_lock guard(mutex_);
  std::vector<std::thread> threads = std::exchange(threads_, {});
  guard.unlock();
  for (std::thread& thread : threads) thread.join();
}

}  // namespace alate
