#include "codec/wire/object_validation.h"

#include "base/bytes.h"
#include "bytecode/closure.h"
#include "bytecode/named_procedure.h"
#include "bytecode/stamp.h"
#include "codec/flat_graph.h"
#include "codec/wire/code_blob.h"
#include "data/bignum.h"
#include "heap/condition.h"
#include "math/random_generator.h"
#include "objects/private_weak_table.h"
#include "value/record_type.h"
#include "value/symbol.h"

namespace alate {
namespace {

void require_condition(bool condition, const char* message) {
  if (!condition) throw DecodeError(message);
}

bool is_valid_length(ObjectType type, size_t length) {
  using enum ObjectType;
  switch (type) {
    // clang-format off
    case kVector: case kHashTable: case kBytevector: case kS8Vector: return true;
    case kRecord: case kPromise: return length >= 1;
    case kClosure: case kFrames: return length >= 2;
    case kEnvironment: return length >= EnvironmentRef::kFirstGlobalSlot;
    case kBox: return length == 1;
    case kVariable: case kRatio: case kEphemeron: case kPrivatePort: return length == 2;
    case kPrivateWeakTable: return length == PrivateWeakTable::kSlotCount;
    case kMultipleValues: return length != 1;
    case kCondition: return length == ConditionRef::kSlotCount;
    case kParameter: return length == 3;
    case kFloat: return length == sizeof(double);
    case kBignum: return length != 0 && length % 8 == 0;
    case kU16Vector: case kS16Vector: return length % 2 == 0;
    case kString: case kU32Vector: case kS32Vector: case kF32Vector: return length % 4 == 0;
    case kU64Vector: case kS64Vector: case kF64Vector: return length % 8 == 0;
    case kRng: return length == sizeof(math::RandomGenerator);
    default: return false;
      // clang-format on
  }
}

/// A node may hold two Code objects with the same content, which are interchangeable.
bool is_same_code(Value candidate, const Code& code) {
  if (candidate == code.get_value()) return true;
  return Code::matches(candidate) &&
         obtain_blob(Code::from_value(candidate)).get_hash() == obtain_blob(code).get_hash();
}

class ContentChecker {
 public:
  explicit ContentChecker(const Value* base) : base_(base) {}

  bool is_valid_object(Value object) const {
    switch (get_header(object).get_type()) {
      case ObjectType::kRecord:
        return is_valid_record(object);
      case ObjectType::kClosure:
        return is_valid_closure(object);
      case ObjectType::kEnvironment:
        return is_valid_environment(object);
      case ObjectType::kVariable:
        return is_symbol(get_slot(object, 1)) || get_slot(object, 1).is_false();
      case ObjectType::kRatio:
        return is_valid_ratio(get_slot(object, 0), get_slot(object, 1));
      case ObjectType::kBignum:
        return is_valid_integer(object);
      case ObjectType::kString:
        std::ranges::for_each(StringRef(object).get_elements(), check_code_point);
        return true;
      default:
        return true;
    }
  }

 private:
  Value get_slot(Value object, size_t index) const {
    return resolve_offset(load_slot(object, index), base_);
  }

  bool is_valid_record(Value record) const {
    const Value type = get_slot(record, 0);
    return RecordType::matches(type) && RecordType::from_value(type).get_field_names().size() + 1 ==
                                            get_header(record).get_length();
  }

  bool is_environment_of(Value environment, const Code& code) const {
    if (!code.needs_environment()) return environment.is_false();
    return EnvironmentRef::matches(environment) &&
           is_same_code(get_slot(environment, EnvironmentRef::kCodeSlot), code);
  }

  bool is_valid_closure(Value closure) const {
    if (!Code::matches(get_slot(closure, ClosureRef::kCodeSlot))) return false;
    const Code& code = ClosureRef(closure).get_code();
    return ClosureRef(closure).get_free_count() == code.get_definition().free_count &&
           is_environment_of(get_slot(closure, ClosureRef::kEnvironmentSlot), code);
  }

  /// EnvironmentRef::mark_bindings_sent writes to each binding.
  bool are_valid_bindings(Value bindings) const {
    if (!VectorRef::matches(bindings)) return bindings.is_false();
    return std::ranges::all_of(VectorRef(bindings).get_slots(), [this](Value slot) {
      const Value binding = resolve_offset(slot, base_);
      return is_offset(slot) && VectorRef::matches(binding) && VectorRef(binding).get_length() != 0;
    });
  }

