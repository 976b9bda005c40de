#pragma once

#include "bytecode/builtin.h"

namespace alate::loops {

/// The memory that a built-in procedure may touch, besides the objects that it allocates. Any other
/// value than kUnknown also promises that the procedure depends on nothing else, and that it has no
/// effect if it fails. Speculative code may therefore call it.
enum class BuiltinAccess : uint8_t {
  kUnknown,         ///< It may do anything.
  kReadsArguments,  ///< It reads its arguments, and any pairs, strings and numbers that they reach.
  kReadsNumbers,  ///< As that, and a copy of a sequence of numbers serves as well as the original.
  kPacksNumbers,  ///< As that, and its callers in lib/ neither change nor reveal the result.
  kReadsGraph,    ///< It reads whatever its arguments reach.
  kComparesKey,   ///< As kReadsArguments, and it applies `equal?` or `hash` to the key.
  kReadsCell,     ///< It returns the content of a cell, if that is unshared.
  /// It uses the CPU's exception flags, so no other lane may run between two such calls.
  kWatchesFlags,
  kWritesArgument,  ///< As kReadsArguments, and it writes the words of its first argument.
  kWritesGraph,     ///< As kReadsGraph, and it writes what its first argument reaches, even if it
                    ///< fails.
  kWritesTable,     ///< As kComparesKey, and it changes the hash table in its first argument.
};

constexpr bool is_mutator(BuiltinAccess access) { return access >= BuiltinAccess::kWritesArgument; }

/// Thread-safe.
BuiltinAccess get_builtin_access(const Builtin& builtin);

}  // namespace alate::loops
