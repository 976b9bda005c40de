#include "cluster/services/stream_table.h"

namespace alate {

StreamTable::Admission StreamTable::admit_batch(const ApplyRequest& batch, uint64_t commit_number,
                                                Instant now) {
  if (!streams_.contains(batch.sender) && batch.known_commit_number < forgotten_number_ &&
      is_enabled(Safeguard::kForgottenStreamRefusal))
    return {ApplyStatus::kForgotten};
  Stream& stream = streams_[batch.sender];
  StreamRecord& record = stream.record;
  stream.last_use_time = now;
  record.commit_number = commit_number;
  record.results.erase(record.results.begin(), record.results.lower_bound(batch.first_unconfirmed));
  const uint64_t next_sequence = std::max<uint64_t>(record.next_sequence, batch.first_unconfirmed);
  record.next_sequence = next_sequence;
  if (batch.first_sequence > next_sequence && is_enabled(Safeguard::kStreamGapCheck))
    return {ApplyStatus::kOutdated};
  record.next_sequence = std::max(next_sequence, batch.first_sequence + batch.chunks.size());
  const bool has_duplicates =
      next_sequence > batch.first_sequence && is_enabled(Safeguard::kStreamDeduplication);
  return {ApplyStatus::kCommitted, has_duplicates ? next_sequence - batch.first_sequence : 0};
}

void StreamTable::add_result(NodeId sender, uint64_t sequence, ChunkResult result) {
  streams_.at(sender).record.results[sequence] = std::move(result);
}

std::map<uint64_t, ChunkResult> StreamTable::list_results(NodeId sender, uint64_t first_sequence,
                                                          uint64_t end_sequence) const {
  const auto& results = streams_.at(sender).record.results;
  return {results.lower_bound(first_sequence), results.lower_bound(end_sequence)};
}

void StreamTable::forget_streams(Instant time, const std::function<bool(NodeId)>& has_exited) {
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    auto& [record, last_use_time] = entry->second;
    if (has_exited(entry->first)) record.results.clear();
    const bool is_idle = last_use_time < time;
    if (is_idle) forgotten_number_ = std::max<uint64_t>(forgotten_number_, record.commit_number);
    entry = is_idle ? streams_.erase(entry) : std::next(entry);
  }
}

ShardFileHeader StreamTable::make_header(uint64_t first_commit_number) const {
  ShardFileHeader header{first_commit_number == 0, forgotten_number_};
  if (!is_enabled(Safeguard::kStreamCommit)) return header;
  for (const auto& [sender, stream] : streams_) {
    if (stream.record.commit_number < first_commit_number) continue;
    header.streams[sender] = stream.record;
    if (!is_enabled(Safeguard::kResultCommit)) header.streams[sender].results.clear();
  }
  return header;
}

void StreamTable::load_header(ShardFileHeader header, Instant now) {
  if (header.has_all_streams) streams_.clear();
  forgotten_number_ = header.forgotten_number;
  for (auto& [sender, record] : header.streams) streams_[sender] = {std::move(record), now};
}

}  // namespace alate
