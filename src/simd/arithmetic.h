#pragma once

#include <algorithm>
#include <bit>
#include <cmath>

#include "math/functions.h"
#include "math/random_generator.h"
#include "simd/ir.h"

namespace alate::simd {

inline uint64_t make_mask(bool condition) { return condition ? kTrueMask : 0; }

inline int64_t compute_remainder(int64_t dividend, int64_t divisor) {
  return divisor == 0 || divisor == -1 ? 0 : dividend % divisor;
}

/// The definition of evaluate_arithmetic. With a constant `opcode`, it reduces to one case.
[[gnu::always_inline]] inline uint64_t compute_lane(Opcode opcode, uint64_t a, uint64_t b,
                                                    uint64_t c, int64_t immediate) {
  using enum Opcode;
  const auto left = static_cast<int64_t>(a);
  const auto right = static_cast<int64_t>(b);
  const auto x = std::bit_cast<double>(a);
  const auto y = std::bit_cast<double>(b);
  const auto get_bits = [](double number) { return std::bit_cast<uint64_t>(number); };
  int64_t integer = 0;
  switch (opcode) {
    // clang-format off
    case kConstant: return immediate;
    case kSelect: return (a & b) | (~a & c);
    case kAdd: return a + b;
    case kSubtract: return a - b;
    case kMultiply: return __builtin_mul_overflow(left, right, &integer) ? INT64_MIN : integer;
    case kQuotient: return right == 0 || right == -1 ? a * b : left / right;
    case kRemainder: return compute_remainder(left, right);
    case kModulo:
      integer = compute_remainder(left, right);
      return integer != 0 && (integer ^ right) < 0 ? integer + right : integer;
    case kAnd: return a & b;
    case kAndNot: return a & ~b;
    case kOr: return a | b;
    case kXor: return a ^ b;
    case kShiftLeft: return a << immediate;
    case kShiftRight: return a >> immediate;
    case kShiftRightArithmetic: return left >> immediate;
    case kRotateLeft: return std::rotl(a, static_cast<int>(immediate));
    case kEqual: return make_mask(a == b);
    case kLess: return make_mask(left < right);
    case kLessUnsigned: return make_mask(a < b);
    case kFitsFixnum: return make_mask(static_cast<int64_t>(a ^ (a << 1)) >= 0);
    case kFloatAdd: return get_bits(x + y);
    case kFloatSubtract: return get_bits(x - y);
    case kFloatMultiply: return get_bits(x * y);
    case kFloatDivide: return get_bits(x / y);
    case kFloatMinimum: return std::isnan(y) ? b : get_bits(std::min(x, y));
    case kFloatMaximum: return std::isnan(y) ? b : get_bits(std::max(x, y));
    case kFloatEqual: return make_mask(x == y);
    case kFloatLess: return make_mask(x < y);
    case kFloatLessEqual: return make_mask(x <= y);
    case kSqrt: return get_bits(std::sqrt(x));
    case kFloor: return get_bits(std::floor(x));
    case kCeiling: return get_bits(std::ceil(x));
    case kTruncate: return get_bits(std::trunc(x));
    case kRound: return get_bits(std::nearbyint(x));
    case kIntegerToFloat: return get_bits(static_cast<double>(left));
    case kFloatToInteger: return std::fabs(x) < 0x1p63 ? static_cast<int64_t>(x) : INT64_MIN;
    case kExp: return get_bits(math::exp(x));
    case kLog: return get_bits(math::log(x));
    case kSin: return get_bits(math::sin(x));
    case kCos: return get_bits(math::cos(x));
    case kTan: return get_bits(math::tan(x));
    case kAsin: return get_bits(math::asin(x));
    case kAcos: return get_bits(math::acos(x));
    case kAtan: return get_bits(math::atan(x));
    case kNormalCdf: return get_bits(math::normal_cdf(x));
    case kNormalQuantile: return get_bits(math::normal_quantile(x));
    case kPow: return get_bits(math::pow(x, y));
    case kAtan2: return get_bits(math::atan2(x, y));
    case kRandomWord: return math::RandomGenerator({a, b, c}).draw_word();
    default: return a;
      // clang-format on
  }
}

}  // namespace alate::simd
