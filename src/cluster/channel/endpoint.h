#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "cluster/channel/urgency.h"
#include "cluster/safeguards.h"
#include "cluster/service.h"

namespace alate {

struct Channel;
struct DormantChannel;
struct LaneState;
struct PacketHeader;
struct Timing;
enum class PacketPath : uint8_t;

extern const Timing kDefaultTiming;

/// A peer is live only while it echoes a packet that was sent within this time.
inline constexpr std::chrono::milliseconds kFailureTimeout{3500};

/// What a node keeps for an unreachable peer, such as a sleeping client, it keeps for this long.
inline constexpr std::chrono::minutes kAbandonmentTimeout{5};
/// Messages and results wait longer, since the peer needs time to reconnect and ask for them.
inline constexpr std::chrono::minutes kRedeliveryTimeout{6};
/// A client that returns within this time is told what it has missed.
inline constexpr std::chrono::hours kNoticeRetention{24};

/// Carries packets between endpoints. It may lose, duplicate, delay or reorder them.
class PacketSink {
 public:
  virtual ~PacketSink() = default;
  /// Sends `header` followed by `body` as one packet, on get_packet_path(header). Must not call the
  /// endpoint.
  virtual void send_packet(NodeId destination, Lane lane, ByteView header, ByteView body) = 0;
};

struct EndpointOptions {
  NodeId node_id = kNoNode;
  uint64_t random_seed = 0;
  Instant start_time;
  Duration tick_phase{};  ///< Endpoints with one clock and one phase send heartbeats together.
  const Timing* timing = &kDefaultTiming;  ///< Must outlive the endpoint.
  /// Whether deferrable frames for many peers travel as datagrams. A router that combines the
  /// packets of its nodes does better without.
  bool prefers_datagrams = false;
};

struct EndpointCounters {
  uint64_t sent_byte_count = 0;
  uint64_t received_byte_count = 0;
  uint64_t sent_packet_count = 0;
  uint64_t retransmission_count = 0;
  uint64_t timeout_count = 0;
  uint64_t malformed_frame_count = 0;
};

/// A default-constructed id names no timer.
using TimerId = std::pair<Instant, uint64_t>;

/// A sent frame that the peer has not acknowledged. Valid until the next call that sends.
struct RetainedFrame {
  ByteView payload;
  std::shared_ptr<void> attachment;
};

/// What became of the normal-lane frames that a peer sent in an ended epoch.
struct EpochReceipt {
  uint64_t epoch = 0;
  uint64_t applied_offset = 0;   ///< No frame at or above this offset reached its service.
  uint64_t rejected_offset = 0;  ///< A frame below this offset may have bounced or been malformed.
};

/// If `packet` requests a reply, returns a packet that tells its sender that this node is alive,
/// although it has not applied the earlier packets. That postpones the timeout, and confirms
/// nothing.
std::optional<Bytes> make_stall_notice(ByteView packet);

/// One node's channels to all others: reliable ordered frames within an epoch, failure detection
/// and timers, for a set of services. It has no clock, socket or thread, and is not thread-safe.
/// A channel needs no handshake, so the first frame to a peer arrives after one one-way delay.
///
/// Invariants:
/// 1. Within an epoch, each lane delivers a prefix of the sent frames, once and in order.
/// 2. A packet of an ended epoch is never applied.
/// 3. Every service learns of the end of an epoch before it gets a frame of the next.
class Endpoint {
 public:
  /// `sink` must outlive the endpoint.
  Endpoint(const EndpointOptions& options, PacketSink& sink);
  ~Endpoint();

  // For services.

  /// `service` must stay valid for as long as the endpoint is driven.
  void register_service(ServiceId id, Service& service);

  NodeId get_node_id() const { return options_.node_id; }
  Instant get_now() const { return now_; }
  const Timing& get_timing() const { return *options_.timing; }
  /// A seeded pseudorandom number.
  uint64_t generate_random();

  /// Queues one frame, `payload` followed by `payload_suffix`, of any size. `destination` may be
  /// this node, whose epoch never ends. Never fails or blocks: either the frame is applied, or
  /// Service::handle_epoch_end() follows within kFailureTimeout of the peer's failure.
  void send_frame(NodeId destination, ServiceId service, ByteView payload,
                  Lane lane = Lane::kNormal, ByteView payload_suffix = {});

