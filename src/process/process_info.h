#pragma once

#include <string>

#include "process/runtime.h"

namespace alate {

/// Arranges the answer to the kInspect `request` for the locked `process`.
void request_process_info(Runtime& runtime, Process& process, const Signal& request);

/// The report of the uncaught object `raised`, with its backtrace.
std::string format_process_error(Value pid, Value raised);

}  // namespace alate
