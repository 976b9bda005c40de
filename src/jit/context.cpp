#include "jit/context.h"

#include <algorithm>

#include "value/object.h"

namespace alate::jit {
namespace {

/// In the order of Type, from kSymbol.
constexpr ObjectType kObjectTypes[] = {ObjectType::kSymbol,
                                       ObjectType::kVector,
                                       ObjectType::kRecord,
                                       ObjectType::kString,
                                       ObjectType::kBytevector,
                                       ObjectType::kS8Vector,
                                       ObjectType::kU16Vector,
                                       ObjectType::kS16Vector,
                                       ObjectType::kU32Vector,
                                       ObjectType::kS32Vector,
                                       ObjectType::kU64Vector,
                                       ObjectType::kS64Vector,
                                       ObjectType::kF32Vector,
                                       ObjectType::kF64Vector,
                                       ObjectType::kMultipleValues,
                                       ObjectType::kPromise,
                                       ObjectType::kVariable,
                                       ObjectType::kBox,
                                       ObjectType::kRecordType,
                                       ObjectType::kDifferentiatedFloat,
                                       ObjectType::kDifferentiatedVector};
constexpr int kFirstObjectType = static_cast<int>(Type::kSymbol);

}  // namespace

Type classify_value(Value value) {
  if (value.is_fixnum()) return Type::kFixnum;
  if (is_float(value)) return Type::kFloat;
  if (value.is_pair()) return Type::kPair;
  if (value.is_closure()) return Type::kClosure;
  if (value.is_null()) return Type::kNull;
  if (value.is_boolean()) return Type::kBoolean;
  if (value.is_character()) return Type::kCharacter;
  if (!value.is_object()) return Type::kOther;
  const auto* found = std::ranges::find(kObjectTypes, get_header(value).get_type());
  if (found == std::end(kObjectTypes)) return Type::kOther;
  return static_cast<Type>(kFirstObjectType + (found - kObjectTypes));
}

ObjectType get_object_type(Type type) {
  return kObjectTypes[static_cast<int>(type) - kFirstObjectType];
}

}  // namespace alate::jit
