#include "cluster/storage/replicas/replica_reconciler.h"

#include <algorithm>
#include <utility>

#include "base/log.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// While files are under-replicated. A scan retries failed repairs, and sees changes of free space.
constexpr Duration kRescanInterval = 5s;
constexpr Duration kRescanIntervalPerFile = 50us;
constexpr Duration kDiskRetryDelay = 30s;
/// A source that has delivered nothing for this long gives way to another, if one is left, and is
/// then the last choice for a while.
constexpr Duration kSourceTimeout = 5s;
constexpr Duration kSourceAvoidanceDuration = 5min;
constexpr size_t kMaxActiveRepairCount = 16;
constexpr uint64_t kMaxActiveBytes = 4 << 20;
/// 50 MB/s per machine, which leaves most of a disk and a core to requests.
constexpr Duration kCopyTimePerByte = 20ns;
constexpr Duration kMaxCopyBurst = 1s;

}  // namespace

ReplicaReconciler::ReplicaReconciler(const StorageContext& context, FileStore& files,
                                     FileIndex& index)
    : context_(context),
      files_(files),
      index_(index),
      stores_(files.get_store_table()),
      scan_(context.endpoint, index.get_entries(),
            std::bind_front(&ReplicaReconciler::review_key, this), [this] {
              has_scanned_ = true;
              if (is_ready_) is_count_outdated_ = false;
              start_repairs();
            }) {
  index.add_listener([this](const std::string& key, const FileRecord*, const FileRecord* record) {
    review_file(key, record);
  });
}

void ReplicaReconciler::handle_tick() {
  const bool was_ready =
      std::exchange(is_ready_, index_.is_synchronized() && stores_.has_read_catalog());
  is_count_outdated_ |= !is_ready_;
  if (!is_ready_) return;
  const Instant now = context_.endpoint.get_now();
  const uint64_t state_version = stores_.update_states();
  const bool has_changed =
      std::exchange(state_version_, state_version) != state_version || !was_ready;
  is_count_outdated_ |= has_changed;
  if (has_changed ||
      (!under_replicated_keys_.empty() && queued_keys_.empty() && now >= next_scan_time_)) {
    next_scan_time_ = now + kRescanInterval + kRescanIntervalPerFile * index_.get_entries().size();
    scan_.request_scan();
  }
  start_repairs();
}

void ReplicaReconciler::record_damaged_replica(const std::string& key) {
  const bool is_first = damaged_keys_.empty();
  damaged_keys_.insert(key);
  review_key(key);  // Discards the report of a reader that has not heard of a drop or a move.
  if (is_first && !damaged_keys_.empty()) log_warning("replica_damaged", {{"key", key}});
}

void ReplicaReconciler::restore_from_unlisted_replica(const std::string& key, const UploadId& id) {
  copy_requests_[key].unlisted_id = id;
  review_key(key);
}

void ReplicaReconciler::request_move(const std::string& key, StoreId source) {
  if (active_keys_.contains(key)) return;
  copy_requests_[key].replaced_store = source;
  review_key(key);
}

FileRecord ReplicaReconciler::remove_surplus_replicas(FileRecord record) const {
  const auto get_state = [this](const Replica& replica) {
    return stores_.get_state(replica.store);
  };
  std::vector<Replica>& replicas = record.replicas;
  std::ranges::stable_sort(replicas, {}, get_state);
  std::set<std::string_view> machines;
  auto next_distinct = replicas.begin();
  for (auto replica = replicas.begin(); replica != replicas.end(); ++replica) {
    if (stores_.is_lasting(replica->store) &&
        machines.insert(stores_.get_stores().at(replica->store).machine).second) {
      std::rotate(next_distinct++, replica, replica + 1);
    }
  }
  // A lost store may return, so its replica stays unless it has been replaced.
  if (replicas.size() > kTargetReplicaCount &&
      stores_.is_lasting(replicas[kTargetReplicaCount - 1].store)) {
    replicas.resize(kTargetReplicaCount);
  }
  if (count_reachable_replicas(record) >= stores_.get_target_replica_count()) {
    std::erase_if(replicas, [&](const Replica& replica) {
      return get_state(replica) == StoreState::kDecommissioned;
    });
  }
  return record;
}

// Without a replica that this disk cannot restore, the file gets one on another store.
FileRecord ReplicaReconciler::select_kept_replicas(const std::string& key,
                                                   FileRecord record) const {
  if (!damaged_keys_.contains(key)) return remove_surplus_replicas(std::move(record));
  std::erase_if(record.replicas,
                [this](const Replica& replica) { return replica.store == context_.get_store(); });
  return record;
}

