#include "math/random_generator.h"

#include <gtest/gtest.h>

namespace alate::math {
namespace {

TEST(RandomGenerator, MatchesThePhiloxKnownAnswer) {
  RandomGenerator generator(0, 0);
  for (uint64_t expected :
       {0x16554d9eca36314cUL, 0xdb20fe9d672d0fdcUL, 0xd7e772cee186176bUL, 0x7e68b68aec7ba23bUL}) {
    EXPECT_EQ(generator.draw_word(), expected);
  }
}

TEST(RandomGenerator, SeedAndStreamAreNotInterchangeable) {
  EXPECT_NE(RandomGenerator(1, 2).draw_word(), RandomGenerator(2, 1).draw_word());
}

TEST(RandomGenerator, IntegersAreUnbiasedForALargeBound) {
  // Without rejection, half of the results would be multiples of 3.
  RandomGenerator generator(5, 0);
  int multiple_count = 0;
  for (int index = 0; index < 30000; ++index) {
    multiple_count += generator.draw_integer(uint64_t{3} << 62) % 3 == 0;
  }
  EXPECT_NEAR(multiple_count, 10000, 400);
}

TEST(RandomGenerator, NormalVariatesHaveZeroMeanAndUnitVariance) {
  constexpr int kCount = 200000;
  RandomGenerator generator(7, 1);
  double sum = 0;
  double square_sum = 0;
  for (int index = 0; index < kCount; ++index) {
    const double variate = generator.draw_normal();
    sum += variate;
    square_sum += variate * variate;
  }
  EXPECT_NEAR(sum / kCount, 0, 0.01);
  EXPECT_NEAR(square_sum / kCount, 1, 0.015);
}

}  // namespace
}  // namespace alate::math
