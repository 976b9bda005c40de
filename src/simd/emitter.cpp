#include "simd/emitter.h"

#include "base/check.h"
#include "simd/uniform_registers.h"

namespace alate::simd {
namespace {

/// rcx only aligns the stack.
constexpr std::array kSavedRegisters = {kFrameRegister,
                                        kInvocationRegister,
                                        kArgumentsRegister,
                                        kLaneOffsetRegister,
                                        kBeginRegister,
                                        kBatchSizeRegister,
                                        x86::rcx};

}  // namespace

Emitter::Emitter(const Plan& plan)
    : plan_(plan),
      schedule_(fuse_steps(plan)),
      registers_(assign_uniform_registers(plan, schedule_)),
      constants_(plan.locations.size()),
      argument_indexes_(plan.locations.size()) {
  std::vector<int64_t> updated_arguments;
  for (const Step& step : plan.steps) {
    if (step.opcode == Opcode::kReduce) updated_arguments.push_back(step.immediate);
  }
  for (const Step& step : plan.steps) {
    if (step.opcode == Opcode::kArgument &&
        std::ranges::count(updated_arguments, step.immediate) == 0) {
      argument_indexes_[step.result] = step.immediate;
    }
    if (step.opcode == Opcode::kConstant) constants_[step.result] = step.immediate;
  }
  holder_.init(asmjit::Environment(asmjit::Arch::kX64));
  holder_.setErrorHandler(this);
  holder_.attach(this);
  addEncodingOptions(asmjit::EncodingOptions::kOptimizedAlign);
  pool_label_ = newLabel();
  for (asmjit::Label& exit : exits_) exit = newLabel();

  for (const x86::Gpq& saved : kSavedRegisters) push(saved);
  mov(kFrameRegister, x86::rdi);
  mov(kInvocationRegister, x86::rsi);
  mov(kArgumentsRegister, address_invocation(offsetof(Invocation, arguments)));
}

Emitter::~Emitter() { holder_.detach(this); }

x86::Mem Emitter::intern_constant(uint64_t word) {
  const auto [entry, is_new] = pool_offsets_.emplace(word, static_cast<int32_t>(8 * pool_.size()));
  if (is_new) pool_.push_back(word);
  return x86::qword_ptr(pool_label_, entry->second);
}

asmjit::Operand Emitter::get_home(ValueId value) {
  if (get_register(value).isValid()) return get_register(value);
  if (const std::optional<int64_t> constant = get_constant(value))
    return intern_constant(*constant);
  const std::optional<int64_t> argument = argument_indexes_[value];
  return argument ? address_argument(*argument) : address_location(plan_.locations[value]);
}

void Emitter::call_primitive(const Step& step) {
  vzeroupper();
  mov(x86::rdi, &step);
  mov(x86::rsi, kFrameRegister);
  mov(x86::rax, reinterpret_cast<uint64_t>(step.primitive));
  call(x86::rax);
}

asmjit::Label Emitter::defer_code(std::function<void()> emit_code) {
  return deferred_code_.emplace_back(newLabel(), std::move(emit_code)).first;
}

std::unique_ptr<MachineCode> Emitter::finish_function() {
  for (size_t outcome = 0; outcome < exits_.size(); ++outcome) {
    bind(exits_[outcome]);
    mov(x86::eax, outcome);
    vzeroupper();
    for (size_t index = kSavedRegisters.size(); index-- > 0;) pop(kSavedRegisters[index]);
    ret();
  }
  for (const auto& [label, emit_code] : deferred_code_) {
    bind(label);
    emit_code();
  }
  align(asmjit::AlignMode::kData, sizeof(uint64_t));
  bind(pool_label_);
  embed(pool_.data(), sizeof(uint64_t) * pool_.size());
  return MachineCode::create({bufferData(), offset()});
}

void Emitter::handleError(asmjit::Error /*error*/, const char* message,
                          asmjit::BaseEmitter* /*origin*/) {
  fail_check(message, __FILE__, __LINE__);
}

}  // namespace alate::simd
