#pragma once

#include "jit/compiler.h"

namespace alate::jit {

/// If the sample of `cell` is a shared cell of `type`, compiles CallContext::find_cached_read, with
/// a miss as the general case. Otherwise returns false. It must be the instruction's last guard.
bool compile_cached_read(Compiler& compiler, int result, int cell, ObjectType type);

}  // namespace alate::jit
