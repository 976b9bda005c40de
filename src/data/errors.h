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

}  // namespace alate
