#include "process/accounting/arena_trimmer.h"

#include <utility>

#include "base/resource_usage.h"
#include "base/system_allocator.h"
#include "value/shared_space.h"

namespace alate {
namespace {

constexpr Duration kTrimInterval = std::chrono::milliseconds(20);

}  // namespace

void ArenaTrimmer::trim_if_over_budget(Instant now) {
  if (now < next_trim_time_->load()) return;
  *next_trim_time_ = now + kTrimInterval;
  if (std::cmp_less_equal(read_resident_bytes(), runtime_.owners.get_budget()->max_bytes / 4 * 3))
    return;
  *next_trim_time_ = Instant::max();
  runtime_.background.submit_work(this, [now, next_time = next_trim_time_] {
    release_retained_shared_pages();
    release_free_pages();
    *next_time = now + kTrimInterval + 2 * (Clock::now() - now);
  });
}

}  // namespace alate
