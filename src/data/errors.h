#pragma once

#include <fmt/format.h>

#include "value/error.h"

namespace alate {

/// Throws a general SchemeError with a formatted message.
template <typename... Arguments>
[[noreturn, gnu::noinline, gnu::cold]] void throw_error(fmt::format_string<Arguments...> format,
                                                        Arguments&&... arguments) {
  throw SchemeError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

/// Returns `function()`. The message of a SchemeError that it throws gets `prefix` and a colon.
auto prefix_errors(std::string_view prefix, auto&& function) {
  try {
    return function();
  } catch (SchemeError& error) {
    error.message = fmt::format("{}: {}", prefix, error.message);
    throw;
  }
}

}  // namespace alate
