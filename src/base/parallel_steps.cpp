#include "base/parallel_steps.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <system_error>
#include <thread>
#include <vector>

namespace alate {

void run_parallel_steps(size_t thread_count, size_t step_count,
                        const std::function<void(size_t)>& run_step) {
  std::atomic<size_t> next_index = 0;
  std::mutex error_mutex;
  std::exception_ptr error;
  size_t error_index = step_count;
  const auto run_steps = [&] {
    for (size_t index = next_index++; index < step_count; index = next_index++) {
      try {
        run_step(index);
      } catch (...) {
        next_index = step_count;
        const std::lock_guard guard(error_mutex);
        if (index < error_index) error = std::current_exception();
        error_index = std::min(error_index, index);
      }
    }
  };
  std::vector<std::jthread> threads;
  try {
    while (threads.size() + 1 < std::min(thread_count, step_count)) threads.emplace_back(run_steps);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): fewer threads suffice.
  }
  run_steps();
  threads.clear();
  if (error) std::rethrow_exception(error);
}

}  // namespace alate
