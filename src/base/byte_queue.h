#pragma once

#include <algorithm>
#include <cstring>
#include <memory>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "base/system_allocator.h"

namespace alate {

/// A first-in, first-out byte buffer whose content is always contiguous.
class ByteQueue {
 public:
  ByteView get_content() const { return {storage_.get() + begin_, get_size()}; }
  size_t get_size() const { return end_ - begin_; }
  bool is_empty() const { return begin_ == end_; }

  /// Returns space for `size` more bytes, which commit() appends. Invalidates get_content().
  char* reserve(size_t size) {
    if (capacity_ - end_ < size) make_space(size);
    return storage_.get() + end_;
  }
  void commit(size_t size) { end_ += size; }

  void append(ByteView bytes) { commit(bytes.copy(reserve(bytes.size()), bytes.size())); }

  /// Appends the bytes of `header`, and then `body`.
  template <typename Header>
  void append_record(const Header& header, ByteView body) {
    UncheckedWriter writer(reserve(sizeof(header) + body.size()));
    if (is_empty()) prefetch_for_writing(writer.get_cursor(), kStreamPrefetchDistance);
    prefetch_for_writing(writer.get_cursor() + kStreamPrefetchDistance,
                         sizeof(header) + body.size());
    writer.write_fixed(header);
    writer.write_raw(body);
    commit(sizeof(header) + body.size());
  }

  void consume(size_t size) {
    begin_ += size;
    if (!is_empty()) return;
    begin_ = end_ = 0;
    if (capacity_ > kMaxIdleCapacity) release_storage();
  }
  void clear() { consume(get_size()); }

  /// Frees large storage if the queue is empty.
  void release_unused_storage() {
    if (is_empty() && capacity_ >= kMinReleasedCapacity) release_storage();
  }

 private:
  static constexpr size_t kMinReleasedCapacity = size_t{256} << 10;
  static constexpr size_t kMaxIdleCapacity = size_t{2} << 20;

  void release_storage() {
    discard_buffer_pages({storage_.get(), capacity_});
    *this = {};
  }

  void make_space(size_t size) {
    const ByteView content = get_content();
    // Compacting only after half is consumed keeps the cost per byte constant.
    if (begin_ >= content.size() && capacity_ >= content.size() + size) {
      content.copy(storage_.get(), content.size());
    } else {
      const size_t capacity = std::max(capacity_, 2 * content.size() + size);
      auto storage = std::make_unique_for_overwrite<char[]>(capacity);
      content.copy(storage.get(), content.size());
      discard_buffer_pages({storage_.get(), capacity_});
      capacity_ = capacity;
      storage_ = std::move(storage);
    }
    begin_ = 0;
    end_ = content.size();
  }

  std::unique_ptr<char[]> storage_;
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace alate
