#pragma once

#include "simd/machine_code.h"

namespace alate::simd {

/// Compiles `plan`, which is for AVX2 or AVX-512, to code that behaves like interpret_plan. `plan`
/// must outlive the code. Returns nullptr if the OS refuses executable memory.
std::unique_ptr<MachineCode> generate_code(const Plan& plan);

}  // namespace alate::simd
