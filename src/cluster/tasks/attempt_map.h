#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <tuple>

#include "cluster/tasks/attempt_set.h"

namespace alate {

/// Maps attempts to shared objects, at a cost per AttemptSet::Block. It is a tree, because the
/// growth of a hash table would stall the node.
template <typename T>
class AttemptMap {
 public:
  using Pointer = std::shared_ptr<T>;
  /// Attempts that have the same value.
  struct Part {
    /// Creates an empty part of `whole`.
    Part(Pointer pointer, const AttemptSet& whole)
        : value(std::move(pointer)), ids(whole.get_caller(), whole.get_number()) {}

    Pointer value;
    AttemptSet ids;
  };
  using Parts = boost::container::small_vector<Part, 1>;

  /// The number of attempts.
  size_t get_size() const { return size_; }

  Pointer find_value(const AttemptId& id) const {
    const Parts parts = select_parts(AttemptSet(id));
    return parts.empty() ? nullptr : parts.front().value;
  }

  /// Divides those of `ids` that are present by their values. A value may have several parts.
  Parts select_parts(const AttemptSet& ids) const {
    // The values of neighboring blocks recur, unless each has few attempts.
    constexpr ptrdiff_t kMaxSearchLength = 16;
    Parts parts;
    for (const AttemptSet::Block block : ids.get_blocks()) {
      const auto page = pages_.find(make_key(ids, block));
      if (page == pages_.end()) continue;
      for (const Entry& entry : page->second) {
        if ((entry.mask & block.mask) == 0) continue;
        auto part = std::ranges::find(parts.end() - std::min(std::ssize(parts), kMaxSearchLength),
                                      parts.end(), entry.value, &Part::value);
        if (part == parts.end()) {
          parts.emplace_back(entry.value, ids);
          part = parts.end() - 1;
        }
        part->ids.add_block({block.index, entry.mask & block.mask});
      }
    }
    return parts;
  }

  /// None of `ids` may be present.
  void insert_attempts(const AttemptSet& ids, const Pointer& value) {
    for (const AttemptSet::Block block : ids.get_blocks())
      pages_[make_key(ids, block)].push_back({block.mask, value});
    size_ += ids.get_size();
  }

  void erase_attempts(const AttemptSet& ids) {
    for (const AttemptSet::Block block : ids.get_blocks()) {
      const auto page = pages_.find(make_key(ids, block));
      if (page == pages_.end()) continue;
      Page& entries = page->second;
      for (auto entry = entries.begin(); entry != entries.end();) {
        size_ -= std::popcount(entry->mask & block.mask);
        entry = (entry->mask &= ~block.mask) == 0 ? entries.erase(entry) : entry + 1;
      }
      if (entries.empty()) pages_.erase(page);
    }
  }

  /// Calls `visit`, which must not change the map, with each value, possibly several times.
  template <typename Visit>
  void visit_values(const Visit& visit) const {
    for (const auto& [key, page] : pages_) {
      for (const Entry& entry : page) visit(entry.value);
    }
  }

 private:
  using Key = std::tuple<NodeId, uint32_t, uint64_t>;
  struct Entry {
    uint64_t mask = 0;
    Pointer value;
  };
  using Page = boost::container::small_vector<Entry, 2>;

  static Key make_key(const AttemptSet& ids, AttemptSet::Block block) {
    return {ids.get_caller(), ids.get_number(), block.index};
  }

  std::map<Key, Page> pages_;
  size_t size_ = 0;
};

}  // namespace alate
