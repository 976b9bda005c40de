#pragma once

#include <cstring>
#include <span>

#include "bytecode/closure.h"
#include "value/shared_space.h"

namespace alate {

/// A value whose objects are consecutive, in the order in which a breadth-first traversal first
/// reaches them, and which is independent of its address: a pointer to one of its objects is a
/// tagged byte offset. Every other pointer is a shared pointer.
struct FlatGraph {
  Value root;
  std::span<const Value> words;
};

inline bool is_offset(Value value) { return value.is_pointer() && !is_in_shared_space(value); }

/// Returns what `value`, from a flat graph, becomes when the graph's words are at `base`.
inline Value resolve_offset(Value value, const Value* base) {
  return is_offset(value) ? Value::from_address(base, value.get_bits()) : value;
}

/// Copies the words of a flat graph to `destination`, turning offsets into pointers.
inline void place_words(std::span<const Value> words, Value* destination) {
  const uint64_t base = reinterpret_cast<uint64_t>(destination);
  for (size_t index = 0; index < words.size(); ++index) {
    const Value word = words[index];
    if (word.get_bits() < words.size_bytes() && word.is_pointer()) {
      destination[index] = Value::from_bits(word.get_bits() + base);
      continue;
    }
    destination[index] = word;
    if (word.is_header() && !Header(word).has_slots()) [[unlikely]] {
      const size_t word_count = Header(word).get_word_count();
      std::memcpy(destination + index, &words[index], word_count * sizeof(Value));
      index += word_count - 1;
    }
  }
}

inline bool contains_closure(const FlatGraph& graph) {
  bool is_found = graph.root.is_closure();
  scan_slots(graph.words, [&](Value slot) { is_found |= slot.is_closure(); });
  return is_found;
}

/// The number of words in the pair or object that starts with `first_word`.
inline size_t get_object_word_count(Value first_word) {
  return first_word.is_header() ? Header(first_word).get_word_count() : 2;
}

/// The tag of a pointer to the pair or object that starts with `first_word`.
inline uint8_t get_pointer_tag(Value first_word) {
  if (!first_word.is_header()) return Value::kPairTag;
  return Header(first_word).get_type() == ObjectType::kClosure ? Value::kClosureTag
                                                               : Value::kObjectTag;
}

/// The slots of a pair, object or closure that a send follows.
inline std::span<const Value> get_sent_slots(Value object) {
  if (object.is_pair()) return {object.get_address(), 2};
  if (!get_header(object).has_slots()) return {};
  const std::span<const Value> slots(object.get_address() + 1, get_header(object).get_length());
  return slots.subspan(EnvironmentRef::matches(object) ? EnvironmentRef::kFirstGlobalSlot : 0);
}

/// An immediate that no program can obtain, and that carries a 56-bit number for the codec.
struct Marker {
  static constexpr uint8_t kTag = 0xDD;

  static Value create(uint64_t number) { return Value::from_bits(number << 8 | kTag); }
  static bool matches(Value word) { return static_cast<uint8_t>(word.get_bits()) == kTag; }
  static uint64_t get_number(Value marker) { return marker.get_bits() >> 8; }
};

}  // namespace alate
