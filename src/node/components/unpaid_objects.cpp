#include "node/components/unpaid_objects.h"

#include "codec/segments/external_pointers.h"
#include "codec/segments/segment_instance.h"
#include "codec/wire/node_blob.h"
#include "value/symbol.h"

namespace alate {

void UnpaidObjects::add_dependencies(const Dependencies& dependencies,
                                     std::span<const BlobPtr> excluded_blobs) {
  boost::unordered_flat_set<const Blob*> visited;
  for (const BlobPtr& blob : excluded_blobs) visited.insert(blob.get());
  for (std::vector<BlobPtr> pending = dependencies.blobs; !pending.empty();) {
    const BlobPtr pointer = std::move(pending.back());
    pending.pop_back();
    if (!visited.insert(pointer.get()).second) continue;
    std::ranges::copy(pointer->get_dependencies().blobs, std::back_inserter(pending));
    const NodeBlob& blob = NodeBlob::from_pointer(pointer);
    const SegmentInstance* const segment = blob.find_segment();
    if (!add_object(blob.get_owner(), blob.get_memory_size()) || segment == nullptr) continue;
    visit_external_pointers(segment->get_words(), [this](Value value) {
      if (!is_symbol(value)) return;
      const Symbol& symbol = Symbol::from_value(value);
      add_object(symbol, symbol.get_memory_size());
    });
  }
}

bool UnpaidObjects::add_object(const NodeObject& object, size_t byte_count) {
  if (object.get_payer() != kNoPayer || !objects_.insert(&object).second) return false;
  byte_count_ += byte_count;
  return true;
}

void UnpaidObjects::charge_share(MemoryShare& share) const {
  for (const NodeObject* object : objects_) object->replace_payer(kNoPayer, share.get_payer());
  share.add_retained_bytes(static_cast<int64_t>(byte_count_));
}

}  // namespace alate
