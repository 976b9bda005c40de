#pragma once

#include <vector>

#include "bytecode/code.h"

// A loop head is a kLoop, or instruction 0 of a procedure that tail-calls itself by its global
// name.
namespace alate::loops {

/// The target of the jump at `index`, or -1 for another instruction.
int get_jump_target(const Code& code, int index);

/// Whether instruction `index` is a kTailCall of the top-level variable that has the name of
/// `code`.
bool is_recursive_tail_call(const Code& code, int index);

/// For each instruction, whether it lies on a path from `head` back to `head`.
std::vector<bool> find_loop_members(const Code& code, int head);

/// The conditional jump by which the loop at `head` ends, or -1 unless it has exactly one.
int find_single_exit(const Code& code, int head);

}  // namespace alate::loops
