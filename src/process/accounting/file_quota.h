#pragma once

#include "process/accounting/memory_share.h"

namespace alate {

enum class DescriptorUse : uint8_t { kFile, kSocket };

/// Whether reserve_file_descriptor would succeed now.
bool has_free_file_descriptor(MemoryShare& share, DescriptorUse use = DescriptorUse::kFile);

/// Counts one open file for `share` until the result is destroyed. Throws a limit error if the
/// share already has as many as remain for all shares, or for a socket three times as many.
/// Thread-safe.
std::shared_ptr<void> reserve_file_descriptor(MemoryShare& share,
                                              DescriptorUse use = DescriptorUse::kFile);

}  // namespace alate
