#include "cluster/migration/eviction_pacer.h"

#include <gtest/gtest.h>

#include <map>

namespace alate {
namespace {

using namespace std::chrono_literals;
using Outcome = EvictionPacer::Outcome;

/// A drain that offers every process in each step, over a link that carries one byte per ms.
class EvictionPacerTest : public testing::Test {
 protected:
  static constexpr NodeId kDestination = 7;

  void run_drain(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 10ms) {
      for (const auto& [serial, byte_count] : std::map(byte_counts_)) {
        auto attempt = pacer_.start_attempt({1, serial}, kDestination, now_);
        if (!attempt) continue;
        Outcome outcome = Outcome::kFailed;
        if (pacer_.admit_encoding(*attempt, /*share_id=*/0, byte_count, now_)) {
          now_ += byte_count * 1ms;
          sent_byte_count_ += byte_count;
          outcome = byte_count <= free_byte_count_ ? Outcome::kMoved : Outcome::kTooLarge;
        }
        pacer_.finish_attempt(*attempt, outcome, now_);
        if (outcome == Outcome::kMoved) byte_counts_.erase(serial);
      }
    }
  }

  EvictionPacer pacer_;
  Instant now_{1h};
  std::map<uint64_t, size_t> byte_counts_;  // By serial.
  size_t free_byte_count_ = 0;
  size_t sent_byte_count_ = 0;
};

TEST_F(EvictionPacerTest, RefusedProcessesUseASmallFractionOfTheLink) {
  for (uint64_t serial = 0; serial < 50; ++serial) byte_counts_[serial] = 500;
  run_drain(100s);
  EXPECT_LT(sent_byte_count_, 15'000);
}

TEST_F(EvictionPacerTest, SmallerProcessIsNotDelayed) {
  byte_counts_ = {{1, 500}, {2, 500}, {3, 100}};
  free_byte_count_ = 100;
  run_drain(1ms);
  EXPECT_FALSE(byte_counts_.contains(3));
}

TEST_F(EvictionPacerTest, EachRefusedProcessIsRetriedAndMovesOnceItFits) {
  byte_counts_ = {{1, 500}, {2, 400}, {3, 300}, {4, 300}};
  run_drain(20s);
  free_byte_count_ = 300;
  run_drain(20s);
  EXPECT_EQ(byte_counts_.size(), 2);
  byte_counts_.erase(1);  // Its exit must not stall the round.
  free_byte_count_ = 400;
  run_drain(10s);
  EXPECT_TRUE(byte_counts_.empty());
}

}  // namespace
}  // namespace alate
