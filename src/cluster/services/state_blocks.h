#pragma once

#include <algorithm>

#include "base/bytes.h"

// The stored form of keys and states: a sequence of *blocks*, each of which is its size and up to
// 64 entries. An entry is the key, the size of the prefix that its state shares with the previous
// one in the block, and the rest of the state. That prefix has the record type of a state, which is
// usually most of its bytes.

namespace alate {

/// Appends blocks to `output`, which must outlive it. End with finish_block().
class StateBlockWriter {
 public:
  explicit StateBlockWriter(Bytes& output) : output_(output) {}

  /// `state` must stay valid until the next call.
  void add_entry(ByteView key, ByteView state) {
    const size_t prefix_size = std::ranges::mismatch(state, previous_state_).in1 - state.begin();
    ByteWriter writer(block_);
    writer.write_bytes(key);
    writer.write_varint(prefix_size);
    writer.write_bytes(state.substr(prefix_size));
    previous_state_ = state;
    if (++entry_count_ == kMaxEntryCount || state.size() > kMaxSharedStateSize) finish_block();
  }

  void finish_block() {
    if (entry_count_ > 0) ByteWriter(output_).write_bytes(block_);
    block_.clear();
    previous_state_ = {};
    entry_count_ = 0;
  }

 private:
  static constexpr size_t kMaxEntryCount = 64;
  /// Bounds what a reader decodes at a time.
  static constexpr size_t kMaxSharedStateSize = 64 << 10;

  Bytes& output_;
  Bytes block_;
  ByteView previous_state_;
  size_t entry_count_ = 0;
};

/// Reads one block, and calls `visit(key, state)` for each entry. `state` is valid during that
/// call. Throws DecodeError.
void read_state_block(ByteReader& blocks, const auto& visit) {
  Bytes state;
  for (ByteReader reader(blocks.read_bytes()); !reader.is_at_end();) {
    const ByteView key = reader.read_bytes();
    const uint64_t prefix_size = reader.read_varint();
    if (prefix_size > state.size()) throw_decode_error("a state's prefix exceeds its predecessor");
    state.resize(prefix_size);
    state += reader.read_bytes();
    visit(key, ByteView(state));
  }
}

}  // namespace alate
