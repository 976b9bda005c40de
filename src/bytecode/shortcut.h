#pragma once

#include <span>
#include <string_view>

#include "bytecode/builtin.h"

namespace alate {

class Code;

/// A C++ function for the common arguments of a procedure of lib/. Native code calls it on entry to
/// that procedure. The interpreter never does, so the procedure remains the definition, and its
/// stored frames are unchanged.
struct Shortcut {
  std::string_view procedure_name;  ///< Not of a `case-lambda`, or of one that starts with a loop.
  /// Receives the parameters, of which a rest list is one. Returns exactly what the procedure
  /// would, or kAbsent if the procedure must run. It changes no existing object.
  BuiltinFunction function;
};

/// Registers shortcuts. Define one at namespace scope.
struct ShortcutGroup {
  explicit ShortcutGroup(std::span<const Shortcut> shortcuts);
};

/// Records that `code`, which is immortal, is that of the library procedure `name`.
void bind_shortcut(std::string_view name, const Code& code);

/// Returns nullptr if `code` has none. Thread-safe.
const Shortcut* find_shortcut(const Code& code);

}  // namespace alate
