// Each direction of a lane is a byte stream of frames with a 1 MiB window, and a gap is resent from
// the first missing byte. A channel that is idle for a minute shrinks to its epoch and four
// offsets.
//
// Every packet carries a timestamp, an echo and an acknowledgement. An acknowledgement waits
// 250-500 ms for a packet to join. While a channel has a watch or unacknowledged frames, and no
// traffic, it is probed every 750 ms.
//
// While an echo is overdue, each tick repeats the heartbeat ahead of the queued data, and as a
// datagram. A stall notice answers those. It postpones the timeout, but acknowledges nothing and
// does not confirm the epoch. One that comes as a datagram postpones it only until the connection
// has brought no newer echo for 4.25 s, or 20 s if datagrams keep being late or lost. A node that
// was itself stalled probes for five more ticks before it ends an epoch. The peer is then probed
// until it answers, which tells it of the new epoch. A probe confirms nothing, so the peer's own
// timeout continues.
//
// With over 32 unanswered peers, those repetitions and probes take turns, down to one in 750 ms.
//
// A node without a router that sends many deferrable frames to many peers sends them as datagrams
// to those that answer datagrams. Each has all unacknowledged bytes of its lane, so it repairs an
// earlier loss. Any other packet takes the connection, and repeats those bytes.

// The calls that services make. Packet handling is in endpoint_packets.cpp, and timers and failure
// detection are in endpoint_timers.cpp.
#include "cluster/channel/endpoint.h"

#include <algorithm>

#include "base/check.h"
#include "base/mix_bits.h"
#include "cluster/channel/channel.h"

