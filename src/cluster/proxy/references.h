#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <set>

#include "base/bound_handle.h"
#include "cluster/channel/endpoint.h"
#include "cluster/proxy/idle_graph.h"
#include "cluster/proxy/reference_frames.h"

namespace alate {

/// Keeps node-bound objects alive while other nodes refer to them, by reference listing.
///
/// Whoever writes a reference into a frame records a *grant* to the destination, which pins the
/// object or proxy. The destination releases the home's grant when its proxy is collected, and a
/// forwarder's grant once it has one from the home. Grants are numbered and a release names the
/// latest one received, so it never cancels a grant in transit, and repeating either is harmless.
/// After the end of an epoch every grant is repeated under a new number, which makes up for lost
/// grants and lost releases.
///
/// Invariants:
/// 1. A chain of grants leads from the home to each proxy, and to each reference in transit.
/// 2. A grant ends only by its release, or when its holder has exited or is abandoned.
class ReferenceService final : public Service {
 public:
  /// A holder that is unreachable for this long loses its grants.
  static constexpr std::chrono::minutes kHolderTimeout{5};

  /// Registers itself with `endpoint`. The arguments must outlive it.
  ReferenceService(Endpoint& endpoint, BoundStore& store);
  ~ReferenceService() override;

  /// Only for a normal-lane frame that is sent to `destination` at once.
  void write_reference(ByteWriter& writer, NodeId destination, const BoundReference& reference);
  /// Call it for every reference of every frame, in arrival order. Throws DecodeError.
  BoundReference read_reference(ByteReader& reader, NodeId source);

  void handle_proxy_collected(GlobalId id);
  /// For a node whose processes have ended: releases the proxies that no other node depends on it
  /// for. Their homes would otherwise wait for every silent node, which might have got one from it.
  void release_proxies();

  /// `listener` is called when read_reference() finds that an existing proxy's cell has moved.
  void set_successor_listener(std::function<void()> listener) {
    successor_listener_ = std::move(listener);
  }

  /// `listener` is called at least once with each peer that has exited.
  void set_exit_listener(std::function<void(NodeId)> listener) {
    exit_listener_ = std::move(listener);
  }

  void for_each_grant(const std::function<void(NodeId holder, const BoundReference&)>& visit) const;
  /// The objects of this node that another node holds.
  std::vector<BoundReference> list_exports() const;
  /// The nodes that have a grant from this one.
  std::vector<NodeId> list_holders() const;
  /// Whether a holder of a movable cell has exited so recently that a node to which it forwarded
  /// the cell may not have registered yet.
  bool has_recently_exited_holder() const;
  /// Whether the grants of a holder that has exited are about to end.
  bool has_expiring_holder() const;

  // For CycleCollector.
  /// The object of each grant that this node has made as the home. Unlike list_exports, it adds no
  /// reference, so the pointers are valid only while the grants are.
  std::vector<const BoundHandle*> list_granted_objects() const;
  void fill_grant_numbers(IdleGraph& graph) const;
  void revoke_grants(const std::set<uint64_t>& numbers);

  void handle_frame(NodeId source, ByteView frame) override;
  void handle_epoch_end(NodeId peer) override;
  void handle_peer_reachable(NodeId peer) override;
  void handle_peer_exit(NodeId peer) override;
  void handle_member_change(const Member& member) override { servers_.insert(member.id); }
  void handle_flush() override;
  void continue_drain(std::vector<std::string>& remaining) override;
  bool can_move_state() const override { return false; }

 private:
  using RecordKind = ReferenceRecord::Kind;

  struct Grant {
    BoundReference reference;
    uint64_t number = 0;
  };
  struct Holder {
    boost::unordered_flat_map<GlobalId, Grant> grants;
    std::optional<Instant> expiry;  ///< Set while it is unreachable.
    std::optional<Instant> exit_time;
  };
  /// The grants that this node has from forwarders, while it waits for the home's.
  struct Registration {
    std::map<NodeId, uint64_t> forwarder_grants;
    Instant expiry;
  };

  BoundReference read_successor(ByteReader& reader, NodeId source);
  uint64_t add_grant(NodeId holder, const BoundReference& reference);
  void handle_grant(NodeId source, GlobalId id, uint64_t number);
  void handle_release(NodeId source, GlobalId id, uint64_t number);
  void handle_record(NodeId source, const ReferenceRecord& record);
  void end_registration(GlobalId id);
  void queue_record(NodeId destination, RecordKind kind, GlobalId id, uint64_t number = 0);
  void reconcile(NodeId peer);
  /// Removes grants that have expired, and returns whether all have.
  bool expire_grants(Holder& holder) const;
  void schedule_check();
  void check_peers();

  Endpoint& endpoint_;
  BoundStore& store_;
  uint64_t last_grant_number_ = 0;
  std::map<NodeId, Holder> holders_;
  std::set<NodeId> servers_;
  /// The number of the home's latest grant, for each proxy that has one.
  boost::unordered_flat_map<GlobalId, uint64_t> home_grants_;
  std::map<GlobalId, Registration> registrations_;
  std::map<NodeId, ReferenceRecordsFrame> queued_records_;
  Instant last_recovery_time_;  ///< When a peer last became reachable again.
  TimerId check_timer_;
  std::function<void()> successor_listener_ = [] {};
  std::function<void(NodeId)> exit_listener_ = [](NodeId) {};
};

}  // namespace alate
