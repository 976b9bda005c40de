#pragma once

#include "simd/assembler.h"

namespace alate::simd {

/// Selects scalar instructions for arithmetic. Overwrites rax, rcx, rdx and xmm0 to xmm3. A result
/// may share the register of operand a, except for kAndNot and kIntegerToFloat.
class ScalarEmitter {
 public:
  explicit ScalarEmitter(Assembler& code) : code_(code) {}

  /// Moves a word between any two of registers and memory. Preserves the flags, but not rax.
  void move_word(const asmjit::Operand& destination, const asmjit::Operand& source);
  /// The register of `value` if it has the kind of `scratch`, and otherwise `scratch`.
  template <typename Register>
  Register choose_register(ValueId value, const Register& scratch) const;
  template <typename Register>
  Register load_register(ValueId value, const Register& scratch);
  /// Like load_register, but leaves a value in memory.
  template <typename Register>
  asmjit::Operand load_operand(ValueId value, const Register& scratch);
  /// An immediate for a small constant, and otherwise load_operand with rcx.
  asmjit::Operand load_integer_operand(ValueId value);

  /// The word that a kLoad or kStore accesses.
  x86::Mem address_word(const Step& step);
  /// Sets the flags, and returns the condition under which the comparison `step` is true.
  x86::CondCode compare_operands(const Step& step);
  /// Sets `mask` to whether the flags satisfy `condition`.
  void store_mask(ValueId mask, x86::CondCode condition);
  /// `condition` stands for operand a.
  void emit_select(const Step& step, x86::CondCode condition);
  /// For an opcode from kAdd to kFloatToInteger that is no comparison.
  void emit_arithmetic(const Step& step);

 private:
  void emit_integer_operation(const Step& step);
  void emit_constant_division(const Step& step, uint64_t divisor);
  void emit_float_decoding(const Step& step);
  void emit_division(const Step& step);
  void emit_float_operation(const Step& step);

  Assembler& code_;
};

template <typename Register>
Register ScalarEmitter::choose_register(ValueId value, const Register& scratch) const {
  const bool has_register = code_.get_register(value).isType(scratch.type());
  return has_register ? code_.get_register(value).as<Register>() : scratch;
}

template <typename Register>
Register ScalarEmitter::load_register(ValueId value, const Register& scratch) {
  Register result = choose_register(value, scratch);
  move_word(result, code_.get_home(value));
  return result;
}

template <typename Register>
asmjit::Operand ScalarEmitter::load_operand(ValueId value, const Register& scratch) {
  const asmjit::Operand home = code_.get_home(value);
  return home.isMem() ? home : load_register(value, scratch);
}

}  // namespace alate::simd
