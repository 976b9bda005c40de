#pragma once

#include <algorithm>
#include <memory>
#include <memory_resource>
#include <span>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

namespace alate {

/// Owns the syntax, scopes and expression trees of one compilation. A top-level macro keeps the
/// arena that defined it alive. Not thread-safe.
class Arena : public std::enable_shared_from_this<Arena> {
 public:
  Arena() = default;
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena() {
    for (auto [object, destroy] : destructors_) destroy(object);
  }

  template <typename T>
  T* create(T initial_value) {
    T* object = new (allocate(sizeof(T))) T(std::move(initial_value));
    if constexpr (!std::is_trivially_destructible_v<T>) {
      destructors_.emplace_back(object, [](void* address) { static_cast<T*>(address)->~T(); });
    }
    return object;
  }

  template <typename T>
  std::span<const T> copy_array(std::span<const T> elements) {
    T* copy = static_cast<T*>(allocate(elements.size_bytes()));
    std::ranges::copy(elements, copy);
    return {copy, elements.size()};
  }

  std::string_view copy_text(std::string_view text) {
    return {copy_array<char>(text).data(), text.size()};
  }

  /// Keeps the older arena `other` alive, because this one points into it.
  void retain(Arena& other) {
    auto is_other = [&](const auto& retained) { return retained.get() == &other; };
    if (&other == this || std::ranges::any_of(retained_arenas_, is_other)) return;
    retained_arenas_.push_back(other.shared_from_this());
  }

  size_t get_allocated_bytes() const { return allocated_bytes_; }
  /// The limit that check_expansion_size enforces. An endless expansion should fail soon, so the
  /// limit is small, and grows with the source.
  size_t get_max_bytes() const {
    constexpr size_t kBaseBytes = size_t{64} << 20;
    constexpr size_t kBytesPerSourceDatum = 4096;
    return std::min(memory_quota_, kBaseBytes + kBytesPerSourceDatum * source_datum_count_);
  }
  void count_source_datum() { ++source_datum_count_; }
  /// Whether its syntax has an object from a datum, and so is valid only until the next safepoint.
  bool has_object() const { return has_object_; }
  void record_object() { has_object_ = true; }
  void set_memory_quota(size_t byte_count) { memory_quota_ = byte_count; }

 private:
  void* allocate(size_t byte_count) {
    allocated_bytes_ += byte_count;
    return memory_.allocate(byte_count, alignof(void*));
  }

  std::pmr::monotonic_buffer_resource memory_;
  std::vector<std::pair<void*, void (*)(void*)>> destructors_;
  std::vector<std::shared_ptr<Arena>> retained_arenas_;
  size_t allocated_bytes_ = 0;
  size_t source_datum_count_ = 0;
  size_t memory_quota_ = SIZE_MAX;
  bool has_object_ = false;
};

}  // namespace alate
