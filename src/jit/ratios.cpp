// Exact ratios of fixnums, such as year fractions, and their conversion to floats.
#include "data/arithmetic.h"
#include "data/fraction.h"
#include "jit/operations.h"
#include "vm/fast_arithmetic.h"

namespace alate::jit {

using namespace x86::regs;

bool compile_fixnum_quotient(Compiler& compiler, const Operation& operation) {
  const Value dividend = compiler.samples[operation[0]];
  const Value divisor = compiler.samples[operation[1]];
  const Fraction sample = are_fixnums(dividend, divisor) && divisor.get_fixnum() > 0
                              ? reduce_fraction(dividend.get_fixnum(), divisor.get_fixnum())
                              : Fraction{0, 1};
  if (sample.denominator == 1) return compile_exact_division(compiler, operation);

  Assembler& code = compiler.code;
  FrameState& state = compiler.state;
  code.cmp(state.load_gpr(operation[1]), 0);
  compiler.generalize_if(Condition::kLE);
  state.spill_caller_saved();
  for (const auto& [argument, slot] : {std::pair(rdi, operation[0]), {rsi, operation[1]}}) {
    state.load_result(slot);
    code.mov(argument, rax);
    code.sar(argument, 1);
  }
  code.load_address(rax, reduce_fraction);
  code.call(rax);
  code.cmp(rdx, 1);
  compiler.retry_if(Condition::kE);

  const int numerator = compiler.append_slots(2);
  code.add(rax, rax);
  compiler.define_gpr(numerator, rax, Type::kFixnum, Value::from_fixnum(sample.numerator));
  code.lea(rax, x86::ptr(rdx, rdx));
  compiler.define_gpr(numerator + 1, rax, Type::kFixnum, Value::from_fixnum(sample.denominator));
  compile_allocation(compiler, operation.result, ObjectType::kRatio, list_slots(numerator, 2));
  state.get_slots().resize(numerator);
  return true;
}

bool specialize_ratio(Compiler& compiler, int slot) {
  if (specialize_type(compiler, slot) != Type::kOther || !compiler.require_sample(slot) ||
      !is_ratio(compiler.samples[slot])) {
    return false;
  }
  emit_object_test(compiler.code, compiler.state.load_gpr(slot), ObjectType::kRatio);
  compiler.generalize_if(Condition::kNZ);
  return true;
}

void compile_ratio_rounding(Compiler& compiler, int result, int slot, bool excludes_squares) {
  constexpr uint64_t kBias = Value::from_fixnum(int64_t{1} << 52).get_bits();
  Assembler& code = compiler.code;
  const x86::Gp ratio = compiler.state.load_gpr(slot);
  const x86::Xmm quotient = compiler.state.allocate_xmm();
  const x86::Mem numerator = address_word(ratio, Value::kObjectTag, 1);
  const x86::Mem denominator = address_word(ratio, Value::kObjectTag, 2);
  // Both parts must be fixnums that doubles represent. Their division then rounds correctly.
  code.mov(rax, numerator);
  code.add(rax, compiler.cache.intern_constant(kBias));
  code.or_(rax, denominator);
  code.test(compiler.cache.intern_constant(~(2 * kBias - 2)), rax);
  compiler.generalize_if(Condition::kNZ);
  for (const auto& [number, part] : {std::pair(quotient, numerator), {xmm0, denominator}}) {
    code.xorps(number, number);
    code.cvtsi2sd(number, part);  // The tags scale both parts by 2.
  }
  if (excludes_squares) {
    // If both parts are squares, so is their product. Its root is then computed as an integer,
    // because the square root of a rounded square is exact.
    code.movaps(xmm1, quotient);
    code.mulsd(xmm1, xmm0);
    code.sqrtsd(xmm1, xmm1);
  }
  code.divsd(quotient, xmm0);
  if (excludes_squares) {
    code.cvttsd2si(rax, xmm1);
    code.cvtsi2sd(xmm0, rax);
    code.ucomisd(xmm0, xmm1);
    compiler.generalize_if(Condition::kE);
  }
  const Value dividend = get_numerator(compiler.samples[slot]);
  const Value divisor = get_denominator(compiler.samples[slot]);
  compiler.define_xmm(result, quotient,
                      are_fixnums(dividend, divisor)
                          ? std::optional(convert_to_double(dividend) / convert_to_double(divisor))
                          : std::nullopt);
}

}  // namespace alate::jit
