#pragma once

#include <vector>

#include "bytecode/code.h"

namespace alate {

/// Checks that executing `definition` cannot corrupt the VM: operands are in range, control never
/// leaves the code, every loop consumes fuel, and no register is read before it is written or after
/// a call has overwritten it. Throws DecodeError otherwise.
///
/// Returns the liveness map of each instruction, consecutively.
std::vector<uint64_t> verify_code(const CodeDefinition& definition);

/// The number of registers that the kRange operand of a verified `instruction` covers.
size_t get_range_length(const CodeDefinition& definition, Instruction instruction);

}  // namespace alate