  /// As send_frame() on the normal lane, for a frame that may wait for a batch.
  void send_deferrable_frame(NodeId destination, ServiceId service, ByteView payload,
                             ByteView payload_suffix);

  /// Makes the frame just sent to `peer` urgent if `limiter` admits it. send_frame() does that with
  /// the service's own limiter.
  void request_urgency(NodeId peer, UrgencyLimiter& limiter);

  /// Whether over 1 MiB is unacknowledged. If so, a sender of unbounded data should wait for
  /// Service::handle_writable() or Service::handle_epoch_end(). Each byte counts
  /// `expansion_factor` times, for data that is that much larger at the receiver.
  bool is_congested(NodeId peer, Lane lane = Lane::kNormal, size_t expansion_factor = 1);

  /// Keeps `attachment` alive until the frame just sent is acknowledged or the epoch ends.
  void retain_until_acknowledged(NodeId peer, std::shared_ptr<void> attachment,
                                 Lane lane = Lane::kNormal);

  /// Calls `callback(true)` once `peer` has applied every frame sent so far on `lane`, which takes
  /// one round trip, or `callback(false)` after the services have handled the end of the epoch.
  void call_when_acknowledged(NodeId peer, std::function<void(bool)> callback,
                              Lane lane = Lane::kNormal);

  /// While a peer is watched, heartbeats run and its failure ends the epoch. Watch a peer whenever
  /// you wait for a frame from it. Watches are counted, are cheap, and survive the end of an epoch.
  void watch_peer(NodeId peer);
  void unwatch_peer(NodeId peer);

  /// Whether `peer` has exited, or its last epoch timed out and it has been silent since.
  bool is_unreachable(NodeId peer) const {
    return silent_peers_.contains(peer) || has_exited(peer);
  }
  /// Whether the channel to `peer` has received a packet since it was last dormant.
  bool has_received_from(NodeId peer) const;
  /// Whether `peer` has exited, or has been unreachable for kAbandonmentTimeout.
  bool is_abandoned(NodeId peer) const;
  /// The time since `peer` timed out, or zero if it has answered or exited since then.
  Duration get_unreachable_duration(NodeId peer) const;
  /// The peers that this node has had a channel with, unless they are abandoned.
  std::vector<NodeId> list_peers() const;
  /// Whether some peer is unreachable, but not abandoned.
  bool has_recently_silent_peer() const;
  /// Whether this node resumed from a long stall or a suspension less than `duration` ago.
  bool has_resumed_within(Duration duration) const;
  /// The total duration of those stalls and suspensions.
  Duration get_sleep_duration() const { return stalled_duration_ + suspended_duration_; }
  /// As get_now(), on a clock that continues while the machine is suspended.
  Instant get_boot_time() const { return now_ + suspended_duration_; }
  bool has_exited(NodeId peer) const { return exited_peers_.contains(peer); }
  /// Increases whenever is_unreachable() or has_exited() may have changed for some peer.
  uint64_t get_reachability_version() const { return reachability_version_; }
  /// For how long a watched peer has not confirmed the epoch. At most 1.25 s if healthy. It can
  /// exceed kFailureTimeout while the peer sends stall notices.
  Duration get_unconfirmed_duration(NodeId peer) const;
  /// Increases at each end of an epoch with `peer`.
  uint64_t get_epoch(NodeId peer);

  /// Calls `callback` once, after `delay`. Cancelling a timer that has fired does nothing.
  TimerId start_timer(Duration delay, std::function<void()> callback);
  void cancel_timer(const TimerId& timer) { timers_.erase(timer); }

  /// Schedules one Service::handle_flush() for `service`. Repeated calls are cheap.
  void request_flush(ServiceId service) { flush_requests_ |= 1U << static_cast<int>(service); }

  // For membership and signal routing.

