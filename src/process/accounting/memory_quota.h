#pragma once

#include "process/workers/worker.h"

namespace alate {

/// `spawn` raises a limit error above this Account::get_memory_pressure, before any process is
/// killed for the account's size.
inline constexpr double kMaxSpawnPressure = 0.8;
/// A collection must bring the share below this, or else the next would follow at once.
inline constexpr double kTargetPressure = 0.9;
/// A process whose parent cannot be told exits with `memory-limit` above this, instead of running.
inline constexpr double kMaxRemoteSpawnPressure = 0.95;
/// Above this, any process that grows or spawns is stopped.
inline constexpr double kHardPressure = 1.25;

/// Call before the worker's process adds a process, task, name or group membership. Throws a limit
/// error above kMaxSpawnPressure, or returns false if it must first collect its own large heap.
bool check_memory_quota(Worker& worker);

/// Makes the locked `process` exit with `memory-limit`.
void request_memory_exit(Runtime& runtime, Process& process);

/// Called when the worker's process has grown and its account is over its limit. Makes the
/// account's largest processes collect their heaps, and exit with `memory-limit` if that is not
/// enough. A task's root process or a client's main process first gets a limit error instead.
/// Returns whether the worker's own process has been interrupted for that.
bool enforce_memory_quota(Worker& worker);

/// Call before check_memory_quota. Returns true if the share's other heaps are being collected, and
/// the builtin must return `call.yield_and_retry()`.
bool wait_for_heap_collection(Worker& worker);

/// The size of each process of `share`, with its pid.
std::vector<std::pair<size_t, Value>> list_process_sizes(Runtime& runtime, MemoryShare& share);
/// The largest processes of `share`, which together cover its use above kTargetPressure if that
/// were greater by `extra_bytes`.
std::vector<Value> select_largest_processes(Runtime& runtime, MemoryShare& share,
                                            int64_t extra_bytes = 0);
/// The message of a limit error.
std::string describe_memory_use(const MemoryShare& share);

/// Charges `uncharged_shared_bytes` to the worker's process; see memory_review.h.
void charge_shared_allocations(Worker& worker);

/// Raises a limit error in the locked `process` if it is a root, and otherwise ends it.
void stop_process(Runtime& runtime, Process& process, const std::string& message);

}  // namespace alate
