#pragma once

#include "process/workers/worker.h"

namespace alate {

/// Ends the worker's process: releases its names, notifies its links, monitors and callbacks, and
/// frees it. `value` is as for ExitCallback.
void exit_process(Worker& worker, ExitKind kind, Value value);

/// Frees the worker's process without signals, because it lives on at another node.
void discard_migrated_process(Worker& worker);

}  // namespace alate
