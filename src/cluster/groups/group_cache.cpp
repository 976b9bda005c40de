#include "cluster/groups/group_cache.h"

#include <utility>

#include "base/completion_barrier.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// Each is followed by a GroupShard.
enum class FrameType : uint8_t { kSubscribe, kUnsubscribe, kSnapshot, kChange };

constexpr Duration kSubscriptionLifetime = 60s;
/// Above a healthy peer's Endpoint::get_unconfirmed_duration(), and below kFailureTimeout by more
/// than that.
constexpr Duration kMaxUnconfirmedDuration = 1500ms;

}  // namespace

GroupCache::GroupCache(Endpoint& endpoint) : endpoint_(endpoint) {
  endpoint.register_service(ServiceId::kGroupCache, *this);
}

void GroupCache::publish_record(std::string_view name, const Location& record,
                                std::function<void()> on_done) {
  const GroupShard index = compute_group_shard(name);
  Shard& shard = shards_[index];
  store_group_record(shard.local_table, name, record);
  for (const NodeId subscriber : shard.subscribers) {
    endpoint_.send_frame(subscriber, ServiceId::kGroupCache,
                         encode_fields(FrameType::kChange, index, record), Lane::kNormal, name);
  }
  if (on_done) call_when_published(name, std::move(on_done));
}

void GroupCache::call_when_published(std::string_view name, std::function<void()> on_done) {
  if (!is_enabled(Safeguard::kGroupChangeWait)) return on_done();
  const Shard& shard = shards_[compute_group_shard(name)];
  const auto arrive = make_completion_barrier(shard.subscribers.size(), std::move(on_done));
  for (const NodeId subscriber : shard.subscribers) {
    endpoint_.call_when_acknowledged(subscriber, [arrive](bool) { arrive(); });
  }
}

void GroupCache::subscribe_to_shard(std::string_view name, const std::vector<NodeId>& nodes) {
  const GroupShard index = compute_group_shard(name);
  Shard& shard = shards_[index];
  for (const NodeId node : nodes) {
    if (node == endpoint_.get_node_id() || !shard.copies.try_emplace(node).second) continue;
    endpoint_.watch_peer(node);
    endpoint_.send_frame(node, ServiceId::kGroupCache, encode_fields(FrameType::kSubscribe, index));
  }
  endpoint_.cancel_timer(shard.expiry_timer);
  shard.expiry_timer =
      endpoint_.start_timer(kSubscriptionLifetime, [this, index] { cancel_subscriptions(index); });
}

void GroupCache::cancel_subscriptions(GroupShard index) {
  for (const auto& [node, copy] : std::exchange(shards_[index].copies, {})) {
    endpoint_.unwatch_peer(node);
    endpoint_.send_frame(node, ServiceId::kGroupCache,
                         encode_fields(FrameType::kUnsubscribe, index));
  }
}

const GroupRecords* GroupCache::find_records(NodeId node, std::string_view name) {
  const Shard& shard = shards_[compute_group_shard(name)];
  if (node == endpoint_.get_node_id()) return &find_group_records(shard.local_table, name);
  const auto entry = shard.copies.find(node);
  if (entry == shard.copies.end()) return nullptr;
  const std::optional<GroupTable>& copy = entry->second;
  if (!copy || endpoint_.get_unconfirmed_duration(node) > kMaxUnconfirmedDuration) return nullptr;
  return &find_group_records(*copy, name);
}

void GroupCache::send_snapshot(NodeId subscriber, GroupShard index) {
  Bytes frame = encode_fields(FrameType::kSnapshot, index);
  ByteWriter writer(frame);
  for (const auto& [name, records] : shards_[index].local_table) {
    writer.write_bytes(name);
    write_group_records(writer, records);
  }
  endpoint_.send_frame(subscriber, ServiceId::kGroupCache, frame);
}

void GroupCache::handle_frame(NodeId source, ByteView payload) {
  ByteReader reader(payload);
  const FrameType type = read_enum(reader, FrameType::kChange);
  const auto index = reader.read_fixed<GroupShard>();
  Shard& shard = shards_[index];
  if (type == FrameType::kSubscribe) {
    shard.subscribers.insert(source);
    return send_snapshot(source, index);
  }
  if (type == FrameType::kUnsubscribe) {
    shard.subscribers.erase(source);
    return;
  }
  const auto entry = shard.copies.find(source);
  if (entry == shard.copies.end()) return;
  std::optional<GroupTable>& copy = entry->second;
  if (type == FrameType::kSnapshot) {
    for (GroupTable& table = copy.emplace(); !reader.is_at_end();) {
      const ByteView name = reader.read_bytes();
      table.emplace(name, read_group_records(reader));
    }
  } else if (copy) {
    const auto record = reader.read_fixed<Location>();
    store_group_record(*copy, reader.get_remaining(), record);
  }
}

void GroupCache::handle_epoch_end(NodeId peer) {
  for (auto& [index, shard] : shards_) {
    shard.subscribers.erase(peer);
    if (shard.copies.erase(peer) > 0) endpoint_.unwatch_peer(peer);
  }
}

}  // namespace alate
