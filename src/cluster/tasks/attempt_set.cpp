#include "cluster/tasks/attempt_set.h"

#include <algorithm>

namespace alate {

bool AttemptSet::has_serial(uint64_t serial) const {
  const Block block = make_block(serial);
  const auto entry = std::ranges::lower_bound(blocks_, block.index, {}, &Block::index);
  return entry != blocks_.end() && entry->index == block.index && (entry->mask & block.mask) != 0;
}

void AttemptSet::add_block(Block block) {
  auto entry = blocks_.end();
  if (!blocks_.empty() && blocks_.back().index >= block.index) {
    entry = blocks_.back().index == block.index
                ? entry - 1
                : std::ranges::lower_bound(blocks_, block.index, {}, &Block::index);
  }
  if (entry == blocks_.end() || entry->index != block.index)
    entry = blocks_.insert(entry, Block{block.index, 0});
  size_ += std::popcount(block.mask & ~entry->mask);
  entry->mask |= block.mask;
}

void AttemptSet::add_attempts(const AttemptSet& other) {
  for (const Block block : other.blocks_) add_block(block);
}

void AttemptSet::remove_attempts(const AttemptSet& other) {
  for (const Block block : other.blocks_) {
    const auto entry = std::ranges::lower_bound(blocks_, block.index, {}, &Block::index);
    if (entry == blocks_.end() || entry->index != block.index) continue;
    size_ -= std::popcount(entry->mask & block.mask);
    if ((entry->mask &= ~block.mask) == 0) blocks_.erase(entry);
  }
}

void AttemptSet::write(ByteWriter& writer) const {
  writer.write_fixed(caller_);
  writer.write_varint(number_);
  writer.write_varint(blocks_.size());
  for (uint64_t next_index = 0; const Block block : blocks_) {
    writer.write_varint(block.index - next_index);
    writer.write_fixed(block.mask);
    next_index = block.index + 1;
  }
}

AttemptSet AttemptSet::read(ByteReader& reader) {
  constexpr uint64_t kIndexLimit = UINT64_MAX / kBlockSize;
  const auto caller = reader.read_fixed<NodeId>();
  AttemptSet ids(caller, static_cast<uint32_t>(reader.read_varint()));
  uint64_t next_index = 0;
  for (size_t count = reader.read_count(); count > 0; --count) {
    const uint64_t gap = reader.read_varint();
    const auto mask = reader.read_fixed<uint64_t>();
    if (mask == 0 || gap >= kIndexLimit - next_index)
      throw DecodeError("a block of attempts is empty, or its index is out of range");
    ids.add_block({next_index + gap, mask});
    next_index += gap + 1;
  }
  if (ids.is_empty()) throw DecodeError("a set of attempts is empty");
  return ids;
}

void append_attempts(std::vector<AttemptSet>& sets, const AttemptSet& ids) {
  if (!sets.empty() && sets.back().get_caller() == ids.get_caller() &&
      sets.back().get_number() == ids.get_number()) {
    sets.back().add_attempts(ids);
  } else {
    sets.push_back(ids);
  }
}

}  // namespace alate
