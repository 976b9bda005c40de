#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "base/content_hash.h"

namespace alate {

/// The CodeLinkage::binding_indexes of the latest lambdas that one Namespace has sent to another
/// node, by blob hash. It outlives their code, of which a copy may return. Thread-safe.
class SentLinkageTable {
 public:
  void add_linkage(const ContentHash& hash, const std::vector<size_t>& binding_indexes) {
    const std::lock_guard lock(mutex_);
    if (indexes_by_hash_.insert_or_assign(hash, binding_indexes).second) hashes_.push_back(hash);
    if (hashes_.size() <= kMaxEntryCount) return;
    indexes_by_hash_.erase(hashes_.front());
    hashes_.pop_front();
  }

  std::optional<std::vector<size_t>> find_binding_indexes(const ContentHash& hash) const {
    const std::lock_guard lock(mutex_);
    const auto entry = indexes_by_hash_.find(hash);
    return entry == indexes_by_hash_.end() ? std::nullopt : std::optional(entry->second);
  }

 private:
  static constexpr size_t kMaxEntryCount = 16384;

  mutable std::mutex mutex_;
  std::map<ContentHash, std::vector<size_t>> indexes_by_hash_;
  std::deque<ContentHash> hashes_;  ///< The keys of `indexes_by_hash_`, oldest first.
};

}  // namespace alate