  bool is_valid_environment(Value environment) const {
    if (!Code::matches(get_slot(environment, EnvironmentRef::kCodeSlot))) return false;
    const Code& code = EnvironmentRef(environment).get_code();
    if (get_header(environment).get_length() != EnvironmentRef::get_slot_count(code) ||
        !get_slot(environment, EnvironmentRef::kSnapshotSlot).is_false() ||
        !StampRef::is_valid_for(get_slot(environment, EnvironmentRef::kStampSlot), code) ||
        !are_valid_bindings(get_slot(environment, EnvironmentRef::kBindingsSlot))) {
      return false;
    }
    size_t slot_index = EnvironmentRef::get_child_slot(code, 0);
    return std::ranges::all_of(code.get_definition().children, [&](const Code* child) {
      return is_environment_of(get_slot(environment, slot_index++), *child);
    });
  }

  static bool is_valid_ratio(Value numerator, Value denominator) {
    if (!is_valid_integer(numerator) || !is_valid_integer(denominator)) return false;
    const IntegerView dividend(numerator);
    const IntegerView divisor(denominator);
    if (mpz_cmp_d(divisor, 1) <= 0) return false;
    // Arithmetic refuses a GCD of this size too.
    if (std::min(dividend.get_bit_count(), divisor.get_bit_count()) > kMaxGcdBits) return true;
    ScratchInteger common_factor;
    mpz_gcd(common_factor, dividend, divisor);
    return mpz_cmp_d(common_factor, 1) == 0;
  }

  /// A bignum has no leading zero limb, and is outside the range of a fixnum.
  static bool is_valid_integer(Value integer) {
    if (!has_type(integer, ObjectType::kBignum)) return integer.is_fixnum();
    const auto limbs = ArrayRef<ObjectType::kBignum, uint64_t>(integer).get_elements();
    const bool is_negative = get_header(integer).has_flag(Header::kNegativeFlag);
    return limbs.back() > (limbs.size() == 1 ? uint64_t{Value::kMaxFixnum} + is_negative : 0);
  }

  const Value* base_;
};

}  // namespace

char32_t check_code_point(uint64_t code_point) {
  require_condition(code_point < 0xD800 || (code_point >= 0xE000 && code_point <= 0x10FFFF),
                    "a character is not a Unicode scalar value");
  return static_cast<char32_t>(code_point);
}

void check_immediate(Value value) {
  if (value.is_fixnum() || value.is_immediate_float()) return;
  if (value.is_character()) return static_cast<void>(check_code_point(value.get_bits() >> 8));
  require_condition(static_cast<uint8_t>(value.get_bits()) == Value::kImmediateTag &&
                        value.get_bits() <= kAbsent.get_bits(),
                    "a word is not a valid immediate");
}

void check_header(Header header, size_t max_word_count) {
  const Header plain_header(header.get_type(), header.get_length());
  const uint64_t flags = header.get_type() == ObjectType::kBignum ? Header::kNegativeFlag : 0;
  require_condition(header.remove_flags(flags) == plain_header.get_word() &&
                        is_valid_length(header.get_type(), header.get_length()),
                    "an object's type, flags or length is invalid");
  require_condition(header.get_word_count() <= max_word_count, "an object exceeds its graph");
}

bool has_constrained_contents(ObjectType type) {
  return (type >= ObjectType::kRecord && type <= ObjectType::kRatio) ||
         type == ObjectType::kBignum || type == ObjectType::kString;
}

void check_contents(const Value* object, const Value* base) {
  if (!object->is_header()) return;
  require_condition(
      ContentChecker(base).is_valid_object(Value::from_address(object, get_pointer_tag(*object))),
      "an object's contents do not fit its type");
}

const Code& create_decoded_code(CodeDefinition definition, std::span<const Value> children) {
  const auto is_name = [](Value name) { return name.is_false() || is_symbol(name); };
  require_condition(is_name(definition.name) && is_name(definition.file) &&
                        std::ranges::all_of(definition.free_names, is_name),
                    "a name in code is not a symbol");
  for (const Value child : children) {
    require_condition(Code::matches(child), "a nested lambda is not code");
    definition.children.push_back(&Code::from_value(child));
  }
  return Code::create(std::move(definition));
}

Value get_named_procedure(std::string_view name) {
  if (const std::optional<Value> procedure = find_named_procedure(name)) return *procedure;
  throw DecodeError("this node has no built-in procedure " + std::string(name));
}

}  // namespace alate
