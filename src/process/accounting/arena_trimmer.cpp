#include "process/accounting/arena_trimmer.h"

#include <malloc.h>

#include <utility>

#include "base/resource_usage.h"

namespace alate {
namespace {

constexpr Duration kTrimInterval = std::chrono::milliseconds(20);

/// malloc_trim does not shrink the top of a thread's arena, where large buffers end up. So while
/// memory is scarce they are mapped, and returned when freed. Otherwise this sets the limits that
/// malloc reaches by itself.
void set_malloc_thresholds(bool is_memory_scarce) {
  const int threshold = is_memory_scarce ? 1 << 20 : 32 << 20;
  mallopt(M_MMAP_THRESHOLD, threshold);
  mallopt(M_TRIM_THRESHOLD, 2 * threshold);
}

}  // namespace

void ArenaTrimmer::trim_if_over_budget(Instant now) {
  if (now < next_trim_time_->load()) return;
  *next_trim_time_ = now + kTrimInterval;
  const bool is_scarce =
      std::cmp_greater(read_resident_bytes(), runtime_.owners.get_budget()->max_bytes / 4 * 3);
  if (MemoryBudget::is_memory_scarce.exchange(is_scarce) != is_scarce)
    set_malloc_thresholds(is_scarce);
  if (!is_scarce) return;
  *next_trim_time_ = Instant::max();
  runtime_.background.submit_work(this, [now, next_time = next_trim_time_] {
    malloc_trim(0);
    *next_time = now + kTrimInterval + 2 * (Clock::now() - now);
  });
}

}  // namespace alate
