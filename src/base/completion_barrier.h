#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <utility>

namespace alate {

/// Returns a function whose `count`-th call, over all of its copies, calls `on_complete`. If
/// `count` is zero, calls `on_complete` at once.
inline std::function<void()> make_completion_barrier(size_t count,
                                                     std::function<void()> on_complete) {
  if (count == 0) on_complete();
  auto state =
      std::make_shared<std::pair<size_t, std::function<void()>>>(count, std::move(on_complete));
  return [state] {
    if (--state->first == 0) state->second();
  };
}

}  // namespace alate
