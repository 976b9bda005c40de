#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

namespace alate {

/// A set of pid serials that mostly form ranges. Every received message tests its target, and for a
/// serial far from any member that reads one cache line.
class SerialSet {
 public:
  bool contains(uint64_t serial) const {
    const auto entry = masks_.find(serial / kMaskSize);
    return entry != masks_.end() && (entry->second >> serial % kMaskSize & 1) != 0;
  }

  void insert_range(uint64_t first, uint64_t count) {
    for_each_mask(first, count, [this](uint64_t index, uint64_t mask) { masks_[index] |= mask; });
  }

  void erase_range(uint64_t first, uint64_t count) {
    for_each_mask(first, count, [this](uint64_t index, uint64_t mask) {
      const auto entry = masks_.find(index);
      if (entry != masks_.end() && (entry->second &= ~mask) == 0) masks_.erase(entry);
    });
  }

 private:
  static constexpr uint64_t kMaskSize = 64;

  template <typename Visitor>
  static void for_each_mask(uint64_t first, uint64_t count, const Visitor& visit) {
    while (count > 0) {
      const uint64_t bit_count = std::min(count, kMaskSize - first % kMaskSize);
      visit(first / kMaskSize, UINT64_MAX >> (kMaskSize - bit_count) << first % kMaskSize);
      first += bit_count;
      count -= bit_count;
    }
  }

  boost::unordered_flat_map<uint64_t, uint64_t> masks_;  // None is zero.
};

}  // namespace alate
