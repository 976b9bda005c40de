#include <algorithm>

#include "base/log.h"
#include "base/mix_bits.h"
#include "cluster/channel/channel.h"
#include "cluster/channel/endpoint.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// Ticks fall on multiples of this interval, so the nodes of one machine send their heartbeats and
/// acknowledgements together and its router carries them in few packets.
constexpr auto kTickInterval = 250ms;
/// While channels carry only heartbeats, the node sends them all this often.
constexpr auto kIdleTickInterval = 3 * kTickInterval;
constexpr auto kHeartbeatInterval = 700ms;
constexpr auto kMaxHealthySilence = kIdleTickInterval + kTickInterval;
constexpr auto kReportedDownTimeout = 1250ms;
/// An acknowledgement waits for a packet to join until its second tick.
constexpr int kAcknowledgementTickCount = 2;
/// Retained bytes with no release for this many ticks may have been lost.
constexpr int kProbeTickCount = 3;
/// After a stall of this node, a silent peer is probed in this many ticks before it times out. A
/// late tick counts twice, so further stalls neither use up the grace nor prolong it much.
constexpr int kGraceTickCount = 5;
/// While datagrams are answered, a connection may be silent for this much longer than
/// kFailureTimeout. With more, one that delivers nothing would not be reported within 5 s.
constexpr auto kConnectionGrace = 750ms;
/// If datagrams are late or lost too, the link is congested, and TCP can back off for this long.
constexpr auto kCongestedConnectionGrace = 16500ms;
/// A datagram is late if its answer takes this much longer than the shortest round trip.
constexpr auto kDatagramQueueDelay = kTickInterval * 3 / 2;
/// A pause or a short outage makes fewer datagrams late. After this many, TCP may still back off
/// when the datagrams are prompt again.
constexpr uint8_t kCongestionTickCount = 11;
constexpr auto kCongestionMemory = 10s;
/// Traffic is diffuse if one tick has this many deferrable frames, for this many peers. With fewer,
/// datagrams save little, and the packet that repairs a loss comes late.
constexpr size_t kMinDiffuseFrameCount = 128;
constexpr size_t kMinDiffusePeerCount = 16;
constexpr auto kDatagramProbeInterval = 2s;
/// With more unanswered peers, each gets a heartbeat only in every second or third tick. The cause
/// is then probably the load of this node's own machine or link, which more packets would prolong.
constexpr size_t kMaxRepetitionsPerTick = 32;
constexpr size_t kMaxRepetitionPeriod = 3;
constexpr auto kIdleSweepInterval = 30s;
constexpr auto kSilentPeerRetention = kNoticeRetention + 1min;
// A shorter stall does not by itself make a peer end an epoch.
constexpr Duration kLongStallDuration = kFailureTimeout / 2;

/// Every how many ticks a peer that has been silent for `duration` is probed.
uint64_t get_silent_probe_period(Duration duration) {
  if (duration < 1min) return 1;
  return duration < 10min ? 4 : 256;
}

bool is_traffic_diffuse(const std::vector<Channel*>& channels) {
  size_t frame_count = 0;
  size_t peer_count = 0;
  for (const Channel* channel : channels) {
    frame_count += channel->deferrable_frame_count;
    peer_count += channel->deferrable_frame_count > 0 ? 1 : 0;
  }
  return frame_count >= kMinDiffuseFrameCount && peer_count >= kMinDiffusePeerCount;
}

bool has_partial_frame(const Channel& channel) {
  return std::ranges::any_of(channel.lanes,
                             [](const LaneState& lane) { return !lane.partial_frame.empty(); });
}

void record_late_datagram(Channel& channel, Instant now) {
  if (now - std::exchange(channel.late_datagram_time, now) > kCongestionMemory)
    channel.late_datagram_count = 0;
  if (channel.late_datagram_count < kCongestionTickCount) ++channel.late_datagram_count;
  channel.is_link_congested |= channel.late_datagram_count == kCongestionTickCount;
}

/// An older echo is overdue, and the heartbeat is repeated on the other paths.
Duration get_max_echo_age(const Channel& channel) {
  const auto awaits_prompt_acknowledgement = [](const LaneState& lane) {
    return lane.output.get_unreceived_size() >= kAcknowledgementThreshold;
  };
  if (std::ranges::any_of(channel.lanes, awaits_prompt_acknowledgement)) return kTickInterval;
  const bool has_data = !channel.is_idle() || has_partial_frame(channel);
  return has_data ? kHeartbeatInterval : kHeartbeatInterval + kTickInterval;
}

}  // namespace

