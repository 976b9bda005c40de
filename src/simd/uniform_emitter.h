#pragma once

#include "simd/emitter.h"
#include "simd/scalar_emitter.h"

namespace alate::simd {

bool has_uniform_instructions(const Step& step);

/// Emits scalar code for uniform steps.
class UniformEmitter : private ScalarEmitter {
 public:
  explicit UniformEmitter(Emitter& code) : ScalarEmitter(code), code_(code) {}

  /// `block` must be an element of the Schedule.
  void emit_block(const Block& block);
  /// Returns the condition under which the uniform `mask` is true.
  x86::CondCode test_mask(ValueId mask);
  void jump_unless(ValueId mask, const asmjit::Label& target);
  void clear_value(ValueId value);

 private:
  void emit_source(const Step& step);
  void emit_check(const Step& step);
  void emit_access(const Step& step);
  /// Whether the only use of the result of `block` is a test_mask that finds the flags unchanged.
  bool is_tested_next(const Block& block) const;
  void define_mask(const Block& block, x86::CondCode condition);

  Emitter& code_;
  /// The condition of a comparison that is only in the flags, because its only use is next.
  std::optional<x86::CondCode> pending_condition_;
};

}  // namespace alate::simd
