#include "data/exact_sums.h"

#include <algorithm>
#include <array>

namespace alate {
namespace {

constexpr double kMaxLayerTerm = 0x1p900;
constexpr int64_t kMaxExactDouble = int64_t{1} << 53;
constexpr size_t kBlockLength = 256;
constexpr int kTextBase = 62;

/// Knuth's TwoSum: adds each term to its sum, and replaces it with the rounding error. Returns
/// whether any error is nonzero.
[[gnu::optimize("vect-cost-model=dynamic")]] bool add_with_errors(double* __restrict sums,
                                                                  double* __restrict terms,
                                                                  size_t count) {
  uint64_t error_bits = 0;
  for (size_t index = 0; index < count; ++index) {
    const double sum = sums[index] + terms[index];
    const double added = sum - sums[index];
    terms[index] = (sums[index] - (sum - added)) + (terms[index] - added);
    sums[index] = sum;
    error_bits |= __builtin_bit_cast(uint64_t, terms[index]);
  }
  return error_bits << 1 != 0;
}

/// False for NaN. The subtraction of bit patterns vectorizes, unlike a comparison with an early
/// exit.
[[gnu::optimize("vect-cost-model=dynamic")]] bool are_all_below(const double* numbers, size_t count,
                                                                double limit) {
  int64_t sign = -1;
  for (size_t index = 0; index < count; ++index)
    sign &= (__builtin_bit_cast(int64_t, numbers[index]) & INT64_MAX) -
            __builtin_bit_cast(int64_t, limit);
  return sign < 0;
}

/// Writes a bitmap of the nonzero elements of each group of eight, followed by those elements.
void write_sparse_layer(ByteWriter& writer, std::span<const double> layer) {
  for (size_t start = 0; start < layer.size(); start += 8) {
    std::array<double, 8> elements{};
    size_t count = 0;
    uint8_t bitmap = 0;
    for (size_t bit = 0; bit < 8 && start + bit < layer.size(); ++bit) {
      const bool is_nonzero = layer[start + bit] != 0;
      elements[count] = layer[start + bit];
      bitmap |= is_nonzero << bit;
      count += is_nonzero;
    }
    writer.write_byte(bitmap);
    writer.write_raw(view_as_bytes(elements.data(), count));
  }
}

void read_sparse_layer(ByteReader& reader, std::span<double> layer) {
  uint8_t bitmap = 0;
  for (size_t index = 0; index < layer.size(); ++index, bitmap >>= 1) {
    if (index % 8 == 0) bitmap = reader.read_byte();
    if ((bitmap & 1) != 0) layer[index] = reader.read_fixed<double>();
  }
}

}  // namespace

void ExactSums::append_empty_sums(size_t count) {
  for (std::vector<double>& layer : layers_) layer.insert(layer.end(), count, -0.0);
}

void ExactSums::append_floats(std::span<const double> terms) {
  size_t index = get_size();
  append_empty_sums(terms.size());
  std::ranges::copy(terms, layers_[0].data() + index);
  if (are_all_below(terms.data(), terms.size(), kMaxLayerTerm)) return;
  for (const double term : terms) {
    const bool fits_layer = std::abs(term) < kMaxLayerTerm;
    if (!fits_layer && std::isfinite(term)) mpq_set_d(remainders_[index].finite_sum, term);
    if (!fits_layer && !std::isfinite(term)) remainders_[index].nonfinite_sum = term;
    layers_[0][index++] = fits_layer ? term : 0;
  }
}

void ExactSums::append_number(Value term) {
  const bool is_double =
      is_float(term) || (term.is_fixnum() && std::abs(term.get_fixnum()) <= kMaxExactDouble);
  if (!is_double) mpq_set(remainders_[get_size()].finite_sum, RationalView(term));
  if (term == Value::from_fixnum(0)) return append_empty_sums(1);
  append_floats(std::array{is_double ? convert_to_double(term) : 0});
}

void ExactSums::add_to_layer(size_t layer_index, size_t target_index,
                             std::span<const double> terms) {
  std::array<double, kBlockLength> errors;
  std::ranges::copy(terms, errors.begin());
  do {
    if (layer_index == layers_.size()) layers_.emplace_back(get_size());
  } while (add_with_errors(&layers_[layer_index++][target_index], errors.data(), terms.size()));
}

void ExactSums::add_sums(const ExactSums& source, Run run) {
  for (size_t offset = 0; offset < run.length; offset += kBlockLength) {
    const size_t length = std::min(kBlockLength, run.length - offset);
    for (size_t layer_index = 0; layer_index < source.layers_.size(); ++layer_index) {
      add_to_layer(layer_index, run.target_index + offset,
                   {&source.layers_[layer_index][run.source_index + offset], length});
    }
  }
  for (auto entry = source.remainders_.lower_bound(run.source_index);
       entry != source.remainders_.end() && entry->first < run.source_index + run.length; ++entry) {
    Remainder& remainder = remainders_[entry->first - run.source_index + run.target_index];
    check_gcd_size(mpq_denref(mpq_ptr{remainder.finite_sum}),
                   mpq_denref(mpq_ptr{entry->second.finite_sum}));
    mpq_add(remainder.finite_sum, remainder.finite_sum, entry->second.finite_sum);
    remainder.nonfinite_sum += entry->second.nonfinite_sum;
  }
}

bool ExactSums::try_add_floats(size_t index, std::span<const double> terms) {
  if (!are_all_below(terms.data(), terms.size(), kMaxLayerTerm)) return false;
  for (size_t offset = 0; offset < terms.size(); offset += kBlockLength) {
    add_to_layer(0, index + offset,
                 terms.subspan(offset, std::min(kBlockLength, terms.size() - offset)));
  }
  return true;
}

void ExactSums::compute_finite_sum(size_t index, mpq_ptr result) const {
  if (remainders_.contains(index)) mpq_set(result, remainders_[index].finite_sum);
  ScratchRational term;
  for (const std::vector<double>& layer : layers_) {
    mpq_set_d(term, layer[index]);
    mpq_add(result, result, term);
  }
}

double ExactSums::round_sum(size_t index) const {
  const auto remainder = remainders_.find(index);
  if (remainder == remainders_.end()) {
    double sum = layers_[0][index];
    size_t addition_count = 0;
    for (const std::vector<double>& layer : std::span(layers_).subspan(1)) {
      if (layer[index] == 0) continue;
      sum += layer[index];
      ++addition_count;
    }
    if (addition_count <= 1) return sum;
  } else if (const double sum = remainder->second.nonfinite_sum; sum != 0) {
    return std::isnan(sum) ? std::numeric_limits<double>::quiet_NaN() : sum;
  }
  ScratchRational sum;
  compute_finite_sum(index, sum);
  return round_rational_to_double(sum);
}

Value ExactSums::get_exact_sum(Heap& heap, size_t index) const {
  if (const double sum = round_sum(index);
      !remainders_.contains(index) && std::abs(sum) < kMaxExactDouble)
    return Value::from_fixnum(static_cast<int64_t>(sum));
  ScratchRational sum;
  compute_finite_sum(index, sum);
  return import_rational(heap, sum);
}

void ExactSums::write(ByteWriter& writer) const {
  writer.write_varint(get_size());
  writer.write_raw(view_as_bytes(layers_[0].data(), get_size()));
  writer.write_varint(layers_.size() - 1);
  for (const auto& layer : std::span(layers_).subspan(1)) write_sparse_layer(writer, layer);
  writer.write_varint(remainders_.size());
  for (auto& [index, remainder] : remainders_) {
    const mpq_srcptr sum = remainder.finite_sum;
    std::string text(
        mpz_sizeinbase(mpq_numref(sum), kTextBase) + mpz_sizeinbase(mpq_denref(sum), kTextBase) + 3,
        '\0');
    writer.write_varint(index);
    writer.write_bytes(mpq_get_str(text.data(), kTextBase, sum));
    writer.write_fixed(remainder.nonfinite_sum);
  }
}

ExactSums ExactSums::read(ByteReader& reader) {
  ExactSums sums;
  const ByteView first_layer = reader.read_raw(reader.read_count() * sizeof(double));
  sums.layers_[0].resize(first_layer.size() / sizeof(double));
  first_layer.copy(reinterpret_cast<char*>(sums.layers_[0].data()), first_layer.size());
  for (size_t count = reader.read_count(); count != 0; --count)
    read_sparse_layer(reader, sums.layers_.emplace_back(sums.get_size()));
  for (const std::vector<double>& layer : sums.layers_) {
    if (!are_all_below(layer.data(), layer.size(), 0x1p64 * kMaxLayerTerm))
      throw_decode_error("a partial sum exceeds the range of its layers");
  }
  for (size_t count = reader.read_count(); count != 0; --count) {
    Remainder& remainder = sums.remainders_[reader.read_varint()];
    const mpq_ptr sum = remainder.finite_sum;
    if (mpq_set_str(sum, Bytes(reader.read_bytes()).c_str(), kTextBase) != 0 ||
        mpz_sgn(mpq_denref(sum)) <= 0) {
      throw_decode_error("a partial sum has a malformed ratio");
    }
    remainder.nonfinite_sum = reader.read_fixed<double>();
  }
  return sums;
}

}  // namespace alate
