#pragma once

#include <cstdint>

namespace alate::math {

/// Each set includes the previous ones. kAvx2 includes FMA, and kAvx512 is F, DQ, BW and VL.
enum class InstructionSet : uint8_t { kBaseline, kAvx2, kAvx512 };

/// The largest set that the CPU and the operating system support.
InstructionSet detect_instruction_set();

}  // namespace alate::math
