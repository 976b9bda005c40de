#pragma once

#include <span>

#include "loops/profile.h"

// After a redefinition, a loop's profile keeps the paths and types of everything except the
// redefined procedures. One compilation then covers what several had discovered.
namespace alate::loops {

/// Whether `code` is probably a new definition of the procedure of `callee`.
bool is_redefinition(const Profile::Callee& callee, const Code& code);

/// Applies `redefinitions`, which one iteration has met, to the calls that it did not make, and
/// removes the scopes that no call has any longer.
void apply_redefinitions(Profile& profile, std::span<const Redefinition> redefinitions);

}  // namespace alate::loops
