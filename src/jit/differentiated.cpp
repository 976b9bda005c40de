// Inline code for the common operations on the values of heap/differentiated.h. The rules in
// builtins/gradient are the general case, and compute the same partial derivatives.
#include "heap/differentiated.h"

#include <boost/container/static_vector.hpp>

#include "jit/operations.h"
#include "math/derivatives.h"
#include "vm/machine_layout.h"

namespace alate::jit {
namespace {

using namespace x86::regs;
namespace Inst = x86::Inst;

constexpr Header kFloatHeader(ObjectType::kDifferentiatedFloat, sizeof(DifferentiatedFloat));

// The words of a differentiated float, counting its header.
constexpr size_t kValueWord = 1;
constexpr size_t kNodeWord = 2;
constexpr size_t kElementWord = 3;

bool has_node(Compiler& compiler, int slot) {
  return compiler.state[slot].type == Type::kDifferentiatedFloat;
}

/// Returns whether all arguments are numbers, and at least one is differentiated.
bool specialize_operands(Compiler& compiler, const Operation& operation) {
  const auto is_operand = [&](int slot) {
    const Type type = specialize_type(compiler, slot);
    return type == Type::kDifferentiatedFloat || type == Type::kFloat || type == Type::kFixnum;
  };
  return std::ranges::all_of(operation.arguments, is_operand) &&
         std::ranges::any_of(operation.arguments,
                             [&](int slot) { return has_node(compiler, slot); });
}

/// Word `index` of the differentiated float in `slot`.
x86::Mem address_field(Compiler& compiler, int slot, size_t index) {
  return address_word(compiler.state.load_gpr(slot), Value::kObjectTag, index);
}

/// The caller must not change the register.
x86::Xmm load_value(Compiler& compiler, int slot) {
  if (!has_node(compiler, slot)) return load_number(compiler, slot);
  const x86::Xmm value = compiler.state.allocate_xmm();
  compiler.code.movsd(value, address_field(compiler, slot, kValueWord));
  return value;
}

std::optional<double> get_value_sample(Compiler& compiler, int slot) {
  const Value sample = compiler.samples[slot];
  if (is_differentiated_float(sample)) return get_differentiated_float(sample).number.value;
  if (sample.is_fixnum()) return static_cast<double>(sample.get_fixnum());
  return is_float(sample) ? std::optional(get_float(sample)) : std::nullopt;
}

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Winvalid-offsetof"
constexpr size_t kTapeRegisters = offsetof(Tape, registers);
#pragma GCC diagnostic pop

x86::Mem address_tape_register(size_t offset) {
  return x86::qword_ptr(rdx, static_cast<int32_t>(kTapeRegisters + offset));
}

/// Field `offset` of an edge that emit_edge_reservation has reserved.
x86::Mem address_edge(size_t index, size_t offset, uint32_t size) {
  return x86::ptr(rcx, static_cast<int32_t>(index * sizeof(TapeEdge) + offset), size);
}

/// Puts the Tape in rdx, and the first of `count` new edges in rcx. The interpreter adds blocks.
void emit_edge_reservation(Compiler& compiler, size_t count) {
  Assembler& code = compiler.code;
  code.mov(rdx, address_machine_field(MachineLayout::kTape));
  code.mov(rcx, address_tape_register(offsetof(Tape::Registers, top)));
  code.lea(rax, address_edge(count, 0, 0));
  code.cmp(rax, address_tape_register(offsetof(Tape::Registers, limit)));
  compiler.exit_if(Condition::kA, NativeTier::Exit::kInterpret);
  code.mov(address_tape_register(offsetof(Tape::Registers, top)), rax);
}

/// Completes the float at kHeapTop, whose node and value the caller stores, and puts it in
/// `object`. `element` is its DifferentiatedFloat::element.
void define_float(Compiler& compiler, int result, const x86::Gp& object,
                  const asmjit::Operand& element, std::optional<double> sample) {
  Assembler& code = compiler.code;
  code.mov(address_word(kHeapTop, 0, 0), kFloatHeader.get_word().get_bits());
  code.emit(Inst::kIdMov, address_word(kHeapTop, 0, kElementWord), element);
  code.lea(object, x86::ptr(kHeapTop, Value::kObjectTag));
  code.add(kHeapTop, kFloatHeader.get_word_count() * kWordSize);
  compiler.define_gpr(
      result, object, Type::kDifferentiatedFloat,
      compiler.samples.make_object(
          Value::kObjectTag,
          {kFloatHeader.get_word(), std::bit_cast<Value>(sample.value_or(1)), Value{}, Value{}}));
}

/// One application of a rule. Its registers are all loaded before it emits its first edge.
class RuleEmitter {
 public:
  RuleEmitter(Compiler& compiler, const Operation& operation)
      : compiler_(compiler), code_(compiler.code), operation_(operation) {
    for (const int slot : operation.arguments) values.push_back(load_value(compiler, slot));
    result = compiler.state.allocate_xmm();
    object_ = compiler.state.allocate_gpr();
  }

