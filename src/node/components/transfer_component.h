#pragma once

#include "base/blob_store.h"
#include "cluster/transfer/transfer.h"
#include "node/components/blob_admission.h"

namespace alate {

class Node;
class ReferenceService;

/// Connects the transfer protocol to this node's code, segments and node-bound objects. Guarded by
/// the NodeLock.
class TransferComponent final : private BlobStore {
 public:
  explicit TransferComponent(Node& node);

  Transfer& get_transfer() { return transfer_; }
  BlobAdmission& get_admission() { return admission_; }

 private:
  BlobPtr find_blob(const ContentHash& hash) override;
  bool contains_blob(const ContentHash& hash) override;
  bool may_be_in_cycle(const ContentHash& hash) override;
  Admission admit_blob(NodeId sender, const BlobManifest& manifest, Duration wait_time) override {
    return admission_.admit_blob(sender, manifest, wait_time);
  }
  bool may_push_body(const BlobManifest& manifest) override;
  Admission admit_pushed_blob(NodeId sender) override {
    return admission_.admit_pushed_blob(sender);
  }
  uint64_t get_pin_limit(NodeId sender) override { return admission_.get_pin_limit(sender); }
  std::unique_ptr<BlobAssembler> begin_blob(NodeId sender, const ContentHash& hash,
                                            const BlobManifest& manifest) override;
  void write_reference(ByteWriter& writer, NodeId destination,
                       const BoundReference& reference) override;
  BoundReference read_reference(ByteReader& reader, NodeId source) override;

  ReferenceService& references_;
  BlobAdmission admission_;
  Transfer transfer_;
};

}  // namespace alate
