#include "process/accounting/memory_quota.h"

#include <fmt/format.h>

#include "base/resource_usage.h"
#include "process/symbols.h"
#include "value/allocation_count.h"

namespace alate {
namespace {

/// A collection must bring the account below this, or else the next would follow at once.
constexpr double kTargetPressure = 0.9;
constexpr std::chrono::milliseconds kScanInterval{50};
constexpr std::chrono::milliseconds kLimitErrorInterval{200};

#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
extern "C" size_t __sanitizer_get_current_allocated_bytes();

/// The resident size would include shadow memory and quarantined blocks.
bool is_node_full(size_t max_bytes) {
  return get_shared_space_usage().live_bytes + __sanitizer_get_current_allocated_bytes() >
         max_bytes;
}
#else
bool is_node_full(size_t max_bytes) { return read_resident_bytes() > max_bytes; }
#endif

bool is_within_handler_limit(const Process& process) {
  return process.flags.has_memory_warning &&
         process.get_charged_bytes() <= process.find_extension()->max_handler_bytes;
}

void reclaim_memory(Machine* machine) {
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

  if (process.is_root() && !process.flags.has_memory_warning) {
    process.flags.has_memory_warning = true;
    process.find_extension()->max_handler_bytes =
        process.get_charged_bytes() + process.get_account().get_memory_limit() / 4;
  }
  if (is_within_handler_limit(process)) {
    process.flags.needs_collection = true;
    Worker::get_current().inject_error(
        ErrorKind::kLimit,
        fmt::format("{} bytes are in use, but this client's share of --max-memory is {} bytes",
                    process.get_account().get_memory_bytes(),
                    process.get_account().get_memory_limit()));
  } else {
    const std::lock_guard guard(process.lock);
    request_memory_exit(worker.get_runtime(), process);
  }
}

/// The largest processes of `account`, which together cover its excess.
std::vector<Value> select_victims(Runtime& runtime, const Account& account) {
  std::vector<std::pair<size_t, Value>> candidates;
  for (const OwnerPtr& owner : runtime.owners.list_owners()) {
    if (&owner->get_account() != &account) continue;
    for (const Value pid : owner->list_pids()) {
      if (const LockedProcess process = runtime.processes.find_process(pid)) {
        candidates.emplace_back(
            process->get_charged_bytes() + process->mailbox.get_incoming_bytes(), pid);
      }
    }
  }
  std::ranges::sort(candidates, std::greater(), &std::pair<size_t, Value>::first);
  std::vector<Value> victims;
  double excess = account.get_memory_bytes() - kTargetPressure * account.get_memory_limit();
  for (const auto& [size, pid] : candidates) {
    if (excess <= 0) break;
    victims.push_back(pid);
    excess -= size;
  }
  return victims;
}

}  // namespace

bool check_memory_quota(Worker& worker) {
  Process& process = worker.get_process();
  const bool has_collected = process.flags.has_collected_for_spawn;
  process.flags.has_collected_for_spawn = false;
  if (worker.get_meter().get_memory_pressure() <= kMaxSpawnPressure) return true;
  worker.update_memory_charge();
  worker.get_meter().flush_memory();
  if (worker.get_meter().get_memory_pressure() <= kMaxSpawnPressure) return true;
  const Account& account = process.get_account();
  if (!has_collected && process.get_charged_bytes() > account.get_memory_bytes() / 8) {
    process.flags.has_collected_for_spawn = true;
    return false;
  }
  throw SchemeError(ErrorKind::kLimit,
                    fmt::format("this client uses {} of the {} bytes in its share of --max-memory",
                                account.get_memory_bytes(), account.get_memory_limit()));
}

void request_memory_exit(Runtime& runtime, Process& process) {
  runtime.request_exit(process, ExitKind::kMemoryLimit,
                       make_message(get_process_symbols().memory_limit));
}

void enforce_memory_quota(Worker& worker) {
  Process& process = worker.get_process();
  Account& account = process.get_account();
  const bool is_dominant = process.get_charged_bytes() > account.get_memory_bytes() / 2;
  const bool is_far_over = account.get_memory_pressure() > kHardPressure;
  if (is_dominant || (is_far_over && (process.owner->get_id().is_task() || !process.is_root()))) {
    if (!is_within_handler_limit(process)) {
      get_scheduler().run_on_process(process.get_pid(), reclaim_memory);
    }
    return;
  }
  const Instant start = Clock::now();
  Instant due = account.next_memory_scan;
  if (start < due || !account.next_memory_scan.compare_exchange_strong(due, Instant::max())) return;
  for (const Value pid : select_victims(worker.get_runtime(), account)) {
    get_scheduler().run_on_process(pid, reclaim_memory);
  }
  account.next_memory_scan = start + kScanInterval + 10 * (Clock::now() - start);
}

void stop_process(Runtime& runtime, Process& process, const char* message) {
  if (!process.is_root()) return request_memory_exit(runtime, process);
  // Messages that were already in transit report the same flood again.
  ProcessExtension& extension = process.get_extension();
  const Instant now = Clock::now();
  if (now - extension.last_limit_error < kLimitErrorInterval) return;
  extension.last_limit_error = now;
  extension.actions.emplace_back([message](Machine* machine) {
    if (machine != nullptr) Worker::get_current().inject_error(ErrorKind::kLimit, message);
  });
  runtime.interrupt_process(process);
}

void enforce_shared_quota(Worker& worker) {
  Process& process = worker.get_process();
  Account& account = process.get_account();
  if (!account.charge_shared_allocation(std::exchange(uncharged_shared_bytes, 0)) ||
      !is_node_full(account.get_node_memory_limit()))
    return;
  const std::lock_guard guard(process.lock);
  stop_process(
      worker.get_runtime(), process,
      "frozen values, datasets, tasks, symbols, cells or ports fill this node's --max-memory");
}

}  // namespace alate
