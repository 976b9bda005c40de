#pragma once

#include <functional>
#include <memory>
#include <utility>

namespace alate {

/// Returns a callback that passes only its first call on to `callback`.
template <typename Argument>
std::function<void(Argument)> accept_first_call(std::function<void(Argument)> callback) {
  return [pending = std::make_shared<decltype(callback)>(std::move(callback))](Argument argument) {
    if (*pending) std::exchange(*pending, nullptr)(std::move(argument));
  };
}

}  // namespace alate
