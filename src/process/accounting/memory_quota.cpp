#include "process/accounting/memory_quota.h"

#include <fmt/format.h>

#include "process/accounting/memory_review.h"
#include "process/symbols.h"
#include "value/allocation_count.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kScanInterval{50};
constexpr std::chrono::milliseconds kLimitErrorInterval{200};

bool is_within_handler_limit(const Process& process) {
  return process.flags.has_memory_warning &&
         process.get_charged_bytes() <= process.find_extension()->max_handler_bytes;
}

/// `may_be_garbage` is false if the other heaps of the share have just been collected.
void reclaim_memory(bool may_be_garbage, Machine* machine) {
  if (machine == nullptr) return;
  Worker& worker = Worker::get_current();
  Process& process = worker.get_process();
  const auto is_over_target = [&] {
    worker.update_memory_charge();
    worker.get_meter().flush_memory();
    return worker.get_meter().get_memory_pressure() > kTargetPressure;
  };
  if (!is_over_target()) return;
  // A handler that captures its continuation would move the stack to the heap anyway.
  machine->get_stack().spill_callers(machine->get_heap());
  machine->collect(CollectionKind::kMajor);
  if (!is_over_target()) return;

  Runtime& runtime = worker.get_runtime();
  MemoryShare& share = process.get_account().get_share();
  const auto reclaim_again = [&runtime, &share] {
    if (share.get_pressure() <= kTargetPressure) return;
    for (const Value pid : select_largest_processes(runtime, share))
      get_scheduler().run_on_process(pid, std::bind_front(reclaim_memory, false));
  };
  if (may_be_garbage && try_start_heap_collection(runtime, share, process.get_pid(), reclaim_again))
    return worker.get_meter().flush_memory();

  // Each of many roots would otherwise keep its memory until its handler has had a turn.
  const bool is_node_full = runtime.owners.get_budget()->is_full();
  const bool may_handle =
      share.get_used_bytes() <
          (is_node_full ? 0 : process.get_charged_bytes()) + kHardPressure * share.get_limit() ||
      !process.owner->get_id().is_task();
  if (may_handle && process.is_root() && !process.flags.has_memory_warning) {
    process.flags.has_memory_warning = true;
    process.find_extension()->max_handler_bytes =
        process.get_charged_bytes() + process.get_account().get_memory_limit() / 4;
  }
  if (may_handle && is_within_handler_limit(process)) {
    process.flags.needs_collection = true;
    worker.inject_error(ErrorKind::kLimit, describe_memory_use(share));
  } else {
    const std::lock_guard guard(process.lock);
    request_memory_exit(runtime, process);
  }
}

void reclaim_largest_processes(Runtime& runtime, MemoryShare& share) {
  const Instant start = Clock::now();
  Instant due = share.next_memory_scan;
  if (start < due || !share.next_memory_scan.compare_exchange_strong(due, Instant::max())) return;
  for (const Value pid : select_largest_processes(runtime, share)) {
    get_scheduler().run_on_process(pid, std::bind_front(reclaim_memory, true));
  }
  share.next_memory_scan = start + kScanInterval + 10 * (Clock::now() - start);
}

}  // namespace

std::string describe_memory_use(const MemoryShare& share) {
  std::string text = fmt::format(
      "{} bytes are in use, and the share of --max-memory for {} is {} bytes",
      share.get_used_bytes(), share.is_of_client() ? "this client" : "this user's jobs and daemons",
      share.get_limit());
  if (share.get_retained_bytes() > share.get_used_bytes() / 8) {
    text +=
        fmt::format("; {} bytes are frozen or sent values, symbols, code, cells, ports or tasks",
                    share.get_retained_bytes());
  }
  return text;
}

std::vector<std::pair<size_t, Value>> list_process_sizes(Runtime& runtime, MemoryShare& share) {
  std::unique_lock guard(share.mutex);
  const auto recent_bytes = share.recent_bytes_by_pid;
  guard.unlock();
  std::vector<std::pair<size_t, Value>> candidates;
  for (const OwnerPtr& owner : runtime.owners.list_owners()) {
    if (&owner->get_account().get_share() != &share) continue;
    owner->visit_pids([&](Value pid) {
      const LockedProcess process = runtime.processes.find_process(pid);
      if (!process) return;
      const auto recent = recent_bytes.find(pid.get_bits());
      candidates.emplace_back(process->get_charged_bytes() + process->mailbox.get_incoming_bytes() +
                                  (recent == recent_bytes.end() ? 0 : recent->second),
                              pid);
    });
  }
  return candidates;
}

