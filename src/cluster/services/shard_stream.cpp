#include "cluster/services/shard_stream.h"

#include <fmt/format.h>

#include "cluster/services/shard_placement.h"
#include "cluster/timing.h"

namespace alate {
namespace {

constexpr size_t kMaxBatchSize = 256 << 10;
/// Of unanswered batches. It bounds what an owner queues for one stream.
constexpr size_t kMaxWindowSize = 4 << 20;

}  // namespace

ShardStream::ShardStream(const ServiceContext& context, std::string name, uint8_t shard_index)
    : context_(context),
      address_{.name = std::move(name), .index = shard_index},
      retry_backoff_(context.endpoint.get_timing().service_retry) {}

bool ShardStream::has_unconfirmed_request() const {
  return std::ranges::any_of(
      chunks_, [](const PendingChunk& chunk) { return !chunk.content.requests.empty(); });
}

void ShardStream::send_batches() {
  if (is_resolving_ || refusal_ || chunks_.empty()) return;
  Endpoint& endpoint = context_.endpoint;
  // A new lookup also renews `known_commit_number_`, long before the owner forgets the stream.
  const Duration route_lifetime = endpoint.get_timing().service_stream_lifetime / 10;
  if (batch_count_ == 0 && (context_.membership.is_down(target_) ||
                            endpoint.get_now() - last_answer_time_ > route_lifetime))
    return look_up_owner();
  while (next_sequence_ < get_end_sequence() && batch_bytes_ < kMaxWindowSize) send_batch();
}

void ShardStream::look_up_owner() {
  is_resolving_ = true;
  target_ = kNoNode;
  read_shard_entries(context_.catalog, address_, [this](const ShardEntries& entries) {
    is_resolving_ = false;
    start_attempt(entries);
  });
}

void ShardStream::start_attempt(const ShardEntries& entries) {
  if (entries.failure) return retry_or_fail(entries.failure->message);
  if (entries.service.state != ServiceState::kLive)
    return fail_chunks(make_unknown_service_failure(address_.name));
  if (std::exchange(address_.service_id, entries.service.id) != entries.service.id) {
    if (!is_uncertain()) return look_up_owner();
    return fail_chunks(
        {FailureKind::kInvalidName,
         "the service " + address_.name + " was dropped before it confirmed a request"});
  }
  if (!is_uncertain() || !is_enabled(Safeguard::kKnownCommitRetention))
    known_commit_number_ = entries.shard.commit_number;
  owner_ = entries.shard.owner;
  target_ = select_target();
  if (context_.membership.is_down(target_)) return retry_or_fail("no server is reachable");
  next_sequence_ = first_unconfirmed_;
  last_answer_time_ = context_.endpoint.get_now();
  send_batches();
}

NodeId ShardStream::select_target() {
  if (context_.servers.is_available(owner_) && owner_ != failed_target_) return owner_;
  std::vector<NodeId> candidates = list_shard_candidates(context_, address_);
  std::erase(candidates, owner_);
  if (candidates.empty()) return owner_;
  // The preferred one gets every other attempt, since the first ones precede the owner's failure.
  const size_t count = detour_count_++;
  return candidates[count % 2 == 0 ? 0 : count / 2 % candidates.size()];
}

void ShardStream::send_batch() {
  ApplyRequest batch{.shard = address_,
                     .sender = context_.endpoint.get_node_id(),
                     .owner = owner_,
                     .known_commit_number = known_commit_number_,
                     .first_unconfirmed = first_unconfirmed_,
                     .first_sequence = next_sequence_};
  size_t size = 0;
  for (; next_sequence_ < get_end_sequence() && size < kMaxBatchSize; ++next_sequence_) {
    const RequestChunk& chunk = chunks_[next_sequence_ - first_unconfirmed_].content;
    size += sizeof(chunk) + chunk.requests.size();
    batch.chunks.push_back(chunk);
  }
  sent_end_ = std::max(sent_end_, next_sequence_);
  ++batch_count_;
  batch_bytes_ += size;
  context_.requests.send_request(target_, batch,
                                 [this, size, first_sequence = batch.first_sequence,
                                  count = batch.chunks.size()](std::optional<ApplyReply> reply) {
                                   --batch_count_;
                                   batch_bytes_ -= size;
                                   handle_reply(first_sequence, count, std::move(reply));
                                 });
}

void ShardStream::handle_reply(uint64_t first_sequence, size_t chunk_count,
                               std::optional<ApplyReply> reply) {
  using enum ApplyStatus;
  if (!reply) reply = {kUnknown, "node " + context_.membership.get_name(target_) + " is down"};
  if (reply->status == kCommitted && first_sequence == first_unconfirmed_) {
    confirm_chunks(chunk_count, std::move(*reply));
  } else {
    if (reply->status == kCommitted || reply->status == kUnknown) uncertain_end_ = sent_end_;
    if (!refusal_) refusal_ = std::move(reply);
  }
  if (!refusal_) return send_batches();
  if (batch_count_ > 0) return;
  const ApplyReply refusal = *std::exchange(refusal_, std::nullopt);
  const NodeId target = std::exchange(target_, kNoNode);
  failed_target_ = refusal.status == kUnknown || refusal.status == kUnavailable ? target : kNoNode;
  if (refusal.status != kForgotten || !is_uncertain()) return retry_or_fail(refusal.reason);
  fail_chunks({FailureKind::kNodeDownUnknown,
               "the service " + address_.name + " has forgotten the requests of this node",
               owner_});
}

void ShardStream::confirm_chunks(size_t chunk_count, ApplyReply reply) {
  last_answer_time_ = context_.endpoint.get_now();
  outage_start_time_.reset();
  retry_backoff_.reset_delay();
  failed_target_ = kNoNode;
  detour_count_ = 0;
  owner_ = reply.owner;
  // Another node has forwarded the batch, but the owner is reachable again.
  if (owner_ != target_ && context_.servers.is_available(owner_) && !refusal_) refusal_.emplace();
  ChunkOutcome outcome{.location = {address_, owner_, reply.commit_number, reply.key_count}};
  for (; chunk_count > 0; --chunk_count) {
    const auto result = reply.results.extract(first_unconfirmed_++);
    outcome.result = result ? std::optional(std::move(result.mapped())) : std::nullopt;
    const Callback on_done = std::move(chunks_.front().on_done);
    chunks_.pop_front();
    on_done(outcome);
  }
}

void ShardStream::retry_or_fail(const std::string& reason) {
  if (chunks_.empty()) return;
  Endpoint& endpoint = context_.endpoint;
  const Instant now = endpoint.get_now();
  const bool is_first = !outage_start_time_;
  // The time for which this node was suspended is no outage of the shard.
  if (is_first || endpoint.has_resumed_within(now - *outage_start_time_)) outage_start_time_ = now;
  const Duration timeout = endpoint.get_timing().service_outage_timeout;
  if (now - *outage_start_time_ >= timeout) {
    return fail_chunks({FailureKind::kNodeDownUnknown,
                        fmt::format("a shard of the service {} has been unavailable for {} s: {}",
                                    address_.name, timeout / std::chrono::seconds(1), reason),
                        owner_});
  }
  is_resolving_ = true;
  endpoint.start_timer(is_first ? Duration::zero() : retry_backoff_.take_delay(),
                       [this] { look_up_owner(); });
}

void ShardStream::fail_chunks(const Failure& failure) {
  const uint64_t first_sequence = std::exchange(first_unconfirmed_, get_end_sequence());
  const std::deque<PendingChunk> chunks = std::exchange(chunks_, {});
  target_ = kNoNode;
  outage_start_time_.reset();
  ChunkOutcome outcome{failure};
  for (size_t index = 0; index < chunks.size(); ++index) {
    if (failure.kind == FailureKind::kNodeDownUnknown && first_sequence + index >= uncertain_end_)
      outcome.failure->kind = FailureKind::kNodeDownNotApplied;
    chunks[index].on_done(outcome);
  }
}

}  // namespace alate
