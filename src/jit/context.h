#pragma once

#include <cstdint>
#include <vector>

#include "value/header.h"
#include "value/value.h"

namespace alate::jit {

struct CodeInfo;
struct Scope;

/// The types that native code specializes on. All but kUnknown are disjoint.
enum class Type : uint8_t {
  kDead,  ///< The slot has no value.
  kUnknown,
  kOther,  ///< None of the types below. The words of a FrameLink also have this type.
  kFixnum,
  kFloat,  ///< Immediate or boxed, when it is tagged.
  kPair,
  kNull,
  kBoolean,
  kCharacter,
  kClosure,
  // Each of the following corresponds to one ObjectType.
  kSymbol,
  kVector,
  kRecord,
  kString,
  kBytevector,
  kS8Vector,
  kU16Vector,
  kS16Vector,
  kU32Vector,
  kS32Vector,
  kU64Vector,
  kS64Vector,
  kF32Vector,
  kF64Vector,
  kMultipleValues,
  kPromise,
  kVariable,
  kBox,
  kRecordType,
  kDifferentiatedFloat,
  kDifferentiatedVector,
};

Type classify_value(Value value);
/// `type` must be kSymbol or a later one.
ObjectType get_object_type(Type type);

/// What a slot's word on the stack holds.
enum class Storage : uint8_t { kStale, kTagged, kRawDouble };

inline constexpr int8_t kNoRegister = -1;

/// What the compiler knows about one stack word: facts about its value, and where the value is.
/// A live slot is a constant, or is in at least one of `gpr`, `xmm` and the stack. A constant is in
/// no register. Slots that have the same value may share a register.
struct Slot {
  static Slot make_stored(Type type) { return {.type = type, .storage = Storage::kTagged}; }

  bool is_live() const { return type != Type::kDead; }
  bool is_constant() const { return constant != kAbsent; }
  bool has_gpr() const { return gpr != kNoRegister; }
  bool has_xmm() const { return xmm != kNoRegister; }
  bool shares_register(const Slot& other) const {
    return (has_gpr() && gpr == other.gpr) || (has_xmm() && xmm == other.xmm);
  }
  /// The code of a closure, or nullptr if it is unknown.
  CodeInfo* get_code_info() const {
    return type == Type::kClosure ? reinterpret_cast<CodeInfo*>(detail) : nullptr;
  }

  /// An immediate, a symbol, the closure of a NamedProcedure or a link word; otherwise kAbsent.
  Value constant = kAbsent;
  /// The address of a closure's CodeInfo, or the bits of a record's type. Zero if unknown.
  uint64_t detail = 0;
  Type type = Type::kDead;
  bool is_private = false;  ///< The value is known to be outside the shared space.
  Storage storage = Storage::kStale;
  int8_t gpr = kNoRegister;  ///< Holds the tagged value.
  int8_t xmm = kNoRegister;  ///< Holds the double of a kFloat.
};

/// The state of the abstract machine just before instruction `index` of `scope`. Slot 0 is R[0] of
/// the outermost frame; the frames of inlined calls follow, laid out as on the interpreter's stack.
struct Context {
  Scope* scope = nullptr;
  int index = 0;
  std::vector<Slot> slots;
};

}  // namespace alate::jit
