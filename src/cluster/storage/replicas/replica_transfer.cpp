#include "cluster/storage/replicas/replica_transfer.h"

#include <algorithm>

#include "base/first_call.h"
#include "cluster/storage/files/file_requests.h"

namespace alate {
namespace {

constexpr size_t kChunkSize = 256 << 10;
constexpr size_t kMaxPendingChunkCount = 4;
/// Content up to this size travels with the request for a copy, which saves a round trip.
constexpr size_t kMaxPushedSize = 32 << 10;
/// A disk that has delivered nothing for this long is stalled.
constexpr std::chrono::seconds kReadStallTime{2};
/// Added to that and to the timeout while a whole file is read.
constexpr std::chrono::nanoseconds kReadTimePerByte{50};
/// A disk that makes no progress for this long counts as failed.
constexpr std::chrono::seconds kBaseCopyTimeout{60};
constexpr std::chrono::microseconds kCopyTimeoutPerByte{2};

TransferFailure make_timeout_failure() {
  return {TransferFailure::Kind::kSourceStalled, "the disk does not answer"};
}

std::optional<TransferFailure> convert_write_failure(const DiskResult& result) {
  if (!result.failure) return std::nullopt;
  using enum TransferFailure::Kind;
  TransferFailure::Kind kind = kTargetDiskFailed;
  if (result.failure->kind == DiskFailure::Kind::kNoSpace) kind = kNoSpace;
  if (result.failure->kind == DiskFailure::Kind::kHashMismatch) kind = kSourceDamaged;
  return TransferFailure{kind, result.failure->message};
}

}  // namespace

struct ReplicaTransfer::Download {
  ReplicaSource source;
  std::function<void(uint64_t offset, ByteView chunk, const Callback& on_consumed)> consume_chunk;
  Callback on_done;
  ProgressTime progress_time;  // Null unless the source is an upload.
  uint64_t next_offset = 0;
  size_t pending_count = 0;
  std::optional<TransferFailure> failure;
};

ReplicaTransfer::ReplicaTransfer(const StorageContext& context) : context_(context) {
  RequestService& requests = context.requests;
  requests.register_method<ReadChunkRequest>([this](const auto& request, auto respond) {
    // The first chunks are requested before the disk has written any.
    if (request.offset >= kMaxPendingChunkCount * kChunkSize)
      record_progress(sending_times_, respond.get_requester());
    send_chunk(request.upload_id, request.offset, respond.get_address());
  });
  requests.register_method<CopyReplicaRequest>([this](const auto& request, auto respond) {
    ReplicaSource source = request.source;
    source.timeout = ReplicaSource().timeout;
    const auto send_reply = [=, this](const std::optional<TransferFailure>& failure) {
      // The writer asks each machine once, so this replica is never committed.
      if (failure)
        context_.disk.remove_file(get_replica_path(source.upload_id), [](const DiskResult&) {});
      respond({failure});
    };
    start_copy(source, source.upload_id, send_reply, request.content,
               obtain_progress_time(receiving_times_, source.node));
  });
  requests.register_method<IsUploadingRequest>(
      [this](const auto& request, auto respond) { respond(uploads_.contains(request.upload_id)); });
}

std::function<void()> ReplicaTransfer::make_upload_remover(const UploadId& id) {
  return guard_.wrap([this, id] { uploads_.erase(id); });
}

ReplicaTransfer::ProgressTime ReplicaTransfer::obtain_progress_time(ProgressTimes& times,
                                                                    NodeId node) {
  if (ProgressTime time = times[node].lock()) return time;
  std::erase_if(times, [](const auto& entry) { return entry.second.expired(); });
  const auto time = std::make_shared<Instant>(context_.endpoint.get_now());
  times[node] = time;
  return time;
}

void ReplicaTransfer::record_progress(const ProgressTimes& times, NodeId node) const {
  const auto entry = times.find(node);
  if (const ProgressTime time = entry != times.end() ? entry->second.lock() : nullptr)
    *time = context_.endpoint.get_now();
}

std::shared_ptr<TimerId> ReplicaTransfer::start_progress_timer(
    const ProgressTime& progress_time, Duration timeout, const std::function<void()>& on_timeout,
    std::shared_ptr<TimerId> timer) {
  Endpoint& endpoint = context_.endpoint;
  const Duration delay = timer ? *progress_time + timeout - endpoint.get_now() : timeout;
  if (!timer) timer = std::make_shared<TimerId>();
  *timer = endpoint.start_timer(delay, [=, this] {
    if (!progress_time || context_.endpoint.get_now() >= *progress_time + timeout)
      return on_timeout();
    start_progress_timer(progress_time, timeout, on_timeout, timer);
  });
  return timer;
}

TransferFailure ReplicaTransfer::make_node_down_failure(NodeId node) const {
  return {TransferFailure::Kind::kNodeDown,
          "node " + context_.membership.get_name(node) + " is down"};
}

void ReplicaTransfer::send_chunk(const UploadId& id, uint64_t offset, ReplyAddress address) {
  if (const auto upload = uploads_.find(id); upload != uploads_.end() && upload->second) {
    const ByteView content = *upload->second;
    return context_.requests.send_reply(
        address, content.substr(std::min(offset, content.size()), kChunkSize), Lane::kBulk);
  }
  context_.disk.read_chunk(
      get_replica_path(id), offset, kChunkSize, [=, this](const DiskResult& result) {
        context_.requests.send_reply(address, result.failure ? ByteView() : *result.content,
                                     Lane::kBulk);
      });
}

void ReplicaTransfer::request_chunks(const std::shared_ptr<Download>& download) {
  const ReplicaSource& source = download->source;
  const Callback finish_chunk = [=, this](const std::optional<TransferFailure>& failure) {
    --download->pending_count;
    if (!download->failure) download->failure = failure;
    request_chunks(download);
  };
  while (!download->failure && download->next_offset < source.size &&
         download->pending_count < kMaxPendingChunkCount) {
    const uint64_t offset = download->next_offset;
    const size_t size = std::min(kChunkSize, source.size - offset);
    download->next_offset += size;
    ++download->pending_count;
    const auto has_ended = std::make_shared<bool>();
    const auto timer = start_progress_timer(download->progress_time, source.timeout, [=] {
      *has_ended = true;
      finish_chunk(make_timeout_failure());
    });
    const auto handle_reply = [=, this](std::optional<TrailingView> chunk) {
      if (*has_ended) return;
      context_.endpoint.cancel_timer(*timer);
      if (!chunk) return finish_chunk(make_node_down_failure(download->source.node));
      record_progress(receiving_times_, download->source.node);
      if (chunk->size() == size) return download->consume_chunk(offset, *chunk, finish_chunk);
      finish_chunk(TransferFailure{TransferFailure::Kind::kSourceDamaged,
                                   "the file is missing, truncated or unreadable"});
    };
    context_.requests.send_request(source.node, ReadChunkRequest{source.upload_id, offset},
                                   handle_reply);
  }
  if (download->pending_count == 0) download->on_done(download->failure);
}

void ReplicaTransfer::start_copy(const ReplicaSource& source, const UploadId& target_id,
                                 const Callback& on_done, ByteView content,
                                 const ProgressTime& progress_time) {
  Disk& disk = context_.disk;
  const std::string path = get_replica_path(target_id);
  const auto write_chunk = [&disk, path](uint64_t offset, ByteView chunk,
                                         const Callback& on_written) {
    disk.write_chunk(path, offset, share_bytes(Bytes(chunk)),
                     [=](const DiskResult& result) { on_written(convert_write_failure(result)); });
  };
  const auto commit_file = [=, &disk](const std::optional<TransferFailure>& failure) {
    if (failure) return on_done(failure);
    disk.commit_file(path, source.hash,
                     [=](const DiskResult& result) { on_done(convert_write_failure(result)); });
  };
  if (!content.empty()) return write_chunk(0, content, commit_file);
  request_chunks(
      std::make_shared<Download>(Download{source, write_chunk, commit_file, progress_time}));
}

void ReplicaTransfer::request_copy(NodeId target, const ReplicaSource& source,
                                   const Callback& on_done) {
  CopyReplicaRequest request{source};
  if (source.size <= kMaxPushedSize) request.content = *uploads_.at(source.upload_id);
  const Callback finish_copy = accept_first_call(on_done);
  const auto timer =
      start_progress_timer(obtain_progress_time(sending_times_, target),
                           kBaseCopyTimeout + kCopyTimeoutPerByte * source.size,
                           [finish_copy] { finish_copy(TransferFailure{.message = "no answer"}); });
  context_.requests.send_request(target, request, [=, this](const auto& reply) {
    context_.endpoint.cancel_timer(*timer);
    if (reply && !reply->failure) record_progress(sending_times_, target);
    finish_copy(reply ? reply->failure : make_node_down_failure(target));
  });
}

ProgressCheck ReplicaTransfer::read_local_replica(const ReplicaSource& source,
                                                  const ContentCallback& on_done) {
  Endpoint& endpoint = context_.endpoint;
  const Duration read_time = kReadTimePerByte * source.size;
  const ContentCallback finish_read = accept_first_call(on_done);
  const TimerId timer = endpoint.start_timer(
      source.timeout + read_time, [finish_read] { finish_read(make_timeout_failure()); });
  context_.disk.read_file(
      get_replica_path(source.upload_id), source.hash, [=, &endpoint](const DiskResult& result) {
        endpoint.cancel_timer(timer);
        if (!result.failure) return finish_read(result.content);
        finish_read(
            TransferFailure{TransferFailure::Kind::kSourceDamaged, result.failure->message});
      });
  return [&endpoint, stall_time = endpoint.get_now() + kReadStallTime + read_time] {
    return endpoint.get_now() < stall_time;
  };
}

ProgressCheck ReplicaTransfer::read_to_memory(const ReplicaSource& source,
                                              std::shared_ptr<const bool> is_cancelled,
                                              const ContentCallback& on_done) {
  using enum TransferFailure::Kind;
  Endpoint& endpoint = context_.endpoint;
  if (source.node == endpoint.get_node_id()) return read_local_replica(source, on_done);
  const auto content = std::make_shared<Bytes>();
  content->reserve(source.size);
  const auto stall_time = std::make_shared<Instant>(endpoint.get_now() + kReadStallTime);
  const auto copy_chunk = [=, &endpoint, is_cancelled = std::move(is_cancelled)](
                              uint64_t offset, ByteView chunk, const Callback& on_copied) {
    if (*is_cancelled) return on_copied(TransferFailure{.message = "the read was cancelled"});
    content->resize(std::max(content->size(), offset));
    content->replace(offset, chunk.size(), chunk);
    *stall_time = endpoint.get_now() + kReadStallTime;
    on_copied(std::nullopt);
  };
  const auto verify_content = [=, this](const std::optional<TransferFailure>& failure) {
    if (failure) return on_done(*failure);
    *stall_time = Instant::max();
    context_.disk.compute_hash(content, [=](const DiskResult& result) {
      if (result.hash == source.hash) return on_done(SharedBytes(content));
      on_done(TransferFailure{kSourceDamaged, "the file does not match its hash"});
    });
  };
  request_chunks(std::make_shared<Download>(Download{source, copy_chunk, verify_content}));
  return [&endpoint, stall_time, is_live = make_liveness_check(endpoint, source.node)] {
    return is_live() && endpoint.get_now() < *stall_time;
  };
}

}  // namespace alate
