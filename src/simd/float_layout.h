#pragma once

#include <cstdint>

#include "value/header.h"

// The constants of the machine code for Opcode::kDecodeFloat.
namespace alate::simd {

inline constexpr uint64_t kImmediateFloatTag = 3;  ///< Also its mask.
inline constexpr int kFloatDecodingRotation = 64 - Value::kFloatRotation;
/// The low 16 bits of the header of a boxed float.
inline constexpr uint64_t kFloatHeader = Header(ObjectType::kFloat, 0).get_word().get_bits();
// From a tagged pointer.
inline constexpr int32_t kHeaderOffset = -static_cast<int32_t>(Value::kObjectTag);
inline constexpr int32_t kBoxedFloatOffset = kHeaderOffset + 8;

}  // namespace alate::simd
