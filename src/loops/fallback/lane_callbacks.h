#pragma once

#include "loops/fallback/builtin_access.h"
#include "simd/ir.h"

// The C++ functions behind LaneHeap. Each may allocate, and returns kSignal
// if the iteration must run in the scalar tier.
namespace alate::loops {

/// The constant part of a lane call.
struct LaneCallOptions {
  uint32_t operand_count = 0;
  BuiltinAccess access = BuiltinAccess::kUnknown;  ///< Of a built-in procedure.
  bool may_return_new_object = false;
  bool may_change_owned_objects = false;  ///< Besides those that the call allocates.
  bool has_parameters = false;            ///< The last operand is DynamicRegister::kParameters.
};
static_assert(sizeof(LaneCallOptions) == sizeof(uint64_t));

namespace callbacks {

// The operands are in the comments.

extern const simd::Callback kLinkWords;   ///< The members of a WordLink
extern const simd::Callback kGetHeapTop;  ///< None
extern const simd::Callback kMakePair;    ///< car, cdr
extern const simd::Callback kMakeNumber;  ///< The three nodes of a Representation::kNumber
extern const simd::Callback kMakeObject;  ///< Header; the slots or bytes of the result are 0
/// The first operand of the call, the second or else a chain of all others, and a chain of:
/// - the address of the Builtin, or 0 if the first operand is the procedure, and LaneCallOptions;
/// - the first owned address, and WriteSet::types above WriteSet::varying_types;
/// - WriteSet::objects.
extern const simd::Callback kCallInLane;
/// As kCallInLane, with a chain as the second operand however few the operands are.
extern const simd::Callback kCallInLaneWithChain;

}  // namespace callbacks
}  // namespace alate::loops
