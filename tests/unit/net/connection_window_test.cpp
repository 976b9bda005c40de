#include "net/connection_window.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/bytes.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// A link with an unlimited queue, and a writer that uses a ConnectionWindow.
struct ModelLink {
  /// Writes up to `size` bytes, and then lets a millisecond pass. Returns how many it wrote.
  size_t run_step(size_t size) {
    size_t written_size = 0;
    for (;;) {
      if (window.needs_checkpoint()) {
        window.record_checkpoint(now);
        acknowledgement_times.push_back(idle_time + round_trip_time);
      }
      const size_t part_size =
          std::min({size - written_size, window.get_space(), window.get_checkpoint_interval()});
      if (part_size == 0) break;
      window.record_write(part_size);
      written_size += part_size;
      idle_time = std::max(idle_time, now) +
                  std::chrono::round<Duration>(Seconds(part_size / bytes_per_second));
    }
    now += 1ms;
    for (; !acknowledgement_times.empty() && acknowledgement_times.front() <= now;
         acknowledgement_times.pop_front())
      window.handle_acknowledgement(now);
    return written_size;
  }

  /// Writes as much as possible. Returns the longest time that a new byte would have queued.
  Duration saturate_for(Duration duration) {
    Duration max_delay{};
    for (const Instant end_time = now + duration; now < end_time;) {
      total_size += run_step(SIZE_MAX);
      max_delay = std::max(max_delay, idle_time - now);
    }
    return max_delay;
  }

  Duration measure_write_time(size_t size) {
    const Instant start_time = now;
    while (size > 0) size -= run_step(size);
    return now - start_time;
  }

  double bytes_per_second;
  Duration round_trip_time = 3ms;
  ConnectionWindow window;
  Instant now;
  Instant idle_time;
  std::deque<Instant> acknowledgement_times;
  size_t total_size = 0;
};

TEST(ConnectionWindowTest, KeepsALinkFullAndItsQueueShort) {
  for (const double bytes_per_second : {50e3, 125e3, 1e6, 1e8}) {
    for (const Duration round_trip_time : {1ms, 50ms, 600ms}) {
      ModelLink link{bytes_per_second, round_trip_time};
      EXPECT_LT(link.saturate_for(20s), 1s) << bytes_per_second;
      link.total_size = 0;
      EXPECT_LT(link.saturate_for(20s), 650ms) << bytes_per_second;
      EXPECT_GT(link.total_size, 0.9 * 20 * bytes_per_second) << bytes_per_second;
    }
  }
}

TEST(ConnectionWindowTest, FollowsAChangeOfTheRate) {
  ModelLink link{1e6};
  link.window.assume_fast_path();
  link.saturate_for(10s);
  link.bytes_per_second = 125e3;
  link.saturate_for(10s);
  EXPECT_LT(link.saturate_for(10s), 650ms);
  link.bytes_per_second = 1e9;
  EXPECT_LT(link.measure_write_time(16 << 20), 500ms);
}

TEST(ConnectionWindowTest, SparseTrafficDoesNotEnlargeIt) {
  ModelLink link{125e3};
  for (int step = 0; step < 600'000; ++step) link.run_step(10);
  EXPECT_LT(link.saturate_for(10s), 650ms);
}

TEST(ConnectionWindowTest, DelaysOnlyTheFirstTransferOnAFastPath) {
  ModelLink link{1e10};
  link.window.assume_fast_path();
  EXPECT_LE(link.measure_write_time(2 << 20), 2 * link.round_trip_time);
  for (int step = 0; step < 60'000; ++step) link.run_step(0);
  EXPECT_EQ(link.measure_write_time(4 << 20), 1ms);
}

TEST(ConnectionWindowTest, RejectsAnUnrequestedAcknowledgement) {
  EXPECT_THROW(ConnectionWindow().handle_acknowledgement(Instant()), DecodeError);
}

}  // namespace
}  // namespace alate
