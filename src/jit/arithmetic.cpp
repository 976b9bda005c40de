// Operations that apply to both fixnums and floats.
#include <cmath>

#include "jit/operations.h"
#include "math/functions.h"
#include "math/random_generator.h"
#include "value/object.h"

namespace alate::jit {

using namespace x86::regs;
namespace Inst = x86::Inst;

namespace {

constexpr uint64_t kSignBit = uint64_t{1} << 63;

bool is_number_type(Type type) { return type == Type::kFixnum || type == Type::kFloat; }

/// Returns kFixnum if all arguments are fixnums, kFloat if they are floats or a mixture of both,
/// and otherwise kUnknown.
Type specialize_numbers(Compiler& compiler, const Operation& operation) {
  if (operation.arguments.size() == 2 && compiler.get_attempt() == 0) {
    // The result of a call has no sample. It probably has the type of the other operand.
    for (const size_t index : {0, 1}) {
      const Type other_type = compiler.state[operation[1 - index]].type;
      Value& sample = compiler.samples[operation[index]];
      if (sample != kAbsent || !is_number_type(other_type)) continue;
      sample = other_type == Type::kFixnum ? Value{} : Value::encode_float(0);
      specialize_type(compiler, operation[index]);
      sample = kAbsent;
    }
  }
  Type result = Type::kFixnum;
  for (const int slot : operation.arguments) {
    const Type type = specialize_type(compiler, slot);
    if (!is_number_type(type)) return Type::kUnknown;
    if (type == Type::kFloat) result = Type::kFloat;
  }
  return result;
}

std::optional<double> get_number_sample(Compiler& compiler, int slot) {
  const Value sample = compiler.samples[slot];
  if (sample.is_fixnum()) return static_cast<double>(sample.get_fixnum());
  return is_float(sample) ? std::optional(get_float(sample)) : std::nullopt;
}

/// Applies `function` to the samples of the first and last arguments, as doubles.
template <typename Function>
auto evaluate_samples(Compiler& compiler, const Operation& operation, Function function) {
  const std::optional<double> left = get_number_sample(compiler, operation.arguments.front());
  const std::optional<double> right = get_number_sample(compiler, operation.arguments.back());
  if constexpr (std::is_invocable_v<Function, double>) {
    return left ? std::optional(function(*left)) : std::nullopt;
  } else {
    return left && right ? std::optional(function(*left, *right)) : std::nullopt;
  }
}

Value make_fixnum_sample(std::optional<double> number) {
  if (!number || !(std::fabs(*number) < 0x1p62)) return kAbsent;
  return Value::from_fixnum(static_cast<int64_t>(*number));
}

/// A register or memory operand with the fixnum or float in `slot`, as a double.
asmjit::Operand load_double(Compiler& compiler, int slot) {
  const Slot known = compiler.state[slot];
  if (known.type == Type::kFloat) return compiler.state.load_double_operand(slot);
  if (known.is_constant()) {
    const auto number = static_cast<double>(known.constant.get_fixnum());
    return compiler.cache.intern_constant(std::bit_cast<uint64_t>(number));
  }
  const x86::Xmm number = compiler.state.allocate_xmm();
  compiler.code.mov(rax, compiler.state.load_gpr(slot));
  compiler.code.sar(rax, 1);
  compiler.code.xorps(number, number);  // Breaks the dependency on the register's old value.
  compiler.code.cvtsi2sd(number, rax);
  return number;
}

void emit_double_move(Assembler& code, const x86::Xmm& destination, const asmjit::Operand& source) {
  code.emit(source.isMem() ? Inst::kIdMovsd : Inst::kIdMovaps, destination, source);
}

/// Returns a new register that holds the double of `slot`.
x86::Xmm copy_double(Compiler& compiler, int slot) {
  const asmjit::Operand source = load_double(compiler, slot);
  if (source.isReg() && compiler.state[slot].type == Type::kFixnum) return source.as<x86::Xmm>();
  const x86::Xmm copy = compiler.state.allocate_xmm();
  emit_double_move(compiler.code, copy, source);
  return copy;
}

template <Inst::Id kInstruction, typename Function>
void emit_float_arithmetic(Compiler& compiler, const Operation& operation) {
  // An intermediate result of a fold must leave the arguments intact for later guards.
  const auto can_overwrite = [&](int slot) {
    return operation.result != compiler.get_temporary() &&
           compiler.is_last_xmm_use(slot, operation.result);
  };
  const bool is_commutative = kInstruction == Inst::kIdAddsd || kInstruction == Inst::kIdMulsd;
  const bool is_swapped =
      is_commutative && !can_overwrite(operation[0]) && can_overwrite(operation[1]);
  const int left = operation[is_swapped];
  const x86::Xmm result =
      can_overwrite(left) ? compiler.state.load_xmm(left) : copy_double(compiler, left);
  compiler.code.emit(kInstruction, result, load_double(compiler, operation[!is_swapped]));
  compiler.define_xmm(operation.result, result, evaluate_samples(compiler, operation, Function()));
}

x86::Gp emit_fixnum_arithmetic(Compiler& compiler, const Operation& operation, Inst::Id id) {
  const bool is_swapped = id != Inst::kIdSub && compiler.state[operation[0]].is_constant();
  const x86::Gp left = compiler.state.load_gpr(operation[is_swapped]);
  const asmjit::Operand right = compiler.state.load_operand(operation[!is_swapped]);
  const x86::Gp result = compiler.state.allocate_gpr();
  if (id == Inst::kIdImul && right.isImm()) {
    compiler.code.imul(result, left, right.as<asmjit::Imm>().value() / 2);
  } else {
    compiler.code.mov(result, left);
    if (id == Inst::kIdImul) compiler.code.sar(result, 1);
    compiler.code.emit(id, result, right);
  }
  compiler.generalize_if(Condition::kO);
  return result;
}

template <Inst::Id kFixnumInstruction, Inst::Id kFloatInstruction, typename Function>
bool compile_arithmetic(Compiler& compiler, const Operation& operation) {
  const Type type = specialize_numbers(compiler, operation);
  if (type == Type::kFloat) emit_float_arithmetic<kFloatInstruction, Function>(compiler, operation);
  if (type == Type::kFixnum) {
    const x86::Gp result = emit_fixnum_arithmetic(compiler, operation, kFixnumInstruction);
    compiler.define_gpr(operation.result, result, Type::kFixnum,
                        make_fixnum_sample(evaluate_samples(compiler, operation, Function())));
  }
  return type != Type::kUnknown;
}

/// Guards that a double represents `slot` exactly.
void guard_exact_conversion(Compiler& compiler, int slot) {
  constexpr int kSignificantBits = 53;
  const Slot known = compiler.state[slot];
  if (known.type != Type::kFixnum ||
      (known.is_constant() && fits_immediate(known.constant.get_bits()))) {
    return;
  }
  compiler.code.mov(rax, compiler.state.load_gpr(slot));
  compiler.code.sar(rax, kSignificantBits + 1);
  compiler.code.inc(rax);
  compiler.code.cmp(rax, 1);
  compiler.generalize_if(Condition::kA);
}

/// Whether the current instruction is a division whose result is only combined with a float, by the
/// next operation. The nearest float can then replace an exact quotient, in either tier.
bool is_quotient_rounded_next(Compiler& compiler) {
  using enum Opcode;
  if (compiler.get_instruction().get_opcode() != kDivide) return false;
  const Code& source = compiler.get_scope().get_code();
  const int64_t quotient = compiler.get_instruction().get_a();
  const Instruction next = source.instructions[compiler.get_index() + 1];
  const bool loads_constant = next.get_opcode() == kLoadConstant && next.get_a() != quotient;
  const int use_index = compiler.get_index() + 1 + loads_constant;
  const Instruction use = source.instructions[use_index];
  const Opcode opcode = use.get_opcode();
  if ((opcode != kAdd && opcode != kSubtract && opcode != kMultiply) ||
      (use.get_b() == quotient) == (use.get_c() == quotient) ||
      (use.get_a() != quotient && source.is_register_live(use_index + 1, quotient))) {
    return false;
  }
  const int64_t other = use.get_b() == quotient ? use.get_c() : use.get_b();
  if (loads_constant && next.get_a() == other) return is_float(source.constants[next.get_c()]);
  return specialize_type(compiler, compiler.get_slot(other)) == Type::kFloat;
}

bool compile_division(Compiler& compiler, const Operation& operation) {
  const Type type = specialize_numbers(compiler, operation);
  if (type == Type::kUnknown) return false;
  if (type == Type::kFixnum) {
    if (!is_quotient_rounded_next(compiler)) {
      return !compiler.is_finished() && compile_fixnum_quotient(compiler, operation);
    }
    for (const int slot : operation.arguments) guard_exact_conversion(compiler, slot);
    // A negative divisor would turn an exact zero into -0.0.
    compiler.code.cmp(compiler.state.load_gpr(operation[1]), 0);
    compiler.generalize_if(Condition::kL);
  }
  const Slot divisor = compiler.state[operation[1]];
  if (divisor.constant == Value{}) return false;
  if (divisor.type == Type::kFixnum && !divisor.is_constant()) {
    compiler.code.cmp(compiler.state.load_gpr(operation[1]), 0);
    compiler.generalize_if(Condition::kE);
  }
  emit_float_arithmetic<Inst::kIdDivsd, std::divides<>>(compiler, operation);
  return true;
}

constexpr auto compile_product =
    compile_arithmetic<Inst::kIdImul, Inst::kIdMulsd, std::multiplies<>>;

bool compile_square(Compiler& compiler, const Operation& operation) {
  return compile_product(compiler, {{{operation[0], operation[0]}}, operation.result});
}

/// Compares two numbers as doubles, and returns the condition that corresponds to the signed
/// `condition`. It is false if either is NaN.
Condition emit_float_comparison(Compiler& compiler, const Operation& operation,
                                Condition condition) {
  guard_exact_conversion(compiler, operation[0]);
  guard_exact_conversion(compiler, operation[1]);
  const bool is_swapped = condition == Condition::kL || condition == Condition::kLE;
  const asmjit::Operand left = load_double(compiler, operation[is_swapped]);
  const asmjit::Operand right = load_double(compiler, operation[!is_swapped]);
  Assembler& code = compiler.code;
  if (condition == Condition::kE) {
    emit_double_move(code, xmm0, left);
    code.emit(Inst::kIdCmpsd, xmm0, right, asmjit::Imm(x86::CmpImm::kEQ));
    code.movd(eax, xmm0);
    code.test(eax, eax);
    return Condition::kNZ;
  }
  if (left.isMem()) emit_double_move(code, xmm0, left);
  // Unlike ucomisd, this sets the invalid-operation flag for a NaN. Sorting depends on the flag.
  code.emit(Inst::kIdComisd, left.isMem() ? asmjit::Operand(xmm0) : left, right);
  return condition == Condition::kL || condition == Condition::kG ? Condition::kA : Condition::kAE;
}

/// As emit_float_comparison, for any two numbers that specialize_numbers has accepted.
Condition emit_comparison(Compiler& compiler, const Operation& operation, Condition condition) {
  if (specialize_numbers(compiler, operation) == Type::kFloat)
    return emit_float_comparison(compiler, operation, condition);
  const x86::Gp left = compiler.state.load_gpr(operation[0]);
  compiler.code.emit(Inst::kIdCmp, left, compiler.state.load_operand(operation[1]));
  return condition;
}

template <Condition kCondition, typename Function>
bool compile_comparison(Compiler& compiler, const Operation& operation) {
  if (specialize_numbers(compiler, operation) == Type::kUnknown) return false;
  compiler.define_boolean(operation.result, emit_comparison(compiler, operation, kCondition),
                          evaluate_samples(compiler, operation, Function()));
  return true;
}

/// A comparison of three numbers.
template <Condition kCondition>
bool compile_range_test(Compiler& compiler, const Operation& operation) {
  if (specialize_numbers(compiler, operation) == Type::kUnknown) return false;
  for (const size_t index : {0, 1}) {
    compiler.state.unpin_registers();
    const Condition condition = emit_comparison(
        compiler, {operation.arguments.subspan(index, 2), operation.result}, kCondition);
    compiler.code.set(condition, index == 0 ? dl : al);
  }
  compiler.code.test(al, dl);
  compiler.define_boolean(operation.result, Condition::kNZ, std::nullopt);
  return true;
}

/// Compares the magnitude of a float with infinity, as unsigned bits.
template <Condition kCondition>
bool compile_float_class_test(Compiler& compiler, const Operation& operation) {
  constexpr bool kIsFiniteTest = kCondition == Condition::kB;
  const Type type = specialize_numbers(compiler, operation);
  if (type == Type::kFixnum)
    compiler.define_constant(operation.result, Value::from_boolean(kIsFiniteTest));
  if (type != Type::kFloat) return type == Type::kFixnum;
  compiler.code.movq(rax, compiler.state.load_xmm(operation[0]));
  compiler.code.add(rax, rax);
  compiler.code.cmp(rax, compiler.cache.intern_constant(std::bit_cast<uint64_t>(HUGE_VAL) << 1));
  compiler.define_boolean(operation.result, kCondition,
                          evaluate_samples(compiler, operation, [](double x) {
                            return kIsFiniteTest                 ? std::isfinite(x)
                                   : kCondition == Condition::kE ? std::isinf(x)
                                                                 : std::isnan(x);
                          }));
  return true;
}

template <Condition kCondition, typename Function>
bool compile_sign_test(Compiler& compiler, const Operation& operation) {
  compiler.define_constant(compiler.get_temporary(), Value{});
  return compile_comparison<kCondition, Function>(
      compiler, {{{operation[0], compiler.get_temporary()}}, operation.result});
}

template <bool kIsMinimum>
bool compile_extremum(Compiler& compiler, const Operation& operation) {
  const Type type = specialize_numbers(compiler, operation);
  const auto sample = evaluate_samples(compiler, operation, [](double left, double right) {
    return kIsMinimum ? std::min(left, right) : std::max(left, right);
  });
  Assembler& code = compiler.code;
  if (type == Type::kFloat) {
    // The instructions return their second operand for a tie, and the procedures their first.
    const x86::Xmm result = copy_double(compiler, operation[1]);
    const asmjit::Operand first = load_double(compiler, operation[0]);
    code.ucomisd(result, result);
    compiler.generalize_if(Condition::kP);
    code.emit(kIsMinimum ? Inst::kIdMinsd : Inst::kIdMaxsd, result, first);
    compiler.define_xmm(operation.result, result, sample);
  } else if (type == Type::kFixnum) {
    const x86::Gp second = compiler.state.load_gpr(operation[1]);
    code.mov(rax, compiler.state.load_gpr(operation[0]));
    code.cmp(second, rax);
    code.cmov(kIsMinimum ? Condition::kL : Condition::kG, rax, second);
    compiler.define_gpr(operation.result, rax, Type::kFixnum, make_fixnum_sample(sample));
  }
  return type != Type::kUnknown;
}

/// Negation, or `abs`.
template <bool kIsAbsolute>
bool compile_sign_change(Compiler& compiler, const Operation& operation) {
  const Type type = specialize_numbers(compiler, operation);
  const auto sample = evaluate_samples(compiler, operation,
                                       [](double x) { return kIsAbsolute ? std::fabs(x) : -x; });
  Assembler& code = compiler.code;
  if (type == Type::kFloat) {
    const x86::Xmm result = copy_double(compiler, operation[0]);
    code.emit(kIsAbsolute ? Inst::kIdAndps : Inst::kIdXorps, result,
              compiler.cache.intern_constant(kIsAbsolute ? ~kSignBit : kSignBit));
    compiler.define_xmm(operation.result, result, sample);
  } else if (type == Type::kFixnum) {
    const x86::Gp number = compiler.state.load_gpr(operation[0]);
    code.mov(rax, number);
    code.neg(rax);
    compiler.generalize_if(Condition::kO);
    if (kIsAbsolute) code.cmovs(rax, number);
    compiler.define_gpr(operation.result, rax, Type::kFixnum, make_fixnum_sample(sample));
  }
  return type != Type::kUnknown;
}

bool compile_inexact(Compiler& compiler, const Operation& operation) {
  if (specialize_numbers(compiler, operation) == Type::kUnknown) return false;
  const x86::Xmm result = copy_double(compiler, operation[0]);
  compiler.define_xmm(operation.result, result, get_number_sample(compiler, operation[0]));
  return true;
}

bool compile_exact(Compiler& compiler, const Operation& operation) {
  const Type type = specialize_numbers(compiler, operation);
  if (type == Type::kFixnum) compiler.define_copy(operation.result, operation[0]);
  if (type != Type::kFloat) return type == Type::kFixnum;
  Assembler& code = compiler.code;
  const x86::Xmm number = compiler.state.load_xmm(operation[0]);
  code.cvttsd2si(rax, number);
  code.xorps(xmm0, xmm0);
  code.cvtsi2sd(xmm0, rax);
  code.ucomisd(xmm0, number);
  compiler.generalize_if(Condition::kNE);
  code.add(rax, rax);  // Also overflows for the integer that NaN converts to.
  compiler.generalize_if(Condition::kO);
  compiler.define_gpr(operation.result, rax, Type::kFixnum,
                      make_fixnum_sample(get_number_sample(compiler, operation[0])));
  return true;
}

template <x86::RoundImm kMode, double (*kFunction)(double)>
bool compile_rounding(Compiler& compiler, const Operation& operation) {
  const Type type = specialize_numbers(compiler, operation);
  if (type == Type::kFixnum) compiler.define_copy(operation.result, operation[0]);
  if (type != Type::kFloat) return type == Type::kFixnum;
  if (!asmjit::CpuInfo::host().features().x86().hasSSE4_1()) return false;
  const x86::Xmm result = copy_double(compiler, operation[0]);
  compiler.code.roundsd(result, result, kMode);
  compiler.define_xmm(operation.result, result, evaluate_samples(compiler, operation, kFunction));
  return true;
}

/// Specializes on whether the sample is a perfect square, whose root is exact.
bool compile_fixnum_square_root(Compiler& compiler, const Operation& operation) {
  if (!compiler.require_sample(operation[0])) return false;
  const int64_t sample = compiler.samples[operation[0]].get_fixnum();
  if (sample < 0) return false;
  const double root_sample = std::sqrt(static_cast<double>(sample));
  const int64_t nearest_sample = std::llround(root_sample);
  const bool is_square = nearest_sample * nearest_sample == sample;
  Assembler& code = compiler.code;
  const x86::Gp number = compiler.state.load_gpr(operation[0]);
  const x86::Xmm root = copy_double(compiler, operation[0]);
  code.test(number, number);
  compiler.generalize_if(Condition::kS);
  code.sqrtsd(root, root);
  code.cvtsd2si(rcx, root);
  code.lea(rax, x86::ptr(rcx, rcx));
  code.imul(rcx, rax);
  code.cmp(rcx, number);
  compiler.retry_if(is_square ? Condition::kNE : Condition::kE);
  if (is_square) {
    compiler.define_gpr(operation.result, rax, Type::kFixnum, Value::from_fixnum(nearest_sample));
  } else {
    compiler.define_xmm(operation.result, root, root_sample);
  }
  return true;
}

bool compile_square_root(Compiler& compiler, const Operation& operation) {
  const Type type = specialize_numbers(compiler, operation);
  if (type != Type::kFloat)
    return type == Type::kFixnum && compile_fixnum_square_root(compiler, operation);
  const x86::Xmm result = copy_double(compiler, operation[0]);
  compiler.code.sqrtsd(result, result);
  compiler.define_xmm(operation.result, result,
                      evaluate_samples(compiler, operation, [](double x) { return std::sqrt(x); }));
  return true;
}

/// Calls a function that returns a double. It cannot see the stack, so floats are spilled raw.
/// `pointer_argument` must be rdx, if there is one.
template <typename Function>
x86::Xmm emit_double_call(Compiler& compiler, int result_slot, Function* function,
                          std::optional<x86::Gp> pointer_argument = std::nullopt) {
  compiler.release_operands();
  compiler.state[result_slot] = {};
  compiler.state.spill_caller_saved();
  if (pointer_argument) compiler.code.mov(rdi, *pointer_argument);
  compiler.code.load_address(rax, function);
  compiler.code.call(rax);
  const x86::Xmm result = compiler.state.allocate_xmm();
  compiler.code.movaps(result, xmm0);
  return result;
}

template <double (math::RandomGenerator::*kDraw)()>
bool compile_draw(Compiler& compiler, const Operation& operation) {
  Assembler& code = compiler.code;
  const x86::Gp generator = compiler.state.load_gpr(operation[0]);
  emit_object_test(code, generator, ObjectType::kRng);
  compiler.generalize_if(Condition::kNZ);
  code.mov(rax, address_word(generator, Value::kObjectTag, 0));
  code.shr(rax, Header::kLengthShift);
  code.cmp(rax, sizeof(math::RandomGenerator));
  compiler.generalize_if(Condition::kNE);
  guard_private(compiler, operation[0]);
  code.lea(rdx, address_word(generator, Value::kObjectTag, 1));
  const auto draw = +[](math::RandomGenerator& state) { return (state.*kDraw)(); };
  compiler.define_xmm(operation.result, emit_double_call(compiler, operation.result, draw, rdx),
                      std::nullopt);
  return true;
}

template <auto kFunction>
bool compile_math_call(Compiler& compiler, const Operation& operation) {
  if (specialize_numbers(compiler, operation) == Type::kUnknown) return false;
  for (uint32_t index = 0; index < operation.arguments.size(); ++index) {
    emit_double_move(compiler.code, x86::xmm(index), load_double(compiler, operation[index]));
  }
  const x86::Xmm result = emit_double_call(compiler, operation.result, kFunction);
  compiler.define_xmm(operation.result, result, evaluate_samples(compiler, operation, kFunction));
  return true;
}

bool compile_power(Compiler& compiler, const Operation& operation) {
  const bool is_square = compiler.state[operation[1]].constant == Value::from_fixnum(2);
  if (is_square) return compile_square(compiler, operation);
  if (specialize_numbers(compiler, operation) != Type::kFloat) return false;
  guard_exact_conversion(compiler, operation[1]);
  return compile_math_call<math::pow>(compiler, operation);
}

/// Extends `kCompile` to a ratio that is the only operand or meets a float, for a procedure whose
/// result is then that for the nearest float.
template <auto kCompile, bool kExcludesSquares = false>
bool round_ratio_operand(Compiler& compiler, const Operation& operation) {
  if (kCompile(compiler, operation)) return true;
  if (compiler.is_finished()) return false;
  std::vector<int> arguments(operation.arguments.begin(), operation.arguments.end());
  const size_t index = compiler.state[arguments[0]].type == Type::kFloat ? arguments.size() - 1 : 0;
  if (arguments.size() == 2 && specialize_type(compiler, arguments[1 - index]) != Type::kFloat)
    return false;
  if (!specialize_ratio(compiler, arguments[index])) return false;
  arguments[index] = compiler.get_temporary(1);
  compile_ratio_rounding(compiler, arguments[index], operation[index], kExcludesSquares);
  return kCompile(compiler, {arguments, operation.result});
}

/// Extends the comparison `kCompile` to ratios. Rounding is monotonic, so two numbers are ordered
/// as their nearest floats are, unless those are equal.
template <auto kCompile>
bool compare_rounded_ratios(Compiler& compiler, const Operation& operation) {
  if (kCompile(compiler, operation)) return true;
  std::array arguments = {operation[0], operation[1]};
  for (int& slot : arguments) {
    if (compiler.is_finished()) return false;
    const Type type = specialize_type(compiler, slot);
    if (is_number_type(type)) continue;
    if (type != Type::kOther || !specialize_ratio(compiler, slot)) return false;
    const int rounded = compiler.append_slots(1);
    compile_ratio_rounding(compiler, rounded, std::exchange(slot, rounded), false);
  }
  compiler.generalize_if(
      emit_float_comparison(compiler, {arguments, operation.result}, Condition::kE));
  return kCompile(compiler, {arguments, operation.result});
}

bool compile_reciprocal(Compiler& compiler, const Operation& operation) {
  const int one = compiler.append_slots(1);
  compiler.define_constant(one, Value::from_fixnum(1));
  return compile_division(compiler, {{{one, operation[0]}}, operation.result});
}

constexpr Intrinsic kIntrinsics[] = {
    {"+", Intrinsic::kFolded,
     round_ratio_operand<compile_arithmetic<Inst::kIdAdd, Inst::kIdAddsd, std::plus<>>>},
    {"-", Intrinsic::kFolded,
     round_ratio_operand<compile_arithmetic<Inst::kIdSub, Inst::kIdSubsd, std::minus<>>>},
    {"*", Intrinsic::kFolded, round_ratio_operand<compile_product>},
    {"/", Intrinsic::kFolded, round_ratio_operand<compile_division>},
    {"min", Intrinsic::kFolded, round_ratio_operand<compile_extremum<true>>},
    {"max", Intrinsic::kFolded, round_ratio_operand<compile_extremum<false>>},
    {"=", 2, compare_rounded_ratios<compile_comparison<Condition::kE, std::equal_to<>>>},
    {"<", 2, compare_rounded_ratios<compile_comparison<Condition::kL, std::less<>>>},
    {"<=", 2, compare_rounded_ratios<compile_comparison<Condition::kLE, std::less_equal<>>>},
    {">", 2, compare_rounded_ratios<compile_comparison<Condition::kG, std::greater<>>>},
    {">=", 2, compare_rounded_ratios<compile_comparison<Condition::kGE, std::greater_equal<>>>},
    {"=", 3, compile_range_test<Condition::kE>},
    {"<", 3, compile_range_test<Condition::kL>},
    {"<=", 3, compile_range_test<Condition::kLE>},
    {">", 3, compile_range_test<Condition::kG>},
    {">=", 3, compile_range_test<Condition::kGE>},
    {"finite?", 1, compile_float_class_test<Condition::kB>},
    {"infinite?", 1, compile_float_class_test<Condition::kE>},
    {"nan?", 1, compile_float_class_test<Condition::kA>},
    {"/", 1, compile_reciprocal},
    {"zero?", 1, round_ratio_operand<compile_sign_test<Condition::kE, std::equal_to<>>>},
    {"negative?", 1, round_ratio_operand<compile_sign_test<Condition::kL, std::less<>>>},
    {"positive?", 1, round_ratio_operand<compile_sign_test<Condition::kG, std::greater<>>>},
    {"-", 1, compile_sign_change<false>},
    {"abs", 1, compile_sign_change<true>},
    {"square", 1, compile_square},
    {"inexact", 1, round_ratio_operand<compile_inexact>},
    {"exact->inexact", 1, round_ratio_operand<compile_inexact>},
    {"exact", 1, compile_exact},
    {"inexact->exact", 1, compile_exact},
    {"floor", 1, compile_rounding<x86::RoundImm::kDown, ::floor>},
    {"ceiling", 1, compile_rounding<x86::RoundImm::kUp, ::ceil>},
    {"truncate", 1, compile_rounding<x86::RoundImm::kTrunc, ::trunc>},
    {"round", 1, compile_rounding<x86::RoundImm::kNearest, ::nearbyint>},
    {"sqrt", 1, round_ratio_operand<compile_square_root, /*kExcludesSquares=*/true>},
    {"exp", 1, round_ratio_operand<compile_math_call<math::exp>>},
    {"log", 1, round_ratio_operand<compile_math_call<math::log>>},
    {"sin", 1, round_ratio_operand<compile_math_call<math::sin>>},
    {"cos", 1, round_ratio_operand<compile_math_call<math::cos>>},
    {"tan", 1, round_ratio_operand<compile_math_call<math::tan>>},
    {"asin", 1, round_ratio_operand<compile_math_call<math::asin>>},
    {"acos", 1, round_ratio_operand<compile_math_call<math::acos>>},
    {"atan", 1, round_ratio_operand<compile_math_call<math::atan>>},
    {"atan", 2, round_ratio_operand<compile_math_call<math::atan2>>},
    {"expt", 2, round_ratio_operand<compile_power>},
    {"rng-uniform!", 1, compile_draw<&math::RandomGenerator::draw_uniform>},
    {"rng-normal!", 1, compile_draw<&math::RandomGenerator::draw_normal>},
    {"normal-cdf", 1, round_ratio_operand<compile_math_call<math::normal_cdf>>},
};

}  // namespace

x86::Xmm load_number(Compiler& compiler, int slot) {
  return compiler.state[slot].type == Type::kFloat ? compiler.state.load_xmm(slot)
                                                   : copy_double(compiler, slot);
}

std::span<const Intrinsic> get_arithmetic_intrinsics() { return kIntrinsics; }

}  // namespace alate::jit
