#pragma once

#include <functional>

namespace alate {

/// Calls `function` in this thread, on a temporary stack that check_stack_depth allows it to fill.
/// Uses the thread's stack if that cannot be mapped.
void run_on_large_stack(const std::function<void()>& function);

}  // namespace alate
