#pragma once

#include "value/call_limits.h"
#include "vm/invoke_builtin.h"

namespace alate {

/// Returns true if `Relation` holds between the keys of every two adjacent arguments. `kGetKey`
/// checks the type of each argument, even once the result is known.
template <auto kGetKey, typename Relation>
[[gnu::flatten]] bool compare_arguments(Value first, RestArguments rest) {
  auto previous = kGetKey(first);
  bool result = true;
  for (const Value argument : rest) {
    check_cancellation();
    auto key = kGetKey(argument);
    result = result && Relation{}(previous, key);
    previous = std::move(key);
  }
  return result;
}

}  // namespace alate
