#include "cluster/transfer/transfer.h"

#include "cluster/membership/membership.h"

namespace alate {
namespace {

constexpr Duration kSweepInterval = std::chrono::seconds(1);
/// A blob that this node still has is released at its recipients after this many idle sweeps.
constexpr uint32_t kMaxIdleSweepCount = 120;
/// The limit for a blob whose pins can be part of a cycle, as when a peer has pinned it here.
constexpr uint32_t kMaxIdleSweepCountInCycle = 3;
/// Peers that have pins here are probed in rounds, so that their failure ends the epoch.
constexpr uint64_t kSweepsPerProbe = 15;
/// A sweep holds the node lock, so with more blobs than this it examines each only periodically.
constexpr size_t kBlobsPerSweep = 32768;
constexpr size_t kMaxSweepPeriod = 16;
constexpr Duration kReclaimDelay = std::chrono::milliseconds(10);

}  // namespace

Transfer::Transfer(Endpoint& endpoint, const Membership& membership, BlobStore& store)
    : endpoint_(endpoint),
      membership_(membership),
      store_(store),
      sender_(*this, store),
      receiver_(*this, store) {
  endpoint_.register_service(ServiceId::kTransfer, *this);
}

Transfer::~Transfer() {
  endpoint_.cancel_timer(receiver_timer_);
  endpoint_.cancel_timer(sweep_timer_);
}

bool Transfer::prepare_dependencies(NodeId destination, const Dependencies& dependencies,
                                    size_t* push_budget) {
  if (dependencies.blobs.empty() || destination == endpoint_.get_node_id()) return true;
  bool is_ready = true;
  for (const BlobPtr& blob : dependencies.blobs)
    is_ready &= sender_.prepare_blob(destination, blob, push_budget);
  if (!is_ready && watched_peers_.insert(destination).second) endpoint_.watch_peer(destination);
  schedule_sweep();
  return is_ready || !is_enabled(Safeguard::kTransferWait);
}

bool Transfer::are_dependencies_refused(NodeId destination, const Dependencies& dependencies) {
  return std::ranges::any_of(dependencies.blobs, [&](const BlobPtr& blob) {
    return sender_.is_refused(destination, blob->get_hash());
  });
}

void Transfer::add_ready_listener(std::function<void(NodeId)> listener) {
  ready_listeners_.push_back(std::move(listener));
}

void Transfer::write_dependencies(ByteWriter& writer, NodeId destination,
                                  const Dependencies& dependencies) {
  writer.write_byte(!dependencies.is_empty());
  if (dependencies.is_empty()) return;
  if (destination == endpoint_.get_node_id()) {
    loopback_dependencies_.emplace(++last_loopback_serial_, dependencies);
    writer.write_varint(last_loopback_serial_);
    return;
  }
  writer.write_varint(dependencies.references.size());
  for (const BoundReference& reference : dependencies.references) {
    store_.write_reference(writer, destination, reference);
  }
  writer.write_varint(dependencies.blobs.size());
  for (const BlobPtr& blob : dependencies.blobs) writer.write_fixed(blob->get_hash());
}

Dependencies Transfer::read_dependencies(ByteReader& reader, NodeId source) {
  if (reader.read_byte() == 0) return {};
  if (source == endpoint_.get_node_id()) {
    auto entry = loopback_dependencies_.extract(reader.read_varint());
    if (entry.empty()) throw DecodeError("a payload from this node was read twice");
    return std::move(entry.mapped());
  }
  Dependencies dependencies;
  for (size_t count = reader.read_count(); count > 0; --count) {
    dependencies.references.push_back(store_.read_reference(reader, source));
  }
  for (size_t count = reader.read_count(); count > 0; --count) {
    const auto hash = reader.read_fixed<ContentHash>();
    if (dependencies.blobs.emplace_back(store_.find_blob(hash))) continue;
    if (!receiver_.is_refused(hash)) throw DecodeError("a payload needs an undefined blob");
    dependencies.is_refused = true;
  }
  if (dependencies.is_refused) dependencies.blobs.clear();
  return dependencies;
}

void Transfer::write_payload(ByteWriter& writer, NodeId destination, const Payload& payload) {
  writer.write_bytes(payload.bytes);
  write_dependencies(writer, destination, payload.dependencies);
}

Payload Transfer::read_payload(ByteReader& reader, NodeId source) {
  return {.bytes = Bytes(reader.read_bytes()), .dependencies = read_dependencies(reader, source)};
}

Payload Transfer::decode_payload(ByteView bytes, NodeId source) {
  ByteReader reader(bytes);
  return read_payload(reader, source);
}

bool Transfer::try_send_frame(NodeId destination, ServiceId service, Bytes& header,
                              std::span<const Payload> payloads) {
  bool is_ready = true;
  for (const Payload& payload : payloads) {
    is_ready &= prepare_dependencies(destination, payload.dependencies);
  }
  if (!is_ready) return false;
  ByteWriter writer(header);
  for (const Payload& payload : payloads) write_payload(writer, destination, payload);
  endpoint_.send_frame(destination, service, header);
  return true;
}

void Transfer::send_payload_frame(NodeId destination, ServiceId service, Bytes header,
                                  std::span<const Payload> payloads, uint64_t order_key) {
  const auto queues = held_frames_.find(destination);
  const bool is_behind_held_frame =
      queues != held_frames_.end() && queues->second.contains({service, order_key});
  if (is_behind_held_frame || !try_send_frame(destination, service, header, payloads)) {
    held_frames_[destination][{service, order_key}].push_back(
        {std::move(header), {payloads.begin(), payloads.end()}});
  }
}

void Transfer::send_held_frames(NodeId destination) {
  const auto queues = held_frames_.find(destination);
  if (queues == held_frames_.end()) return;
  for (auto& [key, queue] : queues->second) {
    while (!queue.empty() &&
           try_send_frame(destination, key.first, queue.front().header, queue.front().payloads)) {
      queue.pop_front();
    }
  }
  std::erase_if(queues->second, [](const auto& entry) { return entry.second.empty(); });
  if (queues->second.empty()) held_frames_.erase(queues);
}

size_t Transfer::get_entry_count() const {
  return sender_.get_blob_count() + receiver_.get_entry_count() + held_frames_.size();
}

void Transfer::handle_frame(NodeId source, ByteView payload) {
  schedule_sweep();
  TransferFrames::dispatch(
      payload, [&](DefineBlobFrame frame) { receiver_.handle_define(source, frame); },
      [&](const BlobSettledFrame& frame) {
        sender_.handle_settled(source, frame);
        answered_peers_.insert(source);
        endpoint_.request_flush(ServiceId::kTransfer);
      },
      [&](const ReleaseBlobsFrame& frame) { receiver_.handle_release(source, frame); },
      [&](const FetchChunksFrame& frame) { receiver_.handle_fetch(source, frame); },
      [&](const ChunkFrame& frame) { receiver_.handle_chunk(source, frame); },
      [&](const BlobMissingFrame& frame) { receiver_.handle_missing(source, frame); },
      [&](ReclaimBlobsFrame) { handle_reclaim(source); },
      [&](PushBlobFrame frame) { receiver_.handle_push(source, frame); });
  update_watched_peers();
}

// Every holder of a frame prepares it again when it is told that the peer is ready, which shows the
// blobs that are needed. Releasing those would be safe, but could keep the frame from ever leaving.
void Transfer::handle_reclaim(NodeId peer) {
  if (!reclaiming_peers_.insert(peer).second) return;
  sender_.mark_unneeded(peer);
  answered_peers_.insert(peer);
  endpoint_.request_flush(ServiceId::kTransfer);
  endpoint_.start_timer(kReclaimDelay, [this, peer] {
    reclaiming_peers_.erase(peer);
    sender_.release_unneeded(peer);
  });
}

void Transfer::release_unneeded_blobs(NodeId peer, std::function<void()> on_sent) {
  handle_reclaim(peer);
  endpoint_.start_timer(kReclaimDelay, std::move(on_sent));
}

void Transfer::handle_flush() {
  answered_peers_.merge(sender_.take_resumed_peers());
  for (const NodeId peer : std::exchange(answered_peers_, {})) {
    send_held_frames(peer);
    for (const auto& listener : ready_listeners_) listener(peer);
  }
}

void Transfer::handle_epoch_end(NodeId peer) {
  held_frames_.erase(peer);
  if (is_enabled(Safeguard::kDictionaryReset)) sender_.handle_epoch_end(peer);
  receiver_.handle_epoch_end(peer);
  endpoint_.request_flush(ServiceId::kTransfer);
  update_watched_peers();
}

void Transfer::update_watched_peers() {
  std::set<NodeId> awaited_peers;
  sender_.add_awaited_peers(awaited_peers);
  receiver_.add_awaited_peers(awaited_peers);
  for (const NodeId peer : awaited_peers) {
    if (watched_peers_.erase(peer) == 0) endpoint_.watch_peer(peer);
  }
  for (const NodeId peer : watched_peers_) endpoint_.unwatch_peer(peer);
  watched_peers_ = std::move(awaited_peers);
}

void Transfer::schedule_sweep() {
  if (sweep_timer_ != TimerId()) return;
  sweep_timer_ = endpoint_.start_timer(kSweepInterval, [this] {
    sweep_timer_ = {};
    release_idle_blobs();
    // Nodes that start together get different phases.
    const uint64_t sweep = ++sweep_count_ + mix_bits(endpoint_.get_node_id());
    if (sweep % kSweepsPerProbe == 0) receiver_.probe_senders(sweep / kSweepsPerProbe);
    receiver_.request_releases();
    if (get_entry_count() != 0) schedule_sweep();
  });
}

void Transfer::release_idle_blobs() {
  const size_t period = std::min(1 + sender_.get_blob_count() / kBlobsPerSweep, kMaxSweepPeriod);
  sender_.release_blobs([&](const ContentHash& hash, uint32_t idle_sweep_count) {
    if ((hash.front() + sweep_count_) % period != 0) return false;
    // A client breaks its own cycles, so the code that its entry forwards stays at the executors.
    const bool is_pinned = membership_.get_self().is_client ? receiver_.is_pinned(hash)
                                                            : receiver_.is_pinned_by_server(hash);
    const uint32_t limit =
        is_pinned || store_.may_be_in_cycle(hash) ? kMaxIdleSweepCountInCycle : kMaxIdleSweepCount;
    return idle_sweep_count >= limit || !store_.contains_blob(hash);
  });
}

void Transfer::send_ordered_frame(NodeId peer, ByteView frame) {
  endpoint_.send_frame(peer, ServiceId::kTransfer, frame);
}

void Transfer::send_bulk_frame(NodeId peer, ByteView frame) {
  endpoint_.send_frame(peer, ServiceId::kTransfer, frame, Lane::kBulk);
}

void Transfer::request_timeout(Instant deadline) {
  if (receiver_timer_ != TimerId() && receiver_timer_.first <= deadline) return;
  endpoint_.cancel_timer(receiver_timer_);
  receiver_timer_ = endpoint_.start_timer(deadline - get_time(), [this] {
    receiver_timer_ = {};
    receiver_.handle_timeout();
    update_watched_peers();
  });
}

bool Transfer::is_on_same_machine(NodeId first, NodeId second) {
  const Member* first_member = membership_.find_member(first);
  const Member* second_member = membership_.find_member(second);
  return first_member && second_member && first_member->machine == second_member->machine;
}

bool Transfer::can_serve_chunks(NodeId node) {
  const Member* member = membership_.find_member(node);
  return member != nullptr && !member->is_client && !membership_.is_down(node);
}

}  // namespace alate