  /// Adds a node with an edge to each differentiated argument, and returns the first edge in rcx.
  /// `load_partial(position)` returns a register. It may overwrite only xmm0 and xmm1.
  void emit_node(const auto& load_partial) {
    emit_edge_reservation(compiler_, std::ranges::count_if(operation_.arguments, [&](int slot) {
                            return has_node(compiler_, slot);
                          }));
    const x86::Mem next_node = address_tape_register(offsetof(Tape::Registers, next_node));
    code_.mov(object_, next_node);
    code_.lea(rax, x86::ptr(object_, 1));
    code_.mov(next_node, rax);
    code_.mov(address_word(kHeapTop, 0, kNodeWord), object_);
    for (size_t position = 0, edge = 0; position < values.size(); ++position) {
      if (!has_node(compiler_, operation_[position])) continue;
      code_.movsd(address_edge(edge, offsetof(TapeEdge, partial), 8), load_partial(position));
      code_.mov(rax, address_field(compiler_, operation_[position], kNodeWord));
      code_.mov(address_edge(edge, offsetof(TapeEdge, target), 4), object_.r32());
      code_.mov(address_edge(edge++, offsetof(TapeEdge, source), 4), eax);
    }
  }

  /// For a result that differs from argument `position` by a plain number.
  void share_node(size_t position) {
    code_.mov(rax, address_field(compiler_, operation_[position], kNodeWord));
    code_.mov(address_word(kHeapTop, 0, kNodeWord), rax);
  }

  void define_result(std::optional<double> sample) {
    code_.movsd(address_word(kHeapTop, 0, kValueWord), result);
    define_float(compiler_, operation_.result, object_, asmjit::Imm(0), sample);
  }

  /// Overwrites xmm0.
  x86::Xmm load_constant(double number) {
    code_.movsd(xmm0, compiler_.cache.intern_constant(std::bit_cast<uint64_t>(number)));
    return xmm0;
  }

  boost::container::static_vector<x86::Xmm, 2> values;
  x86::Xmm result;

