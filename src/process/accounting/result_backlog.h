#pragma once

#include "process/runtime.h"

// Tasks can make results faster than the network carries them. While a client has many in transit,
// its further tasks wait before they start. Both functions are thread-safe.

namespace alate {

/// Counts `byte_count` bytes of results as in transit until the return value is destroyed.
std::shared_ptr<void> add_to_result_backlog(Runtime& runtime, MemoryShare& share,
                                            size_t byte_count);

/// If the backlog of the account's share is full, arranges for `pid` to be woken later and returns
/// true.
bool wait_for_result_backlog(Account& account, Value pid);

}  // namespace alate
