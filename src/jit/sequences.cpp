// Inline loops over short lists, and the allocation of short vectors. A call of the built-in
// procedure would cost more than the work.
#include "jit/operations.h"
#include "value/object.h"

namespace alate::jit {

using namespace x86::regs;

namespace {

/// A longer list, which may be circular, takes the general case.
constexpr int kMaxListLength = 256;
constexpr int kMaxVectorLength = 32;

x86::Mem address_car(const x86::Gp& pair) { return address_word(pair, Value::kPairTag, 0); }

/// Whether an inline loop would probably be in vain.
bool is_long_sample(Value list) {
  int length = 0;
  for (; list.is_pair() && length < kMaxListLength / 2; ++length) list = get_cdr(list);
  return list.is_pair();
}

/// Returns a new register with the value of `slot`.
x86::Gp copy_gpr(Compiler& compiler, int slot) {
  const x86::Gp source = compiler.state.load_gpr(slot);
  const x86::Gp copy = compiler.state.allocate_gpr();
  compiler.code.mov(copy, source);
  return copy;
}

/// Emits `emit_step` for each pair in `cursor`, whose index is in rdx, and guards that the list is
/// proper. The step may use rax, rcx and registers that are already allocated.
void emit_list_loop(Compiler& compiler, const x86::Gp& cursor,
                    const std::function<void()>& emit_step) {
  Assembler& code = compiler.code;
  const asmjit::Label step = code.newLabel();
  const asmjit::Label end = code.newLabel();
  code.xor_(edx, edx);
  emit_type_test(code, cursor, Type::kPair);
  code.jnz(end);
  code.bind(step);
  emit_step();
  code.mov(cursor, address_word(cursor, Value::kPairTag, 1));
  code.inc(edx);
  code.cmp(edx, kMaxListLength);
  compiler.generalize_if(Condition::kA);
  emit_type_test(code, cursor, Type::kPair);
  code.jz(step);
  code.bind(end);
  emit_type_test(code, cursor, Type::kNull);
  compiler.generalize_if(Condition::kNZ);
}

bool compile_length(Compiler& compiler, const Operation& operation) {
  if (is_long_sample(compiler.samples[operation[0]])) return false;
  emit_list_loop(compiler, copy_gpr(compiler, operation[0]), [] {});
  compiler.code.sub(kFuel, rdx);
  compiler.code.lea(rax, x86::ptr(rdx, rdx));
  compiler.define_gpr(operation.result, rax, Type::kFixnum);
  return true;
}

/// For a proper list. The general case handles every other value.
bool compile_list_predicate(Compiler& compiler, const Operation& operation) {
  if (is_long_sample(compiler.samples[operation[0]])) return false;
  emit_list_loop(compiler, copy_gpr(compiler, operation[0]), [] {});
  compiler.code.sub(kFuel, rdx);
  compiler.define_constant(operation.result, kTrue);
  return true;
}

bool compile_last_pair(Compiler& compiler, const Operation& operation) {
  if (is_long_sample(compiler.samples[operation[0]]) ||
      !expect_type(compiler, operation[0], Type::kPair))
    return false;
  const x86::Gp cursor = copy_gpr(compiler, operation[0]);
  emit_list_loop(compiler, cursor, [&] { compiler.code.mov(rcx, cursor); });
  compiler.code.sub(kFuel, rdx);
  compiler.code.mov(cursor, rcx);
  compiler.define_gpr(operation.result, cursor, Type::kPair);
  return true;
}

bool compile_append(Compiler& compiler, const Operation& operation) {
  if (is_long_sample(compiler.samples[operation[0]])) return false;
  Assembler& code = compiler.code;
  const x86::Gp cursor = copy_gpr(compiler, operation[0]);
  const x86::Gp result = copy_gpr(compiler, operation[1]);
  code.mov(rcx, kHeapTop);
  emit_list_loop(compiler, cursor, [&] {
    code.mov(rax, address_car(cursor));
    code.mov(address_word(rcx, 0, 0), rax);
    code.add(rcx, 2 * kWordSize);
    code.lea(rax, x86::ptr(rcx, Value::kPairTag));
    code.mov(x86::qword_ptr(rcx, -kWordSize), rax);
  });
  const asmjit::Label done = code.newLabel();
  code.test(edx, edx);
  code.short_().jz(done);
  code.mov(x86::qword_ptr(rcx, -kWordSize), result);
  code.lea(result, x86::ptr(kHeapTop, Value::kPairTag));
  code.mov(kHeapTop, rcx);
  code.sub(kFuel, rdx);
  code.bind(done);
  compiler.define_gpr(operation.result, result, Type::kUnknown);
  return true;
}

/// `reverse` or `append-reverse`.
bool compile_reverse(Compiler& compiler, const Operation& operation) {
  if (is_long_sample(compiler.samples[operation[0]])) return false;
  Assembler& code = compiler.code;
  const x86::Gp cursor = copy_gpr(compiler, operation[0]);
  const bool has_tail = operation.arguments.size() == 2;
  const x86::Gp result =
      has_tail ? copy_gpr(compiler, operation[1]) : compiler.state.allocate_gpr();
  if (!has_tail) code.load_bits(result, kNull.get_bits());
  code.mov(rcx, kHeapTop);
  emit_list_loop(compiler, cursor, [&] {
    code.mov(rax, address_car(cursor));
    code.mov(address_word(rcx, 0, 0), rax);
    code.mov(address_word(rcx, 0, 1), result);
    code.lea(result, x86::ptr(rcx, Value::kPairTag));
    code.add(rcx, 2 * kWordSize);
  });
  code.mov(kHeapTop, rcx);
  code.sub(kFuel, rdx);
  compiler.define_gpr(operation.result, result, Type::kUnknown);
  return true;
}

/// `assq` or `memq`. With `kChecksKey`, their variants for another equivalence.
template <bool kIsAssociation, bool kChecksKey>
bool compile_search(Compiler& compiler, const Operation& operation) {
  if (is_long_sample(compiler.samples[operation[1]]) ||
      (kChecksKey && !has_only_identity(specialize_type(compiler, operation[0])))) {
    return false;
  }
  Assembler& code = compiler.code;
  const x86::Gp key = compiler.state.load_gpr(operation[0]);
  const x86::Gp cursor = copy_gpr(compiler, operation[1]);
  const x86::Gp result = kIsAssociation ? x86::Gp(rcx) : cursor;
  const asmjit::Label done = code.newLabel();
  emit_list_loop(compiler, cursor, [&] {
    if (kIsAssociation) {
      code.mov(result, address_car(cursor));
      emit_type_test(code, result, Type::kPair);
      compiler.generalize_if(Condition::kNZ);
    }
    code.cmp(key, address_car(result));
    code.je(done);
  });
  code.load_bits(result, kFalse.get_bits());
  code.bind(done);
  code.sub(kFuel, rdx);
  if (kIsAssociation) code.mov(cursor, result);
  compiler.define_gpr(operation.result, cursor, Type::kUnknown);
  return true;
}

/// Guards that `slot` is a fixnum in [0, `maximum`], unless its sample is not.
bool expect_small_count(Compiler& compiler, int slot, int maximum) {
  const Value sample = compiler.samples[slot];
  const uint64_t maximum_bits = Value::from_fixnum(maximum).get_bits();
  if ((sample != kAbsent && sample.get_bits() > maximum_bits) ||
      !expect_type(compiler, slot, Type::kFixnum))
    return false;
  compiler.code.cmp(compiler.state.load_gpr(slot), maximum_bits);
  compiler.generalize_if(Condition::kA);
  return true;
}

/// `list-ref`, or with `kIsTail`, `list-tail`.
template <bool kIsTail>
bool compile_list_element(Compiler& compiler, const Operation& operation) {
  if (!expect_small_count(compiler, operation[1], kMaxListLength)) return false;
  Assembler& code = compiler.code;
  const x86::Gp index = compiler.state.load_gpr(operation[1]);
  const x86::Gp cursor = copy_gpr(compiler, operation[0]);
  const asmjit::Label step = code.newLabel();
  const asmjit::Label test = code.newLabel();
  code.mov(rdx, index);
  code.short_().jmp(test);
  code.bind(step);
  code.mov(cursor, address_word(cursor, Value::kPairTag, 1));
  code.dec(kFuel);
  code.bind(test);
  const asmjit::Label done = code.newLabel();
  if (kIsTail) {
    code.test(edx, edx);
    code.jz(done);
  }
  emit_type_test(code, cursor, Type::kPair);
  compiler.generalize_if(Condition::kNZ);
  code.sub(edx, Value::from_fixnum(1).get_bits());
  code.jns(step);
  code.bind(done);
  if (!kIsTail) code.mov(cursor, address_car(cursor));
  compiler.define_gpr(operation.result, cursor, Type::kUnknown);
  return true;
}

bool specialize_number(Compiler& compiler, int slot) {
  const Type type = specialize_type(compiler, slot);
  return type == Type::kFixnum || type == Type::kFloat;
}

/// Defines `result` as the object at kHeapTop, and advances that to the address `end`.
void claim_object(Compiler& compiler, int result, Type type, const x86::Mem& end) {
  compiler.code.lea(rax, x86::ptr(kHeapTop, Value::kObjectTag));
  compiler.code.lea(kHeapTop, end);
  compiler.state.unpin_registers();
  compiler.define_gpr(result, rax, type);
  compiler.state[result].is_private = true;
}

/// `make-vector` or `make-f64vector`.
template <Type kType>
bool compile_filled_vector(Compiler& compiler, const Operation& operation) {
  constexpr bool kIsRaw = kType == Type::kF64Vector;
  int fill = compiler.get_temporary();
  if (operation.arguments.size() == 1) {
    compiler.define_constant(fill, Value{});
  } else {
    fill = operation[1];
  }
  if ((kIsRaw && !specialize_number(compiler, fill)) ||
      !expect_small_count(compiler, operation[0], kMaxVectorLength))
    return false;
  Assembler& code = compiler.code;
  const x86::Gp length = compiler.state.load_gpr(operation[0]);
  const x86::Reg element =
      kIsRaw ? x86::Reg(load_number(compiler, fill)) : x86::Reg(compiler.state.load_gpr(fill));
  code.lea(edx, x86::ptr(length, 4));
  code.and_(edx, -4);  // Twice the number of words.
  code.mov(x86::qword_ptr(kHeapTop, rdx, 2, -kWordSize), 0);
  code.mov(rax, length);
  code.shl(rax, Header::kLengthShift - 1 + (kIsRaw ? 3 : 0));
  code.or_(rax, Header(get_object_type(kType), 0).get_word().get_bits());
  const asmjit::Label step = code.newLabel();
  code.mov(rcx, length);
  code.bind(step);  // The last step stores where the header will be.
  code.emit(kIsRaw ? x86::Inst::kIdMovsd : x86::Inst::kIdMov, x86::qword_ptr(kHeapTop, rcx, 2),
            element);
  code.sub(ecx, Value::from_fixnum(1).get_bits());
  code.jns(step);
  code.mov(address_word(kHeapTop, 0, 0), rax);
  code.mov(ecx, edx);
  code.shr(ecx, 3);
  code.sub(kFuel, rcx);
  claim_object(compiler, operation.result, kType, x86::ptr(kHeapTop, rdx, 2));
  return true;
}

bool compile_float_vector(Compiler& compiler, const Operation& operation) {
  if (operation.arguments.size() > kMaxVectorLength) return false;
  for (const int slot : operation.arguments) {
    compiler.state.unpin_registers();
    if (!specialize_number(compiler, slot)) return false;
  }
  const Header header(ObjectType::kF64Vector, operation.arguments.size() * sizeof(double));
  Assembler& code = compiler.code;
  code.mov(address_word(kHeapTop, 0, header.get_word_count() - 1), 0);
  code.load_bits(rax, header.get_word().get_bits());
  code.mov(address_word(kHeapTop, 0, 0), rax);
  const int result = compiler.get_temporary();
  claim_object(compiler, result, Type::kF64Vector,
               address_word(kHeapTop, 0, header.get_word_count()));
  for (size_t index = 0; index < operation.arguments.size(); ++index) {
    compiler.state.unpin_registers();
    const x86::Gp vector = compiler.state.load_gpr(result);
    code.movsd(address_word(vector, Value::kObjectTag, 1 + index),
               load_number(compiler, operation[index]));
  }
  compiler.define_copy(operation.result, result);
  return true;
}

constexpr Intrinsic kIntrinsics[] = {
    {"length", 1, compile_length},
    {"reverse", 1, compile_reverse},
    {"append-reverse", 2, compile_reverse},
    {"append", 2, compile_append},
    {"list?", 1, compile_list_predicate},
    {"last-pair", 1, compile_last_pair},
    {"list-ref", 2, compile_list_element<false>},
    {"list-tail", 2, compile_list_element<true>},
    {"drop", 2, compile_list_element<true>},
    {"memq", 2, compile_search<false, false>},
    {"memv", 2, compile_search<false, true>},
    {"%member", 2, compile_search<false, true>},
    {"assq", 2, compile_search<true, false>},
    {"assv", 2, compile_search<true, true>},
    {"%assoc", 2, compile_search<true, true>},
    {"make-vector", 1, compile_filled_vector<Type::kVector>},
    {"make-vector", 2, compile_filled_vector<Type::kVector>},
    {"make-f64vector", 1, compile_filled_vector<Type::kF64Vector>},
    {"make-f64vector", 2, compile_filled_vector<Type::kF64Vector>},
    {"f64vector", Intrinsic::kAnyCount, compile_float_vector},
};

}  // namespace

std::span<const Intrinsic> get_sequence_intrinsics() { return kIntrinsics; }

}  // namespace alate::jit