  /// Calls `visit` with each registered service, in the order of their ids.
  void for_each_service(const std::function<void(Service&)>& visit);
  /// Sets a membership frame that precedes the first frame of every epoch with every peer.
  void set_greeting(Bytes greeting) { greeting_ = std::move(greeting); }
  /// Once get_boot_time() passes `deadline`, the normal lanes keep their frames until a later call.
  /// Heartbeats continue, and the frames that lead to the catalog take the bulk lane.
  void set_output_deadline(Instant deadline);
  bool is_output_held() const { return get_boot_time() > output_deadline_; }
  /// While gossip reports `peer` as down, its channel times out after a shorter silence.
  void set_reported_down(NodeId peer, bool is_reported_down);
  /// Sends one heartbeat. If it is not answered, nothing follows.
  void probe_peer(NodeId peer);
  /// Whether `peer` has answered a packet that was sent at `time` or later, if only with a stall
  /// notice.
  bool has_answered_since(NodeId peer, Instant time) const;
  /// A watch on `peer` comes from a node where it was unconfirmed for `duration`, which counts
  /// here.
  void inherit_unconfirmed_duration(NodeId peer, Duration duration);
  /// Ends every epoch with `peer` up to `epoch`, at once. Only for Service::handle_frame().
  void fence_epoch(NodeId peer, uint64_t epoch);
  /// The stream offset of the frame that is being handled, for the sender's find_retained_frame().
  uint64_t get_current_frame_offset() const { return current_frame_offset_; }
  /// The signal frame that is being handled needs Service::finish_frames().
  void report_unfinished_frame() { has_unfinished_frames_ = true; }
  /// `peer` retains its unacknowledged frames until it has handled the frame just sent to it.
  void order_acknowledgements_after_frame(NodeId peer);
  /// During Service::handle_epoch_end() for `peer`, these two refer to the ended epoch.
  std::optional<RetainedFrame> find_retained_frame(NodeId peer, uint64_t offset) const;
  /// Visits the unacknowledged normal-lane frames of `service`. `visit` must not send.
  void for_each_retained_frame(NodeId peer, ServiceId service,
                               const std::function<void(ByteView, uint64_t offset)>& visit) const;
  /// Only for Service::handle_epoch_end().
  EpochReceipt get_epoch_receipt() const;
  size_t get_retained_size(NodeId peer) const;
  std::vector<NodeId> list_peers_with_retained_frames() const;

  // For the event loop. None of these may be called from a service's callback.

  /// Sets the time that later calls use. An earlier time than the current one is ignored.
  void advance_time(Instant now) { now_ = std::max(now_, now); }
  /// The machine was suspended for `duration`, which advance_time() does not show.
  void handle_suspension(Duration duration) {
    resume_time_ = now_;
    suspended_duration_ += duration;
  }
  void handle_packet(NodeId source, ByteView packet);
  /// Applies and answers only the heartbeat in `packet`. Returns whether handle_packet() must
  /// follow later.
  bool handle_heartbeat(NodeId source, ByteView packet);
  /// Optional, before handle_packet() for several packets, so that their cache misses overlap.
  void prefetch_channel(NodeId source) const;
  /// While `is_batching`, a deferrable frame waits for release_batch(), another frame or a full
  /// packet.
  void set_batching(bool is_batching) { is_batching_ = is_batching; }
  bool has_batch() const { return !batched_channels_.empty(); }
  /// Makes the next flush() send the deferrable frames.
  void release_batch();
  /// Runs the timers that are due.
  void handle_timeout();
  /// When handle_timeout() is next needed.
  Instant get_deadline() const;
  /// Packets to the peers that satisfy `is_affected` may have been lost: probes them.
  void handle_route_reset(const std::function<bool(NodeId)>& is_affected);
  /// `peer` is gone for good. Takes effect in the next flush(), so a service may call this one.
  void report_peer_exit(NodeId peer);
  /// Makes the next flush() send every delayed acknowledgement.
  void request_acknowledgement_flush();
  /// Tells every recently used peer that this node exits. Nothing may be sent afterwards.
  void announce_exit();
  /// Applies frames sent to this node, then passes all pending packets to the sink.
  void flush();
  bool needs_flush() const {
    return !dirty_channels_.empty() || flush_requests_ != 0 || !reported_exits_.empty();
  }

  const EndpointCounters& get_counters() const { return counters_; }

