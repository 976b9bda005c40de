// Allocation, loads and stores.
#include "data/numeric_vector_types.h"
#include "jit/operations.h"
#include "value/object.h"
#include "value/shared_space.h"
#include "vm/machine_layout.h"

namespace alate::jit {

using namespace x86::regs;

namespace {

/// `header` is absent for a pair.
void emit_allocation(Compiler& compiler, int result, uint64_t tag, std::optional<Header> header,
                     std::span<const int> fields) {
  Assembler& code = compiler.code;
  const x86::Gp object = compiler.state.allocate_gpr();
  const size_t word_count = header ? header->get_word_count() : 2;
  // Storing a field may allocate a boxed float, so the space is claimed first.
  code.lea(object, x86::ptr(kHeapTop, static_cast<int32_t>(tag)));
  code.add(kHeapTop, word_count * kWordSize);
  std::vector<Value> words;
  if (header) {
    words.push_back(header->get_word());
    code.load_bits(rax, words[0].get_bits());
    code.mov(address_word(object, tag, 0), rax);
  }
  for (const int field : fields) {
    compiler.state.store_tagged(address_word(object, tag, words.size()), field);
    words.push_back(compiler.samples[field]);
  }
  if (words.size() < word_count) code.mov(address_word(object, tag, words.size()), 0);
  const Value sample = compiler.samples.make_object(tag, std::move(words));
  compiler.define_gpr(result, object, classify_value(sample), sample);
  compiler.state[result].is_private = true;
}

bool may_be_young(const Slot& slot) {
  return !slot.is_constant() && slot.type != Type::kFixnum && slot.type != Type::kNull &&
         slot.type != Type::kBoolean && slot.type != Type::kCharacter && slot.type != Type::kSymbol;
}

/// Stores `content` at `address`, whose base register holds the private object.
void emit_barrier_store(Compiler& compiler, const x86::Mem& address, int content) {
  if (!may_be_young(compiler.state[content])) return compiler.state.store_tagged(address, content);
  Assembler& code = compiler.code;
  Assembler& cold = compiler.cache.get_cold_code();
  const x86::Gp value = compiler.state.load_gpr(content);
  if (compiler.state[content].type == Type::kFloat) {
    code.test(value.r8(), 2);  // Clear in the tag of a boxed float.
    code.jz(cold.get_address());
  } else {
    code.mov(rax, value);
    code.sub(rax, address_machine_field(MachineLayout::kNurseryBegin));
    code.cmp(rax, address_machine_field(MachineLayout::kRememberedRange));
    code.jb(cold.get_address());
  }
  cold.mov(rax, x86::gpq(address.baseId()));
  emit_nursery_test(cold, rax);
  cold.jz(code.get_address());
  cold.lea(rax, address);
  cold.call(compiler.cache.get_routines().remember_slot);
  cold.jmp(code.get_address());
  code.mov(address, value);
}

bool compile_cons(Compiler& compiler, const Operation& operation) {
  emit_allocation(compiler, operation.result, Value::kPairTag, std::nullopt, operation.arguments);
  return true;
}

/// `list`, or with `kHasTail`, `cons*`.
template <bool kHasTail = false>
bool compile_list(Compiler& compiler, const Operation& operation) {
  const int list = compiler.get_temporary();
  kHasTail ? compiler.define_copy(list, operation.arguments.back())
           : compiler.define_constant(list, kNull);
  for (size_t index = operation.arguments.size() - kHasTail; index-- > 0;) {
    compiler.state.unpin_registers();
    compile_cons(compiler, {{{operation[index], list}}, list});
  }
  compiler.define_copy(operation.result, list);
  return true;
}

template <ObjectType kType>
bool compile_constructor(Compiler& compiler, const Operation& operation) {
  compile_allocation(compiler, operation.result, kType, operation.arguments);
  return true;
}

/// `(%make-record type field ...)`. A local type is not a constant, because each evaluation of its
/// definition creates another.
bool compile_record_constructor(Compiler& compiler, const Operation& operation) {
  if (!expect_type(compiler, operation[0], Type::kRecordType)) return false;
  const x86::Gp type = compiler.state.load_gpr(operation[0]);
  compiler.code.cmp(x86::qword_ptr(type, RecordTypeLayout::kFieldCount),
                    operation.arguments.size() - 1);
  compiler.generalize_if(Condition::kNE);
  return compile_constructor<ObjectType::kRecord>(compiler, operation);
}

/// `(%record? value type)`
template <RecordTypeMatch kMatch>
bool compile_record_predicate(Compiler& compiler, const Operation& operation) {
  if (!expect_type(compiler, operation[1], Type::kRecordType)) return false;
  emit_record_test(compiler, operation.result, operation[0], compiler.state.load_gpr(operation[1]),
                   compiler.samples[operation[1]], 0, kMatch);
  return true;
}

bool compile_values(Compiler& compiler, const Operation& operation) {
  if (operation.arguments.size() != 1) {
    return compile_constructor<ObjectType::kMultipleValues>(compiler, operation);
  }
  compiler.define_copy(operation.result, operation[0]);
  return true;
}

constexpr uint64_t get_tag(Type type) {
  return type == Type::kPair ? Value::kPairTag : Value::kObjectTag;
}

template <Type kType, size_t kWord>
bool compile_getter(Compiler& compiler, const Operation& operation) {
  if (!expect_type(compiler, operation[0], kType)) return false;
  compile_word_load(compiler, operation.result, operation[0], get_tag(kType), kWord);
  return true;
}

template <Type kType, size_t kWord>
bool compile_setter(Compiler& compiler, const Operation& operation) {
  if (!expect_type(compiler, operation[0], kType)) return false;
  compile_word_store(compiler, operation[0], get_tag(kType), kWord, operation[1]);
  compiler.define_constant(operation.result, kUnspecified);
  return true;
}

void store_cell_flags(Compiler& compiler, int cell, uint64_t flags) {
  constexpr int kFlagByteIndex = 2;
  compiler.code.mov(x86::byte_ptr(compiler.state.load_gpr(cell),
                                  kFlagByteIndex - static_cast<int>(Value::kObjectTag)),
                    flags >> 8 * kFlagByteIndex);
}

template <Type kType>
bool compile_read_flag_reset(Compiler& compiler, const Operation& operation) {
  if (!expect_type(compiler, operation[0], kType)) return false;
  store_cell_flags(compiler, operation[0], 0);
  compiler.define_constant(operation.result, kUnspecified);
  return true;
}

template <Type kType>
bool compile_cell_getter(Compiler& compiler, const Operation& operation) {
  if (!expect_type(compiler, operation[0], kType)) return false;
  compile_cell_load(compiler, operation.result, operation[0]);
  return true;
}

template <bool (*kCompileGetter)(Compiler&, const Operation&)>
bool compile_variable_load(Compiler& compiler, const Operation& operation) {
  const int content = compiler.get_temporary();
  if (!kCompileGetter(compiler, {operation.arguments, content})) return false;
  guard_bound(compiler, content);
  compiler.define_copy(operation.result, content);
  return true;
}

/// The layout of a vector, string or numeric vector.
struct ArrayLayout {
  Type type;
  Type element_type;
  int element_shift;  ///< The base-2 logarithm of the element size.
  bool is_signed = false;

