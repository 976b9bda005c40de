#include "simd/uniform_emitter.h"

#include <utility>

namespace alate::simd {
namespace {

using enum Opcode;
using x86::CondCode;
using x86::rax;

}  // namespace

bool has_uniform_instructions(const Step& step) {
  if (step.opcode == kLoad || step.opcode == kStore) return fits_int32(step.immediate);
  if (step.opcode == kReduce) return step.reducer == kCopy;
  return step.opcode < kExp || step.opcode == kCheck || step.opcode == kDecodeFloat;
}

CondCode UniformEmitter::test_mask(ValueId mask) {
  if (const auto condition = std::exchange(pending_condition_, std::nullopt)) return *condition;
  const x86::Gpq word = load_register(mask, rax);
  code_.test(word, word);
  return CondCode::kNZ;
}

void UniformEmitter::jump_unless(ValueId mask, const asmjit::Label& target) {
  if (code_.get_constant(mask) != -1) code_.j(x86::negateCond(test_mask(mask)), target);
}

void UniformEmitter::clear_value(ValueId value) {
  move_word(code_.get_home(value), code_.intern_constant(0));
}

void UniformEmitter::emit_block(const Block& block) {
  const Step& step = *block.step;
  const Opcode opcode = step.opcode;
  if (opcode <= kArgument) return emit_source(step);
  if (opcode == kCopy)
    return move_word(code_.get_home(step.result), code_.get_home(step.operands[0]));
  if (opcode == kSelect) return emit_select(step, test_mask(step.operands[0]));
  if (opcode == kCheck) return emit_check(step);
  if (!is_arithmetic(opcode) && opcode != kDecodeFloat) return emit_access(step);
  if (is_comparison(opcode)) return define_mask(block, compare_operands(step));
  if (opcode == kXor && pending_condition_) {
    return define_mask(block, x86::negateCond(test_mask(step.operands[0])));
  }
  emit_arithmetic(step);
}

void UniformEmitter::emit_source(const Step& step) {
  if (step.opcode == kArgument)
    move_word(code_.get_home(step.result), address_argument(step.immediate));
  if (code_.get_schedule().is_stored[step.result]) {
    move_word(address_location(step.destination), code_.get_home(step.result));
  }
}

void UniformEmitter::emit_check(const Step& step) {
  const asmjit::Label failure = code_.get_exit(Outcome::kCheckFailed);
  if (step.mask == kNoValue && step.operands[1] == kNoValue)
    return jump_unless(step.operands[0], failure);
  const asmjit::Label done = code_.newLabel();
  jump_unless(step.operands[0], code_.defer_code([this, &step, failure, done] {
    if (step.mask != kNoValue) jump_unless(step.mask, done);
    if (step.operands[1] != kNoValue) {
      // The primitive finds the failed iteration. Its uniform inputs may not be in the Frame.
      code_.mov(address_location(step.sources[0]), 0);
      code_.mov(address_location(step.sources.back()), -1);
      code_.call_primitive(step);
    }
    code_.jmp(failure);
  }));
  code_.bind(done);
}

void UniformEmitter::emit_access(const Step& step) {
  const auto [a, b, c] = step.operands;
  asmjit::Label done;
  if (step.mask != kNoValue) {
    done = code_.newLabel();
    jump_unless(step.mask, step.opcode != kLoad ? done : code_.defer_code([this, &step, done] {
      clear_value(step.result);
      code_.jmp(done);
    }));
  }
  const x86::Mem word =
      step.opcode == kReduce ? address_argument(step.immediate) : address_word(step);
  if (step.opcode == kLoad) {
    move_word(code_.get_home(step.result), word);
  } else {
    move_word(word, code_.get_home(step.opcode == kStore ? c : a));
  }
  if (done.isValid()) code_.bind(done);
}

bool UniformEmitter::is_tested_next(const Block& block) const {
  const Schedule& schedule = code_.get_schedule();
  const ValueId mask = block.step->result;
  if (schedule.use_counts[mask] != 1) return false;
  for (const Block* next = &block + 1; next <= &schedule.blocks.back(); ++next) {
    if (next->kind != Block::Kind::kUniform && next->kind != Block::Kind::kControl) break;
    const Step& step = *next->step;
    if (step.opcode == kCopy) continue;
    if (step.opcode == kLoad || is_effect(step.opcode)) return step.mask == mask;
    return step.operands[0] == mask &&
           (next->kind == Block::Kind::kControl || step.opcode == kCheck ||
            step.opcode == kSelect ||
            (step.opcode == kXor && code_.get_constant(step.operands[1]) == -1));
  }
  return false;
}

void UniformEmitter::define_mask(const Block& block, CondCode condition) {
  if (is_tested_next(block)) {
    pending_condition_ = condition;
    return;
  }
  store_mask(block.step->result, condition);
}

}  // namespace alate::simd