 private:
  Channel* find_channel(NodeId peer) const;
  const Channel* find_retaining_channel(NodeId peer) const;
  Channel& get_channel(NodeId peer);
  uint64_t get_timestamp_ms() const;
  Duration get_age(uint64_t timestamp_ms) const;
  /// As get_unconfirmed_duration(), but a stall notice also ends it. It is what times out.
  Duration get_silence_duration(const Channel& channel) const;
  void append_frame(Channel& channel, ServiceId service, ByteView payload, Lane lane,
                    ByteView payload_suffix);
  void finish_frames();
  void mark_dirty(Channel& channel);
  void mark_active(Channel& channel);

  /// Returns whether the packet has no content but a heartbeat or a stall notice.
  bool apply_liveness(Channel& channel, const PacketHeader& header);
  void apply_timestamps(Channel& channel, const PacketHeader& header) const;
  void apply_packet(Channel& channel, const PacketHeader& header, ByteView body);
  void apply_stream_bytes(Channel& channel, LaneState& lane, ByteView bytes);
  void apply_acknowledgement(Channel& channel, LaneState& lane, const PacketHeader& header,
                             bool is_in_order);
  void release_frames(Channel& channel, LaneState& lane, uint64_t offset);
  void end_epoch(Channel& channel, uint64_t next_epoch);
  void apply_peer_exit(NodeId peer);

  void flush_channel(Channel& channel);
  void flush_lane(Channel& channel, Lane lane_id);
  PacketPath select_path(const Channel& channel, Lane lane_id) const;
  void flush_loopback(Channel& channel);
  void send_packet(NodeId peer, const PacketHeader& header, ByteView body);

  Duration get_tick_clock() const { return now_.time_since_epoch() + options_.tick_phase; }
  void schedule_tick(Duration interval);
  void handle_tick();
  bool check_channel(Channel& channel);
  void send_due_heartbeats(Channel& channel, Duration unconfirmed_duration, bool may_use_datagrams);
  /// Whether this tick may repeat an unanswered heartbeat or probe to `peer`.
  bool may_repeat_heartbeat(NodeId peer) const;
  void send_heartbeat(Channel& channel, PacketPath path);
  void probe_silent_peers();
  void compact_idle_channels();

  EndpointOptions options_;
  PacketSink& sink_;
  Instant now_;
  Instant next_tick_ = Instant::max();
  Instant resume_time_ = Instant::min();  // The first tick after the last long stall.
  Duration stalled_duration_{};
  Duration suspended_duration_{};
  Instant output_deadline_ = Instant::max();
  uint64_t tick_count_ = 0;
  size_t overdue_peer_count_ = 0;  // At the last tick, without the silent peers.
  uint64_t random_state_;
  std::array<Service*, static_cast<size_t>(ServiceId::kCount)> services_{};
  std::array<UrgencyLimiter, static_cast<size_t>(ServiceId::kCount) + 1> urgency_limiters_;
  uint32_t flush_requests_ = 0;  // A bit per service.
  Bytes greeting_;

  boost::unordered_flat_map<NodeId, std::unique_ptr<Channel>> channels_;
  boost::unordered_flat_map<NodeId, std::unique_ptr<DormantChannel>> dormant_channels_;
  boost::unordered_flat_map<NodeId, Instant> silent_peers_;  // With the time of the first timeout.
  boost::unordered_flat_set<NodeId> exited_peers_;
  uint64_t reachability_version_ = 0;
  Channel* last_channel_ = nullptr;  // Consecutive calls usually name the same peer.
  const Channel* ended_channel_ = nullptr;
  std::vector<Channel*> dirty_channels_;
  std::vector<Channel*> active_channels_;
  std::vector<NodeId> reported_exits_;
  std::vector<Channel*> batched_channels_;
  bool is_batching_ = false;
  bool is_traffic_diffuse_ = false;  // Deferrable frames went to many peers in the last tick.
  bool has_unfinished_frames_ = false;
  uint64_t current_frame_offset_ = 0;

  std::map<TimerId, std::function<void()>> timers_;
  uint64_t timer_count_ = 0;
  EndpointCounters counters_;
};

}  // namespace alate
