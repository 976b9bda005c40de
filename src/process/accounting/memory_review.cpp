// If the client that made a shared object exits, or the object came from another server, the first
// payer that is found to hold it pays. When such objects might exceed the share, the payer's
// processes pause for one cycle of the node collector.

#include "process/accounting/memory_review.h"

#include "process/accounting/memory_quota.h"

namespace alate {
namespace {

/// The pressure that a share is assumed to return to once its largest processes have been stopped.
constexpr double kRecoveredPressure = 0.5;
constexpr std::chrono::seconds kStopMemoryDuration{5};
constexpr size_t kMinCollectedHeapBytes = 16 << 10;
constexpr std::chrono::seconds kMinHeapCollectionInterval{1};

void record_heap_collection(MemoryShare& share, Instant start_time) {
  const Instant now = Clock::now();
  share.next_heap_collection = now + kMinHeapCollectionInterval + 10 * (now - start_time);
  share.bytes_after_heap_collection = share.get_used_bytes();
}

void stop_largest_processes(Runtime& runtime, MemoryShare& share) {
  share.last_stop_time = Clock::now();
  const bool is_far_over = share.get_pressure() > kHardPressure;
  const std::string message = describe_memory_use(share);
  for (const Value pid : select_largest_processes(runtime, share)) {
    const LockedProcess process = runtime.processes.find_process(pid);
    if (!process) continue;
    // A root gets one error beyond kHardPressure, since a single allocation can take it there.
    if (std::exchange(process->get_extension().was_far_over_limit, is_far_over) && is_far_over) {
      request_memory_exit(runtime, *process);
    } else {
      stop_process(runtime, *process, message);
    }
  }
  // What those processes retained is now probably garbage, and must not make a `spawn` fail.
  const auto retained_bytes = static_cast<int64_t>(share.get_retained_bytes());
  const int64_t released_bytes = std::clamp<int64_t>(
      share.get_used_bytes() - kRecoveredPressure * share.get_limit(), 0, retained_bytes);
  share.add_unverified_bytes(released_bytes);
  share.set_retained_bytes(retained_bytes - released_bytes);
}

void resume_processes(Runtime& runtime, MemoryShare& share) {
  std::unique_lock guard(share.mutex);
  share.is_under_review = false;
  const std::vector<Value> pids = std::exchange(share.suspended_pids, {});
  guard.unlock();
  for (const Value pid : pids) runtime.wake_process(pid);
}

void collect_heaps(const std::vector<Value>& pids, const std::function<void()>& on_done) {
  if (pids.empty()) return on_done();
  const auto state =
      std::make_shared<std::pair<std::atomic<size_t>, std::function<void()>>>(pids.size(), on_done);
  for (const Value pid : pids) {
    get_scheduler().run_on_process(pid, [state](Machine* machine) {
      if (machine != nullptr) {
        machine->collect(CollectionKind::kMajor);
        Worker::get_current().update_memory_charge();
        Worker::get_current().get_meter().flush_memory();
      }
      if (--state->first == 0) state->second();
    });
  }
}

size_t get_significant_bytes(const MemoryShare& share) { return share.get_limit() / 16; }

bool is_heap_collection_due(const MemoryShare& share) {
  return Clock::now() >= share.next_heap_collection.load() ||
         share.get_used_bytes() >= share.bytes_after_heap_collection + get_significant_bytes(share);
}

/// The processes whose heaps try_start_heap_collection would collect, or none.
std::vector<Value> select_uncollected_heaps(Runtime& runtime, MemoryShare& share,
                                            Value running_pid) {
  if (!is_heap_collection_due(share)) return {};
  std::vector<Value> pids;
  size_t total_bytes = 0;
  for (const auto& [byte_count, pid] : list_process_sizes(runtime, share)) {
    if (byte_count < kMinCollectedHeapBytes || pid == running_pid) continue;
    pids.push_back(pid);
    total_bytes += byte_count;
  }
  if (total_bytes >= get_significant_bytes(share)) return pids;
  record_heap_collection(share, Clock::now());
  return {};
}

void finish_review(Runtime& runtime, MemoryShare& share) {
  if (share.get_pressure() <= kTargetPressure) return resume_processes(runtime, share);
  const auto stop_and_resume = [&runtime, reviewed = share.shared_from_this()] {
    if (reviewed->get_pressure() > kTargetPressure) stop_largest_processes(runtime, *reviewed);
    resume_processes(runtime, *reviewed);
  };
  collect_heaps(select_uncollected_heaps(runtime, share, kFalse), stop_and_resume);
}

}  // namespace

bool try_start_heap_collection(Runtime& runtime, MemoryShare& share, Value running_pid,
                               std::function<void()> on_done) {
  if (share.is_under_review) return true;
  const Instant start_time = Clock::now();
  // The last census also counted what has been dropped since, and what only garbage referred to.
  const bool needs_census = runtime.request_census && is_heap_collection_due(share) &&
                            share.get_retained_bytes() > share.get_limit() / 8;
  std::vector<Value> pids = select_uncollected_heaps(runtime, share, running_pid);
  if (needs_census) pids.push_back(running_pid);
  if (pids.empty()) return false;
  if (share.is_under_review.exchange(true)) return true;
  const auto finish_collection = [&runtime, start_time, collected = share.shared_from_this(),
                                  on_done = std::move(on_done)] {
    record_heap_collection(*collected, start_time);
    on_done();
    resume_processes(runtime, *collected);
  };
  collect_heaps(pids, [&runtime, needs_census, finish_collection] {
    needs_census ? runtime.request_census(finish_collection) : finish_collection();
  });
  return true;
}

void charge_shared_allocation(Runtime& runtime, MemoryShare& share, Value pid, size_t byte_count) {
  {
    const std::lock_guard guard(share.mutex);
    share.recent_bytes_by_pid[pid.get_bits()] += byte_count;
  }
  share.add_unverified_bytes(static_cast<int64_t>(byte_count));
  if (share.get_unverified_headroom() < 0) start_memory_review(runtime, share);
}

void start_memory_review(Runtime& runtime, MemoryShare& share) {
  if (!runtime.request_census || share.is_under_review.exchange(true)) return;
  const auto request_census = [&runtime, reviewed = share.shared_from_this()] {
    runtime.request_census([&runtime, reviewed] { finish_review(runtime, *reviewed); });
  };
  collect_heaps(select_largest_processes(runtime, share, share.get_unverified_bytes()),
                request_census);
}

void review_if_node_is_full(Runtime& runtime, MemoryShare& share) {
  const MemoryBudget& budget = *runtime.owners.get_budget();
  if (budget.unverified_bytes <= std::max(budget.get_free_bytes(), budget.max_bytes / 32)) return;
  std::unique_lock guard(share.mutex);
  const bool is_node_overfull = budget.used_bytes + budget.unverified_bytes > budget.max_bytes;
  // The next task of a payer whose last one was stopped probably allocates as much.
  const bool was_stopped = share.last_stop_time.load() > Clock::now() - kStopMemoryDuration;
  if (share.recent_bytes_by_pid.empty() && !is_node_overfull && !was_stopped) return;
  guard.unlock();
  start_memory_review(runtime, share);
}

bool wait_for_memory_review(MemoryShare& share, Value pid) {
  const std::lock_guard guard(share.mutex);
  if (share.is_under_review) share.suspended_pids.push_back(pid);
  return !share.suspended_pids.empty();
}

void apply_census_result(Runtime& runtime, MemoryShare& share, const CensusResult& result) {
  share.set_retained_bytes(static_cast<int64_t>(result.retained_bytes));
  share.add_unverified_bytes(-result.verified_bytes);
  {
    const std::lock_guard guard(share.mutex);
    auto& recent_bytes = share.recent_bytes_by_pid;
    erase_if(recent_bytes, [&](auto& entry) {
      entry.second = std::min(entry.second - entry.second / 8, result.retained_bytes);
      return entry.second < kMaxUnchargedSharedBytes / 2;
    });
    for (const auto& [pid, byte_count] : result.adopted_bytes_by_pid) {
      recent_bytes[pid.get_bits()] += byte_count;
    }
  }
  if (!result.adopted_bytes_by_pid.empty() && share.get_pressure() > 1) {
    start_memory_review(runtime, share);
  }
}

}  // namespace alate
