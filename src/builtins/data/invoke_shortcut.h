#pragma once

#include "bytecode/shortcut.h"
#include "vm/call_context.h"

namespace alate {

/// A shortcut cannot be preempted, so it declines a sequence or a matrix with more elements.
inline constexpr size_t kMaxShortcutLength = size_t{1} << 18;

/// The Shortcut::function for `kFunction`, which takes a Heap& and one Value per parameter. If that
/// throws, the library procedure runs, and raises its own error.
template <auto kFunction>
Value invoke_shortcut(CallContext& call, const Value* arguments, size_t /*count*/) noexcept {
  const auto apply = [&]<typename... Values>(Value (*)(Heap&, Values...)) {
    return [&]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
      return kFunction(call.get_heap(), arguments[kIndexes]...);
    }
    (std::index_sequence_for<Values...>());
  };
  try {
    return apply(kFunction);
  } catch (const std::exception&) {
    return kAbsent;
  }
}

}  // namespace alate
