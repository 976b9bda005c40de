#include "builtins/sharing/counter_updates.h"

#include <cmath>

#include "vm/instruction_semantics.h"

namespace alate {
namespace {

constexpr size_t kArgumentRegister = 1;

/// Returns the value that `instruction` of `closure` loads, or #f if it is no load.
Value evaluate_load(Value closure, Instruction instruction) {
  const int64_t index = instruction.get_c();
  switch (instruction.get_opcode()) {
    case Opcode::kLoadInteger:
      return Value::from_fixnum(index);
    case Opcode::kLoadConstant:
      return ClosureRef(closure).get_code().constants[index];
    case Opcode::kLoadFree:
      return ClosureRef(closure).get_free_variable(index);
    case Opcode::kLoadGlobal:
      return load_global_slot(&closure, index);
    default:
      return kFalse;
  }
}

}  // namespace

std::optional<Value> find_increment(Value procedure) {
  if (!procedure.is_closure() || ClosureRef(procedure).get_code().fixed_arity != 1)
    return std::nullopt;
  const std::vector<Instruction>& code =
      ClosureRef(procedure).get_code().get_definition().instructions;
  if (code.size() != 2 && code.size() != 3) return std::nullopt;
  const Instruction sum = code[code.size() - 2];
  if (code.back().get_opcode() != Opcode::kReturn || code.back().get_a() != sum.get_a())
    return std::nullopt;
  if (code.size() == 2) {
    if (sum.get_opcode() != Opcode::kAddInteger || sum.get_b() != kArgumentRegister)
      return std::nullopt;
    return Value::from_fixnum(sum.get_c());
  }
  const size_t load_register = code[0].get_a();
  const auto [low, high] = std::minmax<size_t>({sum.get_b(), static_cast<size_t>(sum.get_c())});
  if (sum.get_opcode() != Opcode::kAdd || low != kArgumentRegister || high != load_register ||
      low == high)
    return std::nullopt;
  const Value increment = evaluate_load(procedure, code[0]);
  // The sum of two NaNs depends on their order.
  const bool is_addend =
      increment.is_fixnum() || (is_float(increment) && !std::isnan(get_float(increment)));
  return is_addend ? std::optional(increment) : std::nullopt;
}

}  // namespace alate
