#pragma once

#include <cstdint>

#include "simd/ir.h"

namespace alate {
class Heap;
}

// A batch updates an existing hash table in its tail, which runs one iteration after another. The
// tail makes each lookup in that table too. A log, of which each thread has one, serves to undo the
// stores of an iteration that fails later.
namespace alate::loops {

/// Undoes the stores of the iterations from `first_iteration` on, and clears the log.
void finish_table_updates(Heap& heap, int64_t first_iteration);

}  // namespace alate::loops
