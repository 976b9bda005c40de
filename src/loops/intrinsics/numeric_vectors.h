#pragma once

#include "loops/intrinsics/intrinsics.h"

// The numeric vectors other than f64vectors, whose elements may be narrower than a word.
namespace alate::loops {

/// In bytes. Returns 0 for another type.
constexpr uint8_t get_packed_element_size(ObjectType type) {
  switch (type) {
    // clang-format off
    case ObjectType::kBytevector: case ObjectType::kS8Vector: return 1;
    case ObjectType::kU16Vector: case ObjectType::kS16Vector: return 2;
    case ObjectType::kU32Vector: case ObjectType::kS32Vector: case ObjectType::kF32Vector: return 4;
    case ObjectType::kU64Vector: case ObjectType::kS64Vector: return 8;
    default: return 0;
      // clang-format on
  }
}

std::span<const Intrinsic> get_numeric_vector_intrinsics();
/// Whether one of these intrinsics translates `builtin`.
bool accesses_packed_vector(const Builtin& builtin);

}  // namespace alate::loops
