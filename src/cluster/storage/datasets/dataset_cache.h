#pragma once

#include <list>
#include <map>
#include <string>
#include <vector>

#include "cluster/storage/datasets/dataset_loader.h"
#include "cluster/storage/datasets/load_limiter.h"

namespace alate {

inline constexpr std::chrono::seconds kUnusedValueLifetime{60};

/// Values of datasets that processes on this node have read although it does not hold them.
class DatasetCache {
 public:
  DatasetCache(const StorageContext& context, DatasetLoader& loader, LoadLimiter& limiter)
      : context_(context), loader_(loader), limiter_(limiter) {}

  /// `on_done` runs during the call if the value is cached.
  void fetch_value(const DatasetRecordPtr& record, ValueCallback on_done);
  /// Up to `max_count`, the most recently used first.
  std::vector<UploadId> list_files(size_t max_count) const;
  void erase_value(const UploadId& file_id);

 private:
  struct Entry {
    UploadId file_id;
    Payload value;
    uint64_t size;
    Instant last_use_time;
    StorageQuota::Charge charge;
  };

  void finish_fetch(const UploadId& file_id, const ValueResult& result);
  void evict_values();

  StorageContext context_;
  DatasetLoader& loader_;
  LoadLimiter& limiter_;
  /// Has no limit: it only keeps the processes that read a cached value from being charged.
  StorageQuota unlimited_quota_;
  std::list<Entry> entries_;  // The least recently used is first.
  std::map<UploadId, std::list<Entry>::iterator> positions_;
  std::map<UploadId, std::vector<ValueCallback>> fetches_;
  uint64_t byte_count_ = 0;
  TimerId eviction_timer_;
};

}  // namespace alate
