#pragma once

#include "loops/nest/register_assignment.h"
#include "simd/machine_code.h"

namespace alate::loops {

/// Runs on the workspace `words`, and returns an index into LinearCode::exits.
using NestFunction = uint32_t (*)(uint64_t* words);

/// Returns a NestFunction, or nullptr if the OS refuses executable memory. It needs AVX.
std::unique_ptr<simd::MachineCode> generate_nest(const FlowGraph& graph, const LinearCode& code,
                                                 const RegisterAssignment& assignment);

}  // namespace alate::loops
