#pragma once

#include "simd/emitter.h"

namespace alate::simd {

bool has_uniform_instructions(const Step& step);

/// Emits scalar code for uniform steps.
class UniformEmitter {
 public:
  explicit UniformEmitter(Emitter& code) : code_(code) {}

  /// `block` must be an element of the Schedule.
  void emit_block(const Block& block);
  /// Returns the condition under which the uniform `mask` is true.
  x86::CondCode test_mask(ValueId mask);
  void jump_unless(ValueId mask, const asmjit::Label& target);
  void clear_value(ValueId value);

 private:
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

  void emit_source(const Step& step);
  void emit_select(const Step& step);
  void emit_check(const Step& step);
  void emit_access(const Step& step);
  /// Whether the only use of the result of `block` is a test_mask that finds the flags unchanged.
  bool is_tested_next(const Block& block) const;
  void define_mask(const Block& block, x86::CondCode condition);
  x86::CondCode compare_operands(const Step& step);
  void emit_integer_operation(const Step& step);
  void emit_constant_division(const Step& step, uint64_t divisor);
  void emit_division(const Step& step);
  void emit_float_operation(const Step& step);

  Emitter& code_;
  /// The condition of a comparison that is only in the flags, because its only use is next.
  std::optional<x86::CondCode> pending_condition_;
};

}  // namespace alate::simd
