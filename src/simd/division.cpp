#include "simd/division.h"

#include "simd/arithmetic.h"
#include "simd/chunks.h"

namespace alate::simd {
namespace {

using enum Opcode;

/// Adding it rounds a double below 2^51 to an integer, which is then in the low bits.
constexpr double kIntegerBias = 0x1.8p52;
constexpr uint64_t kBiasBits = std::bit_cast<uint64_t>(kIntegerBias);

double convert_to_double(uint64_t integer) {
  return std::bit_cast<double>(integer + kBiasBits) - kIntegerBias;
}
uint64_t round_to_integer(double number) {
  return std::bit_cast<uint64_t>(number + kIntegerBias) - kBiasBits;
}
uint64_t get_sign_mask(uint64_t integer) { return -(integer >> 63); }
uint64_t apply_sign(uint64_t integer, uint64_t sign_mask) {
  return (integer ^ sign_mask) - sign_mask;
}

struct Division {
  uint64_t quotient;
  uint64_t remainder;
};

/// For positive divisors. `estimate_division(magnitude, divisor)` may make the quotient 1 too
/// large, and the remainder negative.
template <Opcode kOpcode>
[[gnu::always_inline]] inline void divide_lanes(const Step& step, Frame& frame,
                                                auto estimate_division) {
  uint64_t* results = frame.words + step.destination.index;
  visit_lanes(step, frame, [=](int64_t lane, uint64_t dividend, uint64_t divisor, uint64_t) {
    const uint64_t sign = get_sign_mask(dividend);
    const Division estimate = estimate_division(apply_sign(dividend, sign), divisor);
    const uint64_t is_too_large = get_sign_mask(estimate.remainder);
    const uint64_t result =
        apply_sign(kOpcode == kQuotient ? estimate.quotient + is_too_large
                                        : estimate.remainder + (divisor & is_too_large),
                   sign);
    results[lane] = kOpcode == kModulo ? result + (divisor & get_sign_mask(result)) : result;
  });
}

template <Opcode kOpcode>
[[gnu::always_inline]] inline bool run_division(const Step& step, Frame& frame) {
  uint64_t* results = frame.words + step.destination.index;
  visit_lanes(step, frame, [=](int64_t lane, uint64_t dividend, uint64_t divisor, uint64_t) {
    // Doubles suffice if the divisor and the quotient are both at most 2^50.
    const uint64_t is_small_divisor = get_sign_mask(divisor - (1 << 14));
    results[lane] =
        ((apply_sign(dividend, get_sign_mask(dividend)) & is_small_divisor) | (divisor - 1)) >> 50;
  });
  const uint64_t first_divisor = frame.words[step.sources[1].index];
  const auto divide_doubles = [&](auto divide) __attribute__((always_inline)) {
    divide_lanes<kOpcode>(step, frame, [=](uint64_t magnitude, uint64_t divisor) {
      const double x =
          convert_to_double(magnitude >> 32) * 0x1p32 + convert_to_double(magnitude & UINT32_MAX);
      const uint64_t quotient = round_to_integer(divide(x, divisor));
      return Division{quotient, magnitude - quotient * divisor};
    });
  };
  const bool fits_doubles = are_all_zero(results, frame.lane_count);
  if (fits_doubles && step.sources[1].is_varying) {
    divide_doubles([](double x, uint64_t divisor) { return x / convert_to_double(divisor); });
  } else if (fits_doubles) {
    // Three roundings of a quotient below 2^50 add up to less than 1/2.
    divide_doubles([reciprocal = 1 / convert_to_double(first_divisor)](
                       double x, uint64_t /*divisor*/) { return x * reciprocal; });
  } else if (!step.sources[1].is_varying && static_cast<int64_t>(first_divisor) > 0) {
    divide_lanes<kOpcode>(
        step, frame,
        [reciprocal = UINT64_MAX / first_divisor](uint64_t magnitude, uint64_t divisor) {
          const uint64_t quotient =
              static_cast<uint64_t>(__uint128_t{magnitude} * reciprocal >> 64) + 1;
          return Division{quotient, magnitude - quotient * divisor};
        });
  } else {
    visit_lanes(step, frame, [=](int64_t lane, uint64_t dividend, uint64_t divisor, uint64_t) {
      results[lane] = compute_lane(kOpcode, dividend, divisor, 0, 0);
    });
  }
  return true;
}

}  // namespace

Primitive select_division_primitive(const Step& step) {
  if (step.opcode == kQuotient) return select_target<run_division<kQuotient>>(step.instruction_set);
  if (step.opcode == kModulo) return select_target<run_division<kModulo>>(step.instruction_set);
  return select_target<run_division<kRemainder>>(step.instruction_set);
}

}  // namespace alate::simd
