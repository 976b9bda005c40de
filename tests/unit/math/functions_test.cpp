#include "math/functions.h"

#include <gtest/gtest.h>
#include <mpfr.h>

#include <cmath>
#include <limits>
#include <vector>

#include "math/arithmetic.h"
#include "math/random_generator.h"

namespace alate::math {
namespace {

constexpr int kSampleCount = 10000;
constexpr double kInfinity = std::numeric_limits<double>::infinity();

class BigFloat {
 public:
  explicit BigFloat(double initial = 0) {
    mpfr_init2(value_, 128);
    mpfr_set_d(value_, initial, MPFR_RNDN);
  }
  BigFloat(const BigFloat&) = delete;
  ~BigFloat() { mpfr_clear(value_); }
  mpfr_ptr get() { return value_; }

 private:
  mpfr_t value_;
};

double get_ulp(double x) { return std::nextafter(std::fabs(x), kInfinity) - std::fabs(x); }

double measure_ulp_error(double actual, BigFloat& expected) {
  if (std::isinf(actual) && actual == mpfr_get_d(expected.get(), MPFR_RNDN)) return 0;
  BigFloat error;
  mpfr_sub_d(error.get(), expected.get(), actual, MPFR_RNDN);
  mpfr_div_d(error.get(), error.get(), get_ulp(mpfr_get_d(expected.get(), MPFR_RNDZ)), MPFR_RNDN);
  return std::fabs(mpfr_get_d(error.get(), MPFR_RNDN));
}

int compute_reference_cdf(mpfr_ptr result, mpfr_srcptr x, mpfr_rnd_t rounding) {
  mpfr_sqrt_ui(result, 2, rounding);
  mpfr_div(result, x, result, rounding);
  mpfr_neg(result, result, rounding);
  mpfr_erfc(result, result, rounding);
  return mpfr_div_2ui(result, result, 1, rounding);
}

/// Positive ranges are sampled uniformly over bit patterns, and others uniformly over values.
struct Range {
  double low;
  double high;

