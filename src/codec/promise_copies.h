#pragma once

#include <functional>

#include "codec/segments/segment_instance.h"
#include "heap/heap.h"

// lib/promises.scm keeps the result of a read-only promise in a process-local table, which maps the
// promise's state to a writable copy of the promise. A send uses the state of that copy.

namespace alate {

struct ProcessLocal {
  Heap* heap = nullptr;
  Value content = kFalse;
};

/// Sets how this thread reads the local `key` of its running process. The content is #f if there
/// is no such process or local.
void set_process_local_reader(std::function<ProcessLocal(Value key)> reader);

ProcessLocal read_process_local(Value key);

/// The key of the process-local table.
Value get_promise_copies_key();

/// Returns the state of `promise`, which is in a segment, as the running process sees it.
Value resolve_promise_state(Value promise);

/// Whether the running process has forced a promise whose state is in `segment`. Takes time linear
/// in the number of read-only promises that it has forced.
bool has_forced_promise(const SegmentInstance& segment);

}  // namespace alate
