#include "simd/fusion.h"

#include <algorithm>
#include <utility>

#include "simd/uniform_emitter.h"
#include "simd/vector_emitter.h"

namespace alate::simd {
namespace {

using enum Opcode;
using enum Block::Kind;

/// Limits the kAny steps of a lane loop, and likewise its kReduce steps. Each occupies a register.
constexpr size_t kMaxAccumulatorCount = 5;

/// A lane loop that has both checks and effects commits one register at a time, so it must have all
/// the effects.
bool can_fuse_effects(const Plan& plan) {
  size_t reduction_count = 0;
  return std::ranges::all_of(plan.steps, [&](const Step& step) {
    if (!step.is_varying || !is_effect(step.opcode)) return true;
    if (step.opcode == kReduce) ++reduction_count;
    return has_vector_instructions(step) && reduction_count <= kMaxAccumulatorCount;
  });
}

Block::Kind classify_step(const Step& step) {
  if (step.is_varying) return has_vector_instructions(step) ? kLaneLoop : kPrimitive;
  if (step.opcode >= kBody) return kControl;
  return has_uniform_instructions(step) ? kUniform : kPrimitive;
}

std::vector<Block> group_steps(const Plan& plan) {
  std::vector<Block> blocks;
  blocks.reserve(plan.steps.size());
  std::vector<const Step*> fused_steps;
  std::vector<const Step*> definitions(plan.locations.size(), plan.steps.data());
  std::vector<bool> is_assigned(plan.locations.size());
  size_t any_count = 0;
  const auto is_pending = [&](ValueId value) {
    return value != kNoValue && !fused_steps.empty() && definitions[value] >= fused_steps.front();
  };
  const auto end_lane_loop = [&] {
    if (!fused_steps.empty())
      blocks.push_back({kLaneLoop, nullptr, std::exchange(fused_steps, {})});
    any_count = 0;
  };
  const bool has_separate_effects = !can_fuse_effects(plan);
  for (const Step& step : plan.steps) {
    const Block::Kind kind = classify_step(step);
    if (kind == kLaneLoop) {
      if (has_separate_effects && is_effect(step.opcode)) end_lane_loop();
      fused_steps.push_back(&step);
      if (step.result != kNoValue) definitions[step.result] = &step;
      if (step.opcode == kAny && ++any_count == kMaxAccumulatorCount) end_lane_loop();
      continue;
    }
    // The lane loop may read the previous value of a phi.
    const bool is_reassignment = step.result != kNoValue && is_assigned[step.result];
    if (step.result != kNoValue) is_assigned[step.result] = true;
    if (step.is_varying || kind == kControl || is_reassignment ||
        std::ranges::any_of(step.get_inputs(), is_pending)) {
      end_lane_loop();
    }
    blocks.push_back({kind, &step});
  }
  end_lane_loop();
  return blocks;
}

}  // namespace

Schedule fuse_steps(const Plan& plan) {
  const size_t value_count = plan.locations.size();
  Schedule schedule = {group_steps(plan), std::vector<bool>(value_count),
                       std::vector<int>(value_count)};
  std::vector<const Block*> definitions(value_count);
  const auto record_step = [&](const Block& block, const Step& step) {
    for (const ValueId input : step.get_inputs()) {
      if (input == kNoValue) continue;
      ++schedule.use_counts[input];
      if (plan.locations[input].is_varying ? definitions[input] != &block
                                           : block.kind == kPrimitive) {
        schedule.is_stored[input] = true;
      }
    }
    if (block.kind == kPrimitive) {
      schedule.is_stored[plan.zero] = schedule.is_stored[plan.true_mask] = true;
    }
    if (step.result != kNoValue) definitions[step.result] = &block;
  };
  for (const Block& block : schedule.blocks) {
    if (block.step != nullptr) record_step(block, *block.step);
    for (const Step* step : block.fused_steps) record_step(block, *step);
  }
  return schedule;
}

}  // namespace alate::simd
