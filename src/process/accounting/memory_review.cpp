#include "process/accounting/memory_review.h"

#include "process/accounting/memory_quota.h"

namespace alate {
namespace {

/// The pressure that a share is assumed to return to once its largest processes have been stopped.
constexpr double kRecoveredPressure = 0.5;

void stop_largest_processes(Runtime& runtime, MemoryShare& share) {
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

void finish_review(Runtime& runtime, MemoryShare& share) {
  if (share.get_pressure() > kTargetPressure) stop_largest_processes(runtime, share);
  std::unique_lock guard(share.mutex);
  share.is_under_review = false;
  const std::vector<Value> pids = std::exchange(share.suspended_pids, {});
  guard.unlock();
  for (const Value pid : pids) runtime.wake_process(pid);
}

}  // namespace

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
  const std::vector<Value> pids =
      select_largest_processes(runtime, share, share.get_unverified_bytes());
  if (pids.empty()) return request_census();
  const auto pending_count = std::make_shared<std::atomic<size_t>>(pids.size());
  for (const Value pid : pids) {
    get_scheduler().run_on_process(pid, [=](Machine* machine) {
      if (machine != nullptr) machine->collect(CollectionKind::kMajor);
      if (--*pending_count == 0) request_census();
    });
  }
}

void review_if_node_is_full(Runtime& runtime, MemoryShare& share) {
  const MemoryBudget& budget = *runtime.owners.get_budget();
  if (budget.unverified_bytes <= std::max(budget.get_free_bytes(), budget.max_bytes / 32)) return;
  std::unique_lock guard(share.mutex);
  if (share.recent_bytes_by_pid.empty()) return;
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
