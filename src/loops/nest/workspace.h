#pragma once

#include "loops/workspace.h"

// The words of a nest precede those of loops/workspace.h, which it uses for its first frame, for
// the arguments of built-in procedures and for its batches.
namespace alate::loops::workspace {

inline constexpr int64_t kContext = -1;        ///< The address of the CallContext.
inline constexpr int64_t kHeapRegisters = -2;  ///< The address of Heap::registers.
/// How often the nest has passed the head of its outermost loop. An output increments it.
inline constexpr int64_t kHeadCount = -3;
/// An exit saves 16 general-purpose registers and then 16 xmm registers.
inline constexpr int64_t kSavedRegisters = kHeadCount - 32;
inline constexpr int64_t kFirstSpillSlot = kSavedRegisters - 1;  ///< The others are below it.

}  // namespace alate::loops::workspace
