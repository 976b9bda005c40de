#pragma once

#include "heap/heap.h"

namespace alate {

struct TaskStart {
  Value procedure;  ///< A result of freeze_task_procedure.
  Value bindings;   ///< The parameter bindings, to be sent with SendOptions::keeps_read_only.
};

/// Freezes the `procedure` of a task. An object that both it and the parameter `bindings` reach is
/// one read-only object in the result. May throw CollectionRequest.
TaskStart freeze_task_start(Heap& heap, Value procedure, Value bindings);

}  // namespace alate
