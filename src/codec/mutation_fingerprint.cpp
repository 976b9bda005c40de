#include "codec/mutation_fingerprint.h"

#include <xxhash.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/mix_bits.h"
#include "codec/flatten.h"
#include "codec/segments/closed_segment.h"
#include "codec/segments/large_graph.h"
#include "codec/wire/node_blob.h"
#include "data/equality.h"
#include "data/hash_table.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// Changes when a write moves the object at `pointer` out of its copy-on-write segment.
uint64_t get_write_generation(Value pointer) {
  const SegmentInstance* segment = SegmentInstance::find_containing(pointer);
  if (segment == nullptr || segment->get_kind() != SegmentKind::kCopyOnWrite) return 0;
  const SegmentInstance& primary = segment->get_primary();
  return primary.has_identity ? primary.id : obtain_blob(primary).read_origin_id();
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

/// Returns the objects that count by identity, as a list that ends in a hash of the rest. So the
/// hash covers no node-local bits. Overwrites the words of `copy`.
Value hash_copy(Heap& heap, const GraphCopy& copy) {
  const std::span words(const_cast<Value*>(copy.get_words().data()), copy.get_words().size());
  clear_table_indexes(words);
  std::vector<Value> objects;
  boost::unordered_flat_map<Value, uint64_t> indexes;
  uint64_t hash = 0;
  scan_slots(words, [&](Value& slot) {
    if (!Marker::matches(slot) && !is_shared_pointer(slot) && !slot.is_pid() && !slot.is_ref())
      return;
    const Value object =
        Marker::matches(slot) ? copy.get_findings().kept_objects[Marker::get_number(slot)] : slot;
    slot = kAbsent;
    if (is_symbol(object) && !Symbol::from_value(object).is_generated()) {
      hash = mix_bits(hash + Symbol::from_value(object).get_hash());
      return;
    }
    const auto [entry, is_new] = indexes.try_emplace(object, objects.size());
    if (is_new) objects.push_back(object);
    hash = mix_bits(hash + entry->second + get_write_generation(object));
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

bool matches_moved_value(Heap& heap, Value value, Value fingerprint) {
  using enum SegmentKind;
  LiteralSet referenced_objects;
  for (Value rest = fingerprint; rest.is_pair(); rest = get_cdr(rest))
    referenced_objects.insert(get_car(rest));
  const SegmentPlan plan({}, std::move(referenced_objects));
  GraphCopy copy({.referenced_kinds = SegmentKindSet::all_except({kCellContent, kCopyOnWrite}),
                  .references_large_parts = false,
                  .keeps_private_state = true});
  copy.set_segment_plan(&plan);
  copy.add_root(value);
  copy.restore_source();
  return is_equal(heap, hash_copy(heap, copy), fingerprint);
}

}  // namespace alate
