#include "math/quicksort.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "instruction_sets.h"
#include "math/random_generator.h"

namespace alate::math {
namespace {

/// Arrays with distinct, repeated, infinite and already ordered elements.
std::vector<std::vector<double>> generate_arrays(size_t size) {
  constexpr double kFewValues[] = {HUGE_VAL, 0.0, -HUGE_VAL, -0x1p-1074, 1.5};
  RandomGenerator generator(size, 0);
  std::vector<std::vector<double>> arrays(6);
  for (size_t index = 0; index < size; ++index) {
    arrays[0].push_back(generator.draw_normal());
    arrays[1].push_back(kFewValues[generator.draw_integer(std::size(kFewValues))]);
    arrays[2].push_back(kFewValues[size % std::size(kFewValues)]);
    arrays[3].push_back(static_cast<double>(index));
    arrays[4].push_back(static_cast<double>(std::min(index, size - index)));
    arrays[5].push_back(static_cast<double>(index % (size / 27 + 1)));
  }
  return arrays;
}

class QuicksortTest : public testing::TestWithParam<InstructionSet> {};

TEST_P(QuicksortTest, SortsAsTheStandardLibraryDoes) {
  for (size_t size = 0; size < 20'000; size += 1 + size / 300 * size) {
    for (std::vector<double>& numbers : generate_arrays(size)) {
      std::vector<double> expected = numbers;
      std::ranges::sort(expected);
      sort_numbers(numbers, GetParam());
      ASSERT_EQ(numbers, expected);
    }
  }
}

TEST_P(QuicksortTest, SplitsIntoOrderedPartsOfAtLeastAnEighth) {
  for (size_t size = 129; size < 5'000; size += size / 16) {
    for (std::vector<double>& numbers : generate_arrays(size)) {
      std::vector<double> expected = numbers;
      std::ranges::sort(expected);
      const size_t boundary = split_numbers(numbers, GetParam());
      ASSERT_GE(std::min(boundary, size - boundary), size / 8);
      std::ranges::sort(std::span(numbers).first(boundary));
      std::ranges::sort(std::span(numbers).subspan(boundary));
      ASSERT_EQ(numbers, expected);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Supported, QuicksortTest,
                         testing::ValuesIn(list_supported_instruction_sets()));

}  // namespace
}  // namespace alate::math
