#include "simd/kernel.h"

#include <algorithm>

#include "base/check.h"
#include "simd/code_generator.h"
#include "simd/comparison_sinking.h"
#include "simd/condition_propagation.h"
#include "simd/interpreter.h"
#include "simd/machine_code.h"
#include "simd/primitives.h"
#include "simd/while_loops.h"

namespace alate::simd {
namespace {

/// A loop with a varying condition runs until its slowest lane ends, so a small batch wastes less.
constexpr int kDivergentLaneCount = 64;
constexpr int kDefaultLaneCount = 128;

int choose_lane_count(const Program& program) {
  const std::vector<bool> is_varying = find_varying_values(program);
  const bool is_divergent = std::ranges::any_of(program.instructions, [&](const auto& instruction) {
    return instruction.opcode == Opcode::kEndLoop && is_varying[instruction.operands[0]];
  });
  return is_divergent ? kDivergentLaneCount : kDefaultLaneCount;
}

}  // namespace

std::unique_ptr<Kernel> Kernel::create(const Program& program, Executor executor,
                                       math::InstructionSet instruction_set, int max_lane_count) {
  if (const std::string violation = find_violation(program); !violation.empty()) {
    fail_check(("the validity of a loop (" + violation + ")").c_str(), __FILE__, __LINE__);
  }
  auto plan = std::make_unique<Plan>(
      executor == Executor::kInterpreter
          ? lower_program(program)
          : lower_program(sink_comparisons(form_while_loops(propagate_conditions(program)))));
  plan->lane_count =
      static_cast<int>(pad_lane_count(std::min(max_lane_count, choose_lane_count(program))));
  if (!assign_locations(*plan)) return nullptr;
  for (Step& step : plan->steps) {
    if (is_private_access(step.opcode)) step.immediate = plan->lane_count;
    step.instruction_set = instruction_set;
    step.primitive = select_primitive(step);
  }
  std::unique_ptr<MachineCode> code;
  if (executor == Executor::kFusedCode && instruction_set != math::InstructionSet::kBaseline) {
    code = generate_code(*plan);
  }
  return std::make_unique<Kernel>(std::move(plan), std::move(code));
}

Kernel::Kernel(std::unique_ptr<Plan> plan, std::unique_ptr<MachineCode> code)
    : plan_(std::move(plan)), code_(std::move(code)) {}

Kernel::~Kernel() = default;

Outcome Kernel::run(Invocation& invocation) const {
  thread_local const auto frame = std::make_unique_for_overwrite<Frame>();
  frame->invocation = &invocation;
  frame->lane_count = 1;
  invocation.failed_iteration = invocation.begin;
  return code_ ? code_->run(*frame, invocation) : interpret_plan(*plan_, *frame);
}

int Kernel::get_lane_count() const { return plan_->lane_count; }

size_t Kernel::get_size() const {
  return sizeof(Plan) + plan_->steps.capacity() * sizeof(Step) +
         plan_->locations.capacity() * sizeof(Location) + (code_ ? code_->get_size() : 0);
}

}  // namespace alate::simd