uint64_t Endpoint::get_timestamp_ms() const { return (now_ - options_.start_time) / 1ms + 1; }

Duration Endpoint::get_age(uint64_t timestamp_ms) const {
  if (timestamp_ms == 0) return Duration::max();  // Unset, which must not mean this node's start.
  return 1ms * static_cast<int64_t>(get_timestamp_ms() - timestamp_ms);
}

Duration Endpoint::get_unconfirmed_duration(NodeId peer) const {
  const Channel* channel = find_channel(peer);
  if (channel == nullptr || !channel->is_monitored) return {};
  return std::min(get_age(channel->confirmed_timestamp_ms), now_ - channel->monitoring_start_time);
}

Duration Endpoint::get_silence_duration(const Channel& channel) const {
  const Duration duration =
      std::min(get_unconfirmed_duration(channel.peer), get_age(channel.stall_timestamp_ms));
  const Duration datagram_duration = std::min(duration, get_age(channel.datagram_timestamp_ms));
  if (!is_enabled(Safeguard::kConnectionCheck)) return datagram_duration;
  const bool is_congested =
      channel.is_link_congested || now_ - channel.late_datagram_time <= kMaxHealthySilence;
  const Duration grace = is_congested ? kCongestedConnectionGrace : kConnectionGrace;
  return std::max(datagram_duration,
                  std::min(duration, now_ - channel.connection_echo_time) - grace);
}

void Endpoint::inherit_unconfirmed_duration(NodeId peer, Duration duration) {
  if (peer == get_node_id()) return;
  Channel& channel = get_channel(peer);
  if (!std::exchange(channel.is_monitored, true)) channel.monitoring_start_time = now_;
  const Duration inherited = std::min<Duration>(duration, kFailureTimeout - kHeartbeatInterval);
  channel.is_heartbeat_overdue |= inherited > kIdleTickInterval;
  channel.monitoring_start_time = std::min(channel.monitoring_start_time, now_ - inherited);
  if (get_unconfirmed_duration(peer) >= kHeartbeatInterval)
    channel.get_lane(Lane::kNormal).request_reply();
  mark_dirty(channel);
}

void Endpoint::probe_peer(NodeId peer) {
  Channel& channel = get_channel(peer);
  channel.get_lane(Lane::kNormal).request_reply();
  mark_dirty(channel);
}

bool Endpoint::has_answered_since(NodeId peer, Instant time) const {
  const Channel* channel = find_channel(peer);
  return channel != nullptr &&
         std::cmp_greater(std::max(channel->confirmed_timestamp_ms, channel->stall_timestamp_ms),
                          (time - options_.start_time) / 1ms);
}

void Endpoint::set_reported_down(NodeId peer, bool is_reported_down) {
  if (Channel* channel = find_channel(peer)) channel->is_reported_down = is_reported_down;
}

TimerId Endpoint::start_timer(Duration delay, std::function<void()> callback) {
  const TimerId timer(now_ + delay, ++timer_count_);
  timers_.emplace(timer, std::move(callback));
  return timer;
}

Instant Endpoint::get_deadline() const {
  return timers_.empty() ? next_tick_ : std::min(next_tick_, timers_.begin()->first.first);
}

void Endpoint::handle_timeout() {
  if (now_ >= next_tick_) handle_tick();
  while (!timers_.empty() && timers_.begin()->first.first <= now_) {
    timers_.extract(timers_.begin()).mapped()();
  }
}

void Endpoint::schedule_tick(Duration interval) {
  if (next_tick_ - interval <= now_) return;
  next_tick_ = now_ + interval;
  if (is_enabled(Safeguard::kTickAlignment)) next_tick_ -= get_tick_clock() % interval;
}

void Endpoint::mark_active(Channel& channel) {
  if (!std::exchange(channel.is_active, true)) active_channels_.push_back(&channel);
  channel.was_used = true;
  schedule_tick(channel.is_idle() && !channel.is_heartbeat_overdue ? kIdleTickInterval
                                                                   : kTickInterval);
}

