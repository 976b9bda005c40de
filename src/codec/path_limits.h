#pragma once

#include <cstddef>

namespace alate {

/// Returns `limit`, a threshold that selects between two ways to copy or transfer a value. No
/// answer may depend on that choice. To test this, ALATE_PATH_LIMITS=SEED makes each call return
/// a random number from zero to `limit`. Thread-safe.
size_t select_path_limit(size_t limit);

}  // namespace alate
