#include "simd/scalar_emitter.h"

#include <bit>

#include "simd/encodings.h"
#include "simd/float_layout.h"

namespace alate::simd {
namespace {

using enum Opcode;
using asmjit::Operand;
using x86::CondCode;
using x86::rax;
using x86::rcx;
using x86::rdx;
using x86::xmm0;
using x86::xmm1;
using x86::xmm2;
using x86::xmm3;

}  // namespace

void ScalarEmitter::move_word(const Operand& destination, const Operand& source) {
  if (destination == source) return;
  if (destination.isMem() && source.isMem()) {
    move_word(rax, source);
    return move_word(destination, rax);
  }
  constexpr asmjit::InstId kByXmmCount[] = {x86::Inst::kIdMov, x86::Inst::kIdVmovq,
                                            x86::Inst::kIdVmovapd};
  code_.emit(kByXmmCount[int{x86::Reg::isXmm(destination)} + int{x86::Reg::isXmm(source)}],
             destination, source);
}

Operand ScalarEmitter::load_integer_operand(ValueId value) {
  const std::optional<int64_t> constant = code_.get_constant(value);
  return constant && fits_int32(*constant) ? asmjit::Imm(*constant) : load_operand(value, rcx);
}

x86::Mem ScalarEmitter::address_word(const Step& step) {
  const auto [a, b, c] = step.operands;
  x86::Mem word = x86::qword_ptr(load_register(a, rdx), static_cast<int32_t>(step.immediate));
  const int64_t index = code_.get_constant(b).value_or(INT64_MAX);
  if (fits_int32(index) && fits_int32(step.immediate + 8 * index)) {
    word.addOffset(8 * index);
  } else {
    word.setIndex(load_register(b, rcx), 3);
  }
  return word;
}

CondCode ScalarEmitter::compare_operands(const Step& step) {
  const auto [a, b, c] = step.operands;
  if (step.opcode >= kFloatEqual) {
    code_.emit(x86::Inst::kIdVcomisd, load_register(b, xmm0), load_operand(a, xmm1));
    if (step.opcode != kFloatEqual) return step.opcode == kFloatLess ? CondCode::kA : CondCode::kAE;
    code_.sete(x86::al);
    code_.setnp(x86::cl);
    code_.test(x86::al, x86::cl);
    return CondCode::kNZ;
  }
  if (step.opcode == kFitsFixnum) {
    move_word(rax, code_.get_home(a));
    code_.add(rax, rax);
    return CondCode::kNO;
  }
  code_.emit(x86::Inst::kIdCmp, load_register(a, rax), load_integer_operand(b));
  if (step.opcode == kEqual) return CondCode::kE;
  return step.opcode == kLess ? CondCode::kL : CondCode::kB;
}

void ScalarEmitter::store_mask(ValueId mask, CondCode condition) {
  const x86::Gpq result = choose_register(mask, rax);
  code_.mov(result.r32(), 0);
  code_.set(condition, result.r8());
  code_.neg(result);
  move_word(code_.get_home(mask), result);
}

void ScalarEmitter::emit_select(const Step& step, CondCode condition) {
  const auto [a, b, c] = step.operands;
  if (code_.get_register(step.result).isXmm()) {
    code_.set(condition, x86::al);
    code_.shl(rax, 63);
    code_.vmovq(xmm0, rax);
    code_.vblendvpd(code_.get_register(step.result).as<x86::Xmm>(), load_register(c, xmm1),
                    load_register(b, xmm2), xmm0);
  } else {
    const x86::Gpq result = choose_register(step.result, rax);
    move_word(result, code_.get_home(c));
    code_.emit(x86::Inst::cmovccFromCond(condition), result, load_operand(b, rcx));
    move_word(code_.get_home(step.result), result);
  }
}

void ScalarEmitter::emit_arithmetic(const Step& step) {
  const Opcode opcode = step.opcode;
  if (opcode >= kQuotient && opcode <= kModulo) return emit_division(step);
  if (opcode == kDecodeFloat) return emit_float_decoding(step);
  return opcode >= kFloatAdd ? emit_float_operation(step) : emit_integer_operation(step);
}

void ScalarEmitter::emit_float_decoding(const Step& step) {
  const asmjit::Label done = code_.newLabel();
  move_word(rdx, code_.get_home(step.operands[0]));
  code_.lea(x86::eax, x86::ptr(rdx, 1));
  code_.test(x86::al, kImmediateFloatTag);
  code_.jnz(code_.defer_code([&code = code_, done] {
    code.lea(rcx, x86::ptr(rdx, kHeaderOffset));
    code.mov(rdx, kNoFloat);
    code.test(x86::cl, Value::kTagMask);
    code.jnz(done);
    code.cmp(x86::word_ptr(rcx), kFloatHeader);
    code.jne(done);
    code.mov(rdx, x86::qword_ptr(rcx, kBoxedFloatOffset - kHeaderOffset));
    code.jmp(done);
  }));
  code_.rol(rdx, kFloatDecodingRotation);
  code_.sub(rdx, code_.intern_constant(Value::kFloatBias));
  code_.bind(done);
  move_word(code_.get_home(step.result), rdx);
}

/// Granlund and Montgomery, "Division by invariant integers using multiplication". The floor of
/// n / d is the complement of that of ~n / d, so the dividend has 63 bits and the multiplier 64.
void ScalarEmitter::emit_constant_division(const Step& step, uint64_t divisor) {
  const int bit_count = std::bit_width(divisor - 1);
  const auto emit_floor = [this, divisor, bit_count] {  // Of rax, in rdx.
    if (std::has_single_bit(divisor)) {
      code_.mov(rdx, rax);
      code_.shr(rdx, bit_count);
    } else {
      code_.mul(code_.intern_constant((__uint128_t{1} << (63 + bit_count)) / divisor + 1));
      code_.shr(rdx, bit_count - 1);
    }
  };
  const asmjit::Label done = code_.newLabel();
  const x86::Gpq dividend = load_register(step.operands[0], rcx);
  code_.mov(rax, dividend);
  code_.test(rax, rax);
  code_.js(code_.defer_code([this, opcode = step.opcode, emit_floor, done] {
    const asmjit::InstId reflection = opcode == kModulo ? x86::Inst::kIdNot : x86::Inst::kIdNeg;
    code_.emit(reflection, rax);
    emit_floor();
    code_.emit(reflection, rdx);
    code_.jmp(done);
  }));
  emit_floor();
  code_.bind(done);
  if (step.opcode != kQuotient) {
    code_.imul(rdx, code_.intern_constant(-divisor));
    code_.add(rdx, dividend);
  }
  move_word(code_.get_home(step.result), rdx);
}

void ScalarEmitter::emit_division(const Step& step) {
  if (const int64_t constant = code_.get_constant(step.operands[1]).value_or(0); constant > 0) {
    return emit_constant_division(step, constant);
  }
  const asmjit::Label done = code_.newLabel();
  const x86::Gpq divisor = load_register(step.operands[1], rcx);
  move_word(rax, code_.get_home(step.operands[0]));
  // idiv traps on the divisors 0 and -1.
  code_.lea(rdx, x86::ptr(divisor, 1));
  code_.cmp(rdx, 1);
  code_.jbe(code_.defer_code([&code = code_, divisor, done] {
    code.imul(rax, divisor);
    code.xor_(rdx, rdx);
    code.jmp(done);
  }));
  code_.cqo();
  code_.idiv(divisor);
  if (step.opcode == kModulo) {
    code_.test(rdx, rdx);
    code_.jz(done);
    code_.mov(rax, rdx);
    code_.xor_(rax, divisor);
    code_.lea(rax, x86::ptr(rdx, divisor));
    code_.cmovs(rdx, rax);
  }
  code_.bind(done);
  move_word(code_.get_home(step.result), step.opcode == kQuotient ? rax : rdx);
}

void ScalarEmitter::emit_integer_operation(const Step& step) {
  const auto [a, b, c] = step.operands;
  const x86::Gpq result = choose_register(step.result, rax);
  move_word(result, code_.get_home(step.opcode == kAndNot ? b : a));
  if (step.opcode == kAndNot) {
    code_.not_(result);
    code_.emit(x86::Inst::kIdAnd, result, load_integer_operand(a));
  } else if (step.opcode == kMultiply) {
    code_.emit(x86::Inst::kIdImul, result, load_operand(b, rcx));
    code_.cmovo(result, code_.intern_constant(INT64_MIN));
  } else {
    code_.emit(get_encoding(step.opcode).scalar, result,
               b == kNoValue ? asmjit::Imm(step.immediate) : load_integer_operand(b));
  }
  move_word(code_.get_home(step.result), result);
}

void ScalarEmitter::emit_float_operation(const Step& step) {
  const auto [a, b, c] = step.operands;
  const Opcode opcode = step.opcode;
  if (opcode == kFloatToInteger) {
    const x86::Gpq integer = choose_register(step.result, rax);
    code_.vcvttsd2si(integer, load_register(a, xmm0));
    return move_word(code_.get_home(step.result), integer);
  }
  const Encoding encoding = get_encoding(opcode);
  const x86::Xmm result = choose_register(step.result, xmm0);
  if (opcode == kIntegerToFloat) {
    code_.vxorpd(result, result, result);
    code_.vcvtsi2sd(result, result, load_register(a, rax));
  } else if (opcode == kFloatMinimum || opcode == kFloatMaximum) {
    const x86::Xmm right = load_register(b, xmm1);
    code_.emit(encoding.scalar, result, right, load_operand(a, xmm2));
    code_.vcmpsd(xmm3, right, right, x86::VCmpImm::kUNORD_Q);
    code_.vorpd(result, result, xmm3);
  } else {
    const x86::Xmm left = load_register(a, xmm1);
    code_.emit(encoding.scalar, result, left, b == kNoValue ? Operand(left) : load_operand(b, xmm2),
               encoding.immediate);
  }
  move_word(code_.get_home(step.result), result);
}

}  // namespace alate::simd
