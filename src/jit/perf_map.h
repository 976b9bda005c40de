#pragma once

#include "bytecode/code.h"

namespace alate::jit {

/// Appends the procedure names of one fragment to /tmp/perf-PID.map, if ALATE_PERF_MAP is 1.
/// Inlined code has the name of the inlined procedure. Not thread-safe.
class PerfMapWriter {
 public:
  explicit PerfMapWriter(const uint8_t* start) : start_(start) {}

  /// The code from `address` on belongs to `code`, as does any earlier code that has no name.
  void set_procedure(const uint8_t* address, const Code& code) {
    if (code_ != &code) finish(address);
    code_ = &code;
  }
  void finish(const uint8_t* end);

 private:
  const uint8_t* start_;
  const Code* code_ = nullptr;
};

}  // namespace alate::jit
