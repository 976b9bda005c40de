#pragma once

#include <string>

#include "process/runtime.h"

namespace alate {

/// Arranges the answer to the kInspect `request` for the locked `process`.
void request_process_info(Runtime& runtime, Process& process, const Signal& request);

/// The report of the object `raised` that ended `pid`, with its backtrace. It starts with `prefix`.
std::string format_process_error(std::string_view prefix, Value pid, Value raised);

}  // namespace alate