bool Endpoint::has_received_from(NodeId peer) const {
  const Channel* channel = find_channel(peer);
  return channel != nullptr && channel->peer_timestamp_ms != 0;
}

Duration Endpoint::get_unreachable_duration(NodeId peer) const {
  const auto silence = silent_peers_.find(peer);
  return silence == silent_peers_.end() ? Duration() : now_ - silence->second;
}

bool Endpoint::is_abandoned(NodeId peer) const {
  const auto silence = silent_peers_.find(peer);
  return silence == silent_peers_.end() ? has_exited(peer)
                                        : now_ - silence->second >= kAbandonmentTimeout;
}

bool Endpoint::has_recently_silent_peer() const {
  return std::ranges::any_of(silent_peers_,
                             [this](const auto& entry) { return !is_abandoned(entry.first); });
}

bool Endpoint::has_resumed_within(Duration duration) const {
  return now_ - next_tick_ > kLongStallDuration || now_ < resume_time_ + duration;
}

void Endpoint::handle_tick() {
  if (now_ - next_tick_ > kLongStallDuration) {
    resume_time_ = now_;
    stalled_duration_ += now_ - next_tick_;
  }
  // While this node did not run it sent no heartbeats, so that time is no evidence against a peer.
  const bool was_stalled = now_ - next_tick_ > kHeartbeatInterval;
  next_tick_ = Instant::max();
  ++tick_count_;
  overdue_peer_count_ = std::ranges::count_if(active_channels_, [this](const Channel* channel) {
    return channel->is_heartbeat_overdue && !silent_peers_.contains(channel->peer);
  });
  is_traffic_diffuse_ = options_.prefers_datagrams && is_traffic_diffuse(active_channels_);
  for (Channel* channel : std::exchange(active_channels_, {})) {
    channel->is_active = false;
    if (was_stalled && !std::exchange(channel->has_extended_deadline, true)) {
      channel->grace_tick_count = kGraceTickCount;
    } else if (was_stalled && channel->grace_tick_count > 1) {
      --channel->grace_tick_count;
    }
    if (check_channel(*channel)) mark_active(*channel);
  }
  probe_silent_peers();
}

/// Returns whether `channel` needs the next tick too.
bool Endpoint::check_channel(Channel& channel) {
  channel.has_failed_since_tick = false;
  const bool may_use_datagrams =
      std::exchange(channel.deferrable_frame_count, 0) > 0 && is_traffic_diffuse_;
  if (!channel.has_dependents()) channel.is_monitored = false;
  const Duration unconfirmed_duration = get_unconfirmed_duration(channel.peer);
  if (has_exited(channel.peer)) {
    if (channel.is_monitored) end_epoch(channel, channel.epoch + 1);
    return false;
  }
  const Duration silence_duration = get_silence_duration(channel);
  if (channel.grace_tick_count > 0) {
    --channel.grace_tick_count;
  } else if (silence_duration >=
                 (channel.is_reported_down ? kReportedDownTimeout : kFailureTimeout) ||
             (channel.is_reported_down && !is_enabled(Safeguard::kLocalFailureDecision))) {
    ++counters_.timeout_count;
    if (silent_peers_.emplace(channel.peer, now_).second) {
      const auto convert_to_ms = [&](Duration age) {
        return std::min(age, unconfirmed_duration) / 1ms;
      };
      log_info("peer_timed_out",
               {{"peer", channel.peer},
                {"unconfirmed_ms", unconfirmed_duration / 1ms},
                {"connection_silence_ms", convert_to_ms(now_ - channel.connection_echo_time)},
                {"datagram_silence_ms", convert_to_ms(get_age(channel.datagram_timestamp_ms))}});
    }
    end_epoch(channel, channel.epoch + 1);
    return true;
  }
  channel.is_heartbeat_overdue = unconfirmed_duration > kMaxHealthySilence;
  channel.has_extended_deadline &= silence_duration > kMaxHealthySilence;
  channel.is_link_congested &= channel.is_heartbeat_overdue;
  send_due_heartbeats(channel, unconfirmed_duration, may_use_datagrams);

  bool needs_tick = channel.is_monitored;
  for (LaneState& lane : channel.lanes) {
    const uint64_t released_offset = lane.output.get_released_offset();
    if (std::exchange(lane.checked_offset, released_offset) != released_offset ||
        lane.output.get_retained_size() == 0) {
      lane.stalled_tick_count = lane.output.get_retained_size() > 0 ? 1 : 0;
    } else if (lane.stalled_tick_count + 1 < kProbeTickCount) {
      ++lane.stalled_tick_count;
    } else {
      lane.request_reply();
    }
    if (lane.reported_offset != lane.received_offset) {
      lane.needs_packet |= ++lane.unreported_tick_count >= kAcknowledgementTickCount;
    }
    if (lane.needs_packet) mark_dirty(channel);
    needs_tick |= !lane.is_idle();
  }
  return needs_tick;
}

