#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "data/bignum.h"

namespace alate {

/// An array of sums without rounding, so that no result depends on the order or grouping of terms.
///
/// 1. A sum is the total of its element in each layer, plus its remainder, if it has one.
/// 2. An addition to one layer passes its rounding error to the next. Two layers suffice unless the
///    magnitudes of one sum's terms differ by a factor of about 2^45.
/// 3. The terms in layers are below 2^900, so no addition overflows.
/// 4. A sum starts as -0.0, and layer 0 holds -0.0 exactly while every term was -0.0 or exact 0.
class ExactSums {
 public:
  /// Consecutive sums in each of two arrays.
  struct Run {
    size_t target_index;
    size_t source_index;
    size_t length;
  };

  size_t get_size() const { return layers_[0].size(); }
  void append_empty_sums(size_t count);
  /// Each term starts a new sum.
  void append_floats(std::span<const double> terms);
  void append_number(Value term);

  void add_sums(const ExactSums& source, Run run);
  /// Adds `terms` to the sums from `index` on. Returns false, with no effect, if a term is too
  /// large for a layer, or is not finite.
  bool try_add_floats(size_t index, std::span<const double> terms);

  /// Returns the nearest double.
  double round_sum(size_t index) const;
  /// All terms must have been exact.
  Value get_exact_sum(Heap& heap, size_t index) const;

  /// An upper bound on the output of write(), apart from its counts and remainders.
  size_t estimate_encoded_size() const {
    return layers_.size() * (get_size() * sizeof(double) + get_size() / 8 + 1);
  }
  void write(ByteWriter& writer) const;
  /// Throws DecodeError.
  static ExactSums read(ByteReader& reader);

 private:
  /// The terms that no layer can hold.
  struct Remainder {
    ScratchRational finite_sum;
    double nonfinite_sum = 0;  ///< Zero, an infinity or NaN.
  };

  void add_to_layer(size_t layer_index, size_t target_index, std::span<const double> terms);
  void compute_finite_sum(size_t index, mpq_ptr result) const;

  std::vector<std::vector<double>> layers_{1};
  mutable std::map<size_t, Remainder> remainders_;  // ScratchRational has no const view.
};

}  // namespace alate
