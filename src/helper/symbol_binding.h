#pragma once

#include "base/bytes.h"

namespace alate {

/// Returns the ELF file `library`, changed so that its references to its own symbols do not bind to
/// those of libc or libm with the same name, such as `gamma`. That is how a program that is linked
/// with it behaves; dlopen prefers what is already loaded. This executable's `malloc` still wins.
Bytes protect_conflicting_symbols(ByteView library);

}  // namespace alate
