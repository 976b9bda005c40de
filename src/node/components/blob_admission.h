#pragma once

#include "base/blob_store.h"
#include "base/signal_kind.h"
#include "process/accounting/memory_share.h"

namespace alate {

class Node;

/// Keeps incoming code and segments within --max-memory. Guarded by the NodeLock.
///
/// What a client sends is charged to its share, and is refused if no room appears. What a server
/// sends may belong to any client, so it is only delayed until a Census has found who retains it.
class BlobAdmission {
 public:
  explicit BlobAdmission(Node& node) : node_(node) {}

  // See BlobStore.
  BlobStore::Admission admit_blob(NodeId sender, const BlobManifest& manifest, Duration wait_time);
  BlobStore::Admission admit_pushed_blob(NodeId sender);
  uint64_t get_pin_limit(NodeId sender);
  std::unique_ptr<BlobAssembler> begin_blob(NodeId sender, const ContentHash& hash,
                                            const BlobManifest& manifest);

  /// A small blob cannot wait, so its sender is slowed or stopped instead. Returns the signal that
  /// is due to the process on `sender` whose message has just arrived with a blob.
  std::optional<SignalKind> take_flow_signal(NodeId sender) {
    return sender == flow_signal_node_ ? std::exchange(flow_signal_, std::nullopt) : std::nullopt;
  }

 private:
  /// Null unless `sender` is a client.
  MemorySharePtr find_client_share(NodeId sender);
  void request_census();
  BlobStore::Admission admit_from_server(int64_t size, Duration wait_time);
  BlobStore::Admission admit_large_blob(MemoryShare& share, int64_t size, Duration wait_time);
  BlobStore::Admission admit_small_blob(NodeId sender, const MemoryShare& share);

  Node& node_;
  Instant last_server_admission_time_;
  std::optional<SignalKind> flow_signal_;
  NodeId flow_signal_node_ = kNoNode;
  /// Each download from a server holds a copy, so its use count counts them.
  const std::shared_ptr<void> download_token_ = std::make_shared<char>();
  int64_t uncollected_copy_size_ = 0;  ///< Of the receipt copies since the last requested census.
  Instant next_machine_read_time_;
  bool is_machine_full_ = false;
  bool is_census_requested_ = false;
};

}  // namespace alate
