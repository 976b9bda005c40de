#include "node/components/transfer_component.h"

#include "codec/wire/node_blob.h"
#include "codec/wire/receipt_copy.h"
#include "node/node.h"
#include "node/proxy/reference_component.h"

namespace alate {

TransferComponent::TransferComponent(Node& node)
    : references_(node.get_component<ReferenceComponent>().get_service()),
      admission_(node),
      transfer_(node.get_endpoint(), node.get_membership(), *this) {}

BlobPtr TransferComponent::find_blob(const ContentHash& hash) {
  return NodeBlob::find_published(hash);
}

bool TransferComponent::contains_blob(const ContentHash& hash) {
  return NodeBlob::is_published(hash);
}

bool TransferComponent::may_be_in_cycle(const ContentHash& hash) {
  return NodeBlob::is_cycle_candidate(hash);
}

// The body of a receipt's copy is tiny, and the copy is not.
bool TransferComponent::may_push_body(const BlobManifest& manifest) {
  return read_receipt_copy_size(manifest) == 0;
}

std::unique_ptr<BlobAssembler> TransferComponent::begin_blob(NodeId sender, const ContentHash& hash,
                                                             const BlobManifest& manifest) {
  return admission_.begin_blob(sender, hash, manifest);
}

void TransferComponent::write_reference(ByteWriter& writer, NodeId destination,
                                        const BoundReference& reference) {
  references_.write_reference(writer, destination, reference);
}

BoundReference TransferComponent::read_reference(ByteReader& reader, NodeId source) {
  return references_.read_reference(reader, source);
}

}  // namespace alate
