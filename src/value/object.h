#pragma once

#include <span>
#include <string_view>

#include "value/header.h"
#include "value/value.h"

// Typed, read-only views of pairs and objects. Writes go through Heap, which has the barrier. A
// view with `matches` and `kTypeName` can be a parameter of a built-in procedure.

namespace alate {

/// Slot `index` of an object or closure, unchecked.
inline Value load_slot(Value object, size_t index) { return object.get_address()[1 + index]; }
inline Value get_car(Value pair) {
  return reinterpret_cast<const Value*>(pair.get_bits() - Value::kPairTag)[0];
}
inline Value get_cdr(Value pair) {
  return reinterpret_cast<const Value*>(pair.get_bits() - Value::kPairTag)[1];
}

/// Stores with no barrier. The object must have been allocated since the last safepoint.
inline void initialize_slot(Value object, size_t index, Value content) {
  object.get_address()[1 + index] = content;
}
inline void initialize_car(Value pair, Value content) { pair.get_address()[0] = content; }
inline void initialize_cdr(Value pair, Value content) { pair.get_address()[1] = content; }

inline bool is_float(Value value) {
  return value.is_immediate_float() || has_type(value, ObjectType::kFloat);
}
inline double get_float(Value value) {
  return value.is_immediate_float() ? value.get_immediate_float()
                                    : std::bit_cast<double>(load_slot(value, 0));
}
inline bool is_procedure(Value value) {
  return value.is_closure() || has_type(value, ObjectType::kParameter);
}

/// Whether `value` is the cell of an assigned variable, shared or not.
inline bool is_variable_cell(Value value) {
  return has_type(value, ObjectType::kVariable) || has_type(value, ObjectType::kSharedVariable);
}

/// Returns the content of an unshared box or variable, and records that the program has read it.
inline Value read_private_cell(Value cell) {
  *cell.get_address() = get_header(cell).add_flags(Header::kReadFlag);
  return load_slot(cell, 0);
}

class ValueRef {
 public:
  explicit ValueRef(Value value) : value_(value) {}
  Value get_value() const { return value_; }
  operator Value() const { return value_; }

 protected:
  Value value_;
};

class PairRef : public ValueRef {
 public:
  using ValueRef::ValueRef;
  static constexpr std::string_view kTypeName = "a pair";
  static bool matches(Value value) { return value.is_pair(); }

  Value get_car() const { return alate::get_car(value_); }
  Value get_cdr() const { return alate::get_cdr(value_); }
};

class ProcedureRef : public ValueRef {
 public:
  using ValueRef::ValueRef;
  static constexpr std::string_view kTypeName = "a procedure";
  static bool matches(Value value) { return is_procedure(value); }
};

/// The noun phrase for `type` in error messages.
constexpr std::string_view get_type_name(ObjectType type) {
  switch (type) {
    // clang-format off
    case ObjectType::kVector: return "a vector";
    case ObjectType::kRecord: return "a record";
    case ObjectType::kHashTable: return "a hash table";
    case ObjectType::kCondition: return "an error object";
    case ObjectType::kPromise: return "a promise";
    case ObjectType::kParameter: return "a parameter";
    case ObjectType::kString: return "a string";
    case ObjectType::kBytevector: return "a bytevector";
    case ObjectType::kS8Vector: return "an s8vector";
    case ObjectType::kU16Vector: return "a u16vector";
    case ObjectType::kS16Vector: return "an s16vector";
    case ObjectType::kU32Vector: return "a u32vector";
    case ObjectType::kS32Vector: return "an s32vector";
    case ObjectType::kU64Vector: return "a u64vector";
    case ObjectType::kS64Vector: return "an s64vector";
    case ObjectType::kF32Vector: return "an f32vector";
    case ObjectType::kF64Vector: return "an f64vector";
    case ObjectType::kRng: return "a generator from make-rng";
    default: return "an internal object";
      // clang-format on
  }
}

/// An object whose words are all Values.
template <ObjectType kObjectType>
class SlotsRef : public ValueRef {
 public:
  using ValueRef::ValueRef;
  static constexpr ObjectType kType = kObjectType;
  static constexpr std::string_view kTypeName = get_type_name(kType);
  static bool matches(Value value) { return has_type(value, kType); }

  size_t get_length() const { return get_header(value_).get_length(); }
  Value load_slot(size_t index) const { return alate::load_slot(value_, index); }
  std::span<const Value> get_slots() const { return {value_.get_address() + 1, get_length()}; }
};

/// An object that holds an array of `T`.
template <ObjectType kObjectType, typename T>
class ArrayRef : public ValueRef {
 public:
  using ValueRef::ValueRef;
  using Element = T;
  static constexpr ObjectType kType = kObjectType;
  static constexpr std::string_view kTypeName = get_type_name(kType);
  static bool matches(Value value) { return has_type(value, kType); }

  size_t get_length() const { return get_header(value_).get_length() / sizeof(T); }
  std::span<const T> get_elements() const {
    return {reinterpret_cast<const T*>(value_.get_address() + 1), get_length()};
  }
};

using VectorRef = SlotsRef<ObjectType::kVector>;
using RecordRef = SlotsRef<ObjectType::kRecord>;
using MultipleValuesRef = SlotsRef<ObjectType::kMultipleValues>;
using ParameterRef = SlotsRef<ObjectType::kParameter>;
using StringRef = ArrayRef<ObjectType::kString, char32_t>;
using BytevectorRef = ArrayRef<ObjectType::kBytevector, uint8_t>;
using F64VectorRef = ArrayRef<ObjectType::kF64Vector, double>;

/// The results that `values` stands for. The span may refer to `values` itself.
inline std::span<const Value> spread_values(const Value& values) {
  return MultipleValuesRef::matches(values) ? MultipleValuesRef(values).get_slots()
                                            : std::span(&values, 1);
}

/// The content of an object that holds raw bytes.
inline std::string_view get_raw_bytes(Value object) {
  return {reinterpret_cast<const char*>(object.get_address() + 1), get_header(object).get_length()};
}

inline std::string_view get_bytes(BytevectorRef bytevector) { return get_raw_bytes(bytevector); }

inline std::u32string_view get_text(StringRef string) {
  return {string.get_elements().data(), string.get_length()};
}

}  // namespace alate
