#include "cluster/transfer/transfer_sender.h"

#include <algorithm>
#include <vector>

namespace alate {
namespace {

constexpr size_t kMinDeferredBodySize = 1 << 20;
/// The room for the other fields of a definition, which saves a second copy of its head.
constexpr size_t kTypicalFieldsSize = 512;

}  // namespace

TransferSender::Recipient* TransferSender::find_recipient(NodeId peer, const ContentHash& hash) {
  const auto distribution = distributions_.find(hash);
  if (distribution == distributions_.end()) return nullptr;
  distribution->second.idle_sweep_count = 0;
  const auto recipient = distribution->second.recipients.find(peer);
  if (recipient == distribution->second.recipients.end()) return nullptr;
  recipient->second.is_needed = true;
  return &recipient->second;
}

bool TransferSender::prepare_blob(NodeId peer, const BlobPtr& blob, size_t* push_budget) {
  const Recipient* known = find_recipient(peer, blob->get_hash());
  if (known != nullptr && is_enabled(Safeguard::kBlobDictionary)) return !known->pending_blob;

  struct Visit {
    BlobPtr blob;
    Dependencies dependencies;
    size_t next_index = 0;
  };
  std::vector<Visit> stack;
  stack.push_back({blob, blob->get_dependencies()});
  while (!stack.empty()) {
    Visit& visit = stack.back();
    if (visit.next_index == visit.dependencies.blobs.size()) {
      if (visit.blob->get_manifest().body_size >= kMinDeferredBodySize &&
          count_downloads(peer, visit.blob->get_hash()) >= kMaxDownloadsPerMachine) {
        deferred_peers_.insert(peer);
        return false;
      }
      define_blob(peer, visit.blob, visit.dependencies, push_budget);
      stack.pop_back();
      continue;
    }
    const BlobPtr dependency = visit.dependencies.blobs[visit.next_index++];
    if (!is_enabled(Safeguard::kDependencyOrder))
      distributions_[dependency->get_hash()].recipients.try_emplace(peer);
    if (!find_recipient(peer, dependency->get_hash())) {
      stack.push_back({dependency, dependency->get_dependencies()});
    }
  }
  return !find_recipient(peer, blob->get_hash())->pending_blob;
}

size_t TransferSender::count_downloads(NodeId peer, const ContentHash& hash) {
  const auto distribution = distributions_.find(hash);
  if (distribution == distributions_.end()) return 0;
  return std::ranges::count_if(distribution->second.recipients, [&](const auto& entry) {
    return entry.second.pending_blob && host_.is_on_same_machine(entry.first, peer);
  });
}

void TransferSender::define_blob(NodeId peer, const BlobPtr& blob, const Dependencies& dependencies,
                                 size_t* push_budget) {
  const BlobManifest& manifest = blob->get_manifest();
  const bool has_pending_dependency = std::ranges::any_of(
      manifest.dependency_hashes,
      [&](const auto& hash) { return find_recipient(peer, hash)->pending_blob != nullptr; });
  const bool is_pushed = push_budget != nullptr && manifest.body_size > 0 &&
                         !has_pending_dependency &&
                         manifest.body_size <= std::min(*push_budget, kMaxPushedBodySize) &&
                         store_.may_push_body(manifest);
  const bool is_pending = has_pending_dependency || (manifest.body_size > 0 && !is_pushed);
  Bytes frame = is_pushed ? TransferFrames::encode(PushBlobFrame())
                          : TransferFrames::encode(DefineBlobFrame());
  frame.reserve(manifest.head.size() + (is_pushed ? manifest.body_size : 0) + kTypicalFieldsSize);
  ByteWriter writer(frame);
  manifest.write(writer);
  writer.write_varint(dependencies.references.size());
  for (const auto& reference : dependencies.references) {
    store_.write_reference(writer, peer, reference);
  }
  Distribution& distribution = distributions_[blob->get_hash()];
  ++last_rank_;
  if (is_pushed) {
    *push_budget -= manifest.body_size;
    for (size_t index = 0; index < manifest.chunk_hashes.size(); ++index)
      blob->read_chunk(index, frame);
  } else {
    writer.write_byte(is_pending);
  }
  if (manifest.body_size > 0 && !is_pushed) {
    writer.write_fixed(choose_source(peer, distribution));
    writer.write_varint(last_rank_);
  }
  distribution.recipients[peer] = {.pending_blob = is_pending ? blob : nullptr, .rank = last_rank_};
  hashes_by_recipient_.add_key(peer, blob->get_hash());
  if (is_pending)
    ++pending_blobs_.try_emplace(peer, PendingBlobs{host_.get_time()}).first->second.count;
  host_.send_ordered_frame(peer, frame);
}

NodeId TransferSender::choose_source(NodeId peer, Distribution& distribution) {
  NodeId best_node = kNoNode;
  std::pair<bool, uint64_t> best_cost;  // Prefers the same machine, then the earliest recipient.
  for (const auto& [node, recipient] : distribution.recipients) {
    if (recipient.child_count >= kFanOut || !host_.can_serve_chunks(node)) continue;
    const std::pair cost(!host_.is_on_same_machine(node, peer), recipient.rank);
    if (best_node == kNoNode || cost < best_cost) {
      best_node = node;
      best_cost = cost;
    }
  }
  if (best_node == kNoNode || (best_cost.first && distribution.direct_child_count < kFanOut)) {
    ++distribution.direct_child_count;
    return kNoNode;
  }
  ++distribution.recipients[best_node].child_count;
  return best_node;
}

bool TransferSender::is_refused(NodeId peer, const ContentHash& hash) {
  const Recipient* recipient = find_recipient(peer, hash);
  return recipient != nullptr && recipient->is_refused;
}

void TransferSender::handle_settled(NodeId peer, const BlobSettledFrame& frame) {
  const ContentHash& hash = frame.hash;
  Recipient* recipient = find_recipient(peer, hash);
  if (recipient == nullptr || !recipient->pending_blob) return;
  recipient->is_refused = frame.is_refused;
  recipient->pending_blob.reset();
  if (PendingBlobs& pending = pending_blobs_[peer]; --pending.count == 0) {
    waits_.time += host_.get_time() - pending.start_time;
    ++waits_.count;
    pending_blobs_.erase(peer);
  }
  if (!deferred_peers_.empty() && count_downloads(peer, hash) <= kMaxDownloadsPerMachine * 3 / 4) {
    resumed_peers_.merge(std::exchange(deferred_peers_, {}));
  }
}

void TransferSender::add_awaited_peers(std::set<NodeId>& peers) const {
  for (const auto& [peer, pending] : pending_blobs_) peers.insert(peer);
  peers.insert(deferred_peers_.begin(), deferred_peers_.end());
}

void TransferSender::handle_epoch_end(NodeId peer) {
  deferred_peers_.erase(peer);
  if (pending_blobs_.erase(peer) > 0) resumed_peers_.merge(std::exchange(deferred_peers_, {}));
  for (const ContentHash& hash : hashes_by_recipient_.list_keys(peer)) remove_recipient(peer, hash);
}

void TransferSender::remove_recipient(NodeId peer, const ContentHash& hash) {
  hashes_by_recipient_.remove_key(peer, hash);
  auto& recipients = distributions_.at(hash).recipients;
  recipients.erase(peer);
  if (recipients.empty()) distributions_.erase(hash);
}

void TransferSender::mark_unneeded(NodeId peer) {
  for (const ContentHash& hash : hashes_by_recipient_.list_keys(peer)) {
    distributions_.at(hash).recipients.at(peer).is_needed = false;
  }
}

void TransferSender::release_unneeded(NodeId peer) {
  ReleaseBlobsFrame frame;
  for (const ContentHash& hash : hashes_by_recipient_.list_keys(peer)) {
    const Recipient& recipient = distributions_.at(hash).recipients.at(peer);
    if (recipient.is_needed || recipient.pending_blob) continue;
    frame.hashes.push_back(hash);
    remove_recipient(peer, hash);
  }
  if (!frame.hashes.empty()) host_.send_ordered_frame(peer, TransferFrames::encode(frame));
}

void TransferSender::release_blobs(
    const std::function<bool(const ContentHash&, uint32_t)>& should_release) {
  std::map<NodeId, ReleaseBlobsFrame> frames;
  erase_if(distributions_, [&](auto& entry) {
    auto& [hash, distribution] = entry;
    if (!should_release(hash, ++distribution.idle_sweep_count)) return false;
    for (const auto& [node, recipient] : distribution.recipients) {
      if (recipient.pending_blob) return false;
    }
    for (const auto& [node, recipient] : distribution.recipients) {
      frames[node].hashes.push_back(hash);
      hashes_by_recipient_.remove_key(node, hash);
    }
    return true;
  });
  for (const auto& [node, frame] : frames)
    host_.send_ordered_frame(node, TransferFrames::encode(frame));
}

}  // namespace alate
