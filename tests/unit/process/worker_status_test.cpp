#include <gtest/gtest.h>

#include "process/workers/worker_pool.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

TEST(WorkerStatusTest, TheFirstWorkerThatIsNotStalledServes) {
  WorkerSlot slot;
  WorkerStatus spare(true);
  slot.primary.next_spare = &spare;
  slot.primary.record_service(Instant(1s));
  EXPECT_EQ(slot.find_server(), &slot.primary);

  slot.primary.mark_stalled(Instant(1s));
  EXPECT_EQ(slot.find_server(), &spare);
  spare.record_service(Instant(2s));
  spare.mark_stalled(Instant(2s));
  EXPECT_EQ(slot.find_server(), nullptr);

  EXPECT_TRUE(slot.primary.record_service(Instant(3s)));
  EXPECT_EQ(slot.find_server(), &slot.primary);
  EXPECT_FALSE(slot.is_due_to_serve(spare));
}

TEST(WorkerStatusTest, AMarkThatFollowsTheEndOfTheStallHasNoEffect) {
  WorkerStatus status(false);
  status.record_service(Instant(1s));
  EXPECT_FALSE(status.record_service(Instant::max()));
  status.mark_stalled(Instant(1s));
  EXPECT_FALSE(status.is_stalled());
}

}  // namespace
}  // namespace alate
