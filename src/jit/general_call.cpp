#include <algorithm>

#include "jit/runtime.h"
#include "vm/machine.h"
#include "vm/procedure_call.h"

namespace alate::jit {
namespace {

constexpr size_t kMaxArgumentCount = 256;
constexpr PreparedCall kInterpretCall = {kAbsent, nullptr};

/// Writes the callee and the arguments of `call` to `operands`, and returns the argument count.
std::optional<size_t> gather_operands(Instruction call, const Value* frame, Value* operands) {
  size_t count = 0;
  if (call.get_opcode() != Opcode::kTailApply) {
    count = call.get_c();
    if (count > kMaxArgumentCount) return std::nullopt;
    copy_registers(frame + call.get_b(), count + 1, operands);
    return count;
  }
  operands[0] = frame[call.get_a()];
  Value rest = frame[call.get_b()];
  for (; rest.is_pair() && count < kMaxArgumentCount; rest = get_cdr(rest)) {
    operands[++count] = get_car(rest);
  }
  return rest.is_null() ? std::optional(count) : std::nullopt;
}

}  // namespace

PreparedCall prepare_call(Machine& machine) {
  const Instruction call = *machine.get_stack().pc;
  Value* frame = machine.get_stack().frame;
  Value operands[kMaxArgumentCount + 2];
  const std::optional<size_t> count = gather_operands(call, frame, operands);
  if (!count) return kInterpretCall;
  if (!operands[0].is_closure()) {
    if (*count != 0 || !ParameterRef::matches(operands[0])) return kInterpretCall;
    return {get_parameter_value(machine, ParameterRef(operands[0])), nullptr};
  }
  operands[0] = select_clause(ClosureRef(operands[0]), *count);
  const Code& code = ClosureRef(operands[0]).get_code();
  if (!code.accepts(*count)) return kInterpretCall;
  if (code.builtin != nullptr) {
    const Value result = code.builtin->entry.function(machine, operands + 1, *count);
    if (machine.get_interrupt_flag().load(std::memory_order_relaxed)) machine.request_poll();
    return {result, nullptr};
  }

  const CodeDefinition& definition = code.get_definition();
  Value rest = kNull;
  for (size_t index = *count; index > definition.required_count; --index) {
    rest = make_pair_unchecked(machine.get_heap(), operands[index], rest);
  }
  operands[1 + definition.required_count] = rest;
  const void* entry = code.native_call_entry.load(std::memory_order_acquire);
  if (entry == nullptr) entry = compile_call_entry(code, operands);
  if (entry == nullptr) return kInterpretCall;
  if (call.get_opcode() == Opcode::kCall) frame += call.get_b();
  copy_registers(operands, 1 + definition.required_count + definition.has_rest, frame);
  return {kUnspecified, entry};
}

}  // namespace alate::jit
