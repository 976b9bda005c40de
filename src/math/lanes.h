#pragma once

#include <cstddef>
#include <cstdint>
#include <type_traits>

#ifdef __AVX2__
#include <immintrin.h>
#endif

// The kernels are templates over a type `Real`, which is `double` or a vector of doubles. C++
// operators apply to both, and this file overloads the remaining primitives. `Vector` is the widest
// Real that the compiler options of the including file allow.
//
// The linker keeps one arbitrary copy of an inline function. So that no AVX instruction reaches a
// CPU without AVX, a kernel may only call functions that are ALATE_KERNEL or are not inline.
#define ALATE_KERNEL [[gnu::always_inline]] inline

namespace alate::math {

ALATE_KERNEL uint64_t to_bits(double x) { return __builtin_bit_cast(uint64_t, x); }
ALATE_KERNEL double from_bits(uint64_t bits) { return __builtin_bit_cast(double, bits); }
ALATE_KERNEL double get_magnitude(double x) { return __builtin_fabs(x); }
ALATE_KERNEL double copy_sign(double x, double sign) { return __builtin_copysign(x, sign); }
ALATE_KERNEL double compute_square_root(double x) { return __builtin_sqrt(x); }
/// a * b + c with one rounding. The C library emulates it on a CPU without FMA.
ALATE_KERNEL double multiply_add(double a, double b, double c) { return __builtin_fma(a, b, c); }
ALATE_KERNEL double select_lanes(bool condition, double if_true, double if_false) {
  return condition ? if_true : if_false;
}
/// a * b + c, where the product is exact, so that it does not matter whether the two are fused.
ALATE_KERNEL double add_exact_product(double a, double b, double c) { return a * b + c; }
/// These two return `b` if either operand is NaN.
ALATE_KERNEL double compute_minimum(double a, double b) { return a < b ? a : b; }
ALATE_KERNEL double compute_maximum(double a, double b) { return a > b ? a : b; }
/// Lane i of the result is the lane of `x` whose number is lane i of `sources`, modulo their count.
ALATE_KERNEL double permute_lanes(double x, uint64_t /*sources*/) { return x; }
/// Bit i is the outcome of a comparison in lane i.
ALATE_KERNEL unsigned get_lane_mask(bool condition) { return condition; }

/// Distributes a[0], b[0], a[1], b[1]... over `a` and then `b`.
ALATE_KERNEL void interleave_lanes(double& /*a*/, double& /*b*/) {}

/// The top 12 bits as a signed integer.
ALATE_KERNEL double extract_exponent(uint64_t bits) {
  return static_cast<double>(static_cast<int64_t>(bits) >> 52);
}

template <typename Word>
struct WideProduct {
  Word high;
  Word low;
};

ALATE_KERNEL WideProduct<uint64_t> multiply_wide(uint64_t left, uint64_t right) {
  const __uint128_t product = __uint128_t{left} * right;
  return {static_cast<uint64_t>(product >> 64), static_cast<uint64_t>(product)};
}

#if defined(__AVX512F__)

using Vector [[gnu::vector_size(64)]] = double;
using WordVector [[gnu::vector_size(64)]] = uint64_t;
using ConditionVector = decltype(Vector{} < 0);

// The unmasked intrinsics cause false warnings about uninitialized values in GCC 12.
ALATE_KERNEL Vector compute_square_root(Vector x) { return _mm512_maskz_sqrt_pd(0xff, x); }
ALATE_KERNEL Vector multiply_add(Vector a, Vector b, Vector c) { return _mm512_fmadd_pd(a, b, c); }
ALATE_KERNEL Vector compute_minimum(Vector a, Vector b) { return _mm512_maskz_min_pd(0xff, a, b); }
ALATE_KERNEL Vector compute_maximum(Vector a, Vector b) { return _mm512_maskz_max_pd(0xff, a, b); }
ALATE_KERNEL Vector permute_lanes(Vector x, WordVector sources) {
  return _mm512_maskz_permutexvar_pd(0xff, __m512i(sources), x);
}
ALATE_KERNEL unsigned get_lane_mask(ConditionVector condition) {
  return _mm512_movepi64_mask(__m512i(condition));
}
ALATE_KERNEL WordVector multiply_low_halves(WordVector left, WordVector right) {
  return WordVector(_mm512_maskz_mul_epu32(0xff, __m512i(left), __m512i(right)));
}

ALATE_KERNEL void interleave_lanes(Vector& a, Vector& b) {
  const Vector low = __builtin_shufflevector(a, b, 0, 8, 1, 9, 2, 10, 3, 11);
  b = __builtin_shufflevector(a, b, 4, 12, 5, 13, 6, 14, 7, 15);
  a = low;
}

/// Sets lane i of `columns[j]` to `table[offsets[i] + j]`, for j < 2.
ALATE_KERNEL void load_two_columns(const double* table, const uint64_t* offsets, Vector* columns) {
  Vector pairs[2];
#pragma GCC unroll 2
  for (int lane = 0; lane < 2; ++lane) {
    Vector rows = _mm512_castpd128_pd512(_mm_loadu_pd(table + offsets[lane]));
    rows = _mm512_mask_broadcast_f64x2(rows, 0x0c, _mm_loadu_pd(table + offsets[lane + 2]));
    rows = _mm512_mask_broadcast_f64x2(rows, 0x30, _mm_loadu_pd(table + offsets[lane + 4]));
    pairs[lane] = _mm512_mask_broadcast_f64x2(rows, 0xc0, _mm_loadu_pd(table + offsets[lane + 6]));
  }
  columns[0] = __builtin_shufflevector(pairs[0], pairs[1], 0, 8, 2, 10, 4, 12, 6, 14);
  columns[1] = __builtin_shufflevector(pairs[0], pairs[1], 1, 9, 3, 11, 5, 13, 7, 15);
}

ALATE_KERNEL void load_four_columns(const double* table, const uint64_t* offsets, Vector* columns) {
  Vector rows[4];
#pragma GCC unroll 4
  for (int index = 0; index < 4; ++index) {
    const int lane = index + (index & 2);
    rows[index] =
        _mm512_mask_broadcast_f64x4(_mm512_castpd256_pd512(_mm256_loadu_pd(table + offsets[lane])),
                                    0xf0, _mm256_loadu_pd(table + offsets[lane + 2]));
  }
  const Vector even_low = __builtin_shufflevector(rows[0], rows[1], 0, 8, 2, 10, 4, 12, 6, 14);
  const Vector odd_low = __builtin_shufflevector(rows[0], rows[1], 1, 9, 3, 11, 5, 13, 7, 15);
  const Vector even_high = __builtin_shufflevector(rows[2], rows[3], 0, 8, 2, 10, 4, 12, 6, 14);
  const Vector odd_high = __builtin_shufflevector(rows[2], rows[3], 1, 9, 3, 11, 5, 13, 7, 15);
  columns[0] = __builtin_shufflevector(even_low, even_high, 0, 1, 4, 5, 8, 9, 12, 13);
  columns[1] = __builtin_shufflevector(odd_low, odd_high, 0, 1, 4, 5, 8, 9, 12, 13);
  columns[2] = __builtin_shufflevector(even_low, even_high, 2, 3, 6, 7, 10, 11, 14, 15);
  columns[3] = __builtin_shufflevector(odd_low, odd_high, 2, 3, 6, 7, 10, 11, 14, 15);
}

#elif defined(__AVX2__)

using Vector [[gnu::vector_size(32)]] = double;
using WordVector [[gnu::vector_size(32)]] = uint64_t;
using ConditionVector = decltype(Vector{} < 0);

ALATE_KERNEL Vector compute_square_root(Vector x) { return _mm256_sqrt_pd(x); }
ALATE_KERNEL Vector multiply_add(Vector a, Vector b, Vector c) { return _mm256_fmadd_pd(a, b, c); }
ALATE_KERNEL Vector compute_minimum(Vector a, Vector b) { return _mm256_min_pd(a, b); }
ALATE_KERNEL Vector compute_maximum(Vector a, Vector b) { return _mm256_max_pd(a, b); }
ALATE_KERNEL Vector permute_lanes(Vector x, WordVector sources) {
  const WordVector low_halves = sources % 4 * 2;
  return Vector(_mm256_permutevar8x32_ps(__m256(x), __m256i(low_halves | (low_halves + 1) << 32)));
}
ALATE_KERNEL unsigned get_lane_mask(ConditionVector condition) {
  return _mm256_movemask_pd(__m256d(condition));
}
ALATE_KERNEL WordVector multiply_low_halves(WordVector left, WordVector right) {
  return WordVector(_mm256_mul_epu32(__m256i(left), __m256i(right)));
}

ALATE_KERNEL void interleave_lanes(Vector& a, Vector& b) {
  const Vector low = __builtin_shufflevector(a, b, 0, 4, 1, 5);
  b = __builtin_shufflevector(a, b, 2, 6, 3, 7);
  a = low;
}

ALATE_KERNEL void load_two_columns(const double* table, const uint64_t* offsets, Vector* columns) {
  const Vector even = _mm256_loadu2_m128d(table + offsets[2], table + offsets[0]);
  const Vector odd = _mm256_loadu2_m128d(table + offsets[3], table + offsets[1]);
  columns[0] = _mm256_unpacklo_pd(even, odd);
  columns[1] = _mm256_unpackhi_pd(even, odd);
}

ALATE_KERNEL void load_four_columns(const double* table, const uint64_t* offsets, Vector* columns) {
  load_two_columns(table, offsets, columns);
  load_two_columns(table + 2, offsets, columns + 2);
}

#else

using Vector = double;
using WordVector = uint64_t;

#endif

template <typename Lanes>
constexpr size_t kLaneCountOf = sizeof(Lanes) / 8;
constexpr size_t kLaneCount = kLaneCountOf<Vector>;

#ifdef __AVX2__

ALATE_KERNEL WordVector to_bits(Vector x) { return WordVector(x); }
ALATE_KERNEL Vector from_bits(WordVector bits) { return Vector(bits); }
ALATE_KERNEL Vector get_magnitude(Vector x) { return from_bits(to_bits(x) & ~to_bits(-0.0)); }
ALATE_KERNEL Vector copy_sign(Vector x, Vector sign) {
  return from_bits(to_bits(get_magnitude(x)) | (to_bits(sign) & to_bits(-0.0)));
}

/// Either alternative may be a double.
ALATE_KERNEL Vector select_lanes(ConditionVector condition, auto if_true, auto if_false) {
  return condition ? if_true : if_false;
}
ALATE_KERNEL Vector add_exact_product(Vector a, auto b, auto c) {
  return multiply_add(a, b - Vector{}, c - Vector{});
}

ALATE_KERNEL Vector extract_exponent(WordVector bits) {
  constexpr double kBias = 0x1p52 + 2048;
  return from_bits((bits >> 52) ^ to_bits(kBias)) - kBias;
}

template <typename Words>
ALATE_KERNEL WideProduct<Words> multiply_wide(Words left, uint64_t right) {
  const WordVector right_low = WordVector{} + right;
  const WordVector right_high = right_low >> 32;
  const Words lowest = multiply_low_halves(left, right_low);
  const Words first = multiply_low_halves(left >> 32, right_low) + (lowest >> 32);
  const Words second = multiply_low_halves(left, right_high) + (first & UINT32_MAX);
  return {multiply_low_halves(left >> 32, right_high) + (first >> 32) + (second >> 32),
          second << 32 | (lowest & UINT32_MAX)};
}

/// The minimum of `limit` and each 32-bit half of `words`.
ALATE_KERNEL WordVector limit_halves(WordVector words, uint32_t limit) {
  using Halves [[gnu::vector_size(sizeof(WordVector))]] = uint32_t;
  const Halves limits = Halves{} + limit;
  const auto halves = Halves(words);
  return WordVector(halves < limits ? halves : limits);
}

#endif

/// The unsigned integers with as many lanes as `Real`.
template <typename Real>
using WordOf = decltype(to_bits(Real{}));

template <typename Real>
ALATE_KERNEL Real broadcast_lanes(double x) {
  return x - Real{};
}

/// Whether the comparison `condition` is true in every lane.
template <typename Condition>
ALATE_KERNEL bool are_all_true(Condition condition) {
  return get_lane_mask(condition) == (std::is_same_v<Condition, bool> ? 1 : (1U << kLaneCount) - 1);
}

/// Loads `count` elements, at most one per lane. The remaining lanes repeat the first element.
template <typename Lanes, typename Element>
ALATE_KERNEL Lanes load_lanes(const Element* source, size_t count = kLaneCountOf<Lanes>) {
  Lanes lanes;
  if (count >= kLaneCountOf<Lanes>) [[likely]] {
    __builtin_memcpy(&lanes, source, sizeof(lanes));
  } else {
    Element padded[kLaneCountOf<Lanes>];
    for (size_t lane = 0; lane < kLaneCountOf<Lanes>; ++lane)
      padded[lane] = source[lane < count ? lane : 0];
    __builtin_memcpy(&lanes, padded, sizeof(lanes));
  }
  return lanes;
}

/// Stores at most `count` lanes.
template <typename Lanes, typename Element>
ALATE_KERNEL void store_lanes(Element* destination, Lanes lanes,
                              size_t count = kLaneCountOf<Lanes>) {
  if (count >= kLaneCountOf<Lanes>) [[likely]] {
    __builtin_memcpy(destination, &lanes, sizeof(lanes));
  } else {
    const Lanes copy = lanes;  // Keeps `lanes` in a register on the other path.
    __builtin_memcpy(destination, &copy, count * sizeof(Element));
  }
}

}  // namespace alate::math
