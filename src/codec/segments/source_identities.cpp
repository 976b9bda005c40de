#include "codec/segments/source_identities.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/mix_bits.h"
#include "bytecode/closure.h"
#include "data/arithmetic.h"

namespace alate {

std::vector<SourceIdentity> list_source_identities(Heap& heap, const GraphCopy& copy,
                                                   const GraphCopy::SourceLog& log) {
  std::vector<SourceIdentity> identities;
  const auto add_identity = [&](Value source, uint64_t offset, uint64_t space, uint64_t address) {
    if (!is_number(source) && !source.is_closure() && !EnvironmentRef::matches(source))
      identities.push_back({offset, mix_bits(mix_bits(space) + address)});
  };
  for (const auto& [address, offset] : log) {
    const Value source = Value::from_address(address, get_pointer_tag(*address));
    add_identity(source, offset,
                 heap.is_young(source) ? heap.get_young_epoch() : heap.get_old_epoch(),
                 source.get_bits());
  }
  for (const auto& [source, offset] : copy.get_segment_object_copies()) {
    const SegmentInstance& segment = *SegmentInstance::find_containing(source);
    add_identity(source, offset.get_bits(), segment.id, segment.get_offset(source));
  }
  return identities;
}

void assign_source_identity(SegmentInstance& segment, uint64_t id) {
  segment.has_identity = true;
  segment.id = id;
}

}  // namespace alate
