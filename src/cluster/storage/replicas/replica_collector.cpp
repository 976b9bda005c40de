#include "cluster/storage/replicas/replica_collector.h"

#include <utility>

#include "cluster/storage/files/file_requests.h"

namespace alate {
namespace {

constexpr std::chrono::seconds kSweepInterval{30};
/// Keeps the share of the time that sweeps take small on a disk with many files.
constexpr std::chrono::milliseconds kSweepIntervalPerReplica{1};
constexpr std::chrono::seconds kHoldCheckInterval{30};

}  // namespace

ReplicaCollector::ReplicaCollector(const StorageContext& context, FileIndex& index,
                                   ReplicaRemover& remover,
                                   std::function<void(const std::string& key)> on_missing_replica)
    : context_(context),
      index_(index),
      remover_(remover),
      on_missing_replica_(std::move(on_missing_replica)),
      missing_replica_scan_(
          context.endpoint, replicas_,
          [this](const std::string& path) {
            const LocalReplica& replica = replicas_.at(path);
            if (replica.sweep_number != sweep_number_) on_missing_replica_(replica.key);
          },
          [this] { list_uploads(); }) {
  index.add_listener(std::bind_front(&ReplicaCollector::handle_record_change, this));
}

void ReplicaCollector::handle_record_change(const std::string& key, const FileRecord* old_record,
                                            const FileRecord* new_record) {
  const auto get_path = [this](const FileRecord* record) {
    const Replica* replica =
        record != nullptr ? record->find_replica(context_.get_store()) : nullptr;
    return replica != nullptr ? get_replica_path(replica->upload_id) : std::string();
  };
  const std::string old_path = get_path(old_record);
  const std::string new_path = get_path(new_record);
  if (old_path == new_path) return;
  if (!new_path.empty()) {
    replicas_[new_path] = {key, new_record->size, sweep_number_, sweep_number_};
    remover_.get_deleter().cancel_deletion(new_path);
    used_bytes_ += new_record->size;
  }
  if (old_path.empty()) return;
  replicas_.erase(old_path);
  used_bytes_ -= old_record->size;
  has_kept_replicas_ |= !index_.list_backup_holds().empty();
  if (!index_.allows_replica_removal()) return;
  if (new_record != nullptr) return remover_.remove_replaced_replica(old_path, key);
  remover_.get_deleter().delete_replica(old_path);
}

void ReplicaCollector::handle_tick() {
  if (!index_.is_synchronized()) return;
  check_backup_holds();
  if (barrier_revision_ && index_.get_revision() >= *barrier_revision_) {
    barrier_revision_.reset();
    std::vector<std::string> paths;
    for (const std::string& path : unreferenced_paths_) {
      if (!replicas_.contains(path)) paths.push_back(path);
    }
    remover_.remove_unreferenced_replicas(std::move(paths), [this] { finish_sweep(); });
  }
  if (context_.endpoint.get_now() < next_sweep_time_) return;
  next_sweep_time_ = Instant::max();
  ++sweep_number_;
  context_.disk.list_files(kReplicaDirectory, guard_.wrap([this](const DiskResult& result) {
    // After a failure there are no entries, so every replica counts as missing.
    compare_entries(std::make_shared<std::vector<DiskEntry>>(result.entries));
  }));
}

void ReplicaCollector::compare_entries(const std::shared_ptr<std::vector<DiskEntry>>& entries) {
  for (size_t count = 0; count < kScanStepSize && !entries->empty(); ++count) {
    const DiskEntry& entry = entries->back();
    if (const auto replica = replicas_.find(entry.path); replica == replicas_.end()) {
      unreferenced_paths_.insert(entry.path);
    } else if (entry.is_partial) {
      // Its restoration may have been interrupted.
      if (replica->second.first_sweep_number != sweep_number_)
        on_missing_replica_(replica->second.key);
    } else if (entry.size == replica->second.size) {
      replica->second.sweep_number = sweep_number_;
    }
    entries->pop_back();
  }
  if (entries->empty()) return missing_replica_scan_.request_scan();
  context_.endpoint.start_timer(kScanStepInterval,
                                guard_.wrap([=, this] { compare_entries(entries); }));
}

void ReplicaCollector::list_uploads() {
  const auto upload_keys = std::make_shared<std::set<std::string>>();
  const auto visit_upload = [=, this](const CatalogEntry& entry) {
    upload_keys->insert(entry.key);
    if (is_enabled(Safeguard::kUploadRecords)) {
      unreferenced_paths_.erase(kReplicaDirectory + entry.key.substr(entry.key.find('/')));
    }
    if (previous_upload_keys_.contains(entry.key)) collect_upload(entry, {});
  };
  const auto commit_barrier = [=, this](const std::optional<CatalogFailure>& failure) {
    previous_upload_keys_ = std::move(*upload_keys);
    if (failure || unreferenced_paths_.empty() || !index_.list_backup_holds().empty())
      return finish_sweep();
    context_.catalog.commit_transaction(FileIndex::make_barrier(),
                                        guard_.wrap([this](const CatalogResult& result) {
                                          if (result.failure) return finish_sweep();
                                          barrier_revision_ = result.revision;
                                        }));
  };
  visit_catalog_entries(context_.catalog, {kUploadKeyPrefix}, guard_.wrap(visit_upload),
                        guard_.wrap(commit_barrier));
}

void ReplicaCollector::check_backup_holds() {
  const Instant now = context_.endpoint.get_now();
  if (index_.list_backup_holds().empty()) {
    next_hold_check_time_ = now + kHoldCheckInterval;
    if (has_kept_replicas_ && next_sweep_time_ != Instant::max()) {
      has_kept_replicas_ = false;
      next_sweep_time_ = now;
    }
    return;
  }
  if (now < next_hold_check_time_) return;
  next_hold_check_time_ = now + kHoldCheckInterval;
  for (const auto& hold : index_.list_backup_holds()) {
    const auto check_upload = [this, key = kFileKeyPrefix + hold.first](const CatalogResult& read) {
      if (read.failure) return;
      if (read.entries.front().exists()) return collect_upload(read.entries.front(), {{key}});
      context_.catalog.commit_transaction({.writes = {{key}}}, [](const CatalogResult&) {});
    };
    context_.catalog.get_entry(get_upload_key(index_.find_record(hold.first).value().id),
                               guard_.wrap(check_upload));
  }
}

void ReplicaCollector::collect_upload(const CatalogEntry& entry,
                                      std::vector<CatalogTransaction::Write> writes) {
  if (entry.value.size() < sizeof(UploadRecord)) return;
  writes.push_back({entry.key});
  const auto upload = ByteReader(entry.value).read_fixed<UploadRecord>();
  context_.requests.send_request(
      upload.writer, IsUploadingRequest{upload.id},
      [&catalog = context_.catalog, entry, writes](std::optional<bool> is_uploading) {
        if (is_uploading.value_or(false)) return;
        catalog.commit_transaction({{{entry.key, entry.revision}}, writes},
                                   [](const CatalogResult&) {});
      });
}

void ReplicaCollector::finish_sweep() {
  unreferenced_paths_.clear();
  next_sweep_time_ =
      context_.endpoint.get_now() + kSweepInterval + kSweepIntervalPerReplica * replicas_.size();
}

}  // namespace alate
