// Guards on types, and the predicates that teach the compiler a type.
#include "bytecode/closure.h"
#include "bytecode/named_procedure.h"
#include "jit/operations.h"
#include "value/record_type.h"
#include "vm/machine_layout.h"

namespace alate::jit {

using namespace x86::regs;

namespace {

void emit_tag_test(Assembler& code, const x86::Gp& value, uint64_t tag, uint64_t mask) {
  code.lea(eax, x86::ptr(value, -static_cast<int>(tag)));
  code.test(al, mask);
}

void learn_type(Compiler& compiler, int slot, Type type, uint64_t detail = 0) {
  compiler.state.update_aliases(slot, [&](Slot& alias) {
    alias.type = type;
    alias.detail = detail;
  });
}

void specialize_float(Compiler& compiler, int slot, bool is_immediate) {
  const x86::Gp value = compiler.state.load_gpr(slot);
  const x86::Xmm number = compiler.state.allocate_xmm();
  if (is_immediate) {
    emit_type_test(compiler.code, value, Type::kFloat);
    compiler.retry_if(Condition::kNZ);
    compiler.state.emit_float_decoding(number, value);
  } else {
    emit_object_test(compiler.code, value, ObjectType::kFloat);
    compiler.retry_if(Condition::kNZ);
    compiler.code.movsd(number, address_word(value, Value::kObjectTag, 1));
  }
  learn_type(compiler, slot, Type::kFloat);
  compiler.state.update_aliases(slot, [&](Slot& alias) { alias.xmm = int8_t(number.id()); });
}

/// Defines `result` as the zero flag, which is set if `slot` has `type` and `detail`.
void define_type_test(Compiler& compiler, int result, int slot, Type type, uint64_t detail,
                      bool matches_sample) {
  const bool has_sample = compiler.samples[slot] != kAbsent;
  compiler.define_boolean(result, Condition::kZ,
                          has_sample ? std::optional(matches_sample) : std::nullopt,
                          [&] { learn_type(compiler, slot, type, detail); });
}

template <Type kType>
bool compile_type_predicate(Compiler& compiler, const Operation& operation) {
  const int slot = operation[0];
  if (const Type type = compiler.state[slot].type; type != Type::kUnknown) {
    compiler.define_constant(operation.result, Value::from_boolean(type == kType));
    return true;
  }
  emit_type_test(compiler.code, compiler.state.load_gpr(slot), kType);
  define_type_test(compiler, operation.result, slot, kType, 0,
                   classify_value(compiler.samples[slot]) == kType);
  return true;
}

template <Type... kTypes>
constexpr uint32_t kTypeMask = ((1U << static_cast<int>(kTypes)) | ...);

/// For a predicate that holds for the types in `kTrueMask`, depends on the value for those in
/// `kUndecidedMask`, and is false for the others.
template <uint32_t kTrueMask, uint32_t kUndecidedMask = kTypeMask<Type::kOther>>
bool compile_type_set_predicate(Compiler& compiler, const Operation& operation) {
  const uint32_t mask = 1U << static_cast<int>(specialize_type(compiler, operation[0]));
  if ((mask & (kUndecidedMask | kTypeMask<Type::kUnknown, Type::kDifferentiatedFloat>)) != 0)
    return false;
  compiler.define_constant(operation.result, Value::from_boolean((mask & kTrueMask) != 0));
  return true;
}

bool compile_eq(Compiler& compiler, const Operation& operation) {
  const bool is_swapped = compiler.state[operation[0]].is_constant();
  const int left = operation[is_swapped];
  const int right = operation[!is_swapped];
  const Slot first = compiler.state[left];
  const Slot second = compiler.state[right];
  const bool are_disjoint =
      first.type != second.type && first.type != Type::kUnknown && second.type != Type::kUnknown;
  if (first.is_constant() || are_disjoint) {
    compiler.define_constant(
        operation.result, Value::from_boolean(!are_disjoint && first.constant == second.constant));
    return true;
  }
  const x86::Gp value = compiler.state.load_gpr(left);
  compiler.code.emit(x86::Inst::kIdCmp, value, compiler.state.load_operand(right));
  Samples& samples = compiler.samples;
  const bool has_samples = samples[left] != kAbsent && samples[right] != kAbsent;
  compiler.define_boolean(
      operation.result, Condition::kE,
      has_samples ? std::optional(samples[left] == samples[right]) : std::nullopt);
  return true;
}

bool compile_f64vector_predicate(Compiler& compiler, const Operation& operation) {
  const Type type = compiler.state[operation[0]].type;
  if (type == Type::kDifferentiatedVector) return false;
  if (type == Type::kUnknown) {
    emit_object_test(compiler.code, compiler.state.load_gpr(operation[0]),
                     ObjectType::kDifferentiatedVector);
    compiler.generalize_if(Condition::kZ);
  }
  return compile_type_predicate<Type::kF64Vector>(compiler, operation);
}

bool compile_equivalence(Compiler& compiler, const Operation& operation) {
  for (const size_t index : {0, 1}) {
    if (!compiler.state[operation[index]].constant.is_immediate_float()) continue;
    // Only a differentiated float can equal it without being identical.
    const Type type = specialize_type(compiler, operation[1 - index]);
    return type != Type::kUnknown && type != Type::kDifferentiatedFloat &&
           type != Type::kDifferentiatedVector && compile_eq(compiler, operation);
  }
  return (has_only_identity(compiler.state[operation[1]].type) ||
          has_only_identity(specialize_type(compiler, operation[0]))) &&
         compile_eq(compiler, operation);
}

template <const Value& kConstant>
bool compile_constant_test(Compiler& compiler, const Operation& operation) {
  compiler.define_constant(compiler.get_temporary(), kConstant);
  return compile_eq(compiler, {{{operation[0], compiler.get_temporary()}}, operation.result});
}

using enum Type;

constexpr Intrinsic kIntrinsics[] = {
    {"eq?", 2, compile_eq},
    {"eqv?", 2, compile_equivalence},
    {"equal?", 2, compile_equivalence},
    {"not", 1, compile_constant_test<kFalse>},
    {"eof-object?", 1, compile_constant_test<kEof>},
    {"pair?", 1, compile_type_predicate<kPair>},
    {"null?", 1, compile_type_predicate<Type::kNull>},
    {"boolean?", 1, compile_type_predicate<kBoolean>},
    {"char?", 1, compile_type_predicate<kCharacter>},
    {"symbol?", 1, compile_type_predicate<kSymbol>},
    {"vector?", 1, compile_type_predicate<kVector>},
    {"string?", 1, compile_type_predicate<kString>},
    {"bytevector?", 1, compile_type_predicate<kBytevector>},
    {"f64vector?", 1, compile_f64vector_predicate},
    {"promise?", 1, compile_type_predicate<kPromise>},
    {"%unshared-variable?", 1, compile_type_predicate<kVariable>},
    {"%shared-cell?", 1, compile_type_set_predicate<0>},
    {"number?", 1, compile_type_set_predicate<kTypeMask<kFixnum, kFloat>>},
    {"real?", 1, compile_type_set_predicate<kTypeMask<kFixnum, kFloat>>},
    {"integer?", 1, compile_type_set_predicate<kTypeMask<kFixnum>, kTypeMask<kOther, kFloat>>},
    {"exact-integer?", 1, compile_type_set_predicate<kTypeMask<kFixnum>>},
    {"exact?", 1, compile_type_set_predicate<kTypeMask<kFixnum>, ~kTypeMask<kFixnum, kFloat>>},
    {"inexact?", 1, compile_type_set_predicate<kTypeMask<kFloat>, ~kTypeMask<kFixnum, kFloat>>},
    {"procedure?", 1, compile_type_set_predicate<kTypeMask<kClosure>>},
};

}  // namespace

std::span<const Intrinsic> get_predicate_intrinsics() { return kIntrinsics; }

std::optional<bool> get_truth(const Slot& slot) {
  if (slot.is_constant()) return !slot.constant.is_false();
  if (slot.type == Type::kUnknown || slot.type == Type::kBoolean) return std::nullopt;
  return true;
}

bool has_only_identity(Type type) {
  return type == Type::kFixnum || type == Type::kNull || type == Type::kBoolean ||
         type == Type::kCharacter || type == Type::kSymbol;
}

void emit_object_test(Assembler& code, const x86::Gp& value, ObjectType type) {
  const asmjit::Label done = code.newLabel();
  emit_tag_test(code, value, Value::kObjectTag, Value::kTagMask);
  code.short_().jnz(done);
  code.cmp(x86::byte_ptr(value, 1 - static_cast<int>(Value::kObjectTag)),
           static_cast<uint8_t>(type));
  code.bind(done);
}

void emit_type_test(Assembler& code, const x86::Gp& value, Type type) {
  switch (type) {
    case Type::kFixnum:
      code.test(value.r8(), 1);
      break;
    case Type::kFloat:
      return emit_tag_test(code, value, 3, 3);
    case Type::kPair:
      return emit_tag_test(code, value, Value::kPairTag, Value::kTagMask);
    case Type::kClosure:
      return emit_tag_test(code, value, Value::kClosureTag, Value::kTagMask);
    case Type::kNull:
      code.cmp(value, alate::kNull.get_bits());
      break;
    case Type::kBoolean:
      code.lea(rax, x86::ptr(value, -static_cast<int>(kFalse.get_bits())));
      code.test(rax, ~(kTrue.get_bits() - kFalse.get_bits()));
      break;
    case Type::kCharacter:
      code.cmp(value.r8(), Value::kCharacterTag);
      break;
    default:
      return emit_object_test(code, value, get_object_type(type));
  }
}

Type specialize_type(Compiler& compiler, int slot) {
  if (compiler.state[slot].type != Type::kUnknown) return compiler.state[slot].type;
  if (!compiler.can_speculate() || !compiler.require_sample(slot)) return Type::kUnknown;
  const Value sample = compiler.samples[slot];
  const Type type = classify_value(sample);
  if (type == Type::kFloat) {
    specialize_float(compiler, slot, sample.is_immediate_float());
    return type;
  }
  const x86::Gp value = compiler.state.load_gpr(slot);
  if (type != Type::kOther) {
    emit_type_test(compiler.code, value, type);
  } else if (sample.is_object()) {
    emit_object_test(compiler.code, value, get_header(sample).get_type());
  } else if (sample.is_pid() || sample.is_ref()) {
    compiler.code.cmp(value.r8(), static_cast<uint8_t>(sample.get_bits()));
  } else {
    compiler.code.cmp(value, compiler.cache.intern_constant(sample.get_bits()));
  }
  compiler.retry_if(Condition::kNZ);
  learn_type(compiler, slot, type);
  return type;
}

bool expect_type(Compiler& compiler, int slot, Type type) {
  if (compiler.state[slot].type != Type::kUnknown) return compiler.state[slot].type == type;
  if (!compiler.can_speculate()) return false;
  emit_type_test(compiler.code, compiler.state.load_gpr(slot), type);
  // Inside `gradient`, the same code may meet a differentiated vector.
  type == Type::kF64Vector ? compiler.retry_if(Condition::kNZ)
                           : compiler.generalize_if(Condition::kNZ);
  learn_type(compiler, slot, type);
  return true;
}

CodeInfo* specialize_code(Compiler& compiler, int slot) {
  if (CodeInfo* info = compiler.state[slot].get_code_info()) return info;
  const Value sample = compiler.samples[slot];
  if (!sample.is_closure() || specialize_type(compiler, slot) != Type::kClosure) return nullptr;
  const x86::Gp closure = compiler.state.load_gpr(slot);
  CodeInfo& info = compiler.cache.ensure_info(ClosureRef(sample).get_code());
  const bool is_named = is_named_procedure(sample);
  if (is_named) {
    compiler.code.cmp(closure, compiler.cache.intern_constant(sample.get_bits()));
  } else {
    compiler.code.mov(rax, address_word(closure, Value::kClosureTag, 1 + ClosureRef::kCodeSlot));
    compiler.code.cmp(rax, address_relative(info.guard_cell));
  }
  compiler.retry_if(Condition::kNE);
  learn_type(compiler, slot, Type::kClosure, reinterpret_cast<uint64_t>(&info));
  if (is_named) {
    compiler.state.update_aliases(slot, [&](Slot& alias) {
      alias.constant = sample;
      alias.gpr = kNoRegister;
    });
  }
  return &info;
}

void compile_record_test(Compiler& compiler, int result, int slot, Value record_type) {
  const Slot known = compiler.state[slot];
  // A known type may stand for its qualified forms.
  if (known.type == Type::kRecord && known.detail != 0 &&
      RecordType::from_value(record_type).get_unqualified_type().get_bits() != known.detail) {
    return compiler.define_constant(result, Value::from_boolean(is_record_type_accepted(
                                                Value::from_bits(known.detail), record_type)));
  }
  emit_record_test(compiler, result, slot, compiler.cache.intern_constant(record_type.get_bits()),
                   record_type, record_type.get_bits(), RecordTypeMatch::kQualifiedForms);
}

void emit_record_test(Compiler& compiler, int result, int slot, const asmjit::Operand& type,
                      Value type_sample, uint64_t detail, RecordTypeMatch match) {
  const Slot known = compiler.state[slot];
  const bool is_record = known.type == Type::kRecord;
  if (!is_record && known.type != Type::kUnknown) return compiler.define_constant(result, kFalse);
  Assembler& code = compiler.code;
  const x86::Gp value = compiler.state.load_gpr(slot);
  const asmjit::Label done = code.newLabel();
  if (!is_record) {
    emit_type_test(code, value, Type::kRecord);
    code.short_().jnz(done);
  }
  const x86::Mem actual_type = address_word(value, Value::kObjectTag, 1);
  if (type.isMem()) code.emit(x86::Inst::kIdMov, rax, type);
  code.cmp(type.isMem() ? x86::Gp(rax) : type.as<x86::Gp>(), actual_type);
  const Value sample_type = get_sample_word(compiler.samples[slot], Value::kObjectTag, 1);
  if (match != RecordTypeMatch::kExact) {
    // The other forms are out of line if the type is expected to match.
    const bool is_cold = sample_type == type_sample || compiler.samples[slot] == kAbsent;
    Assembler& rest = is_cold ? compiler.cache.get_cold_code() : code;
    const asmjit::Label matched = rest.newLabel();
    is_cold ? code.jne(rest.get_address()) : code.short_().je(done);
    if (match == RecordTypeMatch::kQualifiedAndUnqualifiedForms) {
      rest.emit(x86::Inst::kIdMov, rax, type);
      rest.mov(rax, x86::qword_ptr(rax, RecordTypeLayout::kUnqualifiedType));
      rest.cmp(rax, actual_type);
      rest.short_().je(matched);
    }
    rest.mov(rax, actual_type);
    rest.mov(rax, x86::qword_ptr(rax, RecordTypeLayout::kUnqualifiedType));
    rest.emit(x86::Inst::kIdCmp, rax, type);
    rest.bind(matched);
    if (is_cold) rest.jmp(code.get_address());
  }
  code.bind(done);
  define_type_test(compiler, result, slot, Type::kRecord, detail != 0 ? detail : known.detail,
                   sample_type == type_sample);
}

}  // namespace alate::jit
