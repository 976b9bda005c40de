#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"

// A library's references resolve in itself and its dependencies before libc and libm, as in a
// program that is linked with it. dlopen prefers what is already loaded, so a pricer's `gamma` or
// `step` would be theirs. This executable's `malloc` still wins.

namespace alate {

/// Returns the ELF file `library`, changed so that its references to its own symbols bind to them
/// before its constructors run.
Bytes protect_own_symbols(ByteView library);

/// The shared libraries that are loaded at its construction.
class SystemLibraries {
 public:
  SystemLibraries();

  bool contains(const void* address) const;
  /// Corrects the references that the loader has bound to one of them, in the objects that it has
  /// loaded for `handle`. Throws std::system_error.
  void rebind_references(void* handle) const;

 private:
  struct Segment {
    uintptr_t address;
    size_t size;
  };

  std::vector<Segment> segments_;
};

}  // namespace alate
