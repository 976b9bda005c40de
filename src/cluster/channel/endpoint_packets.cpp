#include <algorithm>
#include <bit>

#include "base/log.h"
#include "cluster/channel/channel.h"
#include "cluster/channel/endpoint.h"
#include "cluster/frame_observer.h"

namespace alate {
namespace {

/// With all headers, such a datagram fits in the 1,280 bytes that every IPv6 link carries.
constexpr size_t kMaxDatagramBodySize = 1100;
/// Datagrams carry frames for this long after the peer has answered one.
constexpr Duration kDatagramPathLifetime = std::chrono::seconds(5);

}  // namespace

std::optional<Bytes> make_stall_notice(ByteView packet) {
  try {
    ByteReader reader(packet);
    const PacketHeader header = PacketHeader::read(reader);
    if ((header.flags & PacketHeader::kRequestsReply) == 0) return std::nullopt;
    HeaderBuffer buffer;
    header.make_stall_notice().write(buffer);
    return Bytes(buffer.get_bytes());
  } catch (const DecodeError&) {
    return std::nullopt;  // Endpoint::handle_packet() reports it.
  }
}

void Endpoint::prefetch_channel(NodeId source) const {
  if (const Channel* channel = find_channel(source)) channel->prefetch_normal_lane();
}

void Endpoint::handle_packet(NodeId source, ByteView packet) {
  if (source == get_node_id() || has_exited(source)) return;
  counters_.received_byte_count += packet.size();
  Channel& channel = get_channel(source);
  try {
    ByteReader reader(packet);
    const PacketHeader header = PacketHeader::read(reader);
    if ((header.flags & PacketHeader::kAnnouncesExit) != 0) return apply_peer_exit(source);
    if (apply_liveness(channel, header)) return;
    if (header.epoch < channel.epoch && is_enabled(Safeguard::kStaleEpochCheck)) {
      channel.get_lane(Lane::kNormal).request_reply();
      return mark_dirty(channel);
    }
    const bool was_silent = silent_peers_.erase(source) > 0;
    if (was_silent) ++reachability_version_;
    if (header.epoch > channel.epoch) {
      // The peer may have timed out because it gets no packets, so this one confirms nothing.
      const Duration silence_duration = get_silence_duration(channel);
      end_epoch(channel, header.epoch);
      if (!was_silent && !has_resumed_within(kFailureTimeout) && silence_duration > Duration())
        inherit_unconfirmed_duration(source, silence_duration);
    }
    if (was_silent) {
      for_each_service([&](Service& service) { service.handle_peer_reachable(source); });
    }
    apply_packet(channel, header, reader.get_remaining());
  } catch (const DecodeError& error) {
    ++counters_.malformed_frame_count;
    log_error("malformed_frame", {{"peer", source}, {"reason", error.what()}});
    channel.get_lane(Lane::kNormal).rejected_offset = UINT64_MAX;
    silent_peers_.emplace(source, now_);
    end_epoch(channel, channel.epoch + 1);
  }
}

bool Endpoint::handle_heartbeat(NodeId source, ByteView packet) {
  if (source == get_node_id() || has_exited(source)) return false;
  Channel& channel = get_channel(source);
  try {
    ByteReader reader(packet);
    const PacketHeader header = PacketHeader::read(reader);
    if (apply_liveness(channel, header)) return false;
    if (header.epoch == channel.epoch) apply_timestamps(channel, header);
    if ((header.flags & PacketHeader::kRequestsReply) == 0) return true;
    if (header.epoch == channel.epoch) {
      channel.get_lane(Lane::kNormal).needs_packet = true;
      mark_dirty(channel);
    } else {
      send_packet(source, header.make_stall_notice(), {});
    }
  } catch (const DecodeError&) {
    // handle_packet() reports it.
  }
  return true;
}

bool Endpoint::apply_liveness(Channel& channel, const PacketHeader& header) {
  if (header.is_stall_notice()) {
    apply_timestamps(channel, header);
  } else if (header.is_unordered_heartbeat()) {
    send_packet(channel.peer, header.make_stall_notice(), {});
  } else {
    return false;
  }
  return true;
}

void Endpoint::apply_timestamps(Channel& channel, const PacketHeader& header) const {
  channel.peer_timestamp_ms = std::max(channel.peer_timestamp_ms, header.timestamp_ms);
  uint64_t& echoed_timestamp_ms = !header.is_stall_notice() ? channel.confirmed_timestamp_ms
                                  : header.path == PacketPath::kDatagram
                                      ? channel.datagram_timestamp_ms
                                      : channel.stall_timestamp_ms;
  const uint64_t now_ms = get_timestamp_ms();
  const uint64_t echo_ms =
      is_enabled(Safeguard::kHeartbeatEcho) ? std::min(header.echo_timestamp_ms, now_ms) : now_ms;
  if (echo_ms <= echoed_timestamp_ms) return;
  echoed_timestamp_ms = echo_ms;
  channel.min_round_trip_ms = std::min<uint64_t>(channel.min_round_trip_ms, now_ms - echo_ms);
  if (header.path != PacketPath::kDatagram) channel.connection_echo_time = now_;
}

void Endpoint::apply_packet(Channel& channel, const PacketHeader& header, ByteView body) {
  const bool is_bulk = (header.flags & PacketHeader::kBulk) != 0;
  LaneState& lane = channel.get_lane(is_bulk ? Lane::kBulk : Lane::kNormal);
  channel.has_used_bulk_lane |= is_bulk;
  apply_timestamps(channel, header);

  if (!is_enabled(Safeguard::kSequenceCheck)) lane.received_offset = header.body_offset;
  const bool is_in_order = header.body_offset <= lane.received_offset;
  if (!is_in_order) {
    lane.pending_flags |= PacketHeader::kReportsGap;
  } else if (const size_t duplicate_size = lane.received_offset - header.body_offset;
             duplicate_size < body.size()) {
    const uint64_t epoch = channel.epoch;
    apply_stream_bytes(channel, lane, body.substr(duplicate_size));
    if (channel.epoch != epoch) return;
    channel.has_extended_deadline = false;  // A recent echo may be queued behind these bytes.
    mark_active(channel);
  }
  lane.output.handle_received(header.received_offset);
  apply_acknowledgement(channel, lane, header, is_in_order);

  const bool opens_window =
      lane.received_offset - lane.reported_offset >= kAcknowledgementThreshold;
  const bool is_datagram_filling =
      header.path == PacketPath::kDatagram && body.size() > kMaxDatagramBodySize * 3 / 4;
  lane.needs_packet |= !is_in_order || (header.flags & PacketHeader::kRequestsReply) != 0 ||
                       opens_window || is_datagram_filling;
  if (opens_window || (lane.needs_packet && (header.flags & PacketHeader::kIsUrgent) != 0)) {
    lane.pending_flags |= PacketHeader::kIsUrgent;
  }
  if (lane.needs_packet || lane.output.has_sendable_bytes()) mark_dirty(channel);
}

void Endpoint::apply_stream_bytes(Channel& channel, LaneState& lane, ByteView bytes) {
  const uint64_t epoch = channel.epoch;
  lane.received_offset += bytes.size();
  Bytes reassembled;
  if (!lane.partial_frame.empty()) {
    lane.partial_frame.append(bytes);
    if (!parse_stream_frame(lane.partial_frame)) return;
    reassembled.swap(lane.partial_frame);
    bytes = reassembled;
  }
  while (const auto frame = parse_stream_frame(bytes)) {
    current_frame_offset_ = lane.received_offset - bytes.size();
    bytes.remove_prefix(frame->encoded_size);
    if (frame->service >= ServiceId::kCount) continue;
    if (frame->service != ServiceId::kSignals) finish_frames();
    if (Service* service = services_[static_cast<size_t>(frame->service)]) {
      observe_frame({channel.peer, get_node_id(), frame->service, frame->payload});
      service->handle_frame(channel.peer, frame->payload);
    }
    if (channel.epoch != epoch) return;
    lane.applied_offset = lane.received_offset - bytes.size();
  }
  if (!bytes.empty()) lane.partial_frame = bytes;
}

void Endpoint::apply_acknowledgement(Channel& channel, LaneState& lane, const PacketHeader& header,
                                     bool is_in_order) {
  // Every packet that was in flight behind a lost one reports the gap. Only a report caused by a
  // packet sent after the last rewind means that the retransmission was lost too.
  if ((header.flags & PacketHeader::kReportsGap) != 0 && is_enabled(Safeguard::kRetransmission) &&
      header.echo_timestamp_ms > lane.rewind_timestamp_ms) {
    lane.rewind_timestamp_ms = get_timestamp_ms();
    lane.output.rewind();
    ++counters_.retransmission_count;
  }
  if ((is_in_order && (header.flags & PacketHeader::kReleasesFrames) != 0) ||
      !is_enabled(Safeguard::kAcknowledgementOrder)) {
    release_frames(channel, lane, header.received_offset - header.partial_size);
  }
}

void Endpoint::release_frames(Channel& channel, LaneState& lane, uint64_t offset) {
  lane.output.release_frames(offset);
  if (lane.waiters != nullptr) lane.release_waiters(offset);
  if (lane.has_blocked_writer && lane.output.get_retained_size() <= SendStream::kWindowSize / 2) {
    lane.has_blocked_writer = false;
    for_each_service([&](Service& service) { service.handle_writable(channel.peer); });
  }
}

void Endpoint::flush() {
  while (needs_flush()) {
    for (const NodeId peer : std::exchange(reported_exits_, {})) apply_peer_exit(peer);
    while (flush_requests_ != 0) {
      // Descending order lets a service's batch add to that of a service that it calls.
      const int index = std::bit_width(flush_requests_) - 1;
      flush_requests_ &= ~(1U << index);
      services_[index]->handle_flush();
    }
    // A loopback frame can append to the list.
    for (size_t index = 0; index < dirty_channels_.size(); ++index) {
      flush_channel(*dirty_channels_[index]);
    }
    dirty_channels_.clear();
  }
}

void Endpoint::flush_channel(Channel& channel) {
  channel.is_dirty = false;
  if (channel.peer == get_node_id()) return flush_loopback(channel);
  mark_active(channel);
  const bool is_exited = has_exited(channel.peer);
  if (!channel.is_monitored && channel.has_dependents()) {
    channel.is_monitored = true;
    channel.monitoring_start_time = now_;
    // Fails at once, but at most once per tick, so that a service that retries cannot spin.
    if (is_exited && !std::exchange(channel.has_failed_since_tick, true)) {
      end_epoch(channel, channel.epoch + 1);
    }
  }
  if (is_exited) return;
  flush_lane(channel, Lane::kNormal);
  if (channel.has_used_bulk_lane) flush_lane(channel, Lane::kBulk);
}

// Only a packet that is neither urgent nor awaited is a datagram, because the repair of its loss
// waits for the next packet.
PacketPath Endpoint::select_path(const Channel& channel, Lane lane_id) const {
  const LaneState& lane = channel.lanes[static_cast<size_t>(lane_id)];
  const bool is_datagram = is_traffic_diffuse_ && lane_id == Lane::kNormal && !lane.needs_packet &&
                           !lane.needs_connection && lane.pending_flags == 0 &&
                           lane.output.get_unreceived_size() <= kMaxDatagramBodySize &&
                           (!channel.has_used_bulk_lane || channel.lanes[1].is_idle()) &&
                           get_age(channel.datagram_timestamp_ms) < kDatagramPathLifetime;
  return is_datagram ? PacketPath::kDatagram : PacketPath::kOrdered;
}

void Endpoint::flush_lane(Channel& channel, Lane lane_id) {
  LaneState& lane = channel.get_lane(lane_id);
  const bool is_held = lane_id == Lane::kNormal && is_output_held();
  while (lane.needs_packet || (!is_held && lane.output.has_sendable_bytes())) {
    const PacketPath path = select_path(channel, lane_id);
    const bool is_datagram = path == PacketPath::kDatagram;
    PacketHeader header{.flags = std::exchange(lane.pending_flags, 0),
                        .path = path,
                        .epoch = channel.epoch,
                        .timestamp_ms = get_timestamp_ms(),
                        .echo_timestamp_ms = channel.peer_timestamp_ms,
                        .body_offset = is_datagram ? lane.output.get_received_offset()
                                                   : lane.output.get_sent_offset(),
                        .received_offset = lane.received_offset,
                        .partial_size = lane.partial_frame.size()};
    ByteView body;
    if (!is_held)
      body = is_datagram ? lane.output.take_datagram_body() : lane.output.take_packet_body();
    const uint64_t end_offset = header.body_offset + body.size();
    lane.needs_packet = lane.needs_connection = false;
    if (lane_id == Lane::kBulk) header.flags |= PacketHeader::kBulk | PacketHeader::kIsUrgent;
    if (end_offset >= lane.release_barrier) header.flags |= PacketHeader::kReleasesFrames;
    const bool is_awaited = lane.waiters != nullptr && !lane.waiters->callbacks.empty() &&
                            lane.waiters->callbacks.back().end_offset > header.body_offset;
    const bool ends_large_burst =
        end_offset == lane.output.get_end_offset() &&
        (lane.has_blocked_writer || lane.output.get_retained_size() > SendStream::kWindowSize / 2);
    if (!body.empty() && !is_datagram && (is_awaited || ends_large_burst)) {
      header.flags |= PacketHeader::kRequestsReply;
    }
    lane.reported_offset = lane.received_offset;
    lane.unreported_tick_count = 0;
    send_packet(channel.peer, header, body);
  }
}

void Endpoint::flush_loopback(Channel& channel) {
  for (LaneState& lane : channel.lanes) {
    const uint64_t end_offset = lane.output.get_end_offset();
    const Bytes frames(lane.output.get_retained_bytes());  // A handler may append to the stream.
    apply_stream_bytes(channel, lane, frames);
    release_frames(channel, lane, end_offset);
  }
}

void Endpoint::send_packet(NodeId peer, const PacketHeader& header, ByteView body) {
  HeaderBuffer buffer;
  header.write(buffer);
  ++counters_.sent_packet_count;
  counters_.sent_byte_count += buffer.get_bytes().size() + body.size();
  const Lane lane = (header.flags & PacketHeader::kBulk) != 0 ? Lane::kBulk : Lane::kNormal;
  sink_.send_packet(peer, lane, buffer.get_bytes(), body);
}

void Endpoint::request_acknowledgement_flush() {
  for (Channel* channel : active_channels_) {
    for (LaneState& lane : channel->lanes)
      lane.needs_packet |=
          lane.reported_offset != lane.received_offset || lane.output.has_datagram_bytes();
    mark_dirty(*channel);
  }
}

void Endpoint::announce_exit() {
  // A peer would report a message without an acknowledgement as possibly lost.
  request_acknowledgement_flush();
  for (const auto& [peer, channel] : channels_) {
    if (peer != get_node_id() && !has_exited(peer)) {
      flush_lane(*channel, Lane::kNormal);
      send_packet(peer, {.flags = PacketHeader::kAnnouncesExit}, {});
    }
  }
}

void Endpoint::handle_route_reset(const std::function<bool(NodeId)>& is_affected) {
  for (const auto& [peer, silence_start] : silent_peers_) {
    if (is_affected(peer)) mark_active(get_channel(peer));
  }
  for (Channel* channel : active_channels_) {
    if (!is_affected(channel->peer)) continue;
    channel->get_lane(Lane::kNormal).request_reply();
    if (LaneState& bulk = channel->get_lane(Lane::kBulk); !bulk.is_idle()) bulk.request_reply();
    mark_dirty(*channel);
  }
}

}  // namespace alate
