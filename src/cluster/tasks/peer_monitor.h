#pragma once

#include <boost/unordered_map.hpp>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/membership/membership.h"

namespace alate {

/// Watches and probes the peers that have attempts from this node. Its findings are reasons to
/// hedge and to place elsewhere, and never a failure.
class PeerMonitor {
 public:
  PeerMonitor(Endpoint& endpoint, const Membership& membership);

  void add_attempt(NodeId node, bool is_hedgeable);
  void remove_attempt(NodeId node, bool is_hedgeable);
  bool has_hedgeable_attempt(NodeId node) { return get_peer(node).attempt_count > 0; }

  /// Does nothing if a probe is outstanding, or if `node` has just answered one.
  void probe_peer(NodeId node);
  /// Probes the peers that have attempts, less often as those age. Returns whether any is silent.
  bool probe_busy_peers();

  /// Whether this node is a client that is receiving much data, which a hedge would add to.
  bool is_client_link_busy() const { return endpoint_.get_now() < busy_link_end_time_; }
  /// How long a probe may take.
  Duration get_probe_timeout() const;
  /// Of the recent probes, so it includes the time that a busy peer takes to read a frame.
  Duration get_mean_round_trip_time() const { return mean_round_trip_time_; }
  /// By how much the slowest recent answers have exceeded their expected round trip.
  Duration get_jitter() const { return jitter_; }
  /// How long a probe of `node` has been overdue, or zero.
  Duration get_overdue_duration(NodeId node) const;
  bool is_silent(NodeId node) const { return get_overdue_duration(node) > Duration::zero(); }
  /// If so, the cause is probably an overload, or this node's own link.
  bool are_several_machines_silent() const;
  /// Whether the machine of `node` has a silent node, or gave most of the recent late answers. An
  /// overload delays the answers of all machines, so it makes none degraded.
  bool is_degraded(NodeId node);

 private:
  struct Machine {
    double late_answer_count = 0;  // Decays exponentially.
    Instant degradation_end_time;
    std::vector<NodeId> probed_nodes;
  };
  struct Peer {
    Machine* machine = nullptr;
    size_t attempt_count = 0;  // Of those that may be hedged.
    Instant attempt_time;
    Instant answer_time;
    std::optional<Instant> probe_deadline;
  };

  Peer& get_peer(NodeId node);
  void record_round_trip(NodeId node, Duration sample);
  void record_late_answer(Machine& machine);

  Endpoint& endpoint_;
  const Membership& membership_;
  boost::unordered_map<NodeId, Peer> peers_;
  std::map<std::string, Machine> machines_;
  UrgencyLimiter urgency_limiter_ = make_urgency_limiter(ServiceId::kTaskRelay);
  Instant decay_time_;
  uint64_t received_byte_count_ = 0;  // At the last probe_busy_peers or add_attempt.
  Instant busy_link_end_time_;
  Duration jitter_{};
  Duration mean_round_trip_time_{};
  // The latest round trip to the fastest peer.
  Duration round_trip_time_;
  NodeId fastest_peer_ = kNoNode;
  Instant round_trip_sample_time_;
};

}  // namespace alate
