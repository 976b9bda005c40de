#pragma once

#include "simd/emitter.h"

namespace alate::simd {

/// The number of xmm registers, from xmm0 on, that are scratch registers of scalar code.
inline constexpr uint32_t kScratchXmmCount = 4;

/// By ValueId, the general-purpose or xmm register that holds a uniform value for all its life, or
/// an invalid register. A value stays in memory if it is live at a primitive, and a float also if
/// it is live at a lane loop.
std::vector<x86::Reg> assign_uniform_registers(const Plan& plan, const Schedule& schedule);

}  // namespace alate::simd
