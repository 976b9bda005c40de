#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/fence.h"
#include "cluster/membership/membership.h"

namespace alate {

/// Spreads the cancellations of evaluations and jobs as state, so that they also reach the nodes
/// that are down at the time and the processes that are in transit. Tasks have scopes instead.
///
/// Invariants:
/// 1. Until a fence expires, its issuer sends it again to each node that may have missed it.
/// 2. So does every server for the fence of a job, because its issuer may exit while the job's
///    processes run.
class FenceService final : public Service {
 public:
  class Host {
   public:
    /// Kills the matching processes, and any that start or arrive before remove_fence().
    virtual void add_fence(const Fence& fence) = 0;
    virtual void remove_fence(const Fence& fence) = 0;

   protected:
    ~Host() = default;
  };

  /// The arguments must outlive the service.
  FenceService(Endpoint& endpoint, Membership& membership, Host& host);

  /// Applies `fence` on this node at once, and on all others as soon as they are reachable.
  void issue_fence(const Fence& fence);
  /// Sends `fence` to `peer` ahead of later frames, if it was issued here or received.
  void forward_fence(NodeId peer, const Fence& fence);
  /// Call when this node starts a process on `node`. Gossip does not list clients, so if `node` is
  /// one, this node forwards every later fence to it.
  void record_process_destination(NodeId node);

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_peer_exit(NodeId peer) override { clients_.erase(peer); }
  void handle_peer_reachable(NodeId peer) override;
  void handle_member_change(const Member& member) override;

 private:
  struct Record {
    Instant expiry_time;
    bool is_own = false;
  };
  using Records = std::map<Fence, Record>;

  /// Returns whether `fence` is new.
  bool add_fence(const Fence& fence, Record record);
  void schedule_expiry();
  void remove_oldest_fence();
  void write_fence(Bytes& frame, const Records::value_type& entry) const;
  void resend_fences(NodeId peer);
  void send_fences(NodeId peer, const Bytes& frame);

  Endpoint& endpoint_;
  Membership& membership_;
  Host& host_;
  Records records_;
  std::multimap<Instant, Records::iterator> records_by_expiry_;
  TimerId expiry_timer_;
  std::set<NodeId> clients_;
};

}  // namespace alate
