#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>

#include "data/exact_sums.h"

namespace alate {

/// The sum of any number of values of one shape. It needs no heap: a key of a hash table is a
/// string of bytes, and two keys are the same if those are.
///
/// The encoding is the ExactSums of all numbers, then the shape. Both are in preorder.
class SumTree {
 public:
  /// Each of the first three can absorb the ones before it.
  enum class Kind : uint8_t { kZero, kExact, kInexact, kF64Vector, kList, kVector, kTable };
  static constexpr size_t kMaxDepth = 100;

  struct Table;
  struct Node {
    Kind kind = Kind::kZero;
    size_t sum_index = 0;  ///< Of the first of `sum_count` numbers.
    size_t sum_count = 0;
    std::vector<Node> children;
    std::unique_ptr<Table> table;
  };
  /// Where a key first occurred: the task's index and the position in its table.
  using Occurrence = std::pair<uint64_t, uint64_t>;
  struct Key {
    Bytes bytes;
    Occurrence occurrence = {UINT64_MAX, 0};

    void write(ByteWriter& writer) const;
  };
  struct Table {
    Key equivalence;        ///< Describes the table of the first task.
    std::vector<Key> keys;  ///< One per child.
    boost::unordered_flat_map<Bytes, size_t> child_indexes;
  };
  using KeyTranslator = std::function<Bytes(ByteView)>;

  /// Throws DecodeError, or SchemeError if the shapes differ. The tree is then unusable.
  void add_encoded_sum(ByteView encoding, const KeyTranslator& translate_key);
  /// Adds the float, small exact integer or f64vector `terms` without an encoding, if the tree
  /// already has its `kind` and length. Otherwise returns false, with no effect.
  bool try_add_floats(Kind kind, std::span<const double> terms) {
    const bool has_kind =
        root_.kind == kind || (root_.kind == Kind::kInexact && kind == Kind::kExact);
    return has_kind && root_.sum_count == terms.size() &&
           sums_.try_add_floats(root_.sum_index, terms);
  }
  Bytes encode() const { return encode_subtree(root_); }
  Bytes encode_subtree(const Node& node) const;

  const Node& get_root() const { return root_; }
  const ExactSums& get_sums() const { return sums_; }

 private:
  class Merger;

  Node root_;
  ExactSums sums_;
};

}  // namespace alate
