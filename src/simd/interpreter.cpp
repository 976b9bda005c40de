#include "simd/interpreter.h"

#include <algorithm>

namespace alate::simd {
namespace {

/// Runs the steps from `index` to kBody or the end, and leaves `index` there.
Outcome run_steps(const std::vector<Step>& steps, size_t& index, Frame& frame) {
  Invocation& invocation = *frame.invocation;
  for (; index < steps.size(); ++index) {
    const Step& step = steps[index];
    switch (step.opcode) {
      case Opcode::kBody:
        return Outcome::kFinished;
      case Opcode::kIf:
        if (frame.words[step.sources[0].index] != 0) break;
        step.primitive(step, frame);
        index = step.partner;
        break;
      case Opcode::kWhile:
        if (frame.words[step.sources[0].index] == 0) index = steps[step.partner].partner;
        break;
      case Opcode::kEndLoop:
        if (frame.words[step.sources[0].index] == 0) break;
        invocation.fuel -= step.immediate;
        if (invocation.fuel < 0) return Outcome::kAbandoned;
        index = step.partner;
        break;
      case Opcode::kEndIf:
      case Opcode::kLoop:
        break;
      default:
        if (!step.primitive(step, frame)) return Outcome::kCheckFailed;
    }
  }
  return Outcome::kFinished;
}

}  // namespace

Outcome interpret_plan(const Plan& plan, Frame& frame) {
  Invocation& invocation = *frame.invocation;
  size_t body_index = 0;
  Outcome outcome = run_steps(plan.steps, body_index, frame);
  while (outcome == Outcome::kFinished && invocation.begin < invocation.end) {
    frame.lane_count = std::min<int64_t>(invocation.end - invocation.begin, plan.lane_count);
    size_t index = body_index + 1;
    outcome = run_steps(plan.steps, index, frame);
    if (outcome != Outcome::kFinished) break;
    invocation.begin += frame.lane_count;
  }
  return outcome;
}

}  // namespace alate::simd
