#pragma once

#include "simd/emitter.h"

namespace alate::simd {

/// The registers in which the lane loop `block` keeps pointers.
std::vector<x86::Gpq> list_pointer_registers(const Block& block);

/// Emits a loop that runs the fused steps of `block` on one register of the batch after another.
/// Its passes are independent, so the CPU overlaps them. If a check fails in the last block of the
/// Schedule, the earlier passes have taken effect.
void emit_lane_loop(Emitter& code, const Block& block);

}  // namespace alate::simd
