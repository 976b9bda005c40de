#include "cluster/storage/replicas/replica_remover.h"

#include <utility>

namespace alate {

ReplicaRemover::ReplicaRemover(const StorageContext& context, FileIndex& index,
                               ReplicaVerifier& verifier, LastCopyCallback on_last_copy)
    : context_(context),
      index_(index),
      verifier_(verifier),
      deleter_(context, index),
      on_last_copy_(std::move(on_last_copy)),
      matching_scan_(context.endpoint, index.get_entries(),
                     std::bind_front(&ReplicaRemover::match_file, this),
                     [this] { finish_matching(); }) {}

void ReplicaRemover::remove_replaced_replica(const std::string& path, const std::string& key) {
  add_candidate({path, {key}});
}

void ReplicaRemover::remove_unreferenced_replicas(std::vector<std::string> paths,
                                                  std::function<void()> on_done) {
  unhashed_paths_ = std::move(paths);
  on_done_ = std::move(on_done);
  hash_next_replica();
}

void ReplicaRemover::hash_next_replica() {
  if (unhashed_paths_.empty())
    return hashed_candidates_.empty() ? finish_matching() : matching_scan_.request_scan();
  const std::string path = std::move(unhashed_paths_.back());
  unhashed_paths_.pop_back();
  context_.disk.hash_file(path, guard_.wrap([=, this](const DiskResult& result) {
    if (!result.failure) {
      hashed_candidates_.emplace(result.hash, Candidate{path});
    } else if (result.failure->kind == DiskFailure::Kind::kNotFound) {
      add_candidate({path});  // It may have a partial file.
    }
    hash_next_replica();
  }));
}

void ReplicaRemover::match_file(const std::string& key) {
  const FileRecord record = index_.find_record(key).value();
  if (record.is_inline()) return;
  const auto [begin, end] = hashed_candidates_.equal_range(record.hash);
  for (auto entry = begin; entry != end; ++entry) entry->second.keys.push_back(key);
}

void ReplicaRemover::finish_matching() {
  for (auto& entry : std::exchange(hashed_candidates_, {})) add_candidate(std::move(entry.second));
  std::exchange(on_done_, nullptr)();
}

void ReplicaRemover::add_candidate(Candidate candidate) {
  candidates_.push_back(std::move(candidate));
  if (candidates_.size() == 1)
    context_.endpoint.start_timer({}, guard_.wrap([this] { check_next_candidate(); }));
}

void ReplicaRemover::check_next_candidate() {
  const auto finish_step = [this] {
    if (!candidates_.empty())
      context_.endpoint.start_timer({}, guard_.wrap([this] { check_next_candidate(); }));
  };
  Candidate& candidate = candidates_.front();
  if (candidate.keys.empty()) {
    if (index_.allows_replica_removal()) deleter_.delete_replica(candidate.path);
    candidates_.pop_front();
    return finish_step();
  }
  const std::string key = std::move(candidate.keys.back());
  candidate.keys.pop_back();
  const std::optional<FileRecord> record = index_.find_record(key);
  if (!record || record->is_inline()) return finish_step();
  // After a forced recovery, another store may have adopted a record that lists it.
  const Replica* replica = record->find_replica(context_.get_store());
  if (replica != nullptr && get_replica_path(replica->upload_id) == candidate.path) {
    candidates_.pop_front();
    return finish_step();
  }
  verifier_.verify_replicas(key, *record, 1, guard_.wrap([=, this](bool is_verified) {
    if (!is_verified) {
      if (const auto id = parse_replica_path(candidates_.front().path)) on_last_copy_(key, *id);
      candidates_.pop_front();
    }
    finish_step();
  }));
}

}  // namespace alate
