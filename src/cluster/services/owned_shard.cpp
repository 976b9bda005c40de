#include "cluster/services/owned_shard.h"

#include "base/log.h"
#include "cluster/timing.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// Between the starts of two rounds, unless a process waits. A file costs the catalog two
/// transactions and three disks two syncs each, however few states it has.
constexpr Duration kSendRoundInterval = 60ms;
/// If a process waits, and the last round was too large for its record.
constexpr Duration kFileRoundInterval = 15ms;
constexpr size_t kMaxRoundSize = 4 << 20;
/// An idle shard finds out this often whether it has been dropped or taken over.
constexpr Duration kVerificationInterval = 10s;
constexpr Duration kSnapshotLifetime = 5s;
constexpr Duration kMergeRetryDelay = 5s;
constexpr size_t kMaxFileCount = 48;
/// Per transaction, within kMaxTransactionKeyCount.
constexpr size_t kMaxRemovalCount = 100;

bool is_awaited(const ApplyRequest& batch) {
  return std::ranges::any_of(
      batch.chunks, [](const RequestChunk& chunk) { return chunk.kind != ChunkKind::kSends; });
}

}  // namespace

template <typename Callback>
auto OwnedShard::bind_while_open(Callback callback) {
  return [weak_self = weak_from_this(), callback = std::move(callback)](const auto&... arguments) {
    if (const auto self = weak_self.lock(); self && self->on_closed_) callback(arguments...);
  };
}

void OwnedShard::load_shard(ShardLoader& loader, NodeId consenting_owner,
                            std::function<void(bool)> on_loaded) {
  const auto install_shard = bind_while_open([this](const ShardLoader::Result& result) {
    if (const auto* refusal = std::get_if<ApplyReply>(&result))
      return close_shard(refusal->status, refusal->reason);
    shard_ = std::get<std::shared_ptr<LoadedShard>>(result);
    writer_.emplace(context_, shard_->entries.service.user);
    log_info("shard_loaded", {{"service", address_.name},
                              {"shard", size_t{address_.index}},
                              {"key_count", shard_->table->get_key_count()}});
    round_start_time_ = context_.endpoint.get_now() - kSendRoundInterval;
    update_charge();
    is_busy_ = false;
    continue_work();
  });
  loader.load_shard(address_, consenting_owner,
                    [=, on_loaded = std::move(on_loaded)](const ShardLoader::Result& result) {
                      install_shard(result);
                      on_loaded(!std::holds_alternative<ApplyReply>(result));
                    });
}

void OwnedShard::close_shard(ApplyStatus status, const std::string& reason) {
  const auto self = shared_from_this();
  if (round_) round_->cancel_round();
  context_.endpoint.cancel_timer(round_timer_);
  for (const Batch& batch : round_batches_)
    batch.respond({is_committing_ ? ApplyStatus::kUnknown : status, reason});
  for (const Batch& batch : queued_batches_) batch.respond({status, reason});
  std::exchange(on_closed_, nullptr)();
  for (const SnapshotCallback& callback : snapshot_callbacks_) callback(nullptr);
}

void OwnedShard::add_batch(ApplyRequest batch, const Responder<ApplyRequest>& respond) {
  awaited_batch_count_ += is_awaited(batch);
  queued_batches_.push_back({std::move(batch), respond});
  continue_work();
}

void OwnedShard::read_snapshot(uint64_t min_commit_number, SnapshotCallback on_done) {
  snapshot_use_time_ = context_.endpoint.get_now();
  if (snapshot_ && snapshot_number_ >= min_commit_number) return on_done(snapshot_);
  if (shard_ && !is_enabled(Safeguard::kCommittedSnapshot))
    return on_done(std::make_shared<StateSnapshot>(shard_->table->take_snapshot()));
  snapshot_callbacks_.push_back(std::move(on_done));
  continue_work();
}

void OwnedShard::handle_tick() {
  const Instant now = context_.endpoint.get_now();
  if (now - snapshot_use_time_ > kSnapshotLifetime) snapshot_.reset();
  needs_verification_ |= now - round_start_time_ > kVerificationInterval;
  continue_work();
}

void OwnedShard::request_verification() {
  needs_verification_ = true;
  continue_work();
}

