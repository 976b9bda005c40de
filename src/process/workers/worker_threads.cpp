// A spare worker retires when the stalled call returns, and its thread ends after 5 idle seconds. A
// node may have one spare thread per worker, or up to 16 with one per 128 MiB of --max-memory. A
// worker that only waits for a core or for the node's lock gets no spare.

#include "process/workers/worker_threads.h"

#include "process/workers/worker.h"

namespace alate {

WorkerThreads::WorkerThreads(size_t slot_count)
    : published_workers_(slot_count * (1 + kMaxSpareCount)) {}

WorkerThreads::~WorkerThreads() = default;

void WorkerThreads::start_primary_worker(Runtime& runtime, WorkerSlot& slot) {
  const std::lock_guard guard(mutex_);
  add_worker(runtime, slot, slot.primary);
  start_thread(slot.primary);
}

void WorkerThreads::start_spare_worker(Runtime& runtime, WorkerSlot& slot) {
  const std::lock_guard guard(mutex_);
  WorkerStatus* last = &slot.primary;
  size_t spare_count = 0;
  for (; last->next_spare != nullptr; last = last->next_spare) ++spare_count;
  const bool has_memory = (spare_statuses_.size() + 1) * kBytesPerSpare <=
                          static_cast<size_t>(runtime.owners.get_budget()->max_bytes) / 8;
  if (slot.find_server() == nullptr && spare_count < (has_memory ? kMaxSpareCount : 1)) {
    auto status = std::make_unique<WorkerStatus>(true);
    add_worker(runtime, slot, *status);
    last->next_spare = spare_statuses_.emplace_back(std::move(status)).get();
  }
  WorkerStatus* server = slot.find_server();
  if (server != nullptr && server->state == WorkerStatus::State::kStopped) start_thread(*server);
}

void WorkerThreads::add_worker(Runtime& runtime, WorkerSlot& slot, WorkerStatus& status) {
  workers_.push_back(std::make_unique<Worker>(runtime, slot, status));
  threads_.resize(workers_.size());
  published_workers_[workers_.size() - 1] = workers_.back().get();
  published_count_ = workers_.size();
}

void WorkerThreads::start_thread(WorkerStatus& status) {
  size_t index = 0;
  while (&workers_[index]->get_status() != &status) ++index;
  std::thread& thread = threads_[index];
  if (thread.joinable()) thread.join();
  status.state = WorkerStatus::State::kRunning;
  try {
    thread = std::thread(&Worker::run_until_stopped, workers_[index].get());
  } catch (...) {
    status.state = WorkerStatus::State::kStopped;
    throw;
  }
  pthread_setname_np(thread.native_handle(), status.is_spare ? "alate-spare" : "alate-worker");
}

void WorkerThreads::join_threads() {
  std::unique_lock guard(mutex_);
  std::vector<std::thread> threads = std::exchange(threads_, {});
  guard.unlock();
  for (std::thread& thread : threads) {
    if (thread.joinable()) thread.join();  // A stall may end before its spare has been started.
  }
}

}  // namespace alate
