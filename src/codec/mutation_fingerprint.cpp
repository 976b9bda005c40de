#include "codec/mutation_fingerprint.h"

#include <xxhash.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/mix_bits.h"
#include "bytecode/closure.h"
#include "codec/flatten.h"
#include "codec/segments/large_graph.h"
#include "codec/wire/node_blob.h"
#include "data/hash_table.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// Up to this size, a value in a copy-on-write segment is hashed by its content, so that a write to
/// another part of that segment does not count.
constexpr size_t kMaxSmallValueSize = 4096;

constexpr CopyPolicy kFingerprintPolicy{.references_large_parts = false,
                                        .keeps_private_state = true};

/// Changes when a write moves objects out of `segment`.
uint64_t get_write_generation(const SegmentInstance& segment) {
  if (segment.get_kind() != SegmentKind::kCopyOnWrite) return 0;
  const SegmentInstance& primary = segment.get_primary();
  return primary.has_identity ? primary.id : obtain_blob(primary).read_origin_id();
}

/// An environment counts by itself, because it may have been private when it was listed.
const SegmentInstance* find_data_segment(Value object) {
  return EnvironmentRef::matches(object) ? nullptr : SegmentInstance::find_containing(object);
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
/// hash covers no node-local bits. One object stands for its whole segment. Overwrites the words of
/// `copy`.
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
    const SegmentInstance* segment = find_data_segment(object);
    const Value key = segment != nullptr ? segment->get_value() : object;
    const auto [entry, is_new] = indexes.try_emplace(key, objects.size());
    if (is_new) objects.push_back(object);
    hash = mix_bits(hash + entry->second);
    if (segment == nullptr) return;
    hash = mix_bits(hash + object.get_bits() - objects[entry->second].get_bits());
    if (is_new) hash += get_write_generation(*segment);
  });
  hash = mix_bits(hash + XXH3_64bits(words.data(), words.size_bytes()));
  heap.charge_fuel(words.size());
  return heap.make_list(objects,
                        Value::from_fixnum(static_cast<int64_t>(hash & Value::kMaxFixnum)));
}

/// Returns #f if the copy of `value`, with the segments that satisfy `filter`, exceeds `max_size`.
Value hash_through_segments(Heap& heap, Value value, const SegmentFilter& filter, size_t max_size) {
  GraphCopy copy(kFingerprintPolicy);
  copy.set_copy_filter(&filter);
  copy.set_size_limit(max_size);
  copy.add_root(value);
  copy.restore_source();
  return copy.has_exceeded_limit() ? kFalse : hash_copy(heap, copy);
}

bool have_same_elements(Value first, Value second) {
  for (; first.is_pair() && second.is_pair(); first = get_cdr(first), second = get_cdr(second)) {
    if (get_car(first) != get_car(second)) return false;
  }
  return first == second;
}

}  // namespace

Value compute_mutation_fingerprint(Heap& heap, Value value) {
  static const SegmentFilter is_mutable = [](const SegmentInstance& segment) {
    return segment.get_kind() == SegmentKind::kCopyOnWrite;
  };
  const Value fingerprint = hash_through_segments(heap, value, is_mutable, kMaxSmallValueSize);
  if (!fingerprint.is_false()) return fingerprint;
  GraphCopy copy(kFingerprintPolicy);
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

Value refresh_mutation_fingerprint(Heap& heap, Value value, Value fingerprint) {
  const Value current = compute_mutation_fingerprint(heap, value);
  if (have_same_elements(current, fingerprint)) return current;
  // Parts that were private may have moved into segments, in a send or when a cell was shared.
  boost::unordered_flat_set<const SegmentInstance*> listed_segments;
  for (Value rest = fingerprint; rest.is_pair(); rest = get_cdr(rest))
    listed_segments.insert(find_data_segment(get_car(rest)));
  const SegmentFilter is_new = [&](const SegmentInstance& segment) {
    return SegmentKindSet{SegmentKind::kCellContent, SegmentKind::kCopyOnWrite}.contains(
               segment.get_kind()) &&
           !listed_segments.contains(&segment);
  };
  const Value unmoved = hash_through_segments(heap, value, is_new, SIZE_MAX);
  return have_same_elements(unmoved, fingerprint) ? current : kFalse;
}

}  // namespace alate
