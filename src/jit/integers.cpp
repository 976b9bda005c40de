// Operations on fixnums alone, and on characters.
#include <functional>

#include "data/unicode.h"
#include "jit/operations.h"
#include "vm/fast_arithmetic.h"

namespace alate::jit {

using namespace x86::regs;
namespace Inst = x86::Inst;

namespace {

bool expect_arguments(Compiler& compiler, const Operation& operation, Type type = Type::kFixnum) {
  return std::ranges::all_of(operation.arguments,
                             [&](int slot) { return expect_type(compiler, slot, type); });
}

/// Applies `function` to the samples of the first and last arguments, if they are fixnums.
template <typename Function>
Value evaluate_samples(Compiler& compiler, const Operation& operation, Function function) {
  const Value left = compiler.samples[operation.arguments.front()];
  const Value right = compiler.samples[operation.arguments.back()];
  if (!are_fixnums(left, right)) return kAbsent;
  return Value::from_fixnum(function(left.get_fixnum(), right.get_fixnum()));
}

/// Puts the untagged, truncated quotient of the fixnum `dividend` and `divisor` >= 2 in rdx, by
/// Granlund and Montgomery's multiplication with a reciprocal.
void emit_constant_division(Assembler& code, const x86::Gp& dividend, uint64_t divisor) {
  const int bit_count = std::bit_width(divisor - 1);
  code.load_bits(rax, static_cast<uint64_t>((__uint128_t{1} << (62 + bit_count)) / divisor + 1));
  code.imul(rdx, rax, dividend);
  code.sar(rdx, bit_count - 1);
  code.mov(rax, dividend);
  code.shr(rax, 63);
  code.add(rdx, rax);
}

enum class Division : uint8_t { kQuotient, kRemainder, kModulo };

/// Handles a positive divisor.
template <Division kDivision>
bool compile_division(Compiler& compiler, const Operation& operation) {
  if (!expect_arguments(compiler, operation)) return false;
  Assembler& code = compiler.code;
  const Value constant = compiler.state[operation[1]].constant;
  const bool is_constant = constant.is_fixnum() && constant.get_fixnum() >= 2;
  const x86::Gp dividend = compiler.state.load_gpr(operation[0]);
  const x86::Gp divisor = is_constant ? x86::Gp(rcx) : compiler.state.load_gpr(operation[1]);
  const x86::Gp result = compiler.state.allocate_gpr();
  const bool is_mask =
      kDivision == Division::kModulo && is_constant && std::has_single_bit(constant.get_bits());
  if (is_mask) {
    code.load_bits(result, constant.get_bits() - 1);
    code.and_(result, dividend);
  } else if (!is_constant) {
    code.test(divisor, divisor);
    compiler.generalize_if(Condition::kLE);
    code.mov(rax, dividend);
    code.cqo(rdx, rax);
    code.idiv(rdx, rax, divisor);
    kDivision == Division::kQuotient ? code.lea(result, x86::ptr(rax, rax)) : code.mov(result, rdx);
  } else if (kDivision == Division::kQuotient) {
    emit_constant_division(code, dividend, constant.get_fixnum());
    code.lea(result, x86::ptr(rdx, rdx));
  } else {
    emit_constant_division(code, dividend, constant.get_fixnum());
    code.load_bits(divisor, constant.get_bits());
    code.imul(rdx, divisor);
    code.mov(result, dividend);
    code.sub(result, rdx);
  }
  if (kDivision == Division::kModulo && !is_mask) {
    code.lea(rax, x86::ptr(result, divisor));
    code.test(result, result);
    code.cmovs(result, rax);
  }
  const Value sample = evaluate_samples(compiler, operation, [](int64_t left, int64_t right) {
    if (right <= 0) return int64_t{0};
    if (kDivision == Division::kModulo) return compute_modulo(left, right);
    return kDivision == Division::kQuotient ? left / right : left % right;
  });
  compiler.define_gpr(operation.result, result, Type::kFixnum, sample);
  return true;
}

/// `floor-quotient`, and with `kHasRemainder`, `floor/`.
template <bool kHasRemainder>
bool compile_floor_division(Compiler& compiler, const Operation& operation) {
  const std::vector<int> results = list_slots(compiler.append_slots(2), 2);
  if (!compile_division<Division::kQuotient>(compiler, {operation.arguments, results[0]}))
    return false;
  compiler.state.unpin_registers();
  compile_division<Division::kRemainder>(compiler, {operation.arguments, results[1]});
  compiler.state.unpin_registers();
  Assembler& code = compiler.code;
  const x86::Gp divisor = compiler.state.load_gpr(operation[1]);
  const x86::Gp quotient = compiler.state.load_gpr(results[0]);
  const x86::Gp remainder = compiler.state.load_gpr(results[1]);
  code.mov(rax, remainder);
  code.sar(rax, 63);
  code.lea(quotient, x86::ptr(quotient, rax, 1));
  code.and_(rax, divisor);
  code.add(remainder, rax);
  compiler.define_gpr(results[0], quotient, Type::kFixnum, compiler.samples[results[0]]);
  compiler.define_gpr(results[1], remainder, Type::kFixnum, compiler.samples[results[1]]);
  if (kHasRemainder) {
    compile_allocation(compiler, operation.result, ObjectType::kMultipleValues, results);
  } else {
    compiler.define_copy(operation.result, results[0]);
  }
  return true;
}

template <bool kIsEven>
bool compile_parity(Compiler& compiler, const Operation& operation) {
  if (!expect_arguments(compiler, operation)) return false;
  compiler.code.test(compiler.state.load_gpr(operation[0]).r8(), Value::from_fixnum(1).get_bits());
  const Value sample = compiler.samples[operation[0]];
  compiler.define_boolean(
      operation.result, kIsEven ? Condition::kZ : Condition::kNZ,
      sample.is_fixnum() ? std::optional((sample.get_fixnum() % 2 == 0) == kIsEven) : std::nullopt);
  return true;
}

template <Inst::Id kInstruction, typename Function>
bool compile_bitwise(Compiler& compiler, const Operation& operation) {
  if (!expect_arguments(compiler, operation)) return false;
  const asmjit::Operand left = compiler.state.load_operand(operation[0]);
  const asmjit::Operand right = compiler.state.load_operand(operation[1]);
  const x86::Gp result = compiler.state.allocate_gpr();
  compiler.code.emit(Inst::kIdMov, result, left);
  compiler.code.emit(kInstruction, result, right);
  compiler.define_gpr(operation.result, result, Type::kFixnum,
                      evaluate_samples(compiler, operation, Function()));
  return true;
}

/// Shifts the fixnum in rax by `count`, which is cl or an immediate below 64.
void emit_shift(Compiler& compiler, const x86::Gp& number, const asmjit::Operand& count,
                bool is_left) {
  Assembler& code = compiler.code;
  code.mov(rax, number);
  code.emit(is_left ? Inst::kIdShl : Inst::kIdSar, rax, count);
  if (!is_left) {
    code.and_(rax, -2);
    return;
  }
  code.mov(rdx, rax);
  code.emit(Inst::kIdSar, rdx, count);
  code.cmp(rdx, number);
  compiler.generalize_if(Condition::kNE);
}

/// Specializes on the direction of the sample.
bool compile_shift(Compiler& compiler, const Operation& operation) {
  constexpr int kMaxCount = 63;
  if (!expect_arguments(compiler, operation) || !compiler.require_sample(operation[1]))
    return false;
  const Value constant = compiler.state[operation[1]].constant;
  const int64_t count =
      (constant == kAbsent ? compiler.samples[operation[1]] : constant).get_fixnum();
  const x86::Gp number = compiler.state.load_gpr(operation[0]);
  if (constant != kAbsent && std::abs(count) <= kMaxCount) {
    emit_shift(compiler, number, asmjit::Imm(std::abs(count)), count >= 0);
  } else {
    compiler.code.mov(rcx, compiler.state.load_gpr(operation[1]));
    compiler.code.sar(rcx, 1);
    if (count < 0) compiler.code.neg(rcx);
    compiler.code.cmp(rcx, kMaxCount);
    compiler.retry_if(Condition::kA);
    emit_shift(compiler, number, cl, count >= 0);
  }
  const Value sample = evaluate_samples(compiler, operation, [](int64_t bits, int64_t shift) {
    return shift >= 0 ? bits << (shift & kMaxCount) : bits >> (-shift & kMaxCount);
  });
  compiler.define_gpr(operation.result, rax, Type::kFixnum, sample);
  return true;
}

bool compile_complement(Compiler& compiler, const Operation& operation) {
  if (!expect_arguments(compiler, operation)) return false;
  compiler.code.mov(rax, compiler.state.load_gpr(operation[0]));
  compiler.code.xor_(rax, -2);
  compiler.define_gpr(
      operation.result, rax, Type::kFixnum,
      evaluate_samples(compiler, operation, [](int64_t bits, int64_t /*same*/) { return ~bits; }));
  return true;
}

/// `bit-count`, or with `kIsLength`, `integer-length`. Handles a non-negative fixnum.
template <bool kIsLength>
bool compile_bit_count(Compiler& compiler, const Operation& operation) {
  if (!asmjit::CpuInfo::host().features().x86().hasPOPCNT() ||
      !expect_arguments(compiler, operation))
    return false;
  Assembler& code = compiler.code;
  const x86::Gp bits = compiler.state.load_gpr(operation[0]);
  code.test(bits, bits);
  compiler.generalize_if(Condition::kS);
  if (kIsLength) {
    code.lea(rax, x86::ptr(bits, 1));
    code.bsr(rax, rax);
  } else {
    code.popcnt(rax, bits);
  }
  code.add(eax, eax);
  compiler.define_gpr(operation.result, rax, Type::kFixnum);
  return true;
}

bool compile_character_to_integer(Compiler& compiler, const Operation& operation) {
  static_assert(Value::kCharacterTag < 0x80);
  if (!expect_arguments(compiler, operation, Type::kCharacter)) return false;
  compiler.code.mov(rax, compiler.state.load_gpr(operation[0]));
  compiler.code.shr(eax, kCharacterShift - 1);
  const Value sample = compiler.samples[operation[0]];
  compiler.define_gpr(operation.result, rax, Type::kFixnum,
                      sample.is_character() ? Value::from_fixnum(sample.get_character()) : kAbsent);
  return true;
}

bool compile_integer_to_character(Compiler& compiler, const Operation& operation) {
  constexpr Value kFirstSurrogate = Value::from_fixnum(0xD800);
  if (!expect_arguments(compiler, operation)) return false;
  compiler.code.mov(rax, compiler.state.load_gpr(operation[0]));
  compiler.code.cmp(rax, kFirstSurrogate.get_bits());
  compiler.generalize_if(Condition::kAE);
  compiler.code.shr(eax, 1);
  emit_character_tagging(compiler.code, rax);
  compiler.define_gpr(operation.result, rax, Type::kCharacter);
  return true;
}

template <Condition kCondition, typename Function>
bool compile_character_comparison(Compiler& compiler, const Operation& operation) {
  if (!expect_arguments(compiler, operation, Type::kCharacter)) return false;
  const x86::Gp character = compiler.state.load_gpr(operation[0]);
  compiler.code.emit(Inst::kIdCmp, character, compiler.state.load_operand(operation[1]));
  const Value left = compiler.samples[operation[0]];
  const Value right = compiler.samples[operation[1]];
  const bool has_samples = left.is_character() && right.is_character();
  compiler.define_boolean(
      operation.result, kCondition,
      has_samples ? std::optional(Function()(left.get_bits(), right.get_bits())) : std::nullopt);
  return true;
}

/// Looks up the result of a predicate or a mapping for an ASCII character.
template <auto kFunction>
bool compile_ascii_lookup(Compiler& compiler, const Operation& operation) {
  static const auto results = [] {
    std::array<Value, 128> table;
    for (char32_t character = 0; character < table.size(); ++character) {
      const auto result = kFunction(character);
      table[character] = std::is_same_v<decltype(result), const bool>
                             ? Value::from_boolean(result)
                             : Value::from_character(result);
    }
    return table;
  }();
  if (!expect_arguments(compiler, operation, Type::kCharacter)) return false;
  compiler.code.mov(rax, compiler.state.load_gpr(operation[0]));
  compiler.code.shr(eax, kCharacterShift);
  compiler.code.cmp(eax, results.size());
  compiler.generalize_if(Condition::kAE);
  compiler.code.load_address(rcx, results.data());
  compiler.code.mov(rax, x86::qword_ptr(rcx, rax, 3));
  compiler.define_gpr(operation.result, rax, classify_value(results[0]));
  return true;
}

constexpr Intrinsic kIntrinsics[] = {
    {"char-alphabetic?", 1, compile_ascii_lookup<is_alphabetic>},
    {"char-numeric?", 1, compile_ascii_lookup<is_decimal_digit>},
    {"char-whitespace?", 1, compile_ascii_lookup<is_whitespace>},
    {"char-upper-case?", 1, compile_ascii_lookup<is_upper_case>},
    {"char-lower-case?", 1, compile_ascii_lookup<is_lower_case>},
    {"char-upcase", 1, compile_ascii_lookup<upcase_character>},
    {"char-downcase", 1, compile_ascii_lookup<downcase_character>},
    {"quotient", 2, compile_division<Division::kQuotient>},
    {"truncate-quotient", 2, compile_division<Division::kQuotient>},
    {"remainder", 2, compile_division<Division::kRemainder>},
    {"truncate-remainder", 2, compile_division<Division::kRemainder>},
    {"modulo", 2, compile_division<Division::kModulo>},
    {"floor-remainder", 2, compile_division<Division::kModulo>},
    {"floor-quotient", 2, compile_floor_division<false>},
    {"floor/", 2, compile_floor_division<true>},
    {"even?", 1, compile_parity<true>},
    {"odd?", 1, compile_parity<false>},
    {"bitwise-and", Intrinsic::kFolded, compile_bitwise<Inst::kIdAnd, std::bit_and<>>},
    {"bitwise-ior", Intrinsic::kFolded, compile_bitwise<Inst::kIdOr, std::bit_or<>>},
    {"bitwise-xor", Intrinsic::kFolded, compile_bitwise<Inst::kIdXor, std::bit_xor<>>},
    {"bitwise-not", 1, compile_complement},
    {"bit-count", 1, compile_bit_count<false>},
    {"integer-length", 1, compile_bit_count<true>},
    {"arithmetic-shift", 2, compile_shift},
    {"char->integer", 1, compile_character_to_integer},
    {"integer->char", 1, compile_integer_to_character},
    {"char=?", 2, compile_character_comparison<Condition::kE, std::equal_to<>>},
    {"char<?", 2, compile_character_comparison<Condition::kL, std::less<>>},
    {"char<=?", 2, compile_character_comparison<Condition::kLE, std::less_equal<>>},
    {"char>?", 2, compile_character_comparison<Condition::kG, std::greater<>>},
    {"char>=?", 2, compile_character_comparison<Condition::kGE, std::greater_equal<>>},
};

}  // namespace

bool compile_exact_division(Compiler& compiler, const Operation& operation) {
  const int remainder = compiler.get_temporary(1);
  compile_division<Division::kRemainder>(compiler, {operation.arguments, remainder});
  compiler.code.cmp(compiler.state.load_gpr(remainder), 0);
  compiler.retry_if(Condition::kNE);
  return compile_division<Division::kQuotient>(compiler, operation);
}

std::span<const Intrinsic> get_integer_intrinsics() { return kIntrinsics; }

}  // namespace alate::jit
