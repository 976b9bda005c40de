#pragma once

#include <string>
#include <vector>

#include "value/value.h"

namespace alate {

class Heap;

struct BacktraceFrame {
  std::string procedure;  ///< Empty for an anonymous procedure or a top-level form.
  std::string file;
  int64_t line = 0;

  friend bool operator==(const BacktraceFrame&, const BacktraceFrame&) = default;
};

/// `backtrace` is #f or the result of CallContext::capture_backtrace. Innermost first.
std::vector<BacktraceFrame> list_backtrace_frames(Value backtrace);

/// The same frames as a list of (procedure file line).
Value make_backtrace_list(Heap& heap, Value backtrace);

/// Returns one indented line per frame, with a count for consecutive equal frames.
std::string format_backtrace(const std::vector<BacktraceFrame>& frames);

/// Returns the message and irritants of an error object, or the written form of anything else.
std::string format_raised_object(Value raised);

}  // namespace alate
