#pragma once

#include "vm/call_context.h"

// Once a process has set the state of its default random source, that state and the order in which
// the process starts its children and tasks determine their streams.

namespace alate {

/// Returns the seed of the running process's next child or task: a fixnum, or #f if the process is
/// not seeded.
Value peek_child_seed(const CallContext& call);
/// Call it once the child has been created, because a built-in procedure may be executed again.
void advance_child_seed(CallContext& call);

/// Returns what determines the seeds of the running process's later children.
Value copy_child_seeds(CallContext& call);
/// `seeds` is a result of copy_child_seeds, and must not be used again.
void restore_child_seeds(CallContext& call, Value seeds);

/// `seed` is a result of peek_child_seed other than #f.
void seed_default_generator(CallContext& call, Value seed);

/// Returns the state of the running process's default generator, as a bytevector. May throw a
/// request to retry.
Value save_default_generator(CallContext& call);
/// Continues from such a `state`. After save_default_generator, it throws no request to retry.
void restore_default_generator(CallContext& call, Value state);

}  // namespace alate
