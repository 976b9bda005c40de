#pragma once

#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "cluster/storage/datasets/load_limiter.h"

namespace alate {

/// A value that is not evicted while a copy of this pointer exists. Any thread may destroy one.
using LeasedValue = std::shared_ptr<const Payload>;

/// The values of the datasets that this node holds. With disks they are a cache of their files.
///
/// 1. A value that has no file, or is leased, is never evicted.
/// 2. The value with the fewest recent uses is evicted first. A scan uses each dataset once, so it
///    displaces only as much of a hot set as it has leased at one time.
/// 3. Values take up to 5/8 of --max-memory if all of them then fit. Otherwise they leave a quarter
///    of it free for processes to grow into. The shares of those count another quarter as free.
class DatasetMemory {
 public:
  enum class Eviction : uint8_t { kForbidden, kAllowed };

  DatasetMemory(const StorageContext& context, LoadLimiter& limiter,
                std::function<void(const std::string& name)> on_eviction)
      : context_(context), limiter_(limiter), on_eviction_(std::move(on_eviction)) {}

  /// Adds the dataset without its value, or takes note of a change of its replicas.
  void update_dataset(const DatasetRecord& record);
  void remove_dataset(const std::string& name);

  /// Charges `user` for `byte_count` bytes and `value`. Returns nothing if they do not fit.
  std::optional<StorageQuota::Charge> reserve_memory(const std::string& user, size_t byte_count,
                                                     const Payload& value, Eviction eviction);
  /// Whether reservations and other bytes that cannot be evicted take half of the capacity.
  bool is_half_reserved() const;
  /// The dataset must have been added, and the memory of `value` reserved.
  void store_value(const DatasetRecord& record, const Payload& value);

  /// These return null unless the value is in memory.
  const Payload* find_value(const std::string& name) const;
  LeasedValue lease_value(const std::string& name) const;
  /// Uses that overlap, or follow each other closely, count as one.
  void record_use(const std::string& name);

  /// Whether the datasets of this node would not fit in memory together.
  bool is_oversubscribed() const;
  /// What StorageQuota::get_stored_bytes() may reach at present.
  int64_t compute_capacity() const;
  /// Evicts values until `byte_count` more bytes fit, or none is left. Returns whether they fit.
  bool evict_values(int64_t byte_count = 0);

 private:
  struct Entry {
    LeasedValue value;
    StorageQuota::Charge record_charge;
    StorageQuota::Charge value_charge;
    int64_t size = 0;  // Of the value in memory.
    /// The binary logarithm of the decayed use count, plus the time in half-lives. So the order of
    /// two entries changes only when one is used.
    double priority = -std::numeric_limits<double>::infinity();
    Instant use_time;
    bool is_evictable = false;  // Implies `value`.
    bool is_pinned = false;     // It has a file, but this store has no replica.
  };
  using EntryMap = std::map<std::string, Entry, std::less<>>;

  bool is_on_local_disk(const DatasetRecord& record) const;
  int64_t compute_full_capacity() const;
  void set_evictable(EntryMap::value_type& item, bool is_evictable);
  void release_value(EntryMap::value_type& item);

  StorageContext context_;
  LoadLimiter& limiter_;
  std::function<void(const std::string&)> on_eviction_;
  EntryMap entries_;
  std::set<std::pair<double, std::string_view>> eviction_order_;
  int64_t evictable_bytes_ = 0;
  int64_t pinned_bytes_ = 0;
  int64_t absent_bytes_ = 0;  // Of the entries without a value.
};

}  // namespace alate
