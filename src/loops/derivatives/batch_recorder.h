#pragma once

#include "loops/lowering/lowering.h"

namespace alate::loops {

/// As commit_batch, for a loop with a DerivativePlan, whose body has used the PassLog. Also records
/// the batch on the tape of `heap`.
void commit_differentiated_batch(const LoweredLoop& loop, BatchMemory memory,
                                 int64_t iteration_count, Heap& heap, Value* frame);

}  // namespace alate::loops