namespace alate {
namespace {

bool is_needed_for_catalog(ServiceId service) {
  return service == ServiceId::kCatalog || service == ServiceId::kMembership ||
         service == ServiceId::kAddresses;
}

}  // namespace

Endpoint::Endpoint(const EndpointOptions& options, PacketSink& sink)
    : options_(options), sink_(sink), now_(options.start_time), random_state_(options.random_seed) {
  compact_idle_channels();
}

Endpoint::~Endpoint() = default;

void Endpoint::register_service(ServiceId id, Service& service) {
  Service*& slot = services_[static_cast<size_t>(id)];
  ALATE_CHECK(slot == nullptr);
  slot = &service;
  urgency_limiters_[static_cast<size_t>(id)] = make_urgency_limiter(id);
}

void Endpoint::for_each_service(const std::function<void(Service&)>& visit) {
  for (Service* service : services_) {
    if (service != nullptr) visit(*service);
  }
}

uint64_t Endpoint::generate_random() { return mix_bits(random_state_ += kGoldenRatio); }

Channel* Endpoint::find_channel(NodeId peer) const {
  const auto entry = channels_.find(peer);
  return entry == channels_.end() ? nullptr : entry->second.get();
}

Channel& Endpoint::get_channel(NodeId peer) {
  if (last_channel_ != nullptr && last_channel_->peer == peer) return *last_channel_;
  std::unique_ptr<Channel>& channel = channels_[peer];
  if (channel == nullptr) {
    const auto dormant = dormant_channels_.find(peer);
    channel = std::make_unique<Channel>(
        peer, dormant == dormant_channels_.end() ? DormantChannel() : *dormant->second);
    dormant_channels_.erase(peer);
  }
  channel->prefetch_normal_lane();
  last_channel_ = channel.get();
  return *channel;
}

void Endpoint::mark_dirty(Channel& channel) {
  if (!std::exchange(channel.is_dirty, true)) dirty_channels_.push_back(&channel);
}

void Endpoint::send_frame(NodeId destination, ServiceId service, ByteView payload, Lane lane,
                          ByteView payload_suffix) {
  if (is_output_held() && is_needed_for_catalog(service)) lane = Lane::kBulk;
  Channel& channel = get_channel(destination);
  append_frame(channel, service, payload, lane, payload_suffix);
  channel.get_lane(lane).needs_connection = true;
  mark_dirty(channel);
}

[[gnu::flatten]] void Endpoint::send_deferrable_frame(NodeId destination, ServiceId service,
                                                      ByteView payload, ByteView payload_suffix) {
  constexpr size_t kFullPacketSize = 4 << 10;
  Channel& channel = get_channel(destination);
  append_frame(channel, service, payload, Lane::kNormal, payload_suffix);
  ++channel.deferrable_frame_count;
  if (!is_batching_ ||
      channel.get_lane(Lane::kNormal).output.get_unsent_size() >= kFullPacketSize) {
    mark_dirty(channel);
  } else if (!std::exchange(channel.is_batched, true)) {
    batched_channels_.push_back(&channel);
  }
}

void Endpoint::set_output_deadline(Instant deadline) {
  const bool was_held = is_output_held();
  output_deadline_ = deadline;
  if (!was_held) return;
  for (const NodeId peer : list_peers_with_retained_frames()) mark_dirty(get_channel(peer));
}

void Endpoint::release_batch() {
  for (Channel* channel : batched_channels_) {
    channel->is_batched = false;
    mark_dirty(*channel);
  }
  batched_channels_.clear();
}

void Endpoint::finish_frames() {
  if (std::exchange(has_unfinished_frames_, false))
    services_[static_cast<size_t>(ServiceId::kSignals)]->finish_frames();
}

void Endpoint::append_frame(Channel& channel, ServiceId service, ByteView payload, Lane lane,
                            ByteView payload_suffix) {
  if (!greeting_.empty() && !std::exchange(channel.has_sent_greeting, true)) {
    channel.get_lane(Lane::kNormal).output.append_frame(ServiceId::kMembership, greeting_, {});
  }
  channel.has_used_bulk_lane |= lane == Lane::kBulk;
  channel.get_lane(lane).output.append_frame(service, payload, payload_suffix);
  if (lane == Lane::kNormal) {
    request_urgency(channel.peer, urgency_limiters_[static_cast<size_t>(service)]);
  }
}

void Endpoint::request_urgency(NodeId peer, UrgencyLimiter& limiter) {
  uint8_t& flags = get_channel(peer).get_lane(Lane::kNormal).pending_flags;
  if ((flags & PacketHeader::kIsUrgent) == 0 && limiter.admit_packet(now_)) {
    flags |= PacketHeader::kIsUrgent;
  }
}

bool Endpoint::is_congested(NodeId peer, Lane lane, size_t expansion_factor) {
  LaneState& state = get_channel(peer).get_lane(lane);
  state.output.prefetch_end();  // A send follows.
  if (state.output.get_retained_size() * expansion_factor <= SendStream::kWindowSize) return false;
  state.has_blocked_writer = true;
  return true;
}

void Endpoint::retain_until_acknowledged(NodeId peer, std::shared_ptr<void> attachment, Lane lane) {
  LaneState& state = get_channel(peer).get_lane(lane);
  state.get_waiters().attachments.push_back({state.output.get_end_offset(), std::move(attachment)});
}

void Endpoint::call_when_acknowledged(NodeId peer, std::function<void(bool)> callback, Lane lane) {
  // A frame for no service makes the callback wait for the peer even if nothing is outstanding.
  send_frame(peer, ServiceId::kCount, {}, lane);
  LaneState& state = get_channel(peer).get_lane(lane);
  state.get_waiters().callbacks.push_back({state.output.get_end_offset(), std::move(callback)});
}

void Endpoint::watch_peer(NodeId peer) {
  Channel& channel = get_channel(peer);
  ++channel.watch_count;
  if (!channel.is_monitored) mark_dirty(channel);
}

void Endpoint::unwatch_peer(NodeId peer) {
  Channel& channel = get_channel(peer);
  ALATE_CHECK(channel.watch_count > 0);
  --channel.watch_count;
}

uint64_t Endpoint::get_epoch(NodeId peer) { return get_channel(peer).epoch; }

void Endpoint::fence_epoch(NodeId peer, uint64_t epoch) {
  if (peer == get_node_id() || has_exited(peer)) return;
  Channel& channel = get_channel(peer);
  if (channel.epoch > epoch) return;
  silent_peers_.emplace(peer, now_);
  end_epoch(channel, epoch + 1);
}

void Endpoint::order_acknowledgements_after_frame(NodeId peer) {
  LaneState& lane = get_channel(peer).get_lane(Lane::kNormal);
  lane.release_barrier = lane.output.get_end_offset();
  lane.rejected_offset = current_frame_offset_ + 1;
}

const Channel* Endpoint::find_retaining_channel(NodeId peer) const {
  const bool is_ending = ended_channel_ != nullptr && ended_channel_->peer == peer;
  return is_ending ? ended_channel_ : find_channel(peer);
}

EpochReceipt Endpoint::get_epoch_receipt() const {
  const LaneState& lane = ended_channel_->lanes[0];
  return {ended_channel_->epoch, lane.applied_offset, lane.rejected_offset};
}

std::optional<RetainedFrame> Endpoint::find_retained_frame(NodeId peer, uint64_t offset) const {
  const Channel* channel = find_retaining_channel(peer);
  if (channel == nullptr) return std::nullopt;
  const LaneState& lane = channel->lanes[0];
  const uint64_t index = offset - lane.output.get_released_offset();
  if (index >= lane.output.get_retained_size()) return std::nullopt;
  const auto frame = parse_stream_frame(lane.output.get_retained_bytes().substr(index));
  if (!frame) return std::nullopt;

  if (lane.waiters == nullptr) return RetainedFrame{frame->payload};
  const auto& attachments = lane.waiters->attachments;
  const uint64_t end_offset = offset + frame->encoded_size;
  const auto attachment =
      std::partition_point(attachments.begin(), attachments.end(),
                           [&](const auto& entry) { return entry.end_offset < end_offset; });
  const bool is_attached = attachment != attachments.end() && attachment->end_offset == end_offset;
  return RetainedFrame{frame->payload, is_attached ? attachment->value : nullptr};
}

void Endpoint::for_each_retained_frame(
    NodeId peer, ServiceId service,
    const std::function<void(ByteView, uint64_t offset)>& visit) const {
  const Channel* channel = find_retaining_channel(peer);
  if (channel == nullptr) return;
  const SendStream& output = channel->lanes[0].output;
  ByteView bytes = output.get_retained_bytes();
  while (const auto frame = parse_stream_frame(bytes)) {
    if (frame->service == service) visit(frame->payload, output.get_end_offset() - bytes.size());
    bytes.remove_prefix(frame->encoded_size);
  }
}

size_t Endpoint::get_retained_size(NodeId peer) const {
  const Channel* channel = find_channel(peer);
  return channel == nullptr ? 0 : channel->lanes[0].output.get_retained_size();
}

std::vector<NodeId> Endpoint::list_peers() const {
  std::vector<NodeId> peers;
  peers.reserve(channels_.size() + dormant_channels_.size());
  for (const auto& [peer, channel] : channels_) peers.push_back(peer);
  for (const auto& [peer, channel] : dormant_channels_) peers.push_back(peer);
  std::erase_if(peers, [this](NodeId peer) { return is_abandoned(peer); });
  return peers;
}

std::vector<NodeId> Endpoint::list_peers_with_retained_frames() const {
  std::vector<NodeId> peers;
  for (const auto& [peer, channel] : channels_) {
    const auto has_frames = [](const LaneState& lane) {
      return lane.output.get_retained_size() > 0;
    };
    if (std::ranges::any_of(channel->lanes, has_frames)) peers.push_back(peer);
  }
  return peers;
}

void Endpoint::end_epoch(Channel& channel, uint64_t next_epoch) {
  finish_frames();
  Channel ended(channel.peer, {.epoch = channel.epoch});
  std::swap(ended.lanes, channel.lanes);
  ++reachability_version_;
  channel.epoch = next_epoch;
  channel.is_monitored = false;
  channel.has_sent_greeting = false;
  if (!has_exited(channel.peer)) {
    channel.get_lane(Lane::kNormal).request_reply();
    mark_dirty(channel);
  }

  ended_channel_ = &ended;
  for_each_service([&](Service& service) { service.handle_epoch_end(ended.peer); });
  ended_channel_ = nullptr;
  for (LaneState& lane : ended.lanes) {
    if (lane.waiters == nullptr) continue;
    for (auto& callback : lane.waiters->callbacks) callback.value(false);
  }
}

void Endpoint::report_peer_exit(NodeId peer) {
  if (peer != get_node_id() && !has_exited(peer)) reported_exits_.push_back(peer);
}

void Endpoint::apply_peer_exit(NodeId peer) {
  if (!exited_peers_.insert(peer).second) return;
  silent_peers_.erase(peer);
  Channel& channel = get_channel(peer);
  end_epoch(channel, channel.epoch + 1);
  for_each_service([&](Service& service) { service.handle_peer_exit(peer); });
}

}  // namespace alate
