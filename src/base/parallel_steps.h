#pragma once

#include <cstddef>
#include <functional>

namespace alate {

/// Calls `run_step(index)` for each index below `step_count`, on the calling thread and on up to
/// `thread_count - 1` new ones. Once a step has thrown, no further one starts, and the caller gets
/// the exception of the lowest index.
void run_parallel_steps(size_t thread_count, size_t step_count,
                        const std::function<void(size_t)>& run_step);

}  // namespace alate
