#include "cluster/services/shard_owner.h"

#include "cluster/services/shard_placement.h"
#include "cluster/timing.h"

namespace alate {
namespace {

constexpr std::chrono::seconds kTickInterval{1};
/// Bounds the time that one tick spends on placement.
constexpr size_t kMaxReviewedShardCount = 32;

void check_address(const ShardAddress& address) {
  if (address.index >= kShardCount) throw_decode_error("the index of a shard is out of range");
}

}  // namespace

ShardOwner::ShardOwner(const ServiceContext& context) : context_(context) {
  context.requests.register_method<ApplyRequest>(
      [this](ApplyRequest batch, auto respond) { handle_batch(std::move(batch), respond); });
  context.requests.register_method<AdoptShardRequest>(
      [this](const auto& request, auto respond) { adopt_shard(request.shard, respond); });
}

void ShardOwner::handle_batch(ApplyRequest batch, const Responder<ApplyRequest>& respond) {
  check_address(batch.shard);
  for (const RequestChunk& chunk : batch.chunks)
    visit_requests(chunk.requests, [](ByteView, ByteView) {});
  if (const auto entry = shards_.find(batch.shard); entry != shards_.end())
    return entry->second->add_batch(std::move(batch), respond);
  if (!is_owner_replaceable(context_, batch.owner)) return forward_batch(batch, respond);
  if (!can_own_shards(context_))
    return respond({ApplyStatus::kUnavailable, "its owner is leaving the cluster"});
  OwnedShard& shard = open_shard(batch.shard, kNoNode, [](bool) {});
  shard.add_batch(std::move(batch), respond);
}

// The sender does not reach the owner, but gossip says that others do.
void ShardOwner::forward_batch(const ApplyRequest& batch, const Responder<ApplyRequest>& respond) {
  const std::string reason = "node " + context_.membership.get_name(batch.owner) + " is down";
  // Waiting for another failure timeout would delay the takeover.
  if (context_.endpoint.is_unreachable(batch.owner) ||
      context_.membership.find_member(batch.owner)->state == MemberState::kSuspect)
    return respond({ApplyStatus::kUnavailable, reason});
  context_.requests.send_request(batch.owner, batch, [=](const std::optional<ApplyReply>& reply) {
    respond(reply.value_or(ApplyReply{ApplyStatus::kUnknown, reason}));
  });
}

void ShardOwner::adopt_shard(const ShardAddress& address,
                             const Responder<AdoptShardRequest>& respond) {
  check_address(address);
  // Two nodes whose views differ would otherwise pass a shard back and forth.
  const std::vector<NodeId> candidates = list_shard_candidates(context_, address);
  if (candidates.empty() || candidates.front() != context_.endpoint.get_node_id() ||
      !can_own_shards(context_) || shards_.contains(address))
    return respond(false);
  open_shard(address, respond.get_requester(), respond);
}

OwnedShard& ShardOwner::open_shard(const ShardAddress& address, NodeId consenting_owner,
                                   std::function<void(bool)> on_loaded) {
  const auto shard = shards_[address] =
      std::make_shared<OwnedShard>(context_, address, [this, address] { shards_.erase(address); });
  shard->load_shard(loader_, consenting_owner,
                    [this, address, on_loaded = std::move(on_loaded)](bool is_loaded) {
                      watch_services(address);
                      on_loaded(is_loaded);
                    });
  if (!std::exchange(is_ticking_, true))
    context_.endpoint.start_timer(kTickInterval, [this] { handle_tick(); });
  return *shard;
}

// A change that the watch misses is found by the periodic verification of each shard.
void ShardOwner::watch_services(const ShardAddress& address) {
  const auto entry = shards_.find(address);
  if (watch_ || entry == shards_.end() || !entry->second->is_loaded()) return;
  watch_ = context_.catalog.start_watch(kServiceKeyPrefix, entry->second->get_shard_revision(),
                                        std::bind_front(&ShardOwner::handle_service_changes, this));
}

void ShardOwner::handle_service_changes(const WatchUpdate& update) {
  if (update.is_compacted) watch_.reset();
  for (const CatalogChange& change : update.changes) {
    const std::string name = change.key.substr(std::strlen(kServiceKeyPrefix));
    for (auto entry = shards_.lower_bound({name});
         entry != shards_.end() && entry->first.name == name;)
      (entry++)->second->request_verification();
  }
}

void ShardOwner::close_shard(const ShardAddress& address) {
  if (const auto entry = shards_.find(address); entry != shards_.end())
    entry->second->close_shard(ApplyStatus::kOutdated, "it is moving to another node");
}

void ShardOwner::read_snapshot(const ShardAddress& address, uint64_t min_commit_number,
                               OwnedShard::SnapshotCallback on_done) {
  const auto entry = shards_.find(address);
  if (entry == shards_.end()) return on_done(nullptr);
  entry->second->read_snapshot(min_commit_number, std::move(on_done));
}

ShardSize ShardOwner::get_shard_size(const ShardAddress& address) const {
  const auto entry = shards_.find(address);
  return entry == shards_.end() ? ShardSize() : entry->second->get_size();
}

// Every state is in the files, so a drain need only close the shards.
void ShardOwner::handle_member_change() {
  member_change_time_ = context_.endpoint.get_now();
  if (shards_.empty() || can_own_shards(context_)) return;
  while (!shards_.empty()) close_shard(shards_.begin()->first);
}

void ShardOwner::handle_tick() {
  is_ticking_ = !shards_.empty();
  if (!is_ticking_) {
    if (watch_) context_.catalog.cancel_watch(*std::exchange(watch_, std::nullopt));
    return;
  }
  context_.endpoint.start_timer(kTickInterval, [this] { handle_tick(); });
  for (const auto& [address, shard] : std::map(shards_)) shard->handle_tick();
  move_next_shard();
}

void ShardOwner::move_next_shard() {
  Endpoint& endpoint = context_.endpoint;
  if (is_moving_ ||
      endpoint.get_now() - member_change_time_ < endpoint.get_timing().shard_move_delay)
    return;
  for (size_t count = std::min(shards_.size(), kMaxReviewedShardCount); count > 0; --count) {
    auto entry = shards_.upper_bound(last_offered_shard_);
    if (entry == shards_.end()) entry = shards_.begin();
    const ShardAddress address = last_offered_shard_ = entry->first;
    const std::vector<NodeId> candidates = list_shard_candidates(context_, address);
    if (!entry->second->is_loaded() || candidates.empty() ||
        candidates.front() == endpoint.get_node_id())
      continue;
    is_moving_ = true;
    return context_.requests.send_request(candidates.front(), AdoptShardRequest{address},
                                          [this, address](std::optional<bool> has_moved) {
                                            is_moving_ = false;
                                            if (has_moved.value_or(false)) close_shard(address);
                                          });
  }
}

}  // namespace alate
