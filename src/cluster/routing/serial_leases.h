#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "cluster/channel/endpoint.h"
#include "cluster/peer_index.h"
#include "cluster/routing/serial_set.h"
#include "cluster/routing/signal_host.h"

namespace alate {

struct SerialRange {
  uint64_t first = 0;
  uint64_t count = 0;
};

/// Blocks of pid serials that one node leases from another for one epoch, so that a remote spawn
/// knows its pid without a round trip. After the epoch a lease still accepts the spawns that a
/// client sends again when it wakes.
class SerialLeases final : public Service {
 public:
  /// `abandon_signal` gets each signal that cannot wait for a spawn whose epoch has ended.
  SerialLeases(Endpoint& endpoint, SignalHost& host,
               std::function<void(const RoutedSignal&)> abandon_signal);

  /// Returns an unused pid on `node`. If none is leased yet, returns nothing and wakes `waiter`
  /// when a lease arrives or the epoch ends.
  std::optional<GlobalId> take_pid(NodeId node, GlobalId waiter);

  /// Records the spawn of a local `pid`. Returns the signals that overtook it, or nothing unless
  /// `holder` holds its unused serial.
  std::optional<std::vector<HeldSignal>> accept_spawn(GlobalId pid, NodeId holder);

  bool is_unspawned(GlobalId pid) const {
    return pid.node == endpoint_.get_node_id() && unspawned_serials_.contains(pid.serial);
  }
  /// Takes over a signal whose local target is leased and not spawned. Otherwise returns false.
  bool buffer_early_signal(const RoutedSignal& signal, ByteView bytes,
                           const Dependencies& dependencies);

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;

 private:
  struct HeldLease {
    SerialRange current;
    SerialRange next;
    uint32_t last_request_size = 0;
    bool is_request_pending = false;
    std::vector<GlobalId> waiters;
  };
  struct GrantedLease {
    NodeId holder;  ///< kNoNode once the lease is revoked.
    size_t serial_count = 0;
    size_t spawned_count = 0;
    std::map<uint64_t, std::vector<HeldSignal>> early_signals;
    bool has_ended =
        false;  ///< Its epoch. Until then, each entry of `early_signals` watches `holder`.
    size_t late_byte_count = 0;  ///< Of the signals that were buffered since then.
  };
  using GrantedLeases = std::map<uint64_t, GrantedLease>;  // By first serial.

  GrantedLeases::iterator find_unspawned_lease(GlobalId pid);
  void end_lease(uint64_t first_serial, GrantedLease& lease);
  static void revoke_lease(GrantedLease& lease);

  Endpoint& endpoint_;
  SignalHost& host_;
  std::function<void(const RoutedSignal&)> abandon_signal_;
  boost::unordered_flat_map<NodeId, HeldLease> held_leases_;
  GrantedLeases granted_leases_;
  SerialSet unspawned_serials_;  // Of those leases.
  PeerIndex<uint64_t> first_serials_by_holder_;
};

}  // namespace alate
