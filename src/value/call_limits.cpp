#include "value/call_limits.h"

#include <fmt/format.h>

#include <algorithm>

#include "value/error.h"

namespace alate {

void check_call_duration(Duration cpu_time, size_t data_bytes) {
#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
  constexpr std::chrono::seconds kLimitPerGib{200};
#else
  constexpr std::chrono::seconds kLimitPerGib{10};
#endif
  const std::chrono::seconds limit = kLimitPerGib * static_cast<int64_t>(1 + (data_bytes >> 30));
  if (cpu_time <= limit) return;
  throw SchemeError(ErrorKind::kLimit,
                    fmt::format("one call exceeds the limit of {} s of CPU time", limit.count()));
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
