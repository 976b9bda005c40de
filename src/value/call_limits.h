#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>
#include <utility>

#include "base/time.h"

// Checks for C++ code whose time or temporary memory is not proportional to the size of its
// arguments, which shared structure makes common.

namespace alate {

/// The limits on the built-in call that a thread is executing. The worker implements it.
class CallLimits {
 public:
  /// Makes the calling thread use `limits` until destruction. Null suspends the checks, for work
  /// that is not the running process's own.
  class Scope {
   public:
    explicit Scope(CallLimits* limits) : previous_(std::exchange(current_, limits)) {}
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { current_ = previous_; }

   private:
    CallLimits* previous_;
  };

  static CallLimits* find_current() { return current_; }

  /// Throws a limit error if the process has been killed, or as check_call_duration does.
  virtual void check_overdue_call() = 0;
  /// The bytes that one temporary buffer may take.
  virtual size_t get_temporary_limit() = 0;

  /// Set by any thread once the call has lasted long enough to be worth cancelling.
  std::atomic<bool> is_call_overdue = false;

 protected:
  ~CallLimits() = default;

 private:
  static inline thread_local constinit CallLimits* current_ = nullptr;
};

/// A temporary buffer of at most this size is always allowed.
inline constexpr size_t kMinTemporaryLimit = size_t{4} << 20;

/// Throws a limit error if `cpu_time` is too long for one call on `data_bytes` of data. Without a
/// bound, one call could block the node collector forever.
void check_call_duration(Duration cpu_time, size_t data_bytes);
void check_large_temporary_size(size_t size, std::string_view description);

/// Throws a limit error if the call has lasted too long, or if the process has been killed. A REPL
/// keeps its heap even then, so call it only where data is consistent. Usually costs two loads.
inline void check_cancellation() {
  CallLimits* limits = CallLimits::find_current();
  if (limits != nullptr && limits->is_call_overdue.load(std::memory_order_relaxed)) [[unlikely]]
    limits->check_overdue_call();
}

/// At least kMinTemporaryLimit. SIZE_MAX if the thread has no CallLimits.
size_t get_temporary_limit();

/// Throws a limit error that starts with `description` if `size` exceeds get_temporary_limit.
inline void check_temporary_size(size_t size, std::string_view description) {
  if (size > kMinTemporaryLimit) [[unlikely]]
    check_large_temporary_size(size, description);
}

}  // namespace alate