size_t ReplicaReconciler::count_reachable_replicas(const FileRecord& record) const {
  return std::ranges::count_if(record.replicas, [this](const Replica& replica) {
    return stores_.get_state(replica.store) == StoreState::kReachable;
  });
}

ReplicaReconciler::Action ReplicaReconciler::select_action(const std::string& key,
                                                           const FileRecord& record) const {
  if (record.is_inline() || !is_enabled(Safeguard::kReplicaRepair)) return Action::kNone;
  const StoreId store = context_.get_store();
  const auto request = copy_requests_.find(key);
  const bool is_requested = request != copy_requests_.end();
  if (record.find_replica(store) == nullptr) {
    return is_requested || stores_.select_repair_target(record) == store ? Action::kAddReplica
                                                                         : Action::kNone;
  }
  if (is_requested && request->second.unlisted_id) return Action::kRestoreReplica;
  if (damaged_keys_.contains(key))
    return is_disk_failing() ? Action::kRemoveReplicas : Action::kRestoreReplica;
  const std::vector<Replica> kept = remove_surplus_replicas(record).replicas;
  return kept.size() < record.replicas.size() && kept.front().store == store
             ? Action::kRemoveReplicas
             : Action::kNone;
}

void ReplicaReconciler::review_key(const std::string& key) {
  const std::optional<FileRecord> record = index_.find_record(key);
  review_file(key, record ? &*record : nullptr);
}

void ReplicaReconciler::review_file(const std::string& key, const FileRecord* record) {
  under_replicated_keys_.erase(key);
  // Damage may be reported before the index has the record. The first scan sees it.
  if (!is_ready_) return;
  if (record == nullptr || record->find_replica(context_.get_store()) == nullptr)
    damaged_keys_.erase(key);
  const bool needs_action = record != nullptr && select_action(key, *record) != Action::kNone;
  if (!needs_action) copy_requests_.erase(key);
  if (record == nullptr || record->is_inline()) return;
  if (needs_action) queued_keys_.insert(key);
  if (needs_action || count_reachable_replicas(*record) < stores_.get_target_replica_count())
    under_replicated_keys_.insert(key);
}

void ReplicaReconciler::start_repairs() {
  const Instant now = context_.endpoint.get_now();
  for (size_t count = 0; count < kScanStepSize; ++count) {
    if (!is_ready_ || queued_keys_.empty() || active_keys_.size() >= kMaxActiveRepairCount ||
        active_bytes_ >= kMaxActiveBytes || next_copy_time_ > now) {
      return;
    }
    const std::string key = std::move(queued_keys_.extract(queued_keys_.begin()).value());
    const std::optional<FileRecord> record = index_.find_record(key);
    const Action action = record ? select_action(key, *record) : Action::kNone;
    if (action != Action::kNone && !active_keys_.contains(key))
      start_repair({key, *record}, action);
  }
}

void ReplicaReconciler::move_replica(const std::string& key, const FileRecord& record,
                                     StoreId source, std::function<void(Revision)> on_done) {
  start_repair({key, record, nullptr, source, std::move(on_done)}, Action::kAddReplica);
}

bool ReplicaReconciler::has_reachable_source(const Repair& repair) const {
  return std::ranges::any_of(repair.sources, [this](const Replica& replica) {
    return context_.placement.find_leader(replica.store) != kNoNode;
  });
}

void ReplicaReconciler::start_repair(Repair repair, Action action) {
  const FileRecord& record = repair.record;
  active_keys_.insert(repair.key);
  active_bytes_ += record.size;
  next_copy_time_ = std::max(next_copy_time_, context_.endpoint.get_now() - kMaxCopyBurst) +
                    kCopyTimePerByte * record.size;
  if (action == Action::kRemoveReplicas) return remove_replicas(repair);

  // A replica that is reported as damaged is among the sources, because the error may have been
  // transient.
  repair.sources = record.replicas;
  const auto offset = static_cast<ptrdiff_t>(record.id[0] % record.replicas.size());
  std::rotate(repair.sources.begin(), repair.sources.begin() + offset, repair.sources.end());
  std::stable_partition(
      repair.sources.begin(), repair.sources.end(), [this](const Replica& replica) {
        return context_.endpoint.get_now() < source_avoidance_times_[replica.store];
      });
  if (const auto request = copy_requests_.extract(repair.key)) {
    if (const auto& id = request.mapped().unlisted_id)
      repair.sources.push_back({context_.get_store(), *id});
    if (repair.replaced_store == 0) repair.replaced_store = request.mapped().replaced_store;
  }
  if (action == Action::kRestoreReplica) return copy_replica(std::move(repair));
  if (!has_reachable_source(repair)) return finish_repair(repair);
  files_.begin_upload(nullptr, guard_.wrap([=, this](const FileStore::WriteResult& result) {
    if (std::holds_alternative<Failure>(result)) return finish_repair(repair);
    Repair addition = repair;
    addition.upload = std::get<UploadPtr>(result);
    copy_replica(std::move(addition));
  }));
}

