#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/mix_bits.h"
#include "value/value.h"

namespace alate {

/// Hashes that differ for the distinct objects of all heaps, for one generation of one heap. It
/// keeps no object alive.
class ObjectIdentities {
 public:
  /// Forgets every object if the generation's `epoch` has changed; see Heap::get_young_epoch.
  void set_epoch(int64_t epoch) {
    if (std::exchange(epoch_, epoch) != epoch) hashes_ = {};
  }

  /// The result survives a collection only if the table has room for `object`.
  uint64_t obtain_hash(Value object) {
    if (const auto entry = hashes_.find(object); entry != hashes_.end()) return entry->second;
    const uint64_t hash = mix_bits(mix_bits(epoch_) + object.get_bits());
    add_hash(object, hash);
    return hash;
  }

  /// Saves the rehashing while up to `added_count` objects are added.
  void reserve_hashes(size_t added_count) {
    const size_t count = std::min(hashes_.size() + added_count, kMaxObjectCount);
    if (count > hashes_.max_load()) hashes_.reserve(count);
  }

  bool has_hash(Value object) const { return hashes_.contains(object); }

  void add_hash(Value object, uint64_t hash) {
    if (hashes_.size() < kMaxObjectCount) hashes_.emplace(object, hash);
  }
  boost::unordered_flat_map<Value, uint64_t> take_hashes() { return std::exchange(hashes_, {}); }

 private:
  static constexpr size_t kMaxObjectCount = 8192;

  int64_t epoch_ = 0;
  boost::unordered_flat_map<Value, uint64_t> hashes_;
};

}  // namespace alate
