#pragma once

#include "process/runtime.h"

// Only the node collector can tell how much of what a MemoryShare has allocated in the shared space
// is garbage. When the share might be over its limit, it is reviewed:
//
// 1. Its processes are suspended, so that it cannot grow however long the review takes.
// 2. Its largest processes collect their heaps, and then the node collector runs a cycle.
// 3. If the share is still nearly full, those processes are stopped as by stop_process.
//
// Every function is thread-safe, and must be called with no process lock held.

namespace alate {

/// Records that the process `pid` has added `byte_count` to the shared space, and starts a review
/// if that is due.
void charge_shared_allocation(Runtime& runtime, MemoryShare& share, Value pid, size_t byte_count);

/// Does nothing if `share` is already under review.
void start_memory_review(Runtime& runtime, MemoryShare& share);

/// An idle process never collects, so a share may be full of garbage. Suspends the processes of
/// `share` as for a review, collects their heaps, repeats the census if the last one found much,
/// and calls `on_done` before they resume. Returns false instead if that census and the heaps other
/// than that of `running_pid` are small, or if they were collected recently and the share has
/// hardly grown. Does nothing if `share` is under review, and returns true.
bool try_start_heap_collection(Runtime& runtime, MemoryShare& share, Value running_pid,
                               std::function<void()> on_done);

/// Call before a process of `share` runs. If the node may be full and the share has lately
/// allocated in the shared space, or if the node may be over its limit, the share is reviewed
/// now. Otherwise each of many payers would first add more.
void review_if_node_is_full(Runtime& runtime, MemoryShare& share);

/// If `share` is under review, arranges for `pid` to be woken at the end and returns true.
bool wait_for_memory_review(MemoryShare& share, Value pid);

/// What one cycle of the node collector has found out about a share.
struct CensusResult {
  int64_t verified_bytes = 0;  ///< MemoryShare::get_unverified_bytes at the start of the cycle.
  size_t retained_bytes = 0;
  std::vector<std::pair<Value, size_t>> adopted_bytes_by_pid;
};
void apply_census_result(Runtime& runtime, MemoryShare& share, const CensusResult& result);

}  // namespace alate
