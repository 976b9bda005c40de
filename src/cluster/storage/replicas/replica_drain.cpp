#include "cluster/storage/replicas/replica_drain.h"

#include <algorithm>
#include <utility>

#include "cluster/storage/files/file_requests.h"

namespace alate {
namespace {

constexpr size_t kMaxActiveCheckCount = 8;
constexpr std::chrono::milliseconds kPassInterval{500};

bool is_remaining_store(const Placement& placement, StoreId store) {
  const NodeId leader = placement.find_leader(store);
  return leader != kNoNode && !placement.get_servers().is_draining(leader);
}

}  // namespace

ReplicaDrain::ReplicaDrain(const StorageContext& context, FileIndex& index, FileStore& files)
    : context_(context),
      index_(index),
      files_(files),
      scan_(context.endpoint, index.get_entries(),
            std::bind_front(&ReplicaDrain::review_file, this), [this] { start_checks(); }) {
  index.add_listener(std::bind_front(&ReplicaDrain::handle_change, this));
}

void ReplicaDrain::handle_change(const std::string& key, const FileRecord* old_record,
                                 const FileRecord* new_record) {
  if (placement_version_ != context_.placement.get_version()) return;
  if (new_record == nullptr) {
    verified_replicas_.erase(key);
  } else if (old_record == nullptr && index_.is_synchronized() &&
             index_.is_dataset_of_this_cluster(*new_record)) {
    // A put that commits during the drain has just synced and verified each of these replicas.
    const std::vector<Replica> replicas = select_remaining_replicas(*new_record).replicas;
    if (replicas.size() == 1) verified_replicas_[key] = replicas.front();
  }
  review_file(key);
}

bool ReplicaDrain::is_needed(const StorageContext& context) {
  return !is_remaining_store(context.placement, context.get_store()) &&
         std::ranges::any_of(context.placement.get_stores(), [&](const auto& entry) {
           return is_remaining_store(context.placement, entry.first);
         });
}

std::optional<size_t> ReplicaDrain::count_dependent_files() {
  if (!index_.is_loaded()) return std::nullopt;
  const uint64_t version = context_.placement.get_version();
  if (std::exchange(placement_version_, version) != version) {
    dependent_keys_.clear();
    verified_replicas_.clear();
    scan_.request_scan();
  }
  if (scan_.is_running()) return std::nullopt;
  start_checks();
  return dependent_keys_.size();
}

FileRecord ReplicaDrain::select_remaining_replicas(FileRecord record) const {
  std::erase_if(record.replicas, [this](const Replica& replica) {
    return !is_remaining_store(context_.placement, replica.store);
  });
  return record;
}

void ReplicaDrain::review_file(const std::string& key) {
  dependent_keys_.erase(key);
  const std::optional<FileRecord> record = index_.find_record(key);
  if (!record || record->find_replica(context_.get_store()) == nullptr) return;
  const std::vector<Replica> replicas = select_remaining_replicas(*record).replicas;
  const auto verified = verified_replicas_.find(key);
  if (replicas.size() < 2 &&
      (verified == verified_replicas_.end() || std::ranges::count(replicas, verified->second) == 0))
    dependent_keys_.insert(key);
}

void ReplicaDrain::start_checks() {
  const Instant now = context_.endpoint.get_now();
  for (size_t count = 0; count < kScanStepSize; ++count) {
    if (active_keys_.size() >= kMaxActiveCheckCount || now < next_pass_time_) return;
    const auto next = dependent_keys_.upper_bound(checked_key_);
    if (next == dependent_keys_.end()) {
      if (!std::exchange(checked_key_, {}).empty()) next_pass_time_ = now + kPassInterval;
      return;
    }
    const std::string key = checked_key_ = *next;
    const std::optional<FileRecord> record = index_.find_record(key);
    if (!record) continue;
    const FileRecord remaining = select_remaining_replicas(*record);
    if (remaining.replicas.empty()) {
      request_move(key, *record);
    } else if (active_keys_.insert(key).second) {
      files_.get_verifier().verify_replicas(key, remaining, remaining.replicas.size(),
                                            guard_.wrap([=, this](bool is_verified) {
                                              active_keys_.erase(key);
                                              if (!is_verified) return;
                                              verified_replicas_[key] = remaining.replicas.front();
                                              review_file(key);
                                              start_checks();
                                            }));
    }
  }
}

// A file that has all its replicas on draining stores gets no repair.
void ReplicaDrain::request_move(const std::string& key, const FileRecord& record) {
  const StoreTable& stores = files_.get_store_table();
  if (record.replicas.size() < stores.get_target_replica_count()) return;
  std::pair<uint64_t, StoreId> best;
  for (const auto& [id, store] : stores.get_stores()) {
    if (store.state == StoreState::kReachable && store.free_bytes >= record.size &&
        is_remaining_store(context_.placement, id))
      best = std::max(best, {rank_for_file(record.id, id), id});
  }
  if (best.second == 0) return;
  context_.requests.send_request(context_.placement.find_leader(best.second),
                                 MoveReplicaRequest{context_.get_store(), key});
}

}  // namespace alate
