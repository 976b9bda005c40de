#pragma once

#include <bit>
#include <boost/container/small_vector.hpp>
#include <span>

#include "cluster/tasks/task_frames.h"

namespace alate {

/// Attempts of one caller that have the same number, as a sparse bitmap of their tasks' serials.
/// An operation on a set costs one step per block, whether its serials are consecutive or not.
class AttemptSet {
 public:
  static constexpr uint64_t kBlockSize = 64;
  /// Bit i of `mask`, which is not zero, stands for the serial `index * kBlockSize + i`.
  struct Block {
    uint64_t index = 0;
    uint64_t mask = 0;
  };

  AttemptSet() = default;
  AttemptSet(NodeId caller, uint32_t number) : caller_(caller), number_(number) {}
  explicit AttemptSet(const AttemptId& id) : AttemptSet(id.task.node, id.number) {
    add_serial(id.task.serial);
  }

  static Block make_block(uint64_t serial) {
    return {serial / kBlockSize, uint64_t{1} << (serial % kBlockSize)};
  }

  NodeId get_caller() const { return caller_; }
  uint32_t get_number() const { return number_; }
  size_t get_size() const { return size_; }
  bool is_empty() const { return size_ == 0; }
  /// In ascending order.
  std::span<const Block> get_blocks() const { return {blocks_.data(), blocks_.size()}; }
  /// The set must not be empty.
  AttemptId get_first_id() const { return get_id(blocks_.front()); }
  bool has_serial(uint64_t serial) const;
  /// Calls `visit` with each AttemptId, in ascending order.
  template <typename Visit>
  void visit_ids(const Visit& visit) const {
    for (Block block : blocks_) {
      for (; block.mask != 0; block.mask &= block.mask - 1) visit(get_id(block));
    }
  }

  void add_serial(uint64_t serial) {
    const Block block = make_block(serial);
    if (blocks_.empty() || blocks_.back().index != block.index) return add_block(block);
    size_ += size_t{(blocks_.back().mask & block.mask) == 0};
    blocks_.back().mask |= block.mask;
  }
  void add_block(Block block);
  /// These ignore the caller and the number of `other`.
  void add_attempts(const AttemptSet& other);
  void remove_attempts(const AttemptSet& other);

  void write(ByteWriter& writer) const;
  /// Throws DecodeError, also for an empty set.
  static AttemptSet read(ByteReader& reader);

 private:
  AttemptId get_id(Block block) const {
    return {{caller_, block.index * kBlockSize + std::countr_zero(block.mask)}, number_};
  }

  NodeId caller_ = kNoNode;
  uint32_t number_ = 0;
  size_t size_ = 0;
  boost::container::small_vector<Block, 2> blocks_;
};

/// Adds `ids` to the last of `sets` if that has the same caller and number, and otherwise appends
/// it.
void append_attempts(std::vector<AttemptSet>& sets, const AttemptSet& ids);

}  // namespace alate
