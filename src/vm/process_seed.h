#pragma once

#include <cstdint>

#include "vm/call_context.h"

// The seed of a process determines its default random stream (SRFI 27) and the seeds of the
// processes and tasks that it starts. A task that is rerun with the same seed therefore draws the
// same numbers, and so do its descendants. Only the low 62 bits of a seed are used.
namespace alate {

/// Call before the running process draws a number or derives a seed.
void set_process_seed(CallContext& call, uint64_t seed);

/// Whether the running process has a seed. A child of a process that has none needs none.
bool has_process_seed(const CallContext& call);

/// Returns the seed of the running process, first choosing an unpredictable one if it has none.
uint64_t ensure_process_seed(CallContext& call);

/// Returns the next of a sequence of seeds, each below 2^62, that ensure_process_seed determines.
uint64_t derive_child_seed(CallContext& call);

/// Returns a seed below 2^62 for item `index` of a batch that has the seed `batch_seed`.
uint64_t derive_indexed_seed(uint64_t batch_seed, uint64_t index);

}  // namespace alate
