#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "value/value.h"

namespace alate {

class CallContext;

/// What a built-in procedure may do.
enum class BuiltinEffect : uint8_t {
  kDefault,    ///< That of its BuiltinTopic.
  kInteracts,  ///< It may observe or affect the world outside its process.
  kObserves,   ///< It may observe that world, but no other process can tell that it was called.
  kComputes,   ///< It acts only on its arguments.

  // Computations, by what they do to their first argument. A procedure that has a loops::Intrinsic
  // must declare the one that applies.
  kAllocatesArray,  ///< The argument is the length.
  kReadsSequences,  ///< It reads all elements of its one or two arguments.
  kSearchesList,    ///< It is a key, for the association list in the second.
  kReadsCell,       ///< This is a request to another process if the cell is shared.
  kWritesObject,
  kWritesElement,  ///< The second argument is the index.
};

/// Returns the result, or kSignal after recording a request in `call`. The caller has checked
/// `count`.
using BuiltinFunction = Value (*)(CallContext& call, const Value* arguments, size_t count) noexcept;

/// A BuiltinTopic derives the flags from the BuiltinEffect.
struct BuiltinTraits {
  bool is_computation = false;  ///< It acts only on its arguments.
  /// A process may call it before its cached reads are confirmed. One that writes a shared cell
  /// tests CallContext::is_speculating itself.
  bool allows_speculation = false;
  /// A process may call it while CallContext::requires_purity; see builtins/services/purity.cpp.
  bool is_pure = false;
  /// If not null, it replaces `function` inside `gradient`; see builtins/gradient/rules.h.
  Value (*derivative_rule)(CallContext& call, const Value* arguments, size_t count,
                           BuiltinFunction function) noexcept = nullptr;
};

/// How the VM calls a procedure that is written in C++. vm/invoke_builtin.h derives one from a
/// typed function.
struct BuiltinEntry {
  static constexpr uint32_t kUnlimited = UINT32_MAX;

  BuiltinFunction function;
  uint32_t min_argument_count;
  uint32_t max_argument_count;
  /// If false, `function` cannot inspect the stack, so native code need not store its frames.
  bool uses_context = true;
  BuiltinTraits* traits = nullptr;
};

/// A procedure that is written in C++, with its text for `help` and the reference manual. A name
/// that starts with `%` is visible only to lib/.
struct Builtin {
  std::string_view signature;  ///< Such as "(vector-ref vector index)".
  std::string_view summary;
  BuiltinEntry entry;
  BuiltinEffect effect = BuiltinEffect::kDefault;

  constexpr std::string_view get_name() const {
    return signature.substr(1, signature.find_first_of(" )") - 1);
  }
  constexpr bool accepts(size_t argument_count) const {
    return argument_count >= entry.min_argument_count && argument_count <= entry.max_argument_count;
  }
};

/// Registers built-in procedures. Define one at namespace scope in each file of src/builtins:
/// `const BuiltinTopic kTopic("Vectors", kVectorBuiltins);`
struct BuiltinTopic {
  BuiltinTopic(std::string_view title, std::span<const Builtin> builtins,
               BuiltinEffect default_effect = BuiltinEffect::kInteracts);

  std::string_view title;
  std::span<const Builtin> builtins;
};

/// Neither may be called by a static initializer.
const std::vector<const BuiltinTopic*>& get_builtin_topics();
const Builtin* find_builtin(std::string_view name);

}  // namespace alate