void OwnedShard::continue_work() {
  if (is_busy_) return;
  if (!snapshot_callbacks_.empty()) return take_snapshot();
  Endpoint& endpoint = context_.endpoint;
  if (!merged_file_ && endpoint.get_now() >= next_merge_time_) {
    if (const auto first_number = shard_->log.select_merge_start(kMaxFileCount))
      return start_merge(*first_number);
  }
  if (queued_batches_.empty() && !needs_verification_ && !(merged_file_ && merged_file_->upload))
    return;
  endpoint.cancel_timer(round_timer_);
  const Duration delay = get_round_start_time() - endpoint.get_now();
  if (delay <= Duration::zero()) return start_round();
  round_timer_ = endpoint.start_timer(delay, bind_while_open([this] { continue_work(); }));
}

Instant OwnedShard::get_round_start_time() const {
  if (awaited_batch_count_ == 0) return round_start_time_ + kSendRoundInterval;
  return round_start_time_ + (has_written_replicas_ ? kFileRoundInterval : Duration::zero());
}

void OwnedShard::start_round() {
  is_busy_ = true;
  needs_verification_ = false;
  round_start_time_ = context_.endpoint.get_now();
  if (queued_batches_.empty() && !(merged_file_ && merged_file_->upload))
    return commit_round(nullptr);
  const uint64_t number = shard_->log.get_last_number() + 1;
  std::vector<ShardRound::Chunk> chunks;
  size_t size = 0;
  for (; !queued_batches_.empty() && size < kMaxRoundSize; queued_batches_.pop_front()) {
    Batch& batch = round_batches_.emplace_back(std::move(queued_batches_.front()));
    ApplyRequest& request = batch.request;
    awaited_batch_count_ -= is_awaited(request);
    const auto [status, first_new_index] =
        shard_->streams.admit_batch(request, number, round_start_time_);
    if ((batch.status = status) != ApplyStatus::kCommitted) continue;
    for (size_t index = first_new_index; index < request.chunks.size(); ++index) {
      size += request.chunks[index].requests.size();
      chunks.push_back(
          {request.sender, request.first_sequence + index, std::move(request.chunks[index])});
    }
  }
  const bool may_grow = context_.quota.has_room(shard_->entries.service.user, size);
  round_ = std::make_shared<ShardRound>(shard_->table, number, may_grow, std::move(chunks));
  if (size == 0) return write_changes();
  shard_->handler->apply_round(round_, bind_while_open([this] { write_changes(); }));
}

void OwnedShard::write_changes() {
  for (ShardRound::Chunk& chunk : round_->get_chunks()) {
    if (chunk.result)
      shard_->streams.add_result(chunk.sender, chunk.sequence, std::move(*chunk.result));
  }
  if (!is_enabled(Safeguard::kReplyAfterCommit)) send_replies();
  const ShardFileHeader header = shard_->streams.make_header(shard_->log.get_last_number() + 1);
  writer_->write_file(share_bytes(encode_service_record(header) + round_->get_changes()),
                      bind_while_open([this](const FileStore::WriteResult& result) {
                        if (const auto* failure = std::get_if<Failure>(&result))
                          return close_shard(ApplyStatus::kUnavailable, failure->message);
                        commit_round(std::get<UploadPtr>(result));
                      }));
}

// Without `upload`, the transaction only checks its conditions.
void OwnedShard::commit_round(const UploadPtr& upload) {
  ShardEntries& entries = shard_->entries;
  const std::string key = get_shard_key(address_);
  CatalogTransaction transaction;
  if (is_enabled(Safeguard::kShardFence))
    transaction.conditions.push_back({key, entries.shard_revision});
  if (is_enabled(Safeguard::kHandlerFence))
    transaction.conditions.push_back({get_service_key(address_.name), entries.service_revision});
  UploadPtr merged_upload;
  if (upload) {
    const std::string prefix = get_shard_file_prefix(address_);
    const auto add_file = [&](const ShardFile& file, const Upload& content) {
      content.add_commit(transaction, prefix + file.format_name());
      shard_->log.add_file(file);
    };
    const uint64_t number = entries.shard.commit_number = shard_->log.get_last_number() + 1;
    transaction.writes.push_back({key, encode_service_record(entries.shard)});
    transaction.needs_second_disk = true;
    add_file({number, number, upload->record.size}, *upload);
    if (merged_file_ && (merged_upload = merged_file_->upload))
      add_file(std::exchange(merged_file_, std::nullopt)->file, *merged_upload);
    for (const ShardFile& file : shard_->log.take_obsolete_files(kMaxRemovalCount))
      add_file_removal(transaction, prefix + file.format_name());
    has_written_replicas_ = !upload->record.is_inline();
  }
  is_committing_ = true;
  // The callback keeps the uploads from being collected.
  commit_with_retries(context_, transaction,
                      bind_while_open([this, upload, merged_upload](const CommitResult& result) {
                        finish_round(result);
                      }));
}

