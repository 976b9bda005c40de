#pragma once

#include <optional>
#include <span>

#include "base/payload.h"
#include "heap/heap.h"

// The arithmetic of `parallel-sum`. A *part* is the encoded sum of the results of some tasks. The
// final sum is the same for every order and grouping of the merges.

namespace alate {

/// Returns the part for one task. Throws a type error unless `value` can be added, and otherwise as
/// encode_value.
Payload encode_summand(Heap& heap, Value value, size_t task_index);

/// Needs no heap, and runs on any thread. Returns nothing if the parts must go to finish_sum as
/// they are: if their shapes differ, or one has dependencies or is malformed.
std::optional<Bytes> merge_sums(std::span<const ByteView> parts);

/// Returns the argument for `%complete-sum`: a pair of the sum and the list of the hash tables in
/// it that have a custom equivalence. Each value of such a table is an unrounded term, and its keys
/// are not hashed yet. Throws SchemeError if the shapes differ.
Value finish_sum(Heap& heap, std::span<const Payload> parts);
/// As finish_sum, for a list of those terms.
Value finish_sum_of_terms(Heap& heap, Value terms);
/// Returns the unrounded term for the sum of the list `terms` and of `values`. Throws as both
/// encode_summand and finish_sum.
Value make_sum_term(Heap& heap, Value terms, VectorRef values);

}  // namespace alate
