#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <set>
#include <utility>

#include "base/blob_store.h"
#include "cluster/peer_index.h"
#include "cluster/transfer/transfer_host.h"

namespace alate {

/// The sending half of Transfer: tracks which blobs each peer has pinned for this node, and defines
/// the others.
///
/// The recipients of a blob with a body form a tree. Each is told to fetch chunks from an earlier
/// recipient, on its own machine if possible, so this node uploads at most kFanOut copies.
class TransferSender {
 public:
  static constexpr uint32_t kFanOut = 3;
  /// About as large as the head of a blob without a body can be.
  static constexpr size_t kMaxPushedBodySize = 512 << 10;
  /// Further nodes of a machine wait for a blob. Hundreds of downloads at once would make each node
  /// wait for a core for longer than the failure timeout.
  static constexpr size_t kMaxDownloadsPerMachine = 32;

  /// The completed periods in which frames for a peer had to wait for its downloads.
  struct Waits {
    Duration time{};
    uint64_t count = 0;
  };

  TransferSender(TransferHost& host, BlobStore& store) : host_(host), store_(store) {}

  /// Defines `blob` and its dependencies at `peer`. Returns whether a frame that is sent now will
  /// find them there. For `push_budget`, which may be null, see Transfer::prepare_dependencies.
  bool prepare_blob(NodeId peer, const BlobPtr& blob, size_t* push_budget);
  bool is_refused(NodeId peer, const ContentHash& hash);
  void handle_settled(NodeId peer, const BlobSettledFrame& frame);
  void handle_epoch_end(NodeId peer);
  /// Returns the peers that waited for other downloads, and whose blobs should be prepared again.
  std::set<NodeId> take_resumed_peers() { return std::exchange(resumed_peers_, {}); }

  /// Releases the blobs for which `should_release(hash, n)` holds, where n is the number of calls
  /// of this method since the blob was last prepared.
  void release_blobs(const std::function<bool(const ContentHash&, uint32_t)>& should_release);
  /// release_unneeded releases the blobs at `peer` that were not prepared since mark_unneeded.
  void mark_unneeded(NodeId peer);
  void release_unneeded(NodeId peer);
  /// Adds the peers from which an answer is due.
  void add_awaited_peers(std::set<NodeId>& peers) const;
  size_t get_blob_count() const { return distributions_.size(); }
  Waits get_waits() const { return waits_; }

 private:
  struct PendingBlobs {
    Instant start_time;
    size_t count = 0;
  };
  struct Recipient {
    BlobPtr pending_blob;  ///< Set until the recipient answers.
    uint32_t child_count = 0;
    bool is_needed = true;
    bool is_refused = false;
    uint64_t rank = 0;
  };
  struct Distribution {
    boost::unordered_flat_map<NodeId, Recipient> recipients;
    uint32_t direct_child_count = 0;
    uint32_t idle_sweep_count = 0;
  };

  Recipient* find_recipient(NodeId peer, const ContentHash& hash);
  void remove_recipient(NodeId peer, const ContentHash& hash);
  /// The recipients on the machine of `peer` that have not answered for the blob yet.
  size_t count_downloads(NodeId peer, const ContentHash& hash);
  void define_blob(NodeId peer, const BlobPtr& blob, const Dependencies& dependencies,
                   size_t* push_budget);
  /// Returns kNoNode if `peer` is to fetch from this node.
  NodeId choose_source(NodeId peer, Distribution& distribution);

  TransferHost& host_;
  BlobStore& store_;
  boost::unordered_flat_map<ContentHash, Distribution, ContentHashHasher> distributions_;
  PeerIndex<ContentHash, ContentHashHasher> hashes_by_recipient_;
  std::map<NodeId, PendingBlobs> pending_blobs_;
  Waits waits_;
  std::set<NodeId> deferred_peers_;
  std::set<NodeId> resumed_peers_;
  uint64_t last_rank_ = 0;
};

}  // namespace alate
