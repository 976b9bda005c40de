#pragma once

#include <cstddef>
#include <cstdint>

namespace alate::jit {

/// Selects the tier of the Machines that are created afterwards, from the environment:
///
///   ALATE_NATIVE             `on` compiles hot code, `eager` all code, and `off` none.
///   ALATE_NATIVE_CACHE_KIB   The maximum size of the code cache.
///
/// The interpreter is the only tier on other CPUs than x86-64, and where the OS refuses executable
/// memory. Not thread-safe. Throws std::invalid_argument for an invalid setting.
void install_native_tier();

/// The bytes of machine code and metadata, including discarded code that is not yet freed.
size_t get_native_code_size();

}  // namespace alate::jit