 private:
  Compiler& compiler_;
  Assembler& code_;
  const Operation operation_;
  x86::Gp object_;
};

template <Inst::Id kInstruction, typename Function>
bool compile_arithmetic(Compiler& compiler, const Operation& operation) {
  if (!specialize_operands(compiler, operation)) return false;
  Assembler& code = compiler.code;
  if (kInstruction == Inst::kIdDivsd && compiler.state[operation[1]].type == Type::kFixnum) {
    code.cmp(compiler.state.load_gpr(operation[1]), 0);
    compiler.generalize_if(Condition::kE);
  }
  RuleEmitter rule(compiler, operation);
  code.movaps(rule.result, rule.values[0]);
  code.emit(kInstruction, rule.result, rule.values[1]);
  const bool is_sum = kInstruction == Inst::kIdAddsd;
  if ((is_sum || kInstruction == Inst::kIdSubsd) && !has_node(compiler, operation[1])) {
    rule.share_node(0);
  } else if (is_sum && !has_node(compiler, operation[0])) {
    rule.share_node(1);
  } else {
    rule.emit_node([&](size_t position) {
      if (kInstruction == Inst::kIdMulsd) return rule.values[1 - position];
      rule.load_constant(is_sum || position == 0 ? 1 : -1);
      if (kInstruction != Inst::kIdDivsd) return xmm0;
      if (position == 1) code.mulsd(xmm0, rule.result);
      code.divsd(xmm0, rule.values[1]);
      return xmm0;
    });
  }
  const auto left = get_value_sample(compiler, operation[0]);
  const auto right = get_value_sample(compiler, operation[1]);
  rule.define_result(left && right ? std::optional(Function()(*left, *right)) : std::nullopt);
  return true;
}

constexpr auto compile_product = compile_arithmetic<Inst::kIdMulsd, std::multiplies<>>;

bool compile_square(Compiler& compiler, const Operation& operation) {
  return compile_product(compiler, {{{operation[0], operation[0]}}, operation.result});
}

bool compile_negation(Compiler& compiler, const Operation& operation) {
  if (!specialize_operands(compiler, operation)) return false;
  const int factor = compiler.append_slots(1);
  compiler.define_constant(factor, Value::encode_float(-1));
  return compile_product(compiler, {{{operation[0], factor}}, operation.result});
}

template <double (*kFunction)(double), math::Derivative kDerivative>
bool compile_function(Compiler& compiler, const Operation& operation) {
  if (!specialize_operands(compiler, operation)) return false;
  const auto sample = get_value_sample(compiler, operation[0]);
  Assembler& code = compiler.code;
  RuleEmitter rule(compiler, operation);
  // The call replaces the value and the partial derivative.
  code.movaps(rule.result, rule.values[0]);
  rule.emit_node([&](size_t /*position*/) { return rule.result; });
  code.mov(rdx, rcx);
  rule.define_result(sample ? std::optional(kFunction(*sample)) : std::nullopt);
  code.movaps(xmm0, rule.result);
  compiler.release_operands();
  compiler.state.spill_caller_saved();
  code.lea(rdi, x86::ptr(kHeapTop, -static_cast<int>(sizeof(DifferentiatedFloat))));
  code.mov(rsi, rdx);
  code.load_address(
      rax, +[](double x, TapeNumber* number, TapeEdge* edge) {
        number->value = kFunction(x);
        edge->partial = kDerivative(x, number->value);
      });
  code.call(rax);
  return true;
}

/// `min` or `max`, whose result is one of its arguments, as a float.
template <bool kIsMinimum>
bool compile_extremum(Compiler& compiler, const Operation& operation) {
  if (!specialize_operands(compiler, operation)) return false;
  std::array<x86::Xmm, 2> values;
  std::array<x86::Gp, 2> candidates;
  for (const size_t position : {0, 1}) {
    int slot = operation[position];
    values[position] = load_value(compiler, slot);
    if (compiler.state[slot].type == Type::kFixnum)
      compiler.define_xmm(slot = compiler.append_slots(1), values[position], std::nullopt);
    candidates[position] = compiler.state.load_gpr(slot);
  }
  compiler.code.ucomisd(values[!kIsMinimum], values[kIsMinimum]);
  compiler.generalize_if(Condition::kP);
  compiler.code.mov(rax, candidates[0]);
  compiler.code.cmova(rax, candidates[1]);
  const bool has_both_nodes = has_node(compiler, operation[0]) && has_node(compiler, operation[1]);
  const double first = get_value_sample(compiler, operation[0]).value_or(0);
  const double second = get_value_sample(compiler, operation[1]).value_or(0);
  const Value sample = compiler.samples[operation[kIsMinimum ? second < first : second > first]];
  compiler.define_gpr(
      operation.result, rax, has_both_nodes ? Type::kDifferentiatedFloat : Type::kUnknown,
      sample.is_fixnum() ? compiler.samples.make_float(static_cast<double>(sample.get_fixnum()))
                         : sample);
  return true;
}

/// Guards that the first two arguments are a differentiated vector and an index into it.
std::optional<x86::Mem> address_element(Compiler& compiler, const Operation& operation) {
  if (!expect_type(compiler, operation[1], Type::kFixnum)) return std::nullopt;
  const x86::Gp vector = compiler.state.load_gpr(operation[0]);
  const x86::Gp index = compiler.state.load_gpr(operation[1]);
  compiler.code.mov(rax, address_word(vector, Value::kObjectTag, 0));
  compiler.code.shr(rax, Header::kLengthShift + 2);
  compiler.code.cmp(index, rax);
  compiler.generalize_if(Condition::kAE);
  return x86::qword_ptr(vector, index, 2, kWordSize - Value::kObjectTag);
}

x86::Mem address_element_tag(Compiler& compiler) {
  return compiler.cache.intern_constant(kElementTag << kElementTagShift);
}

bool compile_element_load(Compiler& compiler, const Operation& operation) {
  if (!compiler.require_sample(operation[0]) || !compiler.require_sample(operation[1]))
    return false;
  const Value vector = compiler.samples[operation[0]];
  const size_t index = compiler.samples[operation[1]].get_fixnum();
  const bool has_sample =
      is_differentiated_vector(vector) && index < get_element_words(vector).size();
  const bool expects_node =
      !has_sample || is_differentiated_element(get_element_words(vector)[index]);
  const std::optional<x86::Mem> element = address_element(compiler, operation);
  if (!element) return false;
  Assembler& code = compiler.code;
  const x86::Gp object = compiler.state.allocate_gpr();
  const x86::Xmm value = compiler.state.allocate_xmm();
  code.mov(rdx, *element);
  code.mov(rax, rdx);
  code.shr(rax, kElementTagShift);
  code.cmp(eax, kElementTag);
  compiler.retry_if(expects_node ? Condition::kNE : Condition::kE);
  if (!expects_node) {
    code.movq(value, rdx);
    compiler.define_xmm(operation.result, value,
                        std::bit_cast<double>(get_element_words(vector)[index]));
    return true;
  }
  code.mov(rax, rdx);
  code.xor_(rax, address_element_tag(compiler));
  code.movups(value, x86::xmmword_ptr(rax));
  code.movups(x86::xmmword_ptr(kHeapTop, kValueWord * kWordSize), value);
  define_float(compiler, operation.result, object, rdx, std::nullopt);
  return true;
}

bool compile_element_store(Compiler& compiler, const Operation& operation) {
  const Type type = specialize_type(compiler, operation[2]);
  if (type != Type::kDifferentiatedFloat && type != Type::kFloat) return false;
  const std::optional<x86::Mem> element = address_element(compiler, operation);
  if (!element) return false;
  Assembler& code = compiler.code;
  const x86::Xmm value = load_value(compiler, operation[2]);
  if (type == Type::kFloat) {
    code.ucomisd(value, value);
    compiler.generalize_if(Condition::kP);
    code.movsd(*element, value);
  } else {
    emit_edge_reservation(compiler, 1);
    code.mov(rax, address_field(compiler, operation[2], kNodeWord));
    code.movsd(address_edge(0, offsetof(TapeNumber, value), 8), value);
    code.mov(eax, eax);  // The high half is TapeEdge::source.
    code.mov(address_edge(0, offsetof(TapeNumber, node), 8), rax);
    code.or_(rcx, address_element_tag(compiler));
    code.mov(*element, rcx);
  }
  compiler.define_constant(operation.result, kUnspecified);
  return true;
}

bool compile_length(Compiler& compiler, const Operation& operation) {
  compiler.code.mov(rax, address_field(compiler, operation[0], 0));
  compiler.code.shr(rax, Header::kLengthShift + 2);
  const Value sample = compiler.samples[operation[0]];
  compiler.define_gpr(operation.result, rax, Type::kFixnum,
                      is_differentiated_vector(sample)
                          ? Value::from_fixnum(std::ssize(get_element_words(sample)))
                          : kAbsent);
  return true;
}

template <size_t kCount>
const Intrinsic* find_rule(const Intrinsic (&rules)[kCount], const Intrinsic& intrinsic) {
  const Intrinsic* const rule = std::ranges::find_if(rules, [&](const Intrinsic& candidate) {
    return candidate.name == intrinsic.name && candidate.argument_count == intrinsic.argument_count;
  });
  return rule == std::end(rules) ? nullptr : rule;
}

constexpr Intrinsic kFloatRules[] = {
    {"+", Intrinsic::kFolded, compile_arithmetic<Inst::kIdAddsd, std::plus<>>},
    {"-", Intrinsic::kFolded, compile_arithmetic<Inst::kIdSubsd, std::minus<>>},
    {"*", Intrinsic::kFolded, compile_product},
    {"/", Intrinsic::kFolded, compile_arithmetic<Inst::kIdDivsd, std::divides<>>},
    {"min", Intrinsic::kFolded, compile_extremum<true>},
    {"max", Intrinsic::kFolded, compile_extremum<false>},
    {"-", 1, compile_negation},
    {"square", 1, compile_square},
    {"abs", 1, compile_function<::fabs, math::differentiate_abs>},
    {"sqrt", 1, compile_function<::sqrt, math::differentiate_sqrt>},
    {"exp", 1, compile_function<math::exp, math::differentiate_exp>},
    {"log", 1, compile_function<math::log, math::differentiate_log>},
    {"normal-cdf", 1, compile_function<math::normal_cdf, math::differentiate_normal_cdf>},
};

constexpr Intrinsic kVectorRules[] = {
    {"f64vector-ref", 2, compile_element_load},
    {"f64vector-set!", 3, compile_element_store},
    {"f64vector-length", 1, compile_length},
};

/// Their results have no derivative.
constexpr std::string_view kStepFunctions[] = {"=",         "<",     "<=",      ">",
                                               ">=",        "zero?", "floor",   "negative?",
                                               "positive?", "nan?",  "finite?", "ceiling"};

bool compile_step_function(Compiler& compiler, const Intrinsic& intrinsic,
                           const Operation& operation) {
  if (!specialize_operands(compiler, operation)) return false;
  std::vector<int> arguments(operation.arguments.begin(), operation.arguments.end());
  for (int& slot : arguments) {
    if (!has_node(compiler, slot)) continue;
    const x86::Xmm value = load_value(compiler, slot);
    const std::optional<double> sample = get_value_sample(compiler, slot);
    compiler.define_xmm(slot = compiler.append_slots(1), value, sample);
  }
  return intrinsic.compile(compiler, {arguments, operation.result});
}

}  // namespace

bool compile_operation(Compiler& compiler, const Intrinsic& intrinsic, const Operation& operation) {
  if (!operation.arguments.empty() &&
      (compiler.state[operation[0]].type == Type::kDifferentiatedVector ||
       is_differentiated_vector(compiler.samples[operation[0]]))) {
    const Intrinsic* const rule = find_rule(kVectorRules, intrinsic);
    if (rule && specialize_type(compiler, operation[0]) == Type::kDifferentiatedVector)
      return rule->compile(compiler, operation);
  }
  if (intrinsic.compile(compiler, operation)) return true;
  if (compiler.is_finished() ||
      std::ranges::none_of(operation.arguments, [&](int slot) { return has_node(compiler, slot); }))
    return false;
  if (const Intrinsic* const rule = find_rule(kFloatRules, intrinsic))
    return rule->compile(compiler, operation);
  return std::ranges::count(kStepFunctions, intrinsic.name) > 0 &&
         compile_step_function(compiler, intrinsic, operation);
}

}  // namespace alate::jit
