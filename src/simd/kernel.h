#pragma once

#include <memory>

#include "math/instruction_set.h"
#include "simd/invocation.h"
#include "simd/ir.h"

namespace alate::simd {

enum class Executor : uint8_t {
  kInterpreter,  ///< Runs one precompiled primitive at a time over the batch.
  kFusedCode,    ///< Machine code. Without AVX2 or executable memory, it is kInterpreter.
  kTiered,       ///< kInterpreter, until it has run often enough to repay kFusedCode.
};

/// The number of lanes in a register.
constexpr int get_vector_width(math::InstructionSet instruction_set) {
  if (instruction_set == math::InstructionSet::kBaseline) return 1;
  return instruction_set == math::InstructionSet::kAvx2 ? 4 : 8;
}

struct Frame;
struct Plan;
class MachineCode;

/// An executable Program. It owns its machine code. Thread-safe.
class Kernel {
 public:
  /// `program` must be valid. Returns nullptr if it is too large. `max_lane_count` is rounded up to
  /// a multiple of 8.
  static std::unique_ptr<Kernel> create(const Program& program, Executor executor,
                                        math::InstructionSet instruction_set,
                                        int max_lane_count = kMaxLaneCount);
  Kernel(std::unique_ptr<Plan> plan, std::unique_ptr<MachineCode> code);
  ~Kernel();

  /// With an empty range, runs only the instructions before kBody. A Callback must not call it.
  Outcome run(Invocation& invocation) const;
  /// For a program without inner loops. Another kernel may be running, in another Frame.
  Outcome run_in_frame(Invocation& invocation, Frame& frame) const;

  /// The number of iterations in a full batch.
  int get_lane_count() const;
  /// In bytes, with the machine code.
  size_t get_size() const;

 private:
  struct NextTier;

  /// Counts a run. Returns nullptr until the next tier exists.
  const Kernel* find_next_tier() const;

  std::unique_ptr<NextTier> next_tier_;  // Only for Executor::kTiered.
  std::unique_ptr<Plan> plan_;
  std::unique_ptr<MachineCode> code_;  // Null for the interpreter. Points into `plan_`.
};

}  // namespace alate::simd
