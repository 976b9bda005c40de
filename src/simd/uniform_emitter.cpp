#include "simd/uniform_emitter.h"

#include <algorithm>
#include <utility>

#include "simd/encodings.h"

namespace alate::simd {
namespace {

using enum Opcode;
using x86::CondCode;
using x86::rax;
using x86::rdx;

constexpr x86::Xmm kScratchXmm = x86::xmm15;

bool is_comparison(Opcode opcode) {
  return (opcode >= kEqual && opcode <= kFitsFixnum) ||
         (opcode >= kFloatEqual && opcode <= kFloatLessEqual);
}

}  // namespace

bool has_uniform_instructions(const Step& step) {
  if (step.opcode == kLoad || step.opcode == kStore) return fits_int32(step.immediate);
  if (step.opcode == kReduce) return step.reducer == kCopy;
  return step.opcode < kExp || step.opcode == kCheck;
}

std::optional<uint32_t> UniformEmitter::RegisterCache::find_register(ValueId value) {
  for (uint32_t index = 0; index < entries_.size(); ++index) {
    if (entries_[index].value != value) continue;
    entries_[index].last_use = ++use_count_;
    return index;
  }
  return std::nullopt;
}

uint32_t UniformEmitter::RegisterCache::allocate_register(ValueId value) {
  const auto entry = std::ranges::min_element(entries_, {}, &Entry::last_use);
  *entry = {value, ++use_count_};
  return entry - entries_.begin();
}

void UniformEmitter::RegisterCache::forget_value(ValueId value) {
  if (const auto index = find_register(value)) entries_[*index] = {};
}

void UniformEmitter::forget_registers() {
  gprs_.clear();
  xmms_.clear();
}

x86::Gpq UniformEmitter::load_gpr(ValueId value) {
  if (const auto index = gprs_.find_register(value)) return kAllocatableGprs[*index];
  const x86::Gpq result = allocate_gpr(value);
  if (const auto index = xmms_.find_register(value)) {
    code_.vmovq(result, x86::xmm(*index));
  } else {
    code_.mov(result, code_.address_uniform(value));
  }
  return result;
}

x86::Xmm UniformEmitter::load_xmm(ValueId value) {
  if (const auto index = xmms_.find_register(value)) return x86::xmm(*index);
  const x86::Xmm result = allocate_xmm(value);
  code_.vmovsd(result, code_.address_uniform(value));
  return result;
}

asmjit::Operand UniformEmitter::load_operand(ValueId value) {
  const std::optional<int64_t> constant = code_.get_constant(value);
  if (constant && fits_int32(*constant)) return asmjit::Imm(*constant);
  return load_gpr(value);
}

void UniformEmitter::jump_unless(ValueId mask, const asmjit::Label& target) {
  if (const auto condition = std::exchange(pending_condition_, std::nullopt)) {
    code_.j(x86::negateCond(*condition), target);
  } else if (mask != kNoValue && code_.get_constant(mask) != -1) {
    const x86::Gpq word = load_gpr(mask);
    code_.test(word, word);
    code_.jz(target);
  }
}

void UniformEmitter::emit_step(const Step& step, const Block* next) {
  const Opcode opcode = step.opcode;
  if (opcode == kConstant) {
    if (!code_.get_schedule().is_stored[step.result]) return;
    code_.mov(rax, step.immediate);
    code_.mov(address_location(step.destination), rax);
  } else if (opcode == kCopy) {
    emit_copy(step);
  } else if (opcode == kCheck) {
    emit_check(step);
  } else if (!is_arithmetic(opcode)) {
    emit_access(step);
  } else if (is_comparison(opcode)) {
    emit_comparison(step, next);
  } else if (opcode >= kFloatAdd) {
    emit_float_operation(step);
  } else {
    emit_integer_operation(step);
  }
}

void UniformEmitter::emit_copy(const Step& step) {
  if (const auto index = xmms_.find_register(step.operands[0])) {
    code_.vmovsd(address_location(step.destination), x86::xmm(*index));
  } else {
    code_.mov(address_location(step.destination), load_gpr(step.operands[0]));
  }
  gprs_.forget_value(step.result);
  xmms_.forget_value(step.result);
}

void UniformEmitter::emit_check(const Step& step) {
  asmjit::Label failure = code_.get_exit(Outcome::kCheckFailed);
  if (step.operands[1] != kNoValue) {
    failure = code_.defer_code([&code = code_, &step, failure] {
      // The primitive finds the failed iteration. Constants are not in the Frame yet.
      code.mov(address_location(step.sources[0]), 0);
      code.mov(address_location(step.sources.back()), -1);
      code.call_primitive(step);
      code.jmp(failure);
    });
  }
  if (step.mask == kNoValue) return jump_unless(step.operands[0], failure);
  const x86::Gpq condition = load_gpr(step.operands[0]);
  code_.cmp(condition, load_gpr(step.mask));
  code_.jb(failure);
}

void UniformEmitter::emit_access(const Step& step) {
  const auto [a, b, c] = step.operands;
  const auto offset = static_cast<int32_t>(step.immediate);
  x86::Mem word = address_argument(offset);
  if (step.opcode == kLoad || step.opcode == kStore) {
    word = x86::qword_ptr(load_gpr(a), offset);
    if (b != kNoValue) word.setIndex(load_gpr(b), 3);
  }
  const bool is_load = step.result != kNoValue;
  const x86::Gpq content =
      is_load ? allocate_gpr(step.result) : load_gpr(step.opcode == kStore ? c : a);
  asmjit::Label done;
  if (step.mask != kNoValue) {
    done = code_.newLabel();
    if (is_load) code_.xor_(content.r32(), content.r32());
    jump_unless(step.mask, done);
  }
  is_load ? code_.mov(content, word) : code_.mov(word, content);
  if (done.isValid()) code_.bind(done);
  if (is_load) code_.mov(address_location(step.destination), content);
}

CondCode UniformEmitter::compare_operands(const Step& step) {
  const auto [a, b, c] = step.operands;
  if (step.opcode >= kFloatEqual) {
    const x86::Xmm left = load_xmm(a);
    code_.vucomisd(load_xmm(b), left);
    if (step.opcode != kFloatEqual) return step.opcode == kFloatLess ? CondCode::kA : CondCode::kAE;
    code_.sete(x86::al);
    code_.setnp(x86::cl);
    code_.test(x86::al, x86::cl);
    return CondCode::kNZ;
  }
  const x86::Gpq left = load_gpr(a);
  if (step.opcode == kFitsFixnum) {
    code_.mov(rax, left);
    code_.add(rax, rax);
    return CondCode::kNO;
  }
  code_.emit(x86::Inst::kIdCmp, left, load_operand(b));
  if (step.opcode == kEqual) return CondCode::kE;
  return step.opcode == kLess ? CondCode::kL : CondCode::kB;
}

void UniformEmitter::emit_comparison(const Step& step, const Block* next) {
  const CondCode condition = compare_operands(step);
  const Step* user = next == nullptr ? nullptr : next->step;
  if (user != nullptr && (next->kind == Block::Kind::kControl || user->opcode == kCheck) &&
      user->operands[0] == step.result && user->mask == kNoValue &&
      code_.get_schedule().use_counts[step.result] == 1) {
    pending_condition_ = condition;
    return;
  }
  const x86::Gpq result = allocate_gpr(step.result);
  code_.mov(result.r32(), 0);
  code_.set(condition, result.r8());
  code_.neg(result);
  code_.mov(address_location(step.destination), result);
}

void UniformEmitter::emit_division(const Step& step, const x86::Gpq& result,
                                   const x86::Gpq& divisor) {
  const asmjit::Label done = code_.newLabel();
  // idiv traps on the divisors 0 and -1.
  code_.lea(rax, x86::ptr(divisor, 1));
  code_.cmp(rax, 1);
  code_.jbe(code_.defer_code([&code = code_, &step, result, divisor, done] {
    step.opcode == kQuotient ? code.imul(result, divisor) : code.xor_(result, result);
    code.jmp(done);
  }));
  code_.mov(rax, result);
  code_.cqo();
  code_.idiv(divisor);
  code_.mov(result, step.opcode == kQuotient ? rax : rdx);
  if (step.opcode == kModulo) {
    code_.test(rdx, rdx);
    code_.jz(done);
    code_.lea(rax, x86::ptr(rdx, divisor));
    code_.xor_(rdx, divisor);
    code_.cmovs(result, rax);
  }
  code_.bind(done);
}

void UniformEmitter::emit_integer_operation(const Step& step) {
  const auto [a, b, c] = step.operands;
  const Opcode opcode = step.opcode;
  const asmjit::InstId instruction = get_encoding(opcode).scalar;
  const x86::Gpq left = load_gpr(a);
  asmjit::Operand right = asmjit::Imm(step.immediate);
  if (b != kNoValue) right = instruction == x86::Inst::kIdNone ? load_gpr(b) : load_operand(b);
  const x86::Gpq result = allocate_gpr(step.result);
  code_.mov(result, opcode == kSelect ? load_gpr(c) : left);
  if (instruction != x86::Inst::kIdNone) {
    code_.emit(instruction, result, right);
  } else if (opcode == kSelect) {
    code_.test(left, left);
    code_.cmovnz(result, right.as<x86::Gpq>());
  } else if (opcode == kAndNot) {
    code_.and_(result, right.as<x86::Gpq>());
    code_.xor_(result, left);
  } else if (opcode == kMultiply) {
    code_.imul(result, right.as<x86::Gpq>());
    code_.cmovo(result, code_.intern_constant(INT64_MIN));
  } else {
    emit_division(step, result, right.as<x86::Gpq>());
  }
  code_.mov(address_location(step.destination), result);
}

void UniformEmitter::emit_float_operation(const Step& step) {
  const auto [a, b, c] = step.operands;
  const Opcode opcode = step.opcode;
  if (opcode == kFloatToInteger) {
    const x86::Gpq integer = allocate_gpr(step.result);
    code_.vcvttsd2si(integer, load_xmm(a));
    code_.mov(address_location(step.destination), integer);
    return;
  }
  const Encoding encoding = get_encoding(opcode);
  const x86::Xmm result = allocate_xmm(step.result);
  if (opcode == kIntegerToFloat) {
    code_.vxorpd(result, result, result);
    code_.vcvtsi2sd(result, result, load_gpr(a));
  } else {
    const x86::Xmm left = load_xmm(a);
    const x86::Xmm right = b == kNoValue ? left : load_xmm(b);
    if (opcode == kFloatMinimum || opcode == kFloatMaximum) {
      code_.emit(encoding.scalar, result, right, left);
      code_.vcmpsd(kScratchXmm, right, right, x86::VCmpImm::kUNORD_Q);
      code_.vorpd(result, result, kScratchXmm);
    } else {
      code_.emit(encoding.scalar, result, left, right, encoding.immediate);
    }
  }
  code_.vmovsd(address_location(step.destination), result);
}

}  // namespace alate::simd
