#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <mutex>

#include "helper/sql/table_format.h"

// Writes the format of table_format.h.

namespace alate {

/// Encodes one chunk, column by column.
class ChunkEncoder {
 public:
  /// The indexes of a column's dictionary entries, by any key whose equality implies theirs.
  template <typename Key, typename Hash = boost::hash<Key>>
  using EntryIndexes = boost::unordered_flat_map<Key, uint32_t, Hash>;

  ChunkEncoder(size_t row_count, size_t first_row);

  /// Appends `count` rows to the current column. `get_word(index)` is called unless
  /// `is_null(index)`.
  void append_rows(size_t count, auto&& is_null, auto&& get_word) {
    const size_t start = std::exchange(word_count_, word_count_ + count);
    uint64_t* const words = words_.get() + start;
    for (size_t index = 0; index < count; ++index) {
      if (is_null(index)) {
        mark_null(start + index);
      } else {
        words[index] = get_word(index);
      }
    }
  }

  /// Returns the index of an entry for `key`. For a new one, it calls `append_entry(Bytes&)`.
  /// While nearly all keys have been distinct, it does not look for an existing one.
  template <typename Key, typename Hash>
  uint64_t obtain_entry(EntryIndexes<Key, Hash>& indexes, const Key& key, auto&& append_entry) {
    constexpr size_t kMinSampleSize = 16384;
    const size_t entry_count = entry_ends_.size();
    if (entry_count < kMinSampleSize || 16 * reuse_count_ > entry_count) {
      if (const auto [entry, is_new] = indexes.try_emplace(key, entry_count); !is_new) {
        ++reuse_count_;
        return entry->second;
      }
    }
    append_entry(entry_bytes_);
    entry_ends_.push_back(entry_bytes_.size());
    return entry_count;
  }

  /// The current column must have all of its rows.
  void finish_column(ColumnType type);
  ByteView get_content() const { return content_; }

 private:
  void mark_null(size_t row) {
    if (validity_.empty()) validity_.assign(get_validity_size(row_count_), ~0);
    validity_[row / 8] = static_cast<char>(validity_[row / 8] & ~(1 << row % 8));
    words_[row] = 0;
  }

  const size_t row_count_;
  Bytes content_;
  // The current column.
  std::unique_ptr<uint64_t[]> words_;
  size_t word_count_ = 0;
  Bytes validity_;
  std::vector<uint64_t> entry_ends_;
  Bytes entry_bytes_;
  size_t reuse_count_ = 0;  ///< The rows that got an existing entry.
};

/// Appends one table to a channel.
class TableWriter {
 public:
  TableWriter(HelperChannel& channel, std::span<const ColumnHeader> headers);

  /// Thread-safe. Returns the size of the channel's content.
  size_t append_chunk(const ChunkEncoder& chunk);
  void finish_table() { channel_.write_varint(0); }

 private:
  HelperChannel& channel_;
  std::mutex mutex_;
};

}  // namespace alate
