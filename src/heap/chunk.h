#pragma once

#include <memory>
#include <new>

#include "base/block_allocator.h"
#include "value/value.h"

namespace alate {

/// A block of consecutive pairs and objects outside the nursery.
class alignas(16) Chunk {
 public:
  /// A chunk of at least this size is mapped with huge pages, and is returned to the OS when freed.
  static constexpr size_t kMappedSize = size_t{2} << 20;

  struct Deleter {
    void operator()(Chunk* chunk) const {
      const size_t size = chunk->get_size();
      size < kMappedSize ? BlockAllocator::free_block(chunk, size) : free_pages(chunk, size);
    }
  };
  using Pointer = std::unique_ptr<Chunk, Deleter>;

  /// Returns an empty chunk with room for `word_count` words, which must be even.
  static Pointer create(size_t word_count) {
    const size_t size = sizeof(Chunk) + word_count * sizeof(Value);
    void* memory = size < kMappedSize ? BlockAllocator::allocate_block(size) : map_memory(size);
    if (memory == nullptr) throw std::bad_alloc();
    return Pointer(new (memory) Chunk(word_count));
  }

  Value* get_begin() { return reinterpret_cast<Value*>(this + 1); }
  /// The end of the initialized objects.
  Value* get_end() { return get_begin() + size_t{used_units_} * 2; }
  void set_end(const Value* end) { used_units_ = (end - get_begin()) / 2; }
  Value* get_limit() { return get_begin() + size_t{capacity_units_} * 2; }
  size_t get_size() const { return sizeof(Chunk) + size_t{capacity_units_} * 2 * sizeof(Value); }

  Chunk* next = nullptr;

 private:
  explicit Chunk(size_t word_count) : capacity_units_(word_count / 2) {}

  static void* map_memory(size_t size);
  static void free_pages(void* memory, size_t size);

  // A unit is two words.
  uint32_t used_units_ = 0;
  uint32_t capacity_units_;
};

}  // namespace alate
