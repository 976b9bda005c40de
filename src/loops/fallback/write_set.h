#pragma once

#include "value/object.h"

namespace alate::loops {

/// Pairs have no header, and so no ObjectType of their own.
inline constexpr auto kPairType = static_cast<ObjectType>(0xFF);

/// A set of ObjectTypes, as bits. All NodeObjects share one.
using ObjectTypeSet = uint32_t;
inline constexpr ObjectTypeSet kAllObjectTypes = ~ObjectTypeSet{0};

constexpr ObjectTypeSet make_type_set(ObjectType type) {
  if (type == kPairType) return 1U << 31;
  const auto number = static_cast<unsigned>(type);
  return 1U << (number >= 0x80 ? 30 : number >= 0x40 ? 16 + (number - 0x40) % 14 : number % 16);
}

inline ObjectType get_object_type(Value pointer) {
  return pointer.is_pair() ? kPairType : get_header(pointer).get_type();
}

/// Three words that generated code has packed, in garbage of the nursery. A chain of these passes
/// any number of words through the operands of a callback.
struct WordLink {
  uint64_t first;
  uint64_t second;
  const WordLink* next;
};

/// The existing objects whose stores a batch postpones, and whose words are therefore out of date.
struct WriteSet {
  /// `object` must have `type`.
  bool contains_object(Value object, ObjectType type) const {
    const ObjectTypeSet member = make_type_set(type);
    if ((types & member) == 0) return false;
    for (const WordLink* link = objects; link != nullptr; link = link->next) {
      if (link->first == object.get_bits() || link->second == object.get_bits()) return true;
    }
    return (varying_types & member) != 0;
  }

  ObjectTypeSet types = 0;          ///< Of all members.
  ObjectTypeSet varying_types = 0;  ///< Any object of these may be a member.
  const WordLink* objects = nullptr;
};

}  // namespace alate::loops
