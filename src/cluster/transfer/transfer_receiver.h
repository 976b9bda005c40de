#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/blob_store.h"
#include "cluster/peer_index.h"
#include "cluster/transfer/transfer_host.h"

namespace alate {

/// The receiving half of Transfer: assembles the blobs that peers define, pins each until those
/// peers release it, and serves chunks to other recipients.
class TransferReceiver {
 public:
  /// The number of chunks that may be requested and not yet received, per blob.
  static constexpr size_t kWindowChunkCount = 20;
  /// How long a request for an unknown blob waits, since it may overtake the blob's definition.
  /// If that was lost with its epoch, the requester and the held signals wait this long too.
  static constexpr Duration kUnknownBlobTimeout = std::chrono::milliseconds(500);

  TransferReceiver(TransferHost& host, BlobStore& store) : host_(host), store_(store) {}

  // Each may throw DecodeError.
  void handle_define(NodeId peer, DefineBlobFrame frame);
  void handle_push(NodeId peer, PushBlobFrame frame);
  void handle_release(NodeId peer, const ReleaseBlobsFrame& frame);
  void handle_fetch(NodeId peer, const FetchChunksFrame& frame);
  void handle_chunk(NodeId peer, const ChunkFrame& frame);
  void handle_missing(NodeId peer, const BlobMissingFrame& frame);

  void handle_epoch_end(NodeId peer);
  void handle_timeout();
  /// Adds the peers from which chunks are due.
  void add_awaited_peers(std::set<NodeId>& peers) const;
  /// Sends an empty frame to each peer that has pinned 1 MiB here, and to any other peer with a pin
  /// in one of 20 consecutive rounds.
  void probe_senders(uint64_t round);
  /// Sends kReclaim to each peer that has too much pinned here, or a blob that waits or is refused.
  void request_releases();

  bool is_pinned(const ContentHash& hash) const { return pins_.contains(hash); }
  bool is_pinned_by_server(const ContentHash& hash) const;
  std::set<NodeId> list_pinning_senders(const std::function<bool(const BlobPtr&)>& predicate) const;
  /// Whether there was no memory for the blob, and its sender has not released it since.
  bool is_refused(const ContentHash& hash) const {
    const auto pin = pins_.find(hash);
    return pin != pins_.end() && !pin->second.blob;
  }
  /// The number of pinned blobs, downloads and uploads.
  size_t get_entry_count() const { return pins_.size() + downloads_.size() + uploads_.size(); }

 private:
  /// A position in one sender's distribution tree. A node with an incomplete body serves only
  /// higher ranks of its own tree, so downloads never wait for each other in a cycle.
  struct Download {
    BlobManifest manifest;
    Dependencies dependencies;  ///< A blob is null until it has arrived.
    std::unique_ptr<BlobAssembler> assembler;
    std::map<NodeId, bool> senders;             ///< Maps each to whether it awaits kSettled.
    std::vector<ContentHash> dependent_hashes;  ///< Of the downloads that wait for this one.
    TreePosition position;
    NodeId source = kNoNode;
    size_t received_chunk_count = 0;
    size_t requested_chunk_count = 0;
    Instant start_time;
    bool awaits_dependencies = false;
    bool is_completing = false;
    /// Set only during handle_push, which must end the download.
    std::optional<ByteView> pushed_body;
  };
  struct Upload {
    TreePosition requester_position;
    size_t next_chunk_index = 0;
    size_t end_chunk_index = 0;
    Instant deadline;  ///< Applies while the blob is unknown.
  };
  struct Pin {
    BlobPtr blob;  ///< Null if it was refused.
    uint64_t size = 0;
    boost::container::flat_set<NodeId> senders;
  };
  using UploadKey = std::pair<ContentHash, NodeId>;

  Download read_definition(NodeId peer, ByteReader& reader);
  /// `definition` becomes a download, unless this node has or is downloading the blob.
  void accept_definition(NodeId peer, Download definition, bool needs_answer);
  /// Throws DecodeError unless `bytes` is the next chunk.
  static void write_next_chunk(Download& download, ByteView bytes);
  void send_settled(NodeId sender, const ContentHash& hash);
  void pin_blob(NodeId sender, const ContentHash& hash, const BlobPtr& blob);
  /// Calls BlobStore::begin_blob if the result is kAccept.
  BlobStore::Admission admit_download(const ContentHash& hash, Download& download);
  void release_pin(NodeId sender, const ContentHash& hash);
  void request_chunks(const ContentHash& hash, Download& download);
  void fetch_from_sender(const ContentHash& hash, Download& download);
  /// Returns false if a dependency is still downloading. Throws DecodeError if one is unknown.
  bool resolve_dependencies(const ContentHash& hash, Download& download);
  /// Returns null until the blob is complete. Throws DecodeError.
  BlobPtr assemble_blob(const ContentHash& hash, Download& download);
  /// Returns whether the download has ended, and its senders have been answered.
  bool advance_download(const ContentHash& hash, Download& download);
  /// Advances the downloads of `hashes`, and those that wait for any that ends.
  void advance_downloads(std::vector<ContentHash> hashes);
  /// Returns whether the upload has ended.
  bool advance_upload(const UploadKey& key, Upload& upload);
  void advance_uploads();

  TransferHost& host_;
  BlobStore& store_;
  std::map<ContentHash, Download> downloads_;
  std::set<ContentHash> body_hashes_;  ///< Of the downloads that have chunks, which are few.
  std::map<UploadKey, Upload> uploads_;
  boost::unordered_flat_map<ContentHash, Pin, ContentHashHasher> pins_;
  PeerIndex<ContentHash, ContentHashHasher> pinned_hashes_;
  std::map<NodeId, uint64_t> pinned_sizes_;
  std::set<NodeId> waiting_senders_;  ///< Since the last request_releases.
  std::set<ContentHash> refused_hashes_;
  Instant next_reclaim_time_;
};

}  // namespace alate
