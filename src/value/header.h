#pragma once

#include "value/value.h"

namespace alate {

/// The numbers are part of the wire format: append to each group, and never renumber.
enum class ObjectType : uint8_t {
  // Every word after the header is a Value, and the length is the slot count.
  kVector = 0x00,
  kRecord,            ///< [RecordType, field...]
  kClosure,           ///< [Code, environment or #f, free variable...]; see bytecode/closure.h
  kEnvironment,       ///< See bytecode/closure.h
  kBox,               ///< [content]; a box that has never been sent
  kVariable,          ///< [content, name]; an assigned variable that has never been sent
  kRatio,             ///< [numerator, denominator]
  kHashTable,         ///< The layout belongs to src/data
  kMultipleValues,    ///< [value...]; any count but one
  kCondition,         ///< See heap/condition.h
  kPromise,           ///< The layout belongs to the promise built-ins
  kParameter,         ///< [ref, default value, converter]; `eqv?` compares the ref
  kFrames,            ///< Stack frames in the heap; see bytecode/frames.h
  kEphemeron,         ///< [key, value]; both become kAbsent once only ephemerons reach a heap key
  kPrivatePort,       ///< See objects/private_port.h
  kPrivateWeakTable,  ///< See objects/private_weak_table.h

  // The words after the header are raw bytes, and the length is the byte count.
  kFloat = 0x40,  ///< A double that Value::encode_float cannot represent
  kBignum,        ///< 64-bit limbs, least significant first; the sign is Header::kNegativeFlag
  kString,        ///< UTF-32
  kBytevector,    ///< Also SRFI 4's u8vector
  kS8Vector,
  kU16Vector,
  kS16Vector,
  kU32Vector,
  kS32Vector,
  kU64Vector,
  kS64Vector,
  kF32Vector,
  kF64Vector,
  kRng,
  kDifferentiatedFloat,   ///< See heap/differentiated.h, as for the next. Neither leaves its heap.
  kDifferentiatedVector,  ///< An f64vector that has held a differentiated float

  // The header is a member of a NodeObject, and the length is zero.
  kSymbol = 0x80,
  kRecordType,
  kCode,
  kNamedProcedure,
  kSegment,
  kSharedBox,       ///< A box that has been sent, or its proxy
  kSharedVariable,  ///< An assigned variable that has been sent, or its proxy
  kPort,
  kWeakTable,
  kTask,
  kHandle,  ///< Any other NodeObject. It is valid on its own node only.
};

/// True for a node-bound value that has never been sent. It is a heap object, which migrates with
/// its process, until its first send replaces it with a NodeObject.
constexpr bool is_private_bound_type(ObjectType type) {
  using enum ObjectType;
  return type == kBox || type == kVariable || type == kPrivatePort || type == kPrivateWeakTable;
}

/// The first word of an object: from the low byte up, tag, type, flags and a 40-bit length.
class Header {
 public:
  static constexpr int kLengthShift = 24;
  static constexpr size_t kMaxLength = (size_t{1} << 40) - 1;

  /// The object has a chunk of its own and never moves. A copy must not have this flag.
  static constexpr uint64_t kLargeFlag = 1 << 16;
  /// Set on a reachable large object during a major collection.
  static constexpr uint64_t kMarkedFlag = 1 << 17;
  /// Reserved for src/codec.
  static constexpr uint64_t kSentFlag = 1 << 18;
  /// On frames that this process's VM wrote, which it can restore without checking them.
  static constexpr uint64_t kVerifiedFlag = 1 << 19;
  /// On an unshared cell that has been read. A cell has no other flag.
  static constexpr uint64_t kReadFlag = 1 << 20;
  static constexpr uint64_t kNegativeFlag = 1 << 23;
  /// The flags that describe one copy of an object, not its content.
  static constexpr uint64_t kStorageFlags =
      kLargeFlag | kMarkedFlag | kSentFlag | kVerifiedFlag | kReadFlag;

  constexpr Header(ObjectType type, size_t length)
      : bits_(length << kLengthShift | static_cast<uint64_t>(type) << 8 | Value::kHeaderTag) {}
  constexpr explicit Header(Value word) : bits_(word.get_bits()) {}

  constexpr Value get_word() const { return Value::from_bits(bits_); }
  constexpr ObjectType get_type() const { return static_cast<ObjectType>(bits_ >> 8); }
  constexpr size_t get_length() const { return bits_ >> kLengthShift; }
  constexpr bool has_slots() const { return (bits_ & 0xC000) == 0; }
  constexpr bool is_node_object() const { return (bits_ & 0x8000) != 0; }

  constexpr bool has_flag(uint64_t flag) const { return (bits_ & flag) != 0; }
  constexpr Value add_flags(uint64_t flags) const { return Value::from_bits(bits_ | flags); }
  constexpr Value remove_flags(uint64_t flags) const { return Value::from_bits(bits_ & ~flags); }

  /// The object's size, with header and zeroed padding. It is even, and at least 2.
  constexpr size_t get_word_count() const {
    const size_t payload_words = has_slots() ? get_length() : (get_length() + 7) / 8;
    return (payload_words + 2) & ~size_t{1};
  }

 private:
  uint64_t bits_;
};

/// `object` must be an object or a closure.
inline Header get_header(Value object) { return Header(*object.get_address()); }

/// Not for ObjectType::kClosure: use Value::is_closure.
inline bool has_type(Value value, ObjectType type) {
  return value.is_object() && get_header(value).get_type() == type;
}

constexpr bool is_differentiated_type(ObjectType type) {
  return type == ObjectType::kDifferentiatedFloat || type == ObjectType::kDifferentiatedVector;
}
inline bool is_differentiated(Value value) {
  return value.is_object() && is_differentiated_type(get_header(value).get_type());
}

inline bool is_private_bound_value(Value value) {
  return value.is_object() && is_private_bound_type(get_header(value).get_type());
}

/// Calls `visit(Value& slot)` on each slot of the consecutive pairs and objects in [begin, end).
template <typename Word, typename Visitor>
void scan_slots(Word* begin, Word* end, Visitor&& visit) {
  while (begin < end) {
    if (!begin->is_header()) {
      visit(*begin++);  // Padding is the fixnum 0.
    } else {
      begin += Header(*begin).has_slots() ? 1 : Header(*begin).get_word_count();
    }
  }
}

template <typename Words, typename Visitor>
void scan_slots(Words&& words, Visitor&& visit) {
  scan_slots(words.data(), words.data() + words.size(), visit);
}

}  // namespace alate
