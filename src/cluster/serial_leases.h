#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "cluster/endpoint.h"
#include "cluster/signal_host.h"

namespace alate {

/// Blocks of pid serials that one node leases from another for one epoch, so that a remote spawn
/// knows its pid without a round trip.
class SerialLeases final : public Service {
 public:
  SerialLeases(Endpoint& endpoint, SignalHost& host);

  /// Returns an unused pid on `node`. If none is leased yet, returns nothing and wakes `waiter`
  /// when a lease arrives or the epoch ends.
  std::optional<GlobalId> take_pid(NodeId node, GlobalId waiter);

  /// Records the spawn of a local `pid`. Returns false unless `holder` holds its unused serial.
  bool accept_spawn(GlobalId pid, NodeId holder);

  enum class Reservation : uint8_t {
    kNotLeased,  ///< Including a serial that was spawned.
    kReserved,   ///< Its mailbox now exists.
    kAbandoned,  ///< The lease's epoch ended before the spawn arrived.
  };
  /// Handles a signal for a local `pid` that has no process.
  Reservation reserve_pid(GlobalId pid);

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;

 private:
  struct SerialRange {
    uint64_t first = 0;
    uint64_t count = 0;
  };
  struct HeldLease {
    SerialRange current;
    SerialRange next;
    uint32_t last_request_size = 0;
    bool is_request_pending = false;
    std::vector<GlobalId> waiters;
  };
  enum class SerialState : uint8_t { kUnused, kReserved, kSpawned };
  struct GrantedLease {
    NodeId holder;  ///< kNoNode after the epoch has ended.
    std::vector<SerialState> serials;
    size_t spawned_count = 0;
  };
  using GrantedLeases = std::map<uint64_t, GrantedLease>;  // By first serial.

  GrantedLeases::iterator find_granted_lease(GlobalId pid);
  void abandon_lease(uint64_t first_serial, GrantedLease& lease);

  Endpoint& endpoint_;
  SignalHost& host_;
  boost::unordered_flat_map<NodeId, HeldLease> held_leases_;
  GrantedLeases granted_leases_;
};

}  // namespace alate
