#include "math/array_functions.h"

#include <Random123/philox.h>
#include <gtest/gtest.h>

#include <cmath>
#include <cstring>

#include "instruction_sets.h"
#include "math/random_generator.h"

namespace alate::math {
namespace {

/// The special values and the boundaries of every kernel, with their neighbours.
std::vector<double> list_boundary_values() {
  std::vector<double> values;
  for (const double x :
       {0.0,  0x1p-1022, 0x1p-900, 0x1p-27, 0x1p-11, 0.0625, 0.5,     0.6875,   1 - 0x1p-11,
        1.0,  M_PI_2,    2.0,      3.0,     M_PI,    6.0,    9.0,     16.0,     36.0,
        39.0, 650.0,     710.0,    746.0,   0x1p13,  0x1p64, 0x1p900, HUGE_VAL, std::nan("")}) {
    for (const double value : {std::nextafter(x, 0), x, std::nextafter(x, HUGE_VAL)}) {
      values.insert(values.end(), {value, -value});
    }
  }
  return values;
}

/// Runs of values from one distribution, so that vectors have both uniform and mixed lanes.
std::vector<double> generate_arguments(uint64_t seed) {
  constexpr size_t kCount = 500'003;
  constexpr double kScales[] = {0.01, 1, 1, 6, 45, 800, 2e4};
  RandomGenerator generator(seed, 0);
  const std::vector<double> boundaries = list_boundary_values();
  std::vector<double> values;
  while (values.size() < kCount) {
    const size_t kind = generator.draw_integer(std::size(kScales) + 2);
    const bool is_signed = generator.draw_integer(2) == 0;
    for (size_t length = generator.draw_integer(40); length > 0; --length) {
      const double uniform = generator.draw_uniform();
      if (kind < std::size(kScales)) {
        values.push_back(kScales[kind] * (is_signed ? 2 * uniform - 1 : uniform));
      } else if (kind == std::size(kScales)) {
        values.push_back(from_bits(generator.draw_word()));
      } else {
        values.push_back(boundaries[generator.draw_integer(boundaries.size())]);
      }
    }
  }
  values.resize(kCount);
  return values;
}

class ArrayFunctionsTest : public testing::TestWithParam<InstructionSet> {
 protected:
  const ArrayFunctions& functions_ = get_array_functions(GetParam());
};

TEST_P(ArrayFunctionsTest, UnaryFunctionsHaveTheScalarBits) {
  const std::vector<double> arguments = generate_arguments(1);
  const std::tuple<const char*, ArrayFunctions::Unary, double (*)(double)> cases[] = {
      {"exp", functions_.exp, exp},
      {"log", functions_.log, log},
      {"sin", functions_.sin, sin},
      {"cos", functions_.cos, cos},
      {"tan", functions_.tan, tan},
      {"asin", functions_.asin, asin},
      {"acos", functions_.acos, acos},
      {"atan", functions_.atan, atan},
      {"normal_cdf", functions_.normal_cdf, normal_cdf},
      {"normal_quantile", functions_.normal_quantile, normal_quantile}};
  for (const auto& [name, array_function, scalar_function] : cases) {
    std::vector<double> results = arguments;
    array_function(results.data(), results.data(), results.size());
    for (size_t index = 0; index < arguments.size(); ++index) {
      ASSERT_EQ(to_bits(results[index]), to_bits(scalar_function(arguments[index])))
          << name << " " << arguments[index];
    }
  }
}

TEST_P(ArrayFunctionsTest, BinaryFunctionsHaveTheScalarBits) {
  std::vector<double> left = generate_arguments(2);
  std::vector<double> right = generate_arguments(3);
  for (const double x : list_boundary_values()) {
    for (const double y : list_boundary_values()) {
      left.push_back(x);
      right.push_back(y);
    }
  }
  const std::tuple<const char*, ArrayFunctions::Binary, double (*)(double, double)> cases[] = {
      {"pow", functions_.pow, pow}, {"atan2", functions_.atan2, atan2}};
  for (const auto& [name, array_function, scalar_function] : cases) {
    std::vector<double> results = right;
    array_function(left.data(), results.data(), results.data(), results.size());
    for (size_t index = 0; index < left.size(); ++index) {
      ASSERT_EQ(to_bits(results[index]), to_bits(scalar_function(left[index], right[index])))
          << name << " " << left[index] << " " << right[index];
    }
  }
}

TEST_P(ArrayFunctionsTest, WritesExactlyCountElements) {
  for (size_t count = 0; count < 20; ++count) {
    std::vector<double> values(32, 0.0);
    functions_.exp(values.data(), values.data(), count);
    std::vector<double> expected(count, 1.0);
    expected.resize(values.size());
    EXPECT_EQ(values, expected);
  }
}

TEST_P(ArrayFunctionsTest, BlocksMatchTheReferenceImplementation) {
  constexpr size_t kCount = 10'003;
  RandomGenerator generator(4, 0);
  std::vector<uint64_t> seeds, streams, counters;
  for (size_t index = 0; index < kCount; ++index) {
    for (auto* input : {&seeds, &streams, &counters}) input->push_back(generator.draw_word());
  }
  std::vector words(4, std::vector<uint64_t>(kCount));
  uint64_t* const outputs[] = {words[0].data(), words[1].data(), words[2].data(), words[3].data()};
  functions_.generate_blocks(seeds.data(), streams.data(), counters.data(), outputs, kCount);
  for (size_t index = 0; index < kCount; ++index) {
    const auto expected =
        r123::Philox4x64()({{counters[index], 0, 0, 0}}, {{seeds[index], streams[index]}});
    for (size_t word = 0; word < 4; ++word) ASSERT_EQ(words[word][index], expected[word]);
  }
}

TEST_P(ArrayFunctionsTest, WordsContinueAGeneratorAtAnyBlock) {
  for (const uint64_t position : {0UL, 4UL, 1000UL, UINT64_MAX - 11}) {
    for (size_t count = 0; count < 140; ++count) {
      std::vector<uint64_t> words((count + 31) / 32 * 32);
      functions_.generate_words(5, 6, position, words.data(), count);
      RandomGenerator generator({5, 6, position});
      for (size_t index = 0; index < count; ++index) ASSERT_EQ(words[index], generator.draw_word());
    }
  }
}

TEST_P(ArrayFunctionsTest, SumsKeepTheRoundingErrorsAndExcludePadding) {
  for (int count = 1; count < 40; ++count) {
    std::vector<double> terms(count, 3.0);
    EXPECT_EQ(functions_.sum_squared_deviations(terms.data(), count, 1.0).high, 4.0 * count);
    terms.insert(terms.begin(), 0x1p60);
    terms.push_back(-0x1p60);
    const SumEstimate sum = functions_.sum_elements(terms.data(), terms.size());
    EXPECT_EQ(sum.high + sum.low, 3.0 * count);
    EXPECT_GE(sum.magnitude, 0x1p60);
  }
}

TEST(NormalLookaheadTest, ChangesNeitherTheDrawsNorTheState) {
  RandomGenerator choices(9, 0);
  std::vector<RandomGenerator> generators = {
      {0, 0}, {0, 1}, {1, 0}, RandomGenerator({1, 1, UINT64_MAX - 700})};
  std::vector<RandomGenerator> references = generators;
  for (int run = 0; run < 500; ++run) {
    const size_t index = choices.draw_integer(generators.size());
    ASSERT_EQ(generators[index].draw_word(), references[index].draw_word());
    for (size_t count = choices.draw_integer(200); count > 0; --count)
      ASSERT_EQ(generators[index].draw_normal(), normal_quantile(references[index].draw_uniform()));
    ASSERT_EQ(std::memcmp(&generators[index], &references[index], sizeof(RandomGenerator)), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Supported, ArrayFunctionsTest,
                         testing::ValuesIn(list_supported_instruction_sets()));

}  // namespace
}  // namespace alate::math
