#pragma once

#include "data/printer.h"

namespace alate {

/// Appends a value whose representation contains no other heap objects. `options.max_size` limits
/// this value alone.
void print_atom(std::string& output, Value value, const PrintOptions& options);

}  // namespace alate
