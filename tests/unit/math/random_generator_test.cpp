#include "math/random_generator.h"
#include "math/functions.h"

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

TEST(RandomGenerator, InterleavedDrawsDependOnlyOnTheirPosition) {
  RandomGenerator generators[] = {{1, 0}, {1, 1}, {2, 0}};
  RandomGenerator selector(9, 9);
  for (int run = 0; run < 400; ++run) {
    RandomGenerator& generator = generators[selector.draw_integer(3)];
    const uint64_t normal_period = 1 + selector.draw_integer(200);
    for (uint64_t count = selector.draw_integer(500); count > 0; --count) {
      const auto state = generator.get_state();
      const uint64_t word =
          compute_philox_block(state[0], state[1], state[2] / 4).words[state[2] % 4];
      if (count % normal_period == 0) {
        ASSERT_EQ(generator.draw_normal(), normal_quantile(convert_to_uniform(word)));
      } else {
        ASSERT_EQ(generator.draw_word(), word);
      }
    }
  }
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
