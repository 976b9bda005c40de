#include "simd/emitter.h"

#include "simd/uniform_registers.h"

namespace alate::simd {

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
  for (asmjit::Label& exit : exits_) exit = newLabel();

  mov(kFrameRegister, x86::rdi);
  mov(kInvocationRegister, x86::rsi);
  mov(kArgumentsRegister, address_invocation(offsetof(Invocation, arguments)));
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

std::unique_ptr<MachineCode> Emitter::finish_function() {
  for (size_t outcome = 0; outcome < exits_.size(); ++outcome) {
    bind(exits_[outcome]);
    mov(x86::eax, outcome);
    emit_epilogue();
  }
  return create_machine_code();
}

}  // namespace alate::simd
