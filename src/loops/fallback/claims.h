#pragma once

#include <cstdint>

#include "simd/ir.h"

// A batch may store into an existing object at once, as an inner loop must, if one iteration has
// *claimed* it. Each access to an object of such a type is preceded by a claim, which fails if two
// iterations would share an object that one of them writes. A claim for writing saves the content,
// so that the stores of the iterations that do not commit can be undone. A vector that is indexed
// as `row * row_length + column` is claimed by rows.
//
// Each thread has one set of claims.
namespace alate::loops {

/// The claimant of a read that may serve several iterations.
inline constexpr int64_t kAnyIteration = -1;

void clear_claims();
/// Restores what the iterations from `first_iteration` on have claimed for writing. The claims
/// stay.
void undo_claimed_stores(int64_t first_iteration);
/// As that, and updates the block of each generator whose position has been stored.
void finish_claims(int64_t first_iteration);

namespace callbacks {

// The operands are in the comments. Each returns a mask of whether the claim has succeeded.
extern const simd::Callback kClaimObject;         ///< Any Value, iteration, whether it writes
extern const simd::Callback kClaimRowForReading;  ///< WordLink of any Value and the row length,
extern const simd::Callback kClaimRowForWriting;  ///< row, iteration

}  // namespace callbacks
}  // namespace alate::loops
