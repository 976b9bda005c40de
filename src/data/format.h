#pragma once

#include <span>
#include <string>
#include <string_view>

#include "heap/heap.h"

namespace alate {

/// Interprets the SRFI 48 directives of `control`, and returns UTF-8. Throws for an unknown
/// directive, and unless the directives consume exactly the `arguments`.
std::string format_arguments(Heap& heap, std::u32string_view control,
                             std::span<const Value> arguments);

}  // namespace alate
