#pragma once

#include <atomic>

#include "base/time.h"

namespace alate {

/// Reports its lifetime as time that this thread has spent compiling native code.
class CompilationTimer {
 public:
  CompilationTimer() = default;
  CompilationTimer(const CompilationTimer&) = delete;
  CompilationTimer& operator=(const CompilationTimer&) = delete;
  ~CompilationTimer() {
    if (const auto report_time = listener.load(std::memory_order_relaxed))
      report_time(Clock::now() - start_time_);
  }

  /// Called on the compiling thread. May be null.
  static inline std::atomic<void (*)(Duration)> listener = nullptr;

 private:
  const Instant start_time_ = Clock::now();
};

}  // namespace alate
