#include "cluster/storage/replicas/replica_scrubber.h"

#include <utility>

namespace alate {
namespace {

using namespace std::chrono_literals;

/// After a restart, the holders load their datasets first.
constexpr Duration kFirstPassDelay = 60s;
constexpr Duration kPassInterval = 24h;
/// 10 MB/s, and at most 100 files a second.
constexpr Duration kTimePerByte = 100ns;
constexpr Duration kTimePerFile = 10ms;

}  // namespace

ReplicaScrubber::ReplicaScrubber(const StorageContext& context, const FileIndex& index,
                                 std::function<void(const std::string& key)> on_damaged_replica)
    : context_(context), index_(index), on_damaged_replica_(std::move(on_damaged_replica)) {
  if (context.host.is_durable()) schedule_step(kFirstPassDelay);
}

void ReplicaScrubber::schedule_step(Duration delay) {
  context_.endpoint.start_timer(delay, guard_.wrap([this] { verify_next_replica(); }));
}

void ReplicaScrubber::verify_next_replica() {
  for (size_t count = 0; count < kScanStepSize; ++count) {
    const auto entry = index_.get_entries().upper_bound(last_key_);
    if (entry == index_.get_entries().end()) {
      last_key_.clear();
      return schedule_step(kPassInterval);
    }
    last_key_ = entry->first;
    const FileRecord record = index_.find_record(last_key_).value();
    const Replica* replica = record.find_replica(context_.get_store());
    if (replica == nullptr) continue;
    const auto handle_result = [this, size = record.size](const DiskResult& result) {
      if (result.failure) on_damaged_replica_(last_key_);
      schedule_step(kTimePerFile + kTimePerByte * size);
    };
    return context_.disk.read_file(get_replica_path(replica->upload_id), record.hash,
                                   guard_.wrap(handle_result));
  }
  schedule_step(kTimePerFile);
}

}  // namespace alate
