#pragma once

#include <list>
#include <map>
#include <memory>
#include <vector>

#include "bytecode/code.h"
#include "jit/context.h"

namespace alate::jit {

/// Machine code for one block, and the state that it expects.
struct Version {
  std::vector<Slot> slots;
  const uint8_t* address = nullptr;  ///< Null for a procedure entry that no call has reached yet.
};

/// A point where several paths may meet.
struct Block {
  std::list<Version> versions;
  /// Whether the first iteration of the loop that starts here has been compiled.
  bool is_peeled = false;
};

/// One instance of a Code in machine code: the outermost frame, or an inlined call.
struct Scope {
  const Code& get_code() const;
  Scope& get_root() { return parent == nullptr ? *this : parent->get_root(); }
  /// Returns the scope of `callee` when it is inlined at instruction `index` of this one. A new
  /// scope adds `cost` to the root's `inlined_size`.
  Scope& ensure_child(int index, CodeInfo& callee, size_t cost);

  CodeInfo* info = nullptr;
  Scope* parent = nullptr;
  int call_index = 0;  ///< The parent's kCall instruction.
  int base = 0;        ///< The slot of R[0].
  /// In a root: the total instruction count of its descendants.
  size_t inlined_size = 0;
  std::map<int, Block> blocks;
  /// Separate from `blocks`, because each of their versions starts by consuming fuel.
  std::map<int, Block> loop_heads;
  Block call_entry;  ///< In a root: the targets of `call` instructions.
  std::map<std::pair<int, CodeInfo*>, std::unique_ptr<Scope>> children;
};

/// What one CodeCache knows about a Code. It outlives the Code, and does not keep it alive.
struct CodeInfo {
  /// For each argument, the code of the closure that it is known to be, or nullptr. Empty if no
  /// argument is a known closure.
  using Signature = std::vector<CodeInfo*>;

  CodeInfo(const Code& source, const uint8_t* cell);

  /// In instructions.
  size_t get_size() const { return merge_points.size(); }
  /// Returns the root scope for calls with `signature`, or the general one if there are too many.
  Scope& ensure_root(const Signature& signature = {});

  const Code* code;  ///< Null once the Code has been collected.
  /// Holds the Code's Value while it lives and 0 afterwards, so that no guard accepts another Code
  /// at the same address.
  const uint8_t* guard_cell;
  /// For each instruction, whether it has several predecessors.
  std::vector<bool> merge_points;
  /// The sample at the last kReturn that was compiled, if it was a number.
  Value result_sample = kAbsent;
  bool has_calls = false;
  bool has_loops = false;
  std::map<Signature, Scope> roots;
};

inline const Code& Scope::get_code() const { return *info->code; }

/// Whether the native tier compiles `code`.
bool is_compilable(const Code& code);

}  // namespace alate::jit
