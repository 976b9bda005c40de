#pragma once

#include <array>
#include <boost/unordered/unordered_flat_set.hpp>
#include <optional>
#include <vector>

#include "base/bytes.h"

namespace alate {

/// The keys and states of a shard as blocks (state_blocks.h), in parts that depend only on the key.
using StateSnapshot = std::array<Bytes, 16>;

/// The states of one shard by key, both as opaque bytes in one buffer, so that no collector scans
/// them. Each has the number of the commit that last changed it. Not thread-safe.
class StateTable {
 public:
  StateTable() = default;
  StateTable(const StateTable&) = delete;
  StateTable& operator=(const StateTable&) = delete;

  size_t get_key_count() const { return offsets_.size(); }
  size_t get_memory_size() const {
    return entries_.capacity() + offsets_.bucket_count() * (sizeof(size_t) + 1);
  }

  /// The result is valid until the table changes.
  std::optional<ByteView> find_state(ByteView key) const;
  /// `commit_number` must be positive, and must increase after each take_changes(). The arguments
  /// may not point into the table.
  void store_state(ByteView key, ByteView state, uint64_t commit_number);

  /// Returns the blocks of the entries that have been stored since the last call.
  Bytes take_changes();
  /// Stores the entries of `blocks`, which are then no changes. Throws DecodeError.
  void load_blocks(ByteView blocks, uint64_t commit_number);
  /// Appends the blocks of the entries that commits from `first_commit_number` on have changed.
  void append_blocks(uint64_t first_commit_number, Bytes& output) const;
  StateSnapshot take_snapshot() const;

 private:
  /// The key and the state follow it, and then padding to a multiple of its alignment.
  struct Header {
    uint64_t commit_number;  ///< Zero if the entry has moved.
    uint32_t key_size;
    uint32_t state_size;

    size_t get_entry_size() const {
      return (sizeof(Header) + key_size + state_size + alignof(Header) - 1) & -alignof(Header);
    }
  };
  /// Hashes and compares keys, which the index represents by the offsets of their entries.
  struct KeyAccess {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)

    static ByteView get_key(ByteView key) { return key; }
    ByteView get_key(size_t offset) const { return table->get_key(offset); }
    size_t operator()(const auto& key) const { return std::hash<ByteView>()(get_key(key)); }
    bool operator()(const auto& left, const auto& right) const {
      return are_bytes_equal(get_key(left), get_key(right));
    }

    const StateTable* table;
  };

  Header get_header(size_t offset) const;
  ByteView get_key(size_t offset) const {
    return {&entries_[offset + sizeof(Header)], get_header(offset).key_size};
  }
  ByteView get_state(size_t offset) const;
  void visit_entries(uint64_t first_commit_number, const auto& visit) const;
  void remove_moved_entries();

  Bytes entries_;
  boost::unordered_flat_set<size_t, KeyAccess, KeyAccess> offsets_{0, KeyAccess{this},
                                                                   KeyAccess{this}};
  std::vector<size_t> changed_offsets_;
  size_t moved_size_ = 0;
};

}  // namespace alate
