#include "simd/kernel.h"

#include <algorithm>
#include <atomic>

#include "base/check.h"
#include "simd/code_generator.h"
#include "simd/comparison_sinking.h"
#include "simd/condition_propagation.h"
#include "simd/interpreter.h"
#include "simd/machine_code.h"
#include "simd/primitives.h"
#include "simd/search_caching.h"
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

[[gnu::noinline]] Frame* create_thread_frame() {
  thread_local const auto frame = std::make_unique_for_overwrite<Frame>();
  return frame.get();
}

}  // namespace

Frame& get_thread_frame() {
  thread_local constinit Frame* frame = nullptr;
  if (frame == nullptr) [[unlikely]]
    frame = create_thread_frame();
  return *frame;
}

struct Kernel::NextTier {
  Program program;
  math::InstructionSet instruction_set;
  std::atomic<int64_t> run_count = 0;
  std::unique_ptr<Kernel> kernel;
  std::atomic<bool> has_kernel = false;
};

std::unique_ptr<Kernel> Kernel::create(const Program& program, Executor executor,
                                       math::InstructionSet instruction_set, int max_lane_count) {
  if (const std::string violation = find_violation(program); !violation.empty()) {
    fail_check(("the validity of a loop (" + violation + ")").c_str(), __FILE__, __LINE__);
  }
  auto plan = std::make_unique<Plan>(executor != Executor::kFusedCode
                                         ? lower_program(program)
                                         : lower_program(sink_comparisons(cache_searches(
                                               form_while_loops(propagate_conditions(program))))));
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
  auto kernel = std::make_unique<Kernel>(std::move(plan), std::move(code));
  if (executor == Executor::kTiered)
    kernel->next_tier_.reset(new NextTier{program, instruction_set});
  return kernel;
}

const Kernel* Kernel::find_next_tier() const {
  // Compiling an instruction takes about as long as interpreting it this often.
  constexpr int64_t kHotRunCount = 64;
  NextTier& next = *next_tier_;
  if (!next.has_kernel) {
    if (++next.run_count != kHotRunCount) return nullptr;
    next.kernel =
        create(next.program, Executor::kFusedCode, next.instruction_set, get_lane_count());
    next.has_kernel = true;
  }
  return next.kernel.get();
}

Kernel::Kernel(std::unique_ptr<Plan> plan, std::unique_ptr<MachineCode> code)
    : plan_(std::move(plan)), code_(std::move(code)) {}

Kernel::~Kernel() = default;

Outcome Kernel::run(Invocation& invocation) const {
  return run_in_frame(invocation, get_thread_frame());
}

Outcome Kernel::run_in_frame(Invocation& invocation, Frame& frame) const {
  if (const Kernel* next = next_tier_ ? find_next_tier() : nullptr)
    return next->run_in_frame(invocation, frame);
  frame.invocation = &invocation;
  frame.lane_count = 1;
  ++frame.run_count;
  invocation.failed_iteration = invocation.begin;
  return code_ ? code_->run(frame, invocation) : interpret_plan(*plan_, frame);
}

int Kernel::get_lane_count() const { return plan_->lane_count; }

size_t Kernel::get_size() const {
  const size_t plan_count = next_tier_ ? 2 : 1;
  return sizeof(Plan) + plan_count * plan_->steps.capacity() * sizeof(Step) +
         plan_->locations.capacity() * sizeof(Location) + (code_ ? code_->get_size() : 0);
}

}  // namespace alate::simd
