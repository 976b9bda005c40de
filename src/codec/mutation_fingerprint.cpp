#include "codec/mutation_fingerprint.h"

#include <xxhash.h>

#include "base/mix_bits.h"
#include "codec/flatten.h"
#include "codec/segments/large_graph.h"
#include "objects/bound_object.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// Tells the object at the shared `pointer` from any that later reuses its address.
uint64_t get_stable_id(Value pointer) {
  if (is_symbol(pointer)) return Symbol::from_value(pointer).get_hash();
  if (BoundObject::matches(pointer)) return BoundObject::from_value(pointer).get_id().serial;
  const SegmentInstance* segment = SegmentInstance::find_containing(pointer);
  return segment != nullptr ? segment->id : 0;
}

Value hash_copy(Heap& heap, const GraphCopy& copy) {
  uint64_t hash = XXH3_64bits(copy.get_words().data(), copy.get_size());
  scan_slots(copy.get_words(), [&](Value slot) {
    if (is_shared_pointer(slot)) hash = mix_bits(hash + get_stable_id(slot));
  });
  heap.charge_fuel(copy.get_words().size());
  return heap.make_list(copy.get_findings().kept_objects,
                        Value::from_fixnum(static_cast<int64_t>(hash & Value::kMaxFixnum)));
}

}  // namespace

Value compute_mutation_fingerprint(Heap& heap, Value value) {
  GraphCopy copy({.references_large_parts = false, .keeps_private_state = true});
  copy.add_root(value);
  copy.restore_source();
  // Further writes to an overlay change no pointer.
  for (const SegmentInstance* segment : copy.get_findings().large_segments) {
    if (segment->is_writable()) request_private_copy(heap, *segment);
  }
  record_send(heap, copy);
  if (copy.get_size() >= kMinMovedSize && !copy.has_findings() &&
      is_worth_moving(heap, copy.get_size())) {
    copy.clear();
    move_large_parts(heap, value);
    copy.add_root(value);
    copy.restore_source();
  }
  return hash_copy(heap, copy);
}

}  // namespace alate