void OwnedShard::finish_round(const CommitResult& result) {
  is_committing_ = result.is_uncertain;
  if (result.failure && round_)
    return close_shard(ApplyStatus::kUnavailable, result.failure->message);
  if (!result.failure && !result.is_committed)
    return close_shard(ApplyStatus::kOutdated, "its owner or handler has changed");
  if (round_) {
    shard_->entries.shard_revision = result.revision;
    const uint64_t number = shard_->log.get_last_number();
    if (round_->get_changes().empty() && snapshot_number_ + 1 == number) snapshot_number_ = number;
    round_.reset();
    update_charge();
    send_replies();
  }
  is_busy_ = false;
  continue_work();
}

void OwnedShard::send_replies() {
  for (const auto& [request, respond, status] : std::exchange(round_batches_, {})) {
    ApplyReply reply{.status = status,
                     .owner = context_.endpoint.get_node_id(),
                     .commit_number = shard_->log.get_last_number(),
                     .key_count = shard_->table->get_key_count()};
    if (status == ApplyStatus::kCommitted) {
      reply.results = shard_->streams.list_results(request.sender, request.first_sequence,
                                                   request.first_sequence + request.chunks.size());
    } else {
      reply.reason = "its owner does not have the earlier requests";
    }
    respond(reply);
  }
}

// Rounds continue while the file is written, and the next one after that commits it.
void OwnedShard::start_merge(uint64_t first_number) {
  Endpoint& endpoint = context_.endpoint;
  shard_->streams.forget_streams(
      endpoint.get_now() - endpoint.get_timing().service_stream_lifetime, [&](NodeId sender) {
        return endpoint.has_exited(sender) || context_.membership.has_client_exited(sender);
      });
  const auto content =
      std::make_shared<Bytes>(encode_service_record(shard_->streams.make_header(0)));
  const auto handle_upload = bind_while_open([this](const FileStore::WriteResult& result) {
    if (const auto* upload = std::get_if<UploadPtr>(&result)) {
      merged_file_->upload = *upload;
      return continue_work();
    }
    merged_file_.reset();
    next_merge_time_ = context_.endpoint.get_now() + kMergeRetryDelay;
  });
  is_busy_ = true;
  context_.host.run_in_background(
      [=, table = shard_->table] { table->append_blocks(first_number, *content); },
      bind_while_open([=, this] {
        merged_file_ = {{first_number, shard_->log.get_last_number(), content->size()}};
        writer_->write_file(content, handle_upload);
        is_busy_ = false;
        continue_work();
      }));
}

void OwnedShard::take_snapshot() {
  is_busy_ = true;
  snapshot_.reset();
  const auto snapshot = std::make_shared<StateSnapshot>();
  context_.host.run_in_background(
      [snapshot, table = shard_->table] { *snapshot = table->take_snapshot(); },
      bind_while_open([this, snapshot] {
        snapshot_ = snapshot;
        snapshot_number_ = shard_->log.get_last_number();
        for (const auto& callback : std::exchange(snapshot_callbacks_, {})) callback(snapshot);
        is_busy_ = false;
        continue_work();
      }));
}

void OwnedShard::update_charge() {
  size_ = {shard_->table->get_key_count(), shard_->table->get_memory_size()};
  charge_ = context_.quota.charge_value(shard_->entries.service.user, size_.byte_count);
}

}  // namespace alate
