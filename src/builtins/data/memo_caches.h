#pragma once

#include "data/hash_table.h"
#include "vm/call_context.h"

// A process has one cache for each copy of a memoized procedure that it calls. The *owner* of a
// cache is a pair that only the copy holds: (ref . procedure), where all copies have the same ref.
// In procedures that earlier releases have stored, the cdr is the empty list.

namespace alate {

/// The key of the process-local table that reaches the caches.
Value get_memo_caches_key();

/// Returns the table of the results of `owner` for the present definitions. A call of `gradient`
/// has a table of its own if, at its first use, the procedure or a parameter binding reaches a
/// differentiated value. A result from outside it has no derivatives.
HashTableRef obtain_memo_cache(CallContext& call, PairRef owner);

}  // namespace alate
