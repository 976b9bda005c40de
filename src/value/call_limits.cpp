#include "value/call_limits.h"

#include <fmt/format.h>

#include <algorithm>

#include "value/error.h"

namespace alate {

void throw_cancellation_error() {
  throw SchemeError(ErrorKind::kLimit, "the process was killed during the call");
}

size_t get_temporary_limit() {
  CallLimits* limits = CallLimits::find_current();
  return limits != nullptr ? std::max(limits->get_temporary_limit(), kMinTemporaryLimit) : SIZE_MAX;
}

void check_large_temporary_size(size_t size, std::string_view description) {
  const size_t limit = get_temporary_limit();
  if (size <= limit) return;
  throw SchemeError(ErrorKind::kLimit,
                    fmt::format("{} exceeds the available memory of {} bytes", description, limit));
}

}  // namespace alate
