#pragma once

#include "simd/emitter.h"

namespace alate::simd {

bool has_uniform_instructions(const Step& step);

/// Emits scalar code for uniform steps. Every result is written to the Frame, and registers cache
/// the most recently used values.
class UniformEmitter {
 public:
  explicit UniformEmitter(Emitter& code) : code_(code) {}

  /// `next` is the block after that of `step`.
  void emit_step(const Step& step, const Block* next);
  /// Jumps to `target` if the uniform `mask` is false.
  void jump_unless(ValueId mask, const asmjit::Label& target);
  /// Required at a label, and after other code has overwritten registers.
  void forget_registers();

 private:
  class RegisterCache {
   public:
    explicit RegisterCache(size_t size) : entries_(size) {}

    std::optional<uint32_t> find_register(ValueId value);
    /// Evicts the least recently used value.
    uint32_t allocate_register(ValueId value);
    void forget_value(ValueId value);
    void clear() { entries_.assign(entries_.size(), {}); }

   private:
    struct Entry {
      std::optional<ValueId> value;
      int last_use = 0;
    };
    std::vector<Entry> entries_;
    int use_count_ = 0;
  };

  x86::Gpq load_gpr(ValueId value);
  x86::Xmm load_xmm(ValueId value);
  /// A register, or an immediate if `value` is a small constant.
  asmjit::Operand load_operand(ValueId value);
  x86::Gpq allocate_gpr(ValueId value) { return kAllocatableGprs[gprs_.allocate_register(value)]; }
  x86::Xmm allocate_xmm(ValueId value) { return x86::xmm(xmms_.allocate_register(value)); }

  void emit_copy(const Step& step);
  void emit_check(const Step& step);
  void emit_access(const Step& step);
  void emit_comparison(const Step& step, const Block* next);
  x86::CondCode compare_operands(const Step& step);
  void emit_integer_operation(const Step& step);
  void emit_division(const Step& step, const x86::Gpq& result, const x86::Gpq& divisor);
  void emit_float_operation(const Step& step);

  Emitter& code_;
  RegisterCache gprs_{kAllocatableGprs.size()};
  RegisterCache xmms_{15};
  /// The condition of a comparison whose only use, which is next, is a branch.
  std::optional<x86::CondCode> pending_condition_;
};

}  // namespace alate::simd
