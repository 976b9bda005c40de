#include "cluster/transfer/transfer_receiver.h"

#include <algorithm>

#include "base/log.h"

namespace alate {
namespace {

constexpr Duration kAdmissionRetryInterval = std::chrono::milliseconds(25);
/// Hundreds of full windows would arrive in one step, and delay heartbeats and tasks.
constexpr size_t kTotalWindowChunkCount = 64;
constexpr uint64_t kMinReclaimedSize = 1 << 20;
/// Roughly what a node keeps for a pin.
constexpr uint64_t kPinOverheadSize = 256;

}  // namespace

TransferReceiver::Download TransferReceiver::read_definition(NodeId peer, ByteReader& reader) {
  Download definition{.manifest = BlobManifest::read(reader), .position = {.origin = peer}};
  for (size_t count = reader.read_count(); count > 0; --count) {
    definition.dependencies.references.push_back(store_.read_reference(reader, peer));
  }
  return definition;
}

void TransferReceiver::handle_define(NodeId peer, DefineBlobFrame frame) {
  ByteReader reader(frame.definition);
  Download definition = read_definition(peer, reader);
  const bool needs_answer = reader.read_byte() != 0;
  if (definition.manifest.body_size > 0) {
    definition.source = reader.read_fixed<NodeId>();
    definition.position.rank = reader.read_varint();
  }
  accept_definition(peer, std::move(definition), needs_answer);
}

void TransferReceiver::handle_push(NodeId peer, PushBlobFrame frame) {
  ByteReader reader(frame.definition);
  Download definition = read_definition(peer, reader);
  definition.pushed_body = reader.get_remaining();
  if (definition.pushed_body->size() != definition.manifest.body_size ||
      !store_.may_push_body(definition.manifest))
    throw DecodeError("a pushed body does not match its blob's manifest");
  accept_definition(peer, std::move(definition), /*needs_answer=*/false);
}

void TransferReceiver::accept_definition(NodeId peer, Download definition, bool needs_answer) {
  if (definition.source == kNoNode) definition.source = peer;
  definition.dependencies.blobs.resize(definition.manifest.dependency_hashes.size());

  const ContentHash hash = definition.manifest.compute_hash();
  if (const BlobPtr blob = store_.find_blob(hash)) {
    pin_blob(peer, hash, blob);
    if (needs_answer) send_settled(peer, hash);
    return;
  }
  definition.start_time = host_.get_time();
  const std::optional<ByteView> pushed_body = definition.pushed_body;
  const auto entry = downloads_.try_emplace(hash, std::move(definition)).first;
  entry->second.pushed_body = pushed_body;
  entry->second.senders[peer] = needs_answer;
  if (entry->second.manifest.body_size > 0) body_hashes_.insert(hash);
  advance_downloads({hash});
}

void TransferReceiver::send_settled(NodeId sender, const ContentHash& hash) {
  host_.send_ordered_frame(sender,
                           TransferFrames::encode(BlobSettledFrame{hash, is_refused(hash)}));
}

void TransferReceiver::pin_blob(NodeId sender, const ContentHash& hash, const BlobPtr& blob) {
  if (!is_enabled(Safeguard::kBlobPin)) return;
  Pin& pin = pins_[hash];
  pin.blob = blob;
  if (!blob) refused_hashes_.insert(hash);
  if (pin.senders.empty()) pin.size = kPinOverheadSize + (blob ? blob->get_memory_size() : 0);
  if (pin.senders.insert(sender).second) pinned_sizes_[sender] += pin.size;
  pinned_hashes_.add_key(sender, hash);
  if (pinned_sizes_[sender] > kMinReclaimedSize) request_releases();
}

bool TransferReceiver::is_pinned_by_server(const ContentHash& hash) const {
  const auto pin = pins_.find(hash);
  return pin != pins_.end() && std::ranges::any_of(pin->second.senders, [this](NodeId sender) {
           return host_.can_serve_chunks(sender);
         });
}

std::set<NodeId> TransferReceiver::list_pinning_senders(
    const std::function<bool(const BlobPtr&)>& predicate) const {
  std::set<NodeId> senders;
  for (const auto& [hash, pin] : pins_) {
    if (pin.blob && predicate(pin.blob)) senders.insert(pin.senders.begin(), pin.senders.end());
  }
  return senders;
}

void TransferReceiver::request_releases() {
  if (host_.get_time() < next_reclaim_time_) return;
  next_reclaim_time_ = host_.get_time() + kAdmissionRetryInterval;
  std::set<NodeId> senders = std::exchange(waiting_senders_, {});
  std::erase_if(refused_hashes_, [this](const ContentHash& hash) { return !is_refused(hash); });
  for (const ContentHash& hash : refused_hashes_) {
    senders.insert(pins_[hash].senders.begin(), pins_[hash].senders.end());
  }
  for (const auto& [sender, size] : pinned_sizes_) {
    if (size > kMinReclaimedSize && size > store_.get_pin_limit(sender)) senders.insert(sender);
  }
  const Bytes frame = TransferFrames::encode(ReclaimBlobsFrame());
  for (const NodeId sender : senders) host_.send_ordered_frame(sender, frame);
}

void TransferReceiver::handle_release(NodeId peer, const ReleaseBlobsFrame& frame) {
  for (const ContentHash& hash : frame.hashes) release_pin(peer, hash);
}

void TransferReceiver::release_pin(NodeId sender, const ContentHash& hash) {
  const auto pin = pins_.find(hash);
  if (pin == pins_.end() || pin->second.senders.erase(sender) == 0) return;
  pinned_hashes_.remove_key(sender, hash);
  if ((pinned_sizes_[sender] -= pin->second.size) == 0) pinned_sizes_.erase(sender);
  if (pin->second.senders.empty()) pins_.erase(pin);
}

void TransferReceiver::request_chunks(const ContentHash& hash, Download& download) {
  if (!download.assembler) return;
  const size_t window =
      std::clamp<size_t>(kTotalWindowChunkCount / (body_hashes_.size() + 1), 1, kWindowChunkCount);
  const size_t end_index =
      std::min(download.manifest.chunk_hashes.size(), download.received_chunk_count + window);
  if (end_index == download.requested_chunk_count ||
      download.requested_chunk_count - download.received_chunk_count > window * 3 / 4) {
    return;
  }
  const Bytes frame = TransferFrames::encode(
      FetchChunksFrame{hash, download.position, download.requested_chunk_count, end_index});
  download.requested_chunk_count = end_index;
  host_.send_ordered_frame(download.source, frame);
}

void TransferReceiver::fetch_from_sender(const ContentHash& hash, Download& download) {
  download.source = download.senders.begin()->first;
  download.requested_chunk_count = download.received_chunk_count;
  request_chunks(hash, download);
}

void TransferReceiver::handle_chunk(NodeId peer, const ChunkFrame& frame) {
  const auto entry = downloads_.find(frame.hash);
  const uint64_t chunk_index = frame.chunk_index;
  if (entry == downloads_.end()) return;
  Download& download = entry->second;
  if (peer != download.source || chunk_index != download.received_chunk_count ||
      chunk_index >= download.requested_chunk_count) {
    return;  // It answers a request that has been abandoned.
  }
  write_next_chunk(download, frame.bytes);
  advance_uploads();
  advance_downloads({entry->first});
}

void TransferReceiver::write_next_chunk(Download& download, ByteView bytes) {
  const size_t chunk_index = download.received_chunk_count;
  if (bytes.size() != download.manifest.get_chunk_size(chunk_index) ||
      compute_content_hash(bytes) != download.manifest.chunk_hashes[chunk_index]) {
    throw DecodeError("a chunk does not match the hash in its blob's manifest");
  }
  download.assembler->write_chunk(chunk_index, bytes);
  ++download.received_chunk_count;
}

void TransferReceiver::handle_missing(NodeId peer, const BlobMissingFrame& frame) {
  const auto entry = downloads_.find(frame.hash);
  if (entry == downloads_.end() || entry->second.source != peer) return;
  fetch_from_sender(entry->first, entry->second);
}

bool TransferReceiver::resolve_dependencies(const ContentHash& hash, Download& download) {
  // Each dependency is taken when it arrives, because its pin may end before the others do.
  const bool is_first_call = !std::exchange(download.awaits_dependencies, true);
  bool is_resolved = true;
  for (size_t index = 0; index < download.dependencies.blobs.size(); ++index) {
    const ContentHash& dependency_hash = download.manifest.dependency_hashes[index];
    BlobPtr& blob = download.dependencies.blobs[index];
    if (!blob) blob = store_.find_blob(dependency_hash);
    if (blob) continue;
    const auto entry = downloads_.find(dependency_hash);
    if (entry == downloads_.end()) throw DecodeError("a blob's dependency is undefined");
    if (is_first_call) entry->second.dependent_hashes.push_back(hash);
    is_resolved = false;
  }
  return is_resolved;
}

BlobStore::Admission TransferReceiver::admit_download(const ContentHash& hash, Download& download) {
  using enum BlobStore::Admission;
  const auto is_missing = [this](const ContentHash& dependency) {
    return is_refused(dependency) && !downloads_.contains(dependency) &&
           !store_.find_blob(dependency);
  };
  if (!refused_hashes_.empty() &&
      std::ranges::any_of(download.manifest.dependency_hashes, is_missing))
    return kRefuse;
  if (download.assembler) return kAccept;
  const NodeId sender = download.senders.begin()->first;
  const auto admission =
      download.pushed_body
          ? store_.admit_pushed_blob(sender)
          : store_.admit_blob(sender, download.manifest, host_.get_time() - download.start_time);
  if (admission == kAccept) download.assembler = store_.begin_blob(sender, hash, download.manifest);
  if (admission == kWait) {
    resolve_dependencies(hash, download);  // The requested releases may end their pins.
    waiting_senders_.insert(sender);
    request_releases();
    host_.request_timeout(host_.get_time() + kAdmissionRetryInterval);
  }
  return admission;
}

BlobPtr TransferReceiver::assemble_blob(const ContentHash& hash, Download& download) {
  if (const std::optional<ByteView> body = download.pushed_body) {
    if (!resolve_dependencies(hash, download))
      throw DecodeError("a dependency of a pushed blob is still downloading");
    while (download.received_chunk_count < download.manifest.chunk_hashes.size()) {
      write_next_chunk(download,
                       body->substr(download.received_chunk_count * BlobManifest::kChunkSize,
                                    BlobManifest::kChunkSize));
    }
    BlobPtr blob;
    while (!blob) blob = download.assembler->advance_completion(download.dependencies);
    return blob;
  }
  request_chunks(hash, download);
  if (!resolve_dependencies(hash, download) ||
      download.received_chunk_count < download.manifest.chunk_hashes.size()) {
    return nullptr;
  }
  download.is_completing = true;
  BlobPtr blob = download.assembler->advance_completion(download.dependencies);
  if (!blob) host_.request_timeout(host_.get_time() + std::chrono::microseconds(1));
  return blob;
}

bool TransferReceiver::advance_download(const ContentHash& hash, Download& download) {
  try {
    const BlobStore::Admission admission = admit_download(hash, download);
    const BlobPtr blob =
        admission == BlobStore::Admission::kAccept ? assemble_blob(hash, download) : nullptr;
    if (!blob && admission != BlobStore::Admission::kRefuse) return false;
    for (const auto& sender : download.senders) {
      pin_blob(sender.first, hash, blob);
    }
  } catch (const DecodeError& error) {
    // The senders learn of it when a frame that needs the blob is rejected.
    log_warning("blob_rejected", {{"hash", format_hex(hash)}, {"cause", error.what()}});
  }
  for (const auto& [sender, needs_answer] : download.senders) {
    if (needs_answer) send_settled(sender, hash);
  }
  return true;
}

void TransferReceiver::advance_downloads(std::vector<ContentHash> hashes) {
  for (size_t index = 0; index < hashes.size(); ++index) {
    const auto entry = downloads_.find(hashes[index]);
    if (entry == downloads_.end()) continue;
    auto& [hash, download] = *entry;
    if (!download.senders.empty() && !advance_download(hash, download)) continue;
    hashes.insert(hashes.end(), download.dependent_hashes.begin(), download.dependent_hashes.end());
    body_hashes_.erase(hash);
    downloads_.erase(entry);
  }
  advance_uploads();
}

void TransferReceiver::handle_fetch(NodeId peer, const FetchChunksFrame& frame) {
  const UploadKey key(frame.hash, peer);
  Upload upload{.requester_position = frame.requester_position,
                .next_chunk_index = frame.first_chunk_index,
                .end_chunk_index = frame.end_chunk_index,
                .deadline = host_.get_time() + kUnknownBlobTimeout};
  if (const auto earlier = uploads_.find(key); earlier != uploads_.end()) {
    upload.next_chunk_index = std::min(upload.next_chunk_index, earlier->second.next_chunk_index);
    uploads_.erase(earlier);
  }
  if (!advance_upload(key, upload)) uploads_.emplace(key, upload);
}

bool TransferReceiver::advance_upload(const UploadKey& key, Upload& upload) {
  const auto send_chunks = [&](const auto& chunk_source, size_t available_count) {
    const size_t end_index = std::min(upload.end_chunk_index, available_count);
    for (; upload.next_chunk_index < end_index; ++upload.next_chunk_index) {
      Bytes frame = TransferFrames::encode(ChunkFrame{key.first, upload.next_chunk_index});
      chunk_source.read_chunk(upload.next_chunk_index, frame);
      host_.send_bulk_frame(key.second, frame);
    }
  };
  if (const BlobPtr blob = store_.find_blob(key.first)) {
    send_chunks(*blob, blob->get_manifest().chunk_hashes.size());
    return true;
  }
  if (const auto entry = downloads_.find(key.first); entry != downloads_.end()) {
    const Download& download = entry->second;
    if (download.is_completing) return false;
    if (download.assembler &&
        (download.received_chunk_count == download.manifest.chunk_hashes.size() ||
         (download.position.origin == upload.requester_position.origin &&
          download.position.rank < upload.requester_position.rank))) {
      send_chunks(*download.assembler, download.received_chunk_count);
      return upload.next_chunk_index >= upload.end_chunk_index;
    }
  } else if (host_.get_time() < upload.deadline) {
    host_.request_timeout(upload.deadline);
    return false;
  }
  host_.send_ordered_frame(key.second, TransferFrames::encode(BlobMissingFrame{key.first}));
  return true;
}

void TransferReceiver::advance_uploads() {
  for (auto entry = uploads_.begin(); entry != uploads_.end();) {
    entry = advance_upload(entry->first, entry->second) ? uploads_.erase(entry) : std::next(entry);
  }
}

void TransferReceiver::handle_epoch_end(NodeId peer) {
  waiting_senders_.erase(peer);
  if (is_enabled(Safeguard::kBlobPinExpiry)) {
    for (const ContentHash& hash : pinned_hashes_.list_keys(peer)) release_pin(peer, hash);
  }
  std::erase_if(uploads_, [&](const auto& entry) { return entry.first.second == peer; });
  std::vector<ContentHash> abandoned_hashes;
  for (auto& [hash, download] : downloads_) {
    download.senders.erase(peer);
    if (download.senders.empty()) {
      abandoned_hashes.push_back(hash);
    } else if (download.source == peer && is_enabled(Safeguard::kSourceFallback)) {
      fetch_from_sender(hash, download);
    }
  }
  advance_downloads(std::move(abandoned_hashes));
}

void TransferReceiver::handle_timeout() {
  advance_downloads({body_hashes_.begin(), body_hashes_.end()});
}

void TransferReceiver::add_awaited_peers(std::set<NodeId>& peers) const {
  for (const ContentHash& hash : body_hashes_) peers.insert(downloads_.at(hash).source);
}

// Every server has code of every client. Probing all those pairs in one round would be a burst that
// delays the clients' results; see journal/fleet-load.md.
void TransferReceiver::probe_senders(uint64_t round) {
  constexpr uint64_t kSmallPinnedSize = 1 << 20;
  constexpr uint64_t kRoundsPerSmallProbe = 20;
  const Bytes empty_release = TransferFrames::encode(ReleaseBlobsFrame());
  for (const auto& [sender, size] : pinned_sizes_) {
    if (size >= kSmallPinnedSize || (mix_bits(sender) + round) % kRoundsPerSmallProbe == 0)
      host_.send_ordered_frame(sender, empty_release);
  }
}

}  // namespace alate