std::vector<Value> select_largest_processes(Runtime& runtime, MemoryShare& share,
                                            int64_t extra_bytes) {
  auto candidates = list_process_sizes(runtime, share);
  std::ranges::sort(candidates, std::greater(), &std::pair<size_t, Value>::first);
  // Memory that no process accounts for is attributed to all in proportion, so that it does not
  // make every small process a victim.
  double total_size = 0;
  for (const auto& candidate : candidates) total_size += candidate.first;
  const double used_bytes = share.get_used_bytes() + extra_bytes + 1;
  double excess =
      (used_bytes - kTargetPressure * share.get_limit()) * std::min(1.0, total_size / used_bytes);
  std::vector<Value> pids;
  for (const auto& [size, pid] : candidates) {
    if (excess <= 0) break;
    pids.push_back(pid);
    excess -= size;
  }
  return pids;
}

bool wait_for_heap_collection(Worker& worker) {
  if (worker.get_meter().get_memory_pressure() <= kMaxSpawnPressure || is_in_critical_section())
    return false;
  const Process& process = worker.get_process();
  const bool is_collecting = try_start_heap_collection(
      worker.get_runtime(), process.get_account().get_share(), process.get_pid(), [] {});
  worker.get_meter().flush_memory();
  return is_collecting;
}

bool check_memory_quota(Worker& worker) {
  Process& process = worker.get_process();
  const bool has_collected = process.flags.has_collected_for_spawn;
  process.flags.has_collected_for_spawn = false;
  if (worker.get_meter().get_memory_pressure() <= kMaxSpawnPressure) return true;
  worker.update_memory_charge();
  worker.get_meter().flush_memory();
  if (worker.get_meter().get_memory_pressure() <= kMaxSpawnPressure) return true;
  const MemoryShare& share = process.get_account().get_share();
  if (!has_collected && process.get_charged_bytes() > share.get_used_bytes() / 8) {
    process.flags.has_collected_for_spawn = true;
    return false;
  }
  throw SchemeError(ErrorKind::kLimit, describe_memory_use(share));
}

void request_memory_exit(Runtime& runtime, Process& process) {
  runtime.request_exit(process, ExitKind::kMemoryLimit,
                       make_message(get_process_symbols().memory_limit));
}

bool enforce_memory_quota(Worker& worker) {
  Process& process = worker.get_process();
  MemoryShare& share = process.get_account().get_share();
  const bool is_dominant = process.get_charged_bytes() > share.get_used_bytes() / 2;
  const bool is_far_over = share.get_pressure() > kHardPressure;
  if (share.get_retained_bytes() > share.get_limit() / 8) {
    start_memory_review(worker.get_runtime(), share);
    worker.get_meter().flush_memory();
  } else if (is_dominant ||
             (is_far_over && (process.owner->get_id().is_task() || !process.is_root()))) {
    if (is_within_handler_limit(process)) return false;
    get_scheduler().run_on_process(process.get_pid(), std::bind_front(reclaim_memory, true));
    return true;
  } else {
    reclaim_largest_processes(worker.get_runtime(), share);
  }
  return false;
}

void stop_process(Runtime& runtime, Process& process, const std::string& message) {
  if (!process.is_root()) return request_memory_exit(runtime, process);
  // Messages that were already in transit report the same flood again.
  ProcessExtension& extension = process.get_extension();
  const Instant now = Clock::now();
  if (now - extension.last_limit_error < kLimitErrorInterval) return;
  extension.last_limit_error = now;
  extension.actions.emplace_back([message](Machine* machine) {
    if (machine == nullptr) return;
    Worker::get_current().get_process().flags.needs_collection = true;
    Worker::get_current().inject_error(ErrorKind::kLimit, message);
  });
  runtime.interrupt_process(process);
}

void charge_shared_allocations(Worker& worker) {
  const Process& process = worker.get_process();
  charge_shared_allocation(worker.get_runtime(), process.get_account().get_share(),
                           process.get_pid(), std::exchange(uncharged_shared_bytes, 0));
  worker.get_meter().flush_memory();
}

}  // namespace alate