void ReplicaReconciler::remove_replicas(const Repair& repair) {
  const FileRecord kept = select_kept_replicas(repair.key, repair.record);
  const std::string key = kFileKeyPrefix + repair.key;
  files_.get_verifier().verify_replicas(
      repair.key, kept, std::max<size_t>(1, count_reachable_replicas(kept)),
      guard_.wrap([=, this](bool is_verified) {
        if (!is_verified) return finish_repair(repair);
        commit_repair(repair, {{{key, kept.revision}}, {{key, kept.encode()}}});
      }));
}

void ReplicaReconciler::copy_replica(Repair repair) {
  const FileRecord& record = repair.record;
  const UploadId target_id = repair.upload ? repair.upload->record.id
                                           : record.find_replica(context_.get_store())->upload_id;
  if (repair.sources.empty() || is_disk_failing()) {
    if (repair.upload)
      context_.disk.remove_file(get_replica_path(target_id), [](const DiskResult&) {});
    return finish_repair(repair);
  }
  const Replica source = repair.sources.back();
  repair.sources.pop_back();
  const NodeId node = context_.placement.select_random_node(source.store);
  if (node == kNoNode) return copy_replica(std::move(repair));
  const auto handle_copy = [=, this](const std::optional<TransferFailure>& failure) {
    if (!failure) {
      if (repair.upload) return commit_addition(repair);
      damaged_keys_.erase(repair.key);
      review_key(repair.key);
      return finish_repair(repair, repair.record.revision);
    }
    if (failure->kind == TransferFailure::Kind::kSourceDamaged) {
      if (source.store != context_.get_store() && repair.upload)
        files_.get_verifier().report_damaged_replica(source.store, repair.key);
    } else if (failure->kind == TransferFailure::Kind::kSourceStalled) {
      source_avoidance_times_[source.store] =
          context_.endpoint.get_now() + kSourceAvoidanceDuration;
    } else if (failure->kind != TransferFailure::Kind::kNodeDown) {
      log_warning("replica_write_failed", {{"key", repair.key}, {"reason", failure->message}});
      disk_retry_time_ = context_.endpoint.get_now() + kDiskRetryDelay;
    }
    copy_replica(repair);
  };
  ReplicaSource replica{node, source.upload_id, record.size, record.hash};
  if (has_reachable_source(repair)) replica.timeout = kSourceTimeout;
  files_.get_transfer().copy_to_disk(replica, target_id, guard_.wrap(handle_copy));
}

void ReplicaReconciler::commit_addition(const Repair& repair) {
  const StoreId store = context_.get_store();
  // The metadata or the other replicas may have changed during a long copy.
  std::optional<FileRecord> record = index_.find_record(repair.key);
  if (!record || record->id != repair.record.id || record->find_replica(store) != nullptr ||
      (repair.replaced_store != 0 && record->find_replica(repair.replaced_store) == nullptr))
    return finish_repair(repair);
  const UploadId& id = repair.upload->record.id;
  record->replicas.insert(record->replicas.begin(), {store, id});
  // Of equally good replicas, the last is surplus.
  std::stable_partition(
      record->replicas.begin(), record->replicas.end(),
      [&](const Replica& replica) { return replica.store != repair.replaced_store; });
  // The new replica is the only one that is known to be intact, so it replaces at most one.
  const FileRecord kept = remove_surplus_replicas(*record);
  if (kept.find_replica(store) != nullptr && kept.replicas.size() + 1 == record->replicas.size())
    record = kept;
  const std::string key = kFileKeyPrefix + repair.key;
  commit_repair(repair,
                {{{key, record->revision}, {get_upload_key(id), repair.upload->upload_revision}},
                 {{key, record->encode()}, {get_upload_key(id), std::nullopt}}});
}

void ReplicaReconciler::commit_repair(const Repair& repair, CatalogTransaction transaction) {
  context_.catalog.commit_transaction(std::move(transaction),
                                      guard_.wrap([=, this](const CatalogResult& result) {
                                        finish_repair(repair, get_commit_revision(result));
                                      }));
}

void ReplicaReconciler::finish_repair(const Repair& repair, Revision revision) {
  active_keys_.erase(repair.key);
  active_bytes_ -= repair.record.size;
  if (repair.on_done) repair.on_done(revision);
  if (revision != kAbsentRevision) start_repairs();
}

}  // namespace alate
