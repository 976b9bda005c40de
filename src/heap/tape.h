#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "heap/chunk.h"

namespace alate {

/// The number of a differentiated float on its tape. Later floats have higher numbers.
using TapeNode = uint64_t;
/// The node of a float that depends on no input.
inline constexpr TapeNode kPlainNode = 0;

/// A float and its node.
struct TapeNumber {
  double value = 0;
  TapeNode node = kPlainNode;
};

/// The partial derivative of `target` with respect to `source`. It has no effect if `source` is
/// kPlainNode, so such an edge can also store a TapeNumber, in the same layout.
struct TapeEdge {
  double partial;
  uint32_t target;
  uint32_t source;
};

/// The chain rule's product. A zero factor wins over an infinite or NaN one, so that a value with
/// no influence on the result cannot make a derivative NaN.
inline double multiply_derivatives(double adjoint, double partial) {
  const double product = adjoint * partial;
  if (product == product) [[likely]]
    return product;
  return adjoint == 0 || partial == 0 ? 0 : product;
}

/// The derivatives of one result with respect to the nodes in [`first`, `end`), initially zero.
/// Every earlier node, and kPlainNode, maps to a word whose content is meaningless.
class Adjoints {
 public:
  Adjoints(TapeNode first, TapeNode end);

  double& operator[](TapeNode node) { return words_[std::max(node, offset_) - offset_]; }

 private:
  friend class Tape;

  TapeNode offset_;
  Chunk::Pointer memory_;
  double* words_;
};

/// An operation with many operands or results, such as a matrix product, that propagates its
/// adjoints itself instead of recording edges.
class TapeStep {
 public:
  virtual ~TapeStep() = default;
  virtual void propagate_adjoints(Adjoints& adjoints) const = 0;
  /// In bytes.
  virtual size_t get_memory_size() const = 0;
};

/// The record of one call of `gradient`: edges and steps, each after those of its sources. It only
/// grows, and an edge never moves. An edge that no result depends on is harmless, so an operation
/// that is repeated or rolled back needs no undo. Not thread-safe.
class Tape {
 public:
  /// The state that native code reads and writes directly.
  struct Registers {
    TapeEdge* top = nullptr;
    TapeEdge* limit = nullptr;
    TapeNode next_node = kPlainNode + 1;
  };

  Tape() = default;
  Tape(const Tape&) = delete;
  Tape& operator=(const Tape&) = delete;
  ~Tape();

  /// Returns the first of `count` new nodes.
  TapeNode add_nodes(size_t count = 1) {
    return std::exchange(registers.next_node, registers.next_node + count);
  }
  void add_edge(TapeNode target, TapeNode source, double partial) {
    if (source != kPlainNode) append_edge(target, source, partial);
  }
  /// Returns the node of a function of one or two numbers, which is kPlainNode if theirs are.
  TapeNode add_operation(TapeNode left, double left_partial, TapeNode right = kPlainNode,
                         double right_partial = 0) {
    if ((left | right) == kPlainNode) return kPlainNode;
    const TapeNode node = add_nodes();
    add_edge(node, left, left_partial);
    add_edge(node, right, right_partial);
    return node;
  }
  /// Returns a copy that lasts as long as the tape.
  const TapeNumber* store_number(TapeNumber number) {
    return reinterpret_cast<const TapeNumber*>(append_edge(number.node, kPlainNode, number.value));
  }
  void add_step(std::unique_ptr<TapeStep> step);
  /// Returns `size` bytes for a step, aligned to a cache line, that last as long as the tape.
  void* allocate_storage(size_t size);
  /// Makes room for `count` consecutive edges, which must be at most kMaxReservedCount.
  void reserve_edges(size_t count) {
    if (static_cast<size_t>(registers.limit - registers.top) < count) [[unlikely]]
      add_block();
  }
  static constexpr size_t kMaxReservedCount = 128;

  /// The number of edges so far. A step counts as one.
  size_t get_length() const;
  /// The length of the tape before the call of store_number that returned `number`.
  size_t find_position(const TapeNumber* number) const;
  /// Returns zeros for the nodes from `first` on. Throws a limit error if there are too many nodes.
  Adjoints make_adjoints(TapeNode first) const;
  /// Applies the edges and steps at the positions [`begin`, `end`), from the last to the first.
  void propagate_adjoints(size_t begin, size_t end, Adjoints& adjoints) const;
  /// Likewise for at most `max_length` positions before `end`, of which only the first may be a
  /// step. Returns that position.
  size_t propagate_slice(size_t max_length, size_t end, Adjoints& adjoints) const;

  /// Makes the tape keep `*counter` at its size in bytes, which is positive.
  void set_size_counter(size_t* counter) {
    size_counter_ = counter;
    add_size(0);
  }
  void add_size(size_t size) { *size_counter_ = size_ += size; }

  Registers registers;
  /// Heap::get_young_epoch when the tape was created.
  int64_t initial_young_epoch = 0;
  /// The differentiated vectors outside the nursery, while that epoch lasts.
  std::vector<Value> old_vectors;

 private:
  struct Block {
    Chunk::Pointer memory;
    size_t position;  ///< Of its first edge.

    TapeEdge* get_edges() const { return reinterpret_cast<TapeEdge*>(memory->get_begin()); }
  };

  TapeEdge* append_edge(TapeNode target, TapeNode source, double partial) {
    reserve_edges(1);
    *registers.top = {partial, static_cast<uint32_t>(target), static_cast<uint32_t>(source)};
    return registers.top++;
  }
  void add_block();
  void propagate_edges(size_t begin, size_t end, Adjoints& adjoints) const;

  std::vector<Block> blocks_;
  std::vector<Chunk::Pointer> storage_;
  void* free_storage_ = nullptr;
  size_t free_storage_size_ = 0;
  std::vector<std::pair<size_t, std::unique_ptr<TapeStep>>> steps_;  ///< With their positions.
  size_t size_ = sizeof(Tape);
  size_t* size_counter_ = nullptr;
};

}  // namespace alate
