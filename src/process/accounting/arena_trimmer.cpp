#include "process/accounting/arena_trimmer.h"

#include <utility>

#include "base/resource_usage.h"
#include "base/system_allocator.h"
#include "value/shared_space.h"

namespace alate {
namespace {

constexpr Duration kTrimInterval = std::chrono::milliseconds(20);
/// A load with large buffers frees most of them at times, and then allocates them again faster than
/// the next check would notice.
constexpr Duration kMinScarceDuration = std::chrono::seconds(2);

}  // namespace

void ArenaTrimmer::trim_if_over_budget(Instant now) {
  if (now < next_trim_time_->load()) return;
  *next_trim_time_ = now + kTrimInterval;
  // Without the free pages, the resident size is lower, so the state ends at a lower one.
  const int64_t max_bytes = runtime_.owners.get_budget()->max_bytes;
  if (std::cmp_greater(read_resident_bytes(), max_bytes / 16 * (is_scarce_ ? 11 : 12)))
    scarce_end_time_ = now + kMinScarceDuration;
  const bool is_scarce = now < scarce_end_time_;
  const bool has_changed = std::exchange(is_scarce_, is_scarce) != is_scarce;
  if (!is_scarce && !has_changed) return;
  *next_trim_time_ = Instant::max();
  runtime_.background.submit_work(this, [=, next_time = next_trim_time_] {
    if (has_changed) set_memory_scarce(is_scarce);
    release_retained_shared_pages();
    *next_time = now + kTrimInterval + 2 * (Clock::now() - now);
  });
}

}  // namespace alate
