#include "cluster/storage/replicas/replica_deleter.h"

#include <utility>

namespace alate {
namespace {

/// Each batch costs a segment of markers and a read of the catalog.
constexpr std::chrono::milliseconds kBatchInterval{250};

}  // namespace

void ReplicaDeleter::delete_replica(const std::string& path) {
  if (!context_.host.is_durable() || !is_enabled(Safeguard::kDurableRelease))
    return context_.disk.remove_file(path, [](const DiskResult&) {});
  queued_paths_.insert(path);
  // The index appends the marker after it has called its listeners.
  if (!std::exchange(is_running_, true))
    context_.endpoint.start_timer({}, guard_.wrap([this] { start_batch(); }));
}

void ReplicaDeleter::cancel_deletion(const std::string& path) {
  queued_paths_.erase(path);
  batch_paths_.erase(path);
}

void ReplicaDeleter::start_batch() {
  batch_paths_ = std::exchange(queued_paths_, {});
  is_running_ = !batch_paths_.empty();
  if (is_running_) index_.sync_markers(guard_.wrap([this] { confirm_second_disk(); }));
}

void ReplicaDeleter::confirm_second_disk() {
  // It changes nothing, and completes once the second disk has the current revision.
  const CatalogTransaction confirmation{.conditions = {{kFileKeyPrefix}},
                                        .needs_second_disk = true};
  context_.catalog.commit_transaction(
      confirmation, guard_.wrap([this](const CatalogResult& result) {
        if (!result.failure) return finish_batch();
        context_.endpoint.start_timer(kBatchInterval,
                                      guard_.wrap([this] { confirm_second_disk(); }));
      }));
}

void ReplicaDeleter::finish_batch() {
  for (const std::string& path : std::exchange(batch_paths_, {}))
    context_.disk.remove_file(path, [](const DiskResult&) {});
  context_.endpoint.start_timer(kBatchInterval, guard_.wrap([this] { start_batch(); }));
}

}  // namespace alate
