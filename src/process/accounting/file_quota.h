#pragma once

#include "process/accounting/memory_share.h"

namespace alate {

/// Whether reserve_file_descriptor would succeed now.
bool has_free_file_descriptor(MemoryShare& share);

/// Counts one open file for `share` until the result is destroyed. Throws a limit error if the
/// share already has three times as many as remain for all shares. Thread-safe.
std::shared_ptr<void> reserve_file_descriptor(MemoryShare& share);

}  // namespace alate
