#pragma once

#include "heap/heap.h"
#include "heap/tape.h"

// The values that depend on the point of a running `gradient`.
//
// They have object types of their own, for which is_number and F64VectorRef::matches are false.
// Code that does not know them therefore raises a type error, and cannot lose a derivative. They
// exist only in the heap of a process with a Tape: no copy leaves it, and Heap::remove_tape turns
// each into a float or an f64vector.

namespace alate {

/// The content of an ObjectType::kDifferentiatedFloat. Its value is where a boxed float has it.
struct DifferentiatedFloat {
  TapeNumber number;
  uint64_t element;  ///< Its word in a differentiated vector, or 0 until it has needed one.
};

inline bool is_differentiated_float(Value value) {
  return has_type(value, ObjectType::kDifferentiatedFloat);
}
inline bool is_differentiated_vector(Value value) {
  return has_type(value, ObjectType::kDifferentiatedVector);
}

inline DifferentiatedFloat& get_differentiated_float(Value value) {
  return *reinterpret_cast<DifferentiatedFloat*>(value.get_address() + 1);
}

/// kPlainNode unless `value` is a differentiated float.
inline TapeNode get_tape_node(Value value) {
  return is_differentiated_float(value) ? get_differentiated_float(value).number.node : kPlainNode;
}

/// Returns a plain float for kPlainNode. Does not check the allocation limit.
inline Value make_differentiated_float(Heap& heap, TapeNumber number, uint64_t element = 0) {
  if (number.node == kPlainNode) return heap.make_float(number.value);
  constexpr Header kHeader(ObjectType::kDifferentiatedFloat, sizeof(DifferentiatedFloat));
  const Value object =
      Heap::initialize_object(heap.allocate_unchecked(kHeader.get_word_count()), kHeader);
  get_differentiated_float(object) = {number, element};
  return object;
}

// A differentiated vector has the layout of an f64vector. An element is a double, or else a NaN
// with kElementTag in its high bits and the address of a stored TapeNumber in the others.

inline constexpr int kElementTagShift = 48;
inline constexpr uint64_t kElementTag = 0x7FF5;

inline std::span<uint64_t> get_element_words(Value vector) {
  return {reinterpret_cast<uint64_t*>(vector.get_address() + 1), F64VectorRef(vector).get_length()};
}

inline bool is_differentiated_element(uint64_t word) {
  return word >> kElementTagShift == kElementTag;
}
inline const TapeNumber* get_stored_number(uint64_t word) {
  return std::bit_cast<const TapeNumber*>(word ^ kElementTag << kElementTagShift);
}

inline TapeNumber decode_element(uint64_t word) {
  return is_differentiated_element(word) ? *get_stored_number(word)
                                         : TapeNumber{std::bit_cast<double>(word)};
}
inline uint64_t encode_plain_element(double number) {
  return std::bit_cast<uint64_t>(canonicalize_nan(number));
}
inline uint64_t encode_element(Tape& tape, TapeNumber number) {
  if (number.node == kPlainNode) return encode_plain_element(number.value);
  return std::bit_cast<uint64_t>(tape.store_number(number)) | kElementTag << kElementTagShift;
}
/// `number` must be a differentiated float.
inline uint64_t encode_element(Tape& tape, Value number) {
  DifferentiatedFloat& content = get_differentiated_float(number);
  if (content.element == 0) content.element = encode_element(tape, content.number);
  return content.element;
}
inline Value make_element_value(Heap& heap, uint64_t word) {
  return make_differentiated_float(heap, decode_element(word), word);
}

/// Gives `vector`, whose words are elements as above, the type of a differentiated vector. No
/// compiled code may have seen it; see CallContext::differentiate_and_retry.
void mark_vector_differentiated(Heap& heap, Tape& tape, Value vector);

/// Likewise for a private f64vector with any content.
void differentiate_vector(Heap& heap, F64VectorRef vector);

}  // namespace alate
