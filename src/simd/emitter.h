#pragma once

#include "simd/assembler.h"
#include "simd/fusion.h"

namespace alate::simd {

// These registers are preserved by primitives. rax, rcx and rdx are scratch registers.
inline constexpr x86::Gpq kFrameRegister = x86::rbx;
inline constexpr x86::Gpq kInvocationRegister = x86::r12;
inline constexpr x86::Gpq kArgumentsRegister = x86::rbp;
/// The current lanes in a slot, in bytes.
inline constexpr x86::Gpq kLaneOffsetRegister = x86::r13;
/// The first iteration of the batch.
inline constexpr x86::Gpq kBeginRegister = x86::r14;
/// 8 times the number of lanes in the batch.
inline constexpr x86::Gpq kBatchSizeRegister = x86::r15;
inline constexpr std::array kAllocatableGprs = {x86::rsi, x86::rdi, x86::r8,
                                                x86::r9,  x86::r10, x86::r11};

inline x86::Mem address_frame(size_t offset) {
  return x86::qword_ptr(kFrameRegister, static_cast<int32_t>(offset));
}
inline x86::Mem address_location(Location location) {
  return address_frame(offsetof(Frame, words) + sizeof(uint64_t) * location.index);
}
inline x86::Mem address_invocation(size_t offset) {
  return x86::qword_ptr(kInvocationRegister, static_cast<int32_t>(offset));
}
inline x86::Mem address_argument(int64_t index) {
  return x86::qword_ptr(kArgumentsRegister, static_cast<int32_t>(8 * index));
}

/// The assembler for one Plan.
class Emitter final : public Assembler {
 public:
  explicit Emitter(const Plan& plan);

  const Plan& get_plan() const { return plan_; }
  const Schedule& get_schedule() const { return schedule_; }
  bool is_varying(ValueId value) const { return plan_.locations[value].is_varying; }
  std::optional<int64_t> get_constant(ValueId value) const override {
    return constants_[value == kNoValue ? plan_.zero : value];
  }
  const x86::Reg& get_register(ValueId value) const override {
    return registers_[value == kNoValue ? plan_.zero : value];
  }
  asmjit::Operand get_home(ValueId value) override;

  /// Overwrites all vector registers, and the other registers that the C++ ABI allows.
  void call_primitive(const Step& step);

  /// The label of code that returns `outcome`.
  asmjit::Label get_exit(Outcome outcome) const { return exits_[static_cast<size_t>(outcome)]; }

  /// Emits the return of Outcome::kFinished, the deferred code and the constants.
  std::unique_ptr<MachineCode> finish_function();

 private:
  const Plan& plan_;
  const Schedule schedule_;
  const std::vector<x86::Reg> registers_;
  std::vector<std::optional<int64_t>> constants_;
  /// By ValueId, the index of an argument that the program never updates.
  std::vector<std::optional<int64_t>> argument_indexes_;
  std::array<asmjit::Label, 3> exits_;
};

}  // namespace alate::simd
