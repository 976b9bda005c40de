#include "codec/mutation_fingerprint.h"

#include <xxhash.h>

#include "base/mix_bits.h"
#include "codec/flatten.h"
#include "codec/segments/large_graph.h"
#include "data/hash_table.h"
#include "objects/bound_object.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// Tells the object at the shared `pointer` from any that later reuses its address.
uint64_t get_stable_id(Value pointer) {
  if (is_symbol(pointer)) return Symbol::from_value(pointer).get_hash();
  const SegmentInstance* segment = SegmentInstance::find_containing(pointer);
  return segment != nullptr ? segment->id : 0;
}

/// A lookup may rehash a table, which is no modification.
void clear_table_indexes(std::span<Value> words) {
  for (size_t index = 0; index < words.size(); index += get_object_word_count(words[index])) {
    if (!words[index].is_header() || Header(words[index]).get_type() != ObjectType::kHashTable)
      continue;
    HashTableRef::clear_flat_index(
        Value::from_address(&words[index], Value::kObjectTag),
        [&](Value slot) { return is_offset(slot) ? resolve_offset(slot, words.data()) : kFalse; });
  }
}

/// Returns the objects that count by identity, as a list that ends in a hash of the rest. So
/// sharing a cell changes nothing. Overwrites the words of `copy`.
Value hash_copy(Heap& heap, const GraphCopy& copy) {
  const std::span words(const_cast<Value*>(copy.get_words().data()), copy.get_words().size());
  clear_table_indexes(words);
  std::vector<Value> objects;
  uint64_t hash = 0;
  scan_slots(words, [&](Value& slot) {
    if (Marker::matches(slot)) {
      objects.push_back(copy.get_findings().kept_objects[Marker::get_number(slot)]);
      slot = kAbsent;
    } else if (is_shared_pointer(slot) && BoundObject::matches(slot)) {
      objects.push_back(std::exchange(slot, kAbsent));
    } else if (is_shared_pointer(slot)) {
      hash = mix_bits(hash + get_stable_id(slot));
    }
  });
  hash = mix_bits(hash + XXH3_64bits(words.data(), words.size_bytes()));
  heap.charge_fuel(words.size());
  return heap.make_list(objects,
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
  if (copy.get_size() >= kMinMovedSize && is_worth_moving(heap, copy.get_size())) {
    const bool has_private_state = copy.has_findings();
    copy.clear();
    has_private_state ? move_plain_parts(heap, value) : move_large_parts(heap, value);
    copy.add_root(value);
    copy.restore_source();
  }
  return hash_copy(heap, copy);
}

}  // namespace alate
