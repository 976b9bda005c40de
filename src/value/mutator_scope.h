#pragma once

#include <cstdint>

namespace alate {

/// Lets any thread hold shared pointers in local variables, as a built-in call or the NodeLock
/// does. The end of the scope is the thread's safepoint: whatever outlives it must be Pinned. The
/// node collector cannot advance meanwhile, so do not wait for I/O or for a collection inside one.
class MutatorScope {
 public:
  MutatorScope();
  MutatorScope(const MutatorScope&) = delete;
  MutatorScope& operator=(const MutatorScope&) = delete;
  ~MutatorScope();

  /// Returns once every scope that began before this call has ended.
  static void await_open_scopes();

 private:
  uint64_t serial_;
};

}  // namespace alate
