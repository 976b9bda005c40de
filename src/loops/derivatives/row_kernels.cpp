#include "loops/derivatives/row_kernels.h"

#include <immintrin.h>

#include <bit>

#include "heap/tape.h"
#include "loops/settings.h"

namespace alate::loops {
namespace {

void add_products(double* sums, double* adjoints, const uint64_t* partials, size_t partial_stride,
                  bool clears, size_t length) {
  for (size_t lane = 0; lane < length; ++lane) {
    sums[lane] += multiply_derivatives(adjoints[lane],
                                       std::bit_cast<double>(partials[lane * partial_stride]));
    if (clears) adjoints[lane] = 0;
  }
}

uint64_t find_nonzero_words(const uint64_t* words, size_t length) {
  uint64_t mask = 0;
  for (size_t lane = 0; lane < length; ++lane)
    mask |= uint64_t{std::bit_cast<double>(words[lane]) != 0} << lane;
  return mask;
}

[[gnu::target("avx2")]] void add_products_avx2(double* sums, double* adjoints,
                                               const uint64_t* partials, size_t partial_stride,
                                               bool clears, size_t length) {
  const auto* const factors = reinterpret_cast<const double*>(partials);
  __m256d factor = _mm256_broadcast_sd(factors);
  for (size_t lane = 0; lane < length; lane += 4) {
    if (partial_stride != 0) factor = _mm256_loadu_pd(factors + lane);
    const __m256d adjoint = _mm256_loadu_pd(adjoints + lane);
    const __m256d has_zero = _mm256_or_pd(_mm256_cmp_pd(adjoint, _mm256_setzero_pd(), _CMP_EQ_OQ),
                                          _mm256_cmp_pd(factor, _mm256_setzero_pd(), _CMP_EQ_OQ));
    const __m256d term = _mm256_andnot_pd(has_zero, adjoint * factor);
    _mm256_storeu_pd(sums + lane, _mm256_loadu_pd(sums + lane) + term);
    if (clears) _mm256_storeu_pd(adjoints + lane, _mm256_setzero_pd());
  }
}

[[gnu::target("avx2")]] uint64_t find_nonzero_words_avx2(const uint64_t* words, size_t length) {
  uint64_t mask = 0;
  for (size_t lane = 0; lane < length; lane += 4) {
    const __m256d numbers = _mm256_loadu_pd(reinterpret_cast<const double*>(words + lane));
    const int bits = _mm256_movemask_pd(_mm256_cmp_pd(numbers, _mm256_setzero_pd(), _CMP_NEQ_UQ));
    mask |= static_cast<uint64_t>(bits) << lane;
  }
  return mask;
}

[[gnu::target("avx512f")]] void add_products_avx512(double* sums, double* adjoints,
                                                    const uint64_t* partials, size_t partial_stride,
                                                    bool clears, size_t length) {
  __m512d factor = _mm512_set1_pd(std::bit_cast<double>(*partials));
  for (size_t lane = 0; lane < length; lane += kRowGranule) {
    if (partial_stride != 0) factor = _mm512_loadu_pd(partials + lane);
    const __m512d adjoint = _mm512_loadu_pd(adjoints + lane);
    const __mmask8 has_term =
        _mm512_mask_cmp_pd_mask(_mm512_cmp_pd_mask(factor, _mm512_setzero_pd(), _CMP_NEQ_UQ),
                                adjoint, _mm512_setzero_pd(), _CMP_NEQ_UQ);
    const __m512d sum = _mm512_loadu_pd(sums + lane);
    _mm512_storeu_pd(sums + lane, _mm512_mask_add_pd(sum, has_term, sum, adjoint * factor));
    if (clears) _mm512_storeu_pd(adjoints + lane, _mm512_setzero_pd());
  }
}

}  // namespace

const RowKernels& get_row_kernels() {
  static constexpr RowKernels kBaseline = {add_products, find_nonzero_words};
  static constexpr RowKernels kAvx2 = {add_products_avx2, find_nonzero_words_avx2};
  static constexpr RowKernels kAvx512 = {add_products_avx512, find_nonzero_words_avx2};
  const math::InstructionSet instruction_set = get_settings().instruction_set;
  if (instruction_set == math::InstructionSet::kBaseline) return kBaseline;
  return instruction_set == math::InstructionSet::kAvx2 ? kAvx2 : kAvx512;
}

}  // namespace alate::loops
