#include "cluster/tasks/peer_monitor.h"

#include <algorithm>
#include <cmath>

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinProbeInterval = 8ms;
constexpr Duration kMaxProbeInterval = 1s;
constexpr Duration kProbeTimeout = 10ms;  // Plus two round trips.
constexpr Duration kMaxJitter = 40ms;
/// The jitter is a maximum that decays over about this many answers.
constexpr int kJitterSampleCount = 32;
/// The mean round trip follows about this many answers.
constexpr int kMeanSampleCount = 16;
constexpr Duration kInitialClientRoundTripTime = 25ms;
constexpr Duration kRoundTripSampleLifetime = 1s;
// A probe waits for the frames before it: at 80 Mbit/s from a client, and 1 Gbit/s from a server.
constexpr Duration kClientTimePerByte = 100ns;
constexpr Duration kServerTimePerByte = 8ns;
constexpr uint64_t kBusyLinkByteCount = 16 << 10;
constexpr Seconds kLateAnswerHalfLife = 10s;
constexpr double kMinLateAnswerCount = 2.5;
constexpr Duration kDegradationDuration = 15s;

}  // namespace

PeerMonitor::PeerMonitor(Endpoint& endpoint, const Membership& membership)
    : endpoint_(endpoint),
      membership_(membership),
      round_trip_time_(membership.get_self().is_client ? kInitialClientRoundTripTime : 0ms) {}

PeerMonitor::Peer& PeerMonitor::get_peer(NodeId node) {
  Peer& peer = peers_[node];
  if (peer.machine == nullptr) {
    const Member* member = membership_.find_member(node);
    peer.machine = &machines_[member != nullptr ? member->machine : ""];
  }
  return peer;
}

void PeerMonitor::add_attempt(NodeId node, bool is_hedgeable) {
  endpoint_.watch_peer(node);
  if (!is_hedgeable) return;
  Peer& peer = get_peer(node);
  peer.attempt_time = endpoint_.get_now();
  if (peer.attempt_count++ == 0 && !is_client_link_busy())
    received_byte_count_ = endpoint_.get_counters().received_byte_count;
}

void PeerMonitor::remove_attempt(NodeId node, bool is_hedgeable) {
  endpoint_.unwatch_peer(node);
  if (is_hedgeable) --get_peer(node).attempt_count;
}

void PeerMonitor::probe_peer(NodeId node) {
  const Instant now = endpoint_.get_now();
  Peer& peer = get_peer(node);
  if (peer.probe_deadline || now - peer.answer_time < kMinProbeInterval) return;
  const Duration time_per_byte =
      membership_.get_self().is_client ? kClientTimePerByte : kServerTimePerByte;
  const Instant deadline = now + get_probe_timeout() +
                           time_per_byte * static_cast<int64_t>(endpoint_.get_retained_size(node));
  peer.probe_deadline = deadline;
  peer.machine->probed_nodes.push_back(node);
  endpoint_.call_when_acknowledged(node, [=, this, &peer](bool is_acknowledged) {
    peer.probe_deadline.reset();
    std::erase(peer.machine->probed_nodes, node);
    peer.answer_time = endpoint_.get_now();
    // The machine's other nodes now inherit this one's datasets, and are probably silent too.
    if (endpoint_.is_unreachable(node) && !endpoint_.has_exited(node))
      peer.machine->degradation_end_time = peer.answer_time + kFailureTimeout;
    if (!is_acknowledged) return;
    record_round_trip(node, peer.answer_time - now);
    // A client's other entries lack its code, so it keeps one whose delay is ordinary.
    const Duration delay = peer.answer_time - deadline;
    if (delay > (membership_.get_self().is_client ? jitter_ : Duration::zero()))
      record_late_answer(*peer.machine);
    jitter_ = std::clamp(delay + kProbeTimeout, jitter_ - jitter_ / kJitterSampleCount, kMaxJitter);
  });
  endpoint_.request_urgency(node, urgency_limiter_);
}

bool PeerMonitor::probe_busy_peers() {
  const Instant now = endpoint_.get_now();
  const uint64_t byte_count = endpoint_.get_counters().received_byte_count;
  if (byte_count - std::exchange(received_byte_count_, byte_count) >= kBusyLinkByteCount &&
      membership_.get_self().is_client)
    busy_link_end_time_ = now + get_probe_timeout();
  bool has_silent_peer = false;
  for (const auto& [node, peer] : peers_) {
    if (peer.attempt_count == 0) continue;
    has_silent_peer |= is_silent(node);
    if (now - peer.answer_time >= std::min((now - peer.attempt_time) / 4, kMaxProbeInterval))
      probe_peer(node);
  }
  return has_silent_peer;
}

void PeerMonitor::record_round_trip(NodeId node, Duration sample) {
  const Instant now = endpoint_.get_now();
  // The answer of a peer that was paused says nothing about the others.
  const Duration bounded_sample = std::min(sample, round_trip_time_ + kMaxJitter);
  mean_round_trip_time_ += (bounded_sample - mean_round_trip_time_) / kMeanSampleCount;
  if (sample > round_trip_time_ && node != fastest_peer_ &&
      now - round_trip_sample_time_ < kRoundTripSampleLifetime)
    return;
  round_trip_time_ = std::min(sample, 2 * round_trip_time_ + 1ms);
  fastest_peer_ = node;
  round_trip_sample_time_ = now;
}

void PeerMonitor::record_late_answer(Machine& machine) {
  const Instant now = endpoint_.get_now();
  const double decay = std::exp2((std::exchange(decay_time_, now) - now) / kLateAnswerHalfLife);
  double total_count = 1;
  for (auto& entry : machines_) total_count += entry.second.late_answer_count *= decay;
  const double count = ++machine.late_answer_count;
  // A client sends few probes, and loses nothing by using another relay.
  if (2 * count > total_count && (count >= kMinLateAnswerCount || membership_.get_self().is_client))
    machine.degradation_end_time = now + kDegradationDuration;
}

Duration PeerMonitor::get_probe_timeout() const { return kProbeTimeout + 2 * round_trip_time_; }

Duration PeerMonitor::get_overdue_duration(NodeId node) const {
  const auto peer = peers_.find(node);
  if (peer == peers_.end() || !peer->second.probe_deadline) return {};
  return std::max(endpoint_.get_now() - *peer->second.probe_deadline, Duration::zero());
}

bool PeerMonitor::are_several_machines_silent() const {
  const Machine* silent_machine = nullptr;
  for (const auto& [node, peer] : peers_) {
    if (!peer.probe_deadline || !is_silent(node)) continue;
    if (silent_machine != nullptr && silent_machine != peer.machine) return true;
    silent_machine = peer.machine;
  }
  return false;
}

bool PeerMonitor::is_degraded(NodeId node) {
  const Machine& machine = *get_peer(node).machine;
  return endpoint_.get_now() < machine.degradation_end_time ||
         std::ranges::any_of(machine.probed_nodes, std::bind_front(&PeerMonitor::is_silent, this));
}

}  // namespace alate