void Endpoint::send_due_heartbeats(Channel& channel, Duration unconfirmed_duration,
                                   bool may_use_datagrams) {
  if (channel.is_heartbeat_overdue && !may_repeat_heartbeat(channel.peer)) return;
  const bool is_idle_tick = get_tick_clock() % kIdleTickInterval < kTickInterval;
  if (unconfirmed_duration >=
      (is_idle_tick && channel.is_idle() ? kTickInterval : kHeartbeatInterval)) {
    channel.get_lane(Lane::kNormal).request_reply();
    schedule_tick(kTickInterval);  // Behind a long queue, a later repetition would be too late.
  }
  if (unconfirmed_duration >= get_max_echo_age(channel) && !silent_peers_.contains(channel.peer)) {
    if (channel.datagram_timestamp_ms < channel.datagram_probe_timestamp_ms &&
        get_age(channel.datagram_probe_timestamp_ms) <= kMaxHealthySilence &&
        get_age(channel.datagram_timestamp_ms) >
            1ms * channel.min_round_trip_ms + kDatagramQueueDelay)
      record_late_datagram(channel, now_);
    if (is_enabled(Safeguard::kHeartbeatPriority)) send_heartbeat(channel, PacketPath::kPriority);
    if (is_enabled(Safeguard::kDatagramHeartbeat)) send_heartbeat(channel, PacketPath::kDatagram);
  } else if (may_use_datagrams &&
             get_age(channel.datagram_probe_timestamp_ms) >= kDatagramProbeInterval) {
    send_heartbeat(channel, PacketPath::kDatagram);
  }
}

bool Endpoint::may_repeat_heartbeat(NodeId peer) const {
  const size_t peer_count =
      silent_peers_.contains(peer) ? silent_peers_.size() : overdue_peer_count_;
  const size_t period = std::min(1 + peer_count / kMaxRepetitionsPerTick, kMaxRepetitionPeriod);
  return (tick_count_ + mix_bits(peer) % period) % period == 0;
}

void Endpoint::send_heartbeat(Channel& channel, PacketPath path) {
  const uint64_t timestamp_ms = get_timestamp_ms();
  if (path == PacketPath::kDatagram) channel.datagram_probe_timestamp_ms = timestamp_ms;
  send_packet(channel.peer,
              {.flags = PacketHeader::kRequestsReply, .path = path, .timestamp_ms = timestamp_ms},
              {});
}

/// Tells silent peers that their epoch ended, and detects when they answer again.
void Endpoint::probe_silent_peers() {
  for (const auto& [peer, silence_start] : silent_peers_) {
    const uint64_t period = get_silent_probe_period(now_ - silence_start);
    if (period == 1 ? may_repeat_heartbeat(peer) : tick_count_ % period == 0) probe_peer(peer);
  }
  if (!silent_peers_.empty()) schedule_tick(kTickInterval);
}

void Endpoint::compact_idle_channels() {
  last_channel_ = nullptr;
  release_batch();
  reachability_version_ += erase_if(
      silent_peers_, [&](const auto& entry) { return now_ - entry.second > kSilentPeerRetention; });
  erase_if(channels_, [&](const auto& entry) {
    Channel& channel = *entry.second;
    if (channel.is_dirty || has_partial_frame(channel)) return false;
    if (std::exchange(channel.was_used, false) || channel.is_active || channel.has_dependents()) {
      for (LaneState& lane : channel.lanes) lane.output.shrink_buffer();
      return false;
    }
    if (!has_exited(channel.peer) && is_enabled(Safeguard::kDormantRecord)) {
      dormant_channels_[channel.peer] = std::make_unique<DormantChannel>(channel.make_dormant());
    }
    return true;
  });
  start_timer(kIdleSweepInterval, [this] { compact_idle_channels(); });
}

}  // namespace alate
