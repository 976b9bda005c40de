#include "codec/segments/source_identities.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/mix_bits.h"
#include "bytecode/closure.h"
#include "codec/segments/receipts.h"
#include "data/arithmetic.h"

namespace alate {

ObjectIdentities& get_identities(Heap& heap, Value object) {
  SegmentUse& use = heap.get_segment_use();
  const bool is_young = heap.is_young(object);
  ObjectIdentities& identities = is_young ? use.young_identities : use.old_identities;
  identities.set_epoch(is_young ? heap.get_young_epoch() : heap.get_old_epoch());
  return identities;
}

std::vector<SourceIdentity> list_source_identities(Heap& heap, const GraphCopy& copy,
                                                   const GraphCopy::SourceLog& log) {
  std::vector<SourceIdentity> identities;
  const auto has_identity = [](Value source) {
    return !is_number(source) && !source.is_closure() && !EnvironmentRef::matches(source);
  };
  identities.reserve(log.size());
  if (!log.empty()) {
    const Value* const last = log.back().first;  // Most objects are in its generation.
    get_identities(heap, Value::from_address(last, get_pointer_tag(*last)))
        .reserve_hashes(log.size());
  }
  for (const auto& [address, offset] : log) {
    const Value source = Value::from_address(address, get_pointer_tag(*address));
    if (has_identity(source))
      identities.push_back({offset, get_identities(heap, source).obtain_hash(source)});
  }
  for (const auto& [source, offset] : copy.get_segment_object_copies()) {
    const SegmentInstance& segment = *SegmentInstance::find_containing(source);
    const uint64_t id = segment.id + (is_receipt(segment) ? obtain_receipt_id(heap, segment) : 0);
    const uint64_t hash = mix_bits(mix_bits(id) + segment.get_offset(source));
    if (has_identity(source)) identities.push_back({offset.get_bits(), hash});
  }
  return identities;
}

void assign_source_identity(SegmentInstance& segment, uint64_t id) {
  segment.has_identity = true;
  segment.id = id;
}

}  // namespace alate