  double draw_sample(RandomGenerator& generator) const {
    if (low <= 0) return low + (high - low) * generator.draw_uniform();
    return from_bits(to_bits(low) + generator.draw_integer(to_bits(high) - to_bits(low)));
  }
};

struct UnaryCase {
  const char* name;
  double (*function)(double);
  int (*reference)(mpfr_ptr, mpfr_srcptr, mpfr_rnd_t);
  double max_error;
  std::vector<Range> ranges;
};

struct BinaryCase {
  const char* name;
  double (*function)(double, double);
  int (*reference)(mpfr_ptr, mpfr_srcptr, mpfr_srcptr, mpfr_rnd_t);
  double max_error;
  Range left;
  Range right;
};

const std::vector<Range> kAngles = {{-7, 7}, {-0.1, 0.1}, {-2e4, 2e4}, {1e-20, 1e308}};
const UnaryCase kUnaryCases[] = {
    {"exp", exp, mpfr_exp, 0.6, {{-1, 1}, {-708, 711}, {1e-30, 1}}},
    {"subnormal exp", exp, mpfr_exp, 1, {{-750, -708}}},
    {"log", log, mpfr_log, 0.6, {{0.98, 1.02}, {0.5, 2}, {5e-324, 1e308}, {5e-324, 1e-308}}},
    {"sin", sin, mpfr_sin, 0.6, kAngles},
    {"cos", cos, mpfr_cos, 0.6, kAngles},
    {"tan", tan, mpfr_tan, 1, kAngles},
    {"asin", asin, mpfr_asin, 1, {{-1, 1}, {0.999, 1}, {1e-30, 1}}},
    {"acos", acos, mpfr_acos, 1, {{-1, 1}, {0.999, 1}, {1e-30, 1}}},
    {"atan", atan, mpfr_atan, 1, {{-1, 1}, {-30, 30}, {1e-308, 1e308}}},
    {"normal_cdf", normal_cdf, compute_reference_cdf, 4, {{-7, 7}, {-40, 10}}},
};
const BinaryCase kBinaryCases[] = {
    {"pow", pow, mpfr_pow, 0.6, {0.01, 100}, {-100, 100}},
    {"pow", pow, mpfr_pow, 0.6, {0.99, 1.01}, {-70000, 70000}},
    {"pow", pow, mpfr_pow, 1, {5e-324, 1e308}, {-2, 2}},
    {"atan2", atan2, mpfr_atan2, 1.5, {-5, 5}, {-5, 5}},
    {"atan2", atan2, mpfr_atan2, 1.5, {5e-324, 1e308}, {5e-324, 1e308}},
};

std::vector<double> list_special_values() {
  std::vector<double> values = {std::numeric_limits<double>::quiet_NaN()};
  for (double x :
       {0.0, 5e-324, 1e-310, 0.5, 1.0, 2.0, 3.0, M_PI, M_PI_2, 1e22, 1.7e308, kInfinity}) {
    values.insert(values.end(), {x, -x});
  }
  return values;
}

testing::AssertionResult check_result(double actual, BigFloat& expected, double max_error) {
  const double rounded = mpfr_get_d(expected.get(), MPFR_RNDN);
  if (std::isnan(actual) && std::isnan(rounded)) return testing::AssertionSuccess();
  const double error = measure_ulp_error(actual, expected);
  if (error < max_error && std::signbit(actual) == std::signbit(rounded)) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << actual << " is " << error << " ulp from " << rounded;
}

testing::AssertionResult check_case(const UnaryCase& test, double x) {
  BigFloat expected;
  test.reference(expected.get(), BigFloat(x).get(), MPFR_RNDN);
  return check_result(test.function(x), expected, test.max_error) << ": " << test.name << " " << x;
}

testing::AssertionResult check_case(const BinaryCase& test, double left, double right) {
  BigFloat expected;
  test.reference(expected.get(), BigFloat(left).get(), BigFloat(right).get(), MPFR_RNDN);
  return check_result(test.function(left, right), expected, test.max_error)
         << ": " << test.name << " " << left << " " << right;
}

/// Calls `visit(test, arguments...)` on a fixed pseudorandom sample of every case.
template <typename Visitor>
void visit_samples(Visitor visit) {
  RandomGenerator generator(1, 0);
  for (int index = 0; index < kSampleCount && !testing::Test::HasFailure(); ++index) {
    for (const UnaryCase& test : kUnaryCases) {
      for (const Range& range : test.ranges) visit(test, range.draw_sample(generator));
    }
    for (const BinaryCase& test : kBinaryCases) {
      const double left = test.left.draw_sample(generator);
      visit(test, left, test.right.draw_sample(generator));
    }
  }
}

TEST(Accuracy, RandomArgumentsMatchMpfr) {
  visit_samples([](const auto& test, auto... values) { EXPECT_TRUE(check_case(test, values...)); });
}

TEST(Accuracy, SpecialValuesMatchMpfr) {
  for (double x : list_special_values()) {
    for (const UnaryCase& test : kUnaryCases) EXPECT_TRUE(check_case(test, x));
    for (double y : list_special_values()) {
      for (const BinaryCase& test : kBinaryCases) EXPECT_TRUE(check_case(test, x, y));
    }
  }
}

TEST(Accuracy, RepresentablePowersAreExact) {
  double expected = 1;
  for (int exponent = 0; exponent <= 22; ++exponent, expected *= 10) {
    EXPECT_EQ(pow(10, exponent), expected);
  }
  EXPECT_EQ(pow(2, -1074), 5e-324);
  EXPECT_EQ(pow(81, 0.25), 3);
}

int compare_cdf(double x, double probability) {
  BigFloat cdf;
  compute_reference_cdf(cdf.get(), BigFloat(x).get(), MPFR_RNDN);
  return mpfr_cmp_d(cdf.get(), probability);
}

TEST(Accuracy, QuantileIsWithinFourUlpOfTheRoot) {
  RandomGenerator generator(2, 0);
  for (const Range& range : {Range{0, 1}, Range{1e-6, 0.5}, Range{5e-324, 1e-3}}) {
    for (int index = 0; index < kSampleCount / 4; ++index) {
      const double probability = range.draw_sample(generator);
      const double x = normal_quantile(probability);
      ASSERT_LT(compare_cdf(x - 4 * get_ulp(x), probability), 0) << probability;
      ASSERT_GT(compare_cdf(x + 4 * get_ulp(x), probability), 0) << probability;
    }
  }
}

TEST(Accuracy, QuantileHandlesTheDomainBoundary) {
  EXPECT_EQ(normal_quantile(0), -kInfinity);
  EXPECT_EQ(normal_quantile(1), kInfinity);
  EXPECT_EQ(to_bits(normal_quantile(0.5)), 0U);
  for (double invalid : {-0.1, 1.1, std::nan("")})
    EXPECT_TRUE(std::isnan(normal_quantile(invalid)));
}

// Also runs on an emulated CPU without FMA or AVX; see CMakeLists.txt.
TEST(Reproducibility, ResultBitsMatchTheRecordedChecksum) {
  uint64_t checksum = 0;
  const auto add_result = [&](double result) {
    checksum = (std::rotl(checksum, 23) ^ to_bits(result)) * 0x9e3779b97f4a7c15;
  };
  visit_samples([&](const auto& test, auto... values) { add_result(test.function(values...)); });
  RandomGenerator generator(3, 4);
  for (int index = 0; index < kSampleCount; ++index) add_result(generator.draw_normal());
  EXPECT_EQ(checksum, 17763225551372117015U);
}

}  // namespace
}  // namespace alate::math
