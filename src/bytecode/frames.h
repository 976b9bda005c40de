#pragma once

#include "value/object.h"

namespace alate {

/// The words between a frame's registers and those of its callee.
inline constexpr size_t kLinkWords = 2;

/// Stack frames that were moved to the heap by `call/cc`, by deep recursion or for migration.
/// Immutable, and made only of ordinary Values.
///
/// From kFirstFrameSlot on are the frames, oldest first. Each is its registers, with 0 in the dead
/// ones, then two fixnums: the index of its kCall instruction, and the frame's size including these
/// two. The oldest frame returns to the frame that ends at the slot index in kParentEndSlot of the
/// object in kParentSlot, or ends the process if that is #f.
///
/// The VM checks each frame when it restores it, so a decoder need not.
class FramesRef : public SlotsRef<ObjectType::kFrames> {
 public:
  using SlotsRef::SlotsRef;
  static constexpr size_t kParentSlot = 0;
  static constexpr size_t kParentEndSlot = 1;
  static constexpr size_t kFirstFrameSlot = 2;
};

}  // namespace alate
