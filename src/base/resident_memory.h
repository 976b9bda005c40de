#pragma once

#include <cstddef>

namespace alate {

/// The resident set size of this OS process.
size_t read_resident_bytes();

}  // namespace alate
