#pragma once

#include "base/blob_store.h"
#include "cluster/transfer/transfer.h"

namespace alate {

class Node;
class ReferenceService;

/// Connects the transfer protocol to this node's code, segments and node-bound objects. Guarded by
/// the NodeLock.
class TransferComponent final : private BlobStore {
 public:
  explicit TransferComponent(Node& node);

  Transfer& get_transfer() { return transfer_; }

 private:
  BlobPtr find_blob(const ContentHash& hash) override;
  bool contains_blob(const ContentHash& hash) override;
  std::unique_ptr<BlobAssembler> begin_blob(const ContentHash& hash,
                                            const BlobManifest& manifest) override;
  void write_reference(ByteWriter& writer, NodeId destination,
                       const BoundReference& reference) override;
  BoundReference read_reference(ByteReader& reader, NodeId source) override;

  ReferenceService& references_;
  Transfer transfer_;
};

}  // namespace alate
