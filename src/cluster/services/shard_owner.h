#pragma once

#include "cluster/services/owned_shard.h"

namespace alate {

/// The shards of all services that this node owns.
///
/// Only a request makes a node take a shard over, so an unused service costs nothing, and after a
/// failure the senders drive the recovery. A move is a takeover too: the former owner's round
/// fails, and its senders resend.
class ShardOwner {
 public:
  explicit ShardOwner(const ServiceContext& context);

  /// See OwnedShard::read_snapshot(). The result is also null if this node does not have `address`.
  void read_snapshot(const ShardAddress& address, uint64_t min_commit_number,
                     OwnedShard::SnapshotCallback on_done);
  /// Zero if this node does not have `address`.
  ShardSize get_shard_size(const ShardAddress& address) const;
  void handle_member_change();
  size_t get_shard_count() const { return shards_.size(); }

 private:
  void handle_batch(ApplyRequest batch, const Responder<ApplyRequest>& respond);
  void forward_batch(const ApplyRequest& batch, const Responder<ApplyRequest>& respond);
  void adopt_shard(const ShardAddress& address, const Responder<AdoptShardRequest>& respond);
  OwnedShard& open_shard(const ShardAddress& address, NodeId consenting_owner,
                         std::function<void(bool)> on_loaded);
  /// Makes a drop close this node's shards at once, which frees their memory. `address` is a shard
  /// whose load has just ended.
  void watch_services(const ShardAddress& address);
  void handle_service_changes(const WatchUpdate& update);
  void close_shard(const ShardAddress& address);
  void handle_tick();
  /// Offers one shard to its preferred owner, if that is another node.
  void move_next_shard();

  const ServiceContext& context_;
  ShardLoader loader_{context_};
  std::map<ShardAddress, std::shared_ptr<OwnedShard>> shards_;
  std::optional<WatchId> watch_;
  bool is_ticking_ = false;
  bool is_moving_ = false;
  ShardAddress last_offered_shard_;
  Instant member_change_time_;
};

}  // namespace alate
