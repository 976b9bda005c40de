#include "cluster/storage/datasets/dataset_cache.h"

#include <algorithm>
#include <utility>

namespace alate {
namespace {

constexpr uint64_t kMaxCachedBytes = 1 << 30;
constexpr uint64_t kEntryOverheadBytes = 512;
constexpr std::chrono::milliseconds kEvictionInterval{500};

}  // namespace

void DatasetCache::fetch_value(const DatasetRecordPtr& record, ValueCallback on_done) {
  const UploadId file_id = record->file.id;
  if (const auto position = positions_.find(file_id); position != positions_.end()) {
    entries_.splice(entries_.end(), entries_, position->second);
    entries_.back().last_use_time = context_.endpoint.get_now();
    return on_done(entries_.back().value);
  }
  std::vector<ValueCallback>& callbacks = fetches_[file_id];
  callbacks.push_back(std::move(on_done));
  if (callbacks.size() > 1) return;
  limiter_.acquire_buffer(record->file, [=, this](const LoadLimiter::ReleaseFunction& release) {
    loader_.load_value(record, false, [=, this](const ValueResult& result) {
      finish_fetch(file_id, result);
      release();
    });
  });
}

void DatasetCache::finish_fetch(const UploadId& file_id, const ValueResult& result) {
  if (const auto* value = std::get_if<Payload>(&result);
      value != nullptr && !value->dependencies.is_refused) {
    const uint64_t size = kEntryOverheadBytes + compute_payload_size(*value);
    positions_[file_id] =
        entries_.insert(entries_.end(), {file_id, *value, size, context_.endpoint.get_now(),
                                         unlimited_quota_.charge_value({}, 0, *value)});
    byte_count_ += size;
    evict_values();
  }
  const auto fetch = fetches_.extract(file_id);
  for (const ValueCallback& callback : fetch.mapped()) callback(result);
}

std::vector<UploadId> DatasetCache::list_files(size_t max_count) const {
  std::vector<UploadId> file_ids;
  for (auto entry = entries_.rbegin(); entry != entries_.rend() && file_ids.size() < max_count;
       ++entry)
    file_ids.push_back(entry->file_id);
  return file_ids;
}

void DatasetCache::erase_value(const UploadId& file_id) {
  const auto position = positions_.extract(file_id);
  if (position.empty()) return;
  byte_count_ -= position.mapped()->size;
  entries_.erase(position.mapped());
}

// The most recently used value stays even if it alone exceeds the limit.
void DatasetCache::evict_values() {
  uint64_t max_byte_count = context_.quota.get_free_bytes() / 2;
  // An ephemeral server holds no dataset, so this cache is all that it stores.
  if (!context_.membership.get_self().is_ephemeral)
    max_byte_count = std::min(max_byte_count, kMaxCachedBytes);
  while (!entries_.empty() &&
         ((byte_count_ > max_byte_count && entries_.size() > 1) ||
          context_.endpoint.get_now() - entries_.front().last_use_time > kUnusedValueLifetime)) {
    limiter_.add_garbage(static_cast<int64_t>(entries_.front().size));
    erase_value(entries_.front().file_id);
  }
  context_.endpoint.cancel_timer(eviction_timer_);
  if (entries_.empty()) return;
  eviction_timer_ = context_.endpoint.start_timer(kEvictionInterval, [this] { evict_values(); });
}

}  // namespace alate