  /// The shift that turns the header into the element count.
  constexpr int get_length_shift() const {
    return Header::kLengthShift + (element_type == Type::kUnknown ? 0 : element_shift);
  }
};

constexpr ArrayLayout kVector = {Type::kVector, Type::kUnknown, 3};
constexpr ArrayLayout kMultipleValues = {Type::kMultipleValues, Type::kUnknown, 3};
constexpr ArrayLayout kString = {Type::kString, Type::kCharacter, 2};

template <typename Array, typename Element = typename Array::Element>
constexpr ArrayLayout kNumericLayout = {
    static_cast<Type>(static_cast<int>(Type::kBytevector) + static_cast<int>(Array::kType) -
                      static_cast<int>(ObjectType::kBytevector)),
    std::floating_point<Element> ? Type::kFloat : Type::kFixnum, std::countr_zero(sizeof(Element)),
    std::is_signed_v<Element>};
constexpr ArrayLayout kBytevector = kNumericLayout<BytevectorRef>;
static_assert(kNumericLayout<F64VectorRef>.type == Type::kF64Vector);

void emit_length_load(Compiler& compiler, int array, ArrayLayout layout) {
  compiler.code.mov(rax, address_word(compiler.state.load_gpr(array), Value::kObjectTag, 0));
  compiler.code.shr(rax, layout.get_length_shift());
}

/// As emit_length_load, as a fixnum.
void emit_tagged_length_load(Compiler& compiler, int array, ArrayLayout layout) {
  // The lowest bit of a size in bytes is zero if the elements are wider.
  const bool is_size_even = layout.get_length_shift() > Header::kLengthShift;
  layout.element_shift -= is_size_even;
  emit_length_load(compiler, array, layout);
  if (!is_size_even) compiler.code.add(rax, rax);
}

size_t get_sample_length(Value array, ArrayLayout layout) {
  if (classify_value(array) != layout.type) return 0;
  return get_header(array).get_word().get_bits() >> layout.get_length_shift();
}

Value get_sample_element(Samples& samples, const Operation& operation, ArrayLayout layout) {
  const Value array = samples[operation[0]];
  const size_t index = samples[operation[1]].get_fixnum();
  if (!samples[operation[1]].is_fixnum() || index >= get_sample_length(array, layout)) {
    return kAbsent;
  }
  if (layout.element_type == Type::kUnknown) return load_slot(array, index);
  if (layout.element_type == Type::kCharacter)
    return Value::from_character(StringRef(array).get_elements()[index]);
  Value sample = kAbsent;
  visit_numeric_vector(array, [&]<typename Element>(std::span<const Element> elements) {
    if constexpr (std::floating_point<Element>) {
      sample = samples.make_float(elements[index]);
    } else if (std::cmp_less_equal(elements[index], Value::kMaxFixnum) &&
               std::cmp_greater_equal(elements[index], Value::kMinFixnum)) {
      sample = Value::from_fixnum(static_cast<int64_t>(elements[index]));
    }
  });
  return sample;
}

/// Guards that the first two arguments are an array and an index into it, and returns the element's
/// address, which may use rdx.
std::optional<x86::Mem> address_element(Compiler& compiler, const Operation& operation,
                                        ArrayLayout layout, bool is_store) {
  if (!expect_type(compiler, operation[0], layout.type) ||
      !expect_type(compiler, operation[1], Type::kFixnum)) {
    return std::nullopt;
  }
  if (is_store) guard_private(compiler, operation[0]);
  const x86::Gp array = compiler.state.load_gpr(operation[0]);
  const x86::Gp index = compiler.state.load_gpr(operation[1]);
  emit_tagged_length_load(compiler, operation[0], layout);
  compiler.code.cmp(index, rax);
  compiler.generalize_if(Condition::kAE);
  constexpr int kOffset = kWordSize - Value::kObjectTag;
  if (layout.element_shift != 0) {
    return x86::ptr(array, index, layout.element_shift - 1, kOffset, 1 << layout.element_shift);
  }
  compiler.code.mov(rdx, index);
  compiler.code.shr(rdx, 1);
  return x86::byte_ptr(array, rdx, 0, kOffset);
}

template <ArrayLayout kLayout>
bool compile_length(Compiler& compiler, const Operation& operation) {
  if (!expect_type(compiler, operation[0], kLayout.type)) return false;
  emit_tagged_length_load(compiler, operation[0], kLayout);
  const Value array = compiler.samples[operation[0]];
  compiler.define_gpr(
      operation.result, rax, Type::kFixnum,
      array == kAbsent ? kAbsent : Value::from_fixnum(get_sample_length(array, kLayout)));
  return true;
}

/// A 64-bit element that is no fixnum executes the general case.
void emit_integer_load(Compiler& compiler, const x86::Gp& element, const x86::Mem& address,
                       ArrayLayout layout) {
  Assembler& code = compiler.code;
  if (layout.element_shift == 3) {
    code.mov(element, address);
  } else if (layout.element_shift == 2) {
    layout.is_signed ? code.movsxd(element, address) : code.mov(element.r32(), address);
  } else {
    layout.is_signed ? code.movsx(element, address) : code.movzx(element.r32(), address);
  }
  code.add(element, element);
  if (layout.element_shift != 3) return;
  compiler.generalize_if(Condition::kO);
  if (!layout.is_signed) compiler.generalize_if(Condition::kS);
}

template <ArrayLayout kLayout>
bool compile_element_load(Compiler& compiler, const Operation& operation) {
  const std::optional<x86::Mem> address = address_element(compiler, operation, kLayout, false);
  if (!address) return false;
  const Value sample = get_sample_element(compiler.samples, operation, kLayout);
  Assembler& code = compiler.code;
  if (kLayout.element_type == Type::kFloat) {
    const x86::Xmm number = compiler.state.allocate_xmm();
    if (kLayout.element_shift == 3) {
      code.movsd(number, *address);
    } else {
      code.movss(number, *address);
      code.cvtss2sd(number, number);
    }
    compiler.define_xmm(operation.result, number, std::nullopt);
    compiler.samples[operation.result] = sample;
    return true;
  }
  const x86::Gp element = compiler.state.allocate_gpr();
  if (kLayout.element_type == Type::kCharacter) {
    code.mov(element.r32(), *address);
    emit_character_tagging(code, element);
  } else if (kLayout.element_type == Type::kFixnum) {
    emit_integer_load(compiler, element, *address, kLayout);
  } else {
    code.mov(element, *address);
  }
  compiler.define_gpr(operation.result, element, kLayout.element_type, sample);
  return true;
}

/// Guards that `content` can be an element of an array with `layout`.
bool expect_element(Compiler& compiler, int content, ArrayLayout layout) {
  const Type type = layout.element_type;
  if (type == Type::kUnknown) return true;
  const Type actual_type = specialize_type(compiler, content);
  if (actual_type != type) return type == Type::kFloat && actual_type == Type::kFixnum;
  if (type != Type::kFixnum || (layout.element_shift == 3 && layout.is_signed)) return true;
  const int bit_count = std::min(8 << layout.element_shift, 62);
  const int64_t minimum = layout.is_signed ? -(int64_t{1} << (bit_count - 1)) : 0;
  if (const Value constant = compiler.state[content].constant; constant != kAbsent)
    return (constant.get_fixnum() - minimum) >> bit_count == 0;
  compiler.code.mov(rax, compiler.state.load_gpr(content));
  if (layout.is_signed) {
    compiler.code.sub(rax, compiler.cache.intern_constant(Value::from_fixnum(minimum).get_bits()));
  }
  compiler.code.shr(rax, bit_count + 1);
  compiler.generalize_if(Condition::kNZ);
  return true;
}

template <ArrayLayout kLayout>
bool compile_element_store(Compiler& compiler, const Operation& operation) {
  const int content = operation[2];
  if (!expect_element(compiler, content, kLayout)) return false;
  const std::optional<x86::Mem> address = address_element(compiler, operation, kLayout, true);
  if (!address) return false;
  if (kLayout.element_type == Type::kUnknown) {
    emit_barrier_store(compiler, *address, content);
  } else if (kLayout.type == Type::kF64Vector) {
    compiler.code.movsd(*address, load_number(compiler, content));
  } else if (kLayout.type == Type::kF32Vector) {
    compiler.code.movaps(xmm0, load_number(compiler, content));
    compiler.code.cvtsd2ss(xmm0, xmm0);
    compiler.code.movss(*address, xmm0);
  } else if (compiler.state[content].constant.is_fixnum() &&
             std::in_range<int32_t>(compiler.state[content].constant.get_fixnum())) {
    compiler.code.mov(*address, compiler.state[content].constant.get_fixnum());
  } else {
    const bool is_character = kLayout.element_type == Type::kCharacter;
    compiler.code.mov(rax, compiler.state.load_gpr(content));
    compiler.code.sar(rax, is_character ? kCharacterShift : 1);
    const x86::Gp sized_registers[] = {al, ax, eax, rax};
    compiler.code.mov(*address, sized_registers[kLayout.element_shift]);
  }
  compiler.define_constant(operation.result, kUnspecified);
  return true;
}

/// `(%values-ref values count index)`
bool compile_values_load(Compiler& compiler, const Operation& operation) {
  const Value count = compiler.state[operation[1]].constant;
  if (!count.is_fixnum() || count.get_fixnum() < 2 || !fits_immediate(count.get_bits()) ||
      !expect_type(compiler, operation[0], Type::kMultipleValues)) {
    return false;
  }
  emit_length_load(compiler, operation[0], kMultipleValues);
  compiler.code.cmp(rax, count.get_fixnum());
  compiler.generalize_if(Condition::kNE);
  return compile_element_load<kMultipleValues>(compiler,
                                               {{{operation[0], operation[2]}}, operation.result});
}

/// `(%values->list values)`, for as many values as the sample has.
bool compile_values_list(Compiler& compiler, const Operation& operation) {
  constexpr size_t kMaxCount = 8;
  if (!compiler.require_sample(operation[0])) return false;
  const Value sample = compiler.samples[operation[0]];
  if (!MultipleValuesRef::matches(sample)) return false;
  const size_t count = MultipleValuesRef(sample).get_length();
  if (count > kMaxCount || !expect_type(compiler, operation[0], Type::kMultipleValues))
    return false;
  emit_length_load(compiler, operation[0], kMultipleValues);
  compiler.code.cmp(rax, count);
  compiler.retry_if(Condition::kNE);
  const std::vector<int> elements =
      list_slots(compiler.append_slots(static_cast<int>(count)), count);
  for (size_t index = 0; index < count; ++index) {
    compiler.state.unpin_registers();
    compile_word_load(compiler, elements[index], operation[0], Value::kObjectTag, 1 + index);
  }
  compiler.state.unpin_registers();
  compile_list_allocation(compiler, operation.result, elements);
  return true;
}

// clang-format off
#define ALATE_NUMERIC_VECTOR_INTRINSICS(tag, Array)                     \
  {tag "vector-length", 1, compile_length<kNumericLayout<Array>>},      \
  {tag "vector-ref", 2, compile_element_load<kNumericLayout<Array>>},   \
  {tag "vector-set!", 3, compile_element_store<kNumericLayout<Array>>},
// clang-format on

constexpr Intrinsic kIntrinsics[] = {
    {"cons", 2, compile_cons},
    {"list", Intrinsic::kAnyCount, compile_list<>},
    {"cons*", Intrinsic::kAnyCount, compile_list<true>},
    {"vector", Intrinsic::kAnyCount, compile_constructor<ObjectType::kVector>},
    {"values", Intrinsic::kAnyCount, compile_values},
    {"%make-record", Intrinsic::kAnyCount, compile_record_constructor},
    {"%record?", 2, compile_record_predicate<RecordTypeMatch::kQualifiedAndUnqualifiedForms>},
    {"%unqualified-record?", 2, compile_record_predicate<RecordTypeMatch::kExact>},
    {"%values-ref", 3, compile_values_load},
    {"%values->list", 1, compile_values_list},
    {"box", 1, compile_constructor<ObjectType::kBox>},
    {"car", 1, compile_getter<Type::kPair, 0>},
    {"cdr", 1, compile_getter<Type::kPair, 1>},
    {"unbox", 1, compile_cell_getter<Type::kBox>},
    {"%variable-ref", 1, compile_variable_load<compile_cell_getter<Type::kVariable>>},
    {"%variable-load", 1, compile_variable_load<compile_getter<Type::kVariable, 1>>},
    {"%clear-box-read-flag", 1, compile_read_flag_reset<Type::kBox>},
    {"%clear-variable-read-flag", 1, compile_read_flag_reset<Type::kVariable>},
    {"set-car!", 2, compile_setter<Type::kPair, 0>},
    {"set-cdr!", 2, compile_setter<Type::kPair, 1>},
    {"set-box!", 2, compile_setter<Type::kBox, 1>},
    {"%variable-set!", 2, compile_setter<Type::kVariable, 1>},
    {"%make-promise", 1, compile_constructor<ObjectType::kPromise>},
    {"%promise-state", 1, compile_getter<Type::kPromise, 1>},
    {"vector-length", 1, compile_length<kVector>},
    {"vector-ref", 2, compile_element_load<kVector>},
    {"vector-set!", 3, compile_element_store<kVector>},
    {"string-length", 1, compile_length<kString>},
    {"string-ref", 2, compile_element_load<kString>},
    {"string-set!", 3, compile_element_store<kString>},
    {"bytevector-length", 1, compile_length<kBytevector>},
    {"bytevector-u8-ref", 2, compile_element_load<kBytevector>},
    {"bytevector-u8-set!", 3, compile_element_store<kBytevector>},
    ALATE_NUMERIC_VECTOR_TYPES(ALATE_NUMERIC_VECTOR_INTRINSICS)};

#undef ALATE_NUMERIC_VECTOR_INTRINSICS

}  // namespace

std::span<const Intrinsic> get_object_intrinsics() { return kIntrinsics; }

void compile_allocation(Compiler& compiler, int result, ObjectType type,
                        std::span<const int> fields, uint64_t header_flags) {
  const uint64_t tag = type == ObjectType::kClosure ? Value::kClosureTag : Value::kObjectTag;
  emit_allocation(compiler, result, tag,
                  Header(Header(type, fields.size()).add_flags(header_flags)), fields);
}

void compile_list_allocation(Compiler& compiler, int result, std::span<const int> elements) {
  compile_list(compiler, {elements, result});
}

void compile_word_load(Compiler& compiler, int result, int object, uint64_t tag, size_t index) {
  const x86::Gp pointer = compiler.state.load_gpr(object);
  const Value sample = get_sample_word(compiler.samples[object], tag, index);
  // The destination may be the pointer's register, because allocation leaves registers intact.
  compiler.state[result] = {};
  compiler.state.unpin_registers();
  const x86::Gp content = compiler.state.allocate_gpr();
  compiler.code.mov(content, address_word(pointer, tag, index));
  compiler.define_gpr(result, content, Type::kUnknown, sample);
}

void compile_cell_load(Compiler& compiler, int result, int cell) {
  store_cell_flags(compiler, cell, Header::kReadFlag);
  compile_word_load(compiler, result, cell, Value::kObjectTag, 1);
}

void compile_word_store(Compiler& compiler, int object, uint64_t tag, size_t index, int content) {
  guard_private(compiler, object);
  emit_barrier_store(compiler, address_word(compiler.state.load_gpr(object), tag, index), content);
}

void guard_private(Compiler& compiler, int object) {
  if (compiler.state[object].is_private) return;
  compiler.code.mov(rax, compiler.state.load_gpr(object));
  compiler.code.sub(rax, compiler.cache.intern_constant(shared_space_base));
  compiler.code.shr(rax, std::countr_zero(kSharedSpaceSize));
  compiler.generalize_if(Condition::kZ);
  compiler.state.update_aliases(object, [](Slot& alias) { alias.is_private = true; });
}

void guard_bound(Compiler& compiler, int slot) {
  // Nearly every use of these types tests for them, so the guard on the type costs nothing.
  const Type type = classify_value(compiler.samples[slot]);
  if (compiler.get_attempt() == 0 && (type == Type::kFixnum || type == Type::kVariable)) {
    specialize_type(compiler, slot);
    return;
  }
  compiler.code.cmp(compiler.state.load_gpr(slot), kUnbound.get_bits());
  compiler.generalize_if(Condition::kE);
}

}  // namespace alate::jit
