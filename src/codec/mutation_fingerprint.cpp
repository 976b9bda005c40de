#include "codec/mutation_fingerprint.h"

#include <xxhash.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <mutex>

#include "base/mix_bits.h"
#include "bytecode/closure.h"
#include "codec/flatten.h"
#include "codec/segments/large_graph.h"
#include "codec/wire/segment_blob.h"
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
  return segment.get_kind() == SegmentKind::kCopyOnWrite ? obtain_origin_id(segment) : 0;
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
/// hash covers no node-local bits. One object stands for its whole segment. Overwrites `words`,
/// which are part of `copy`.
Value hash_words(Heap& heap, const GraphCopy& copy, std::span<Value> words) {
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

std::span<Value> prepare_words(const GraphCopy& copy) {
  const std::span words(const_cast<Value*>(copy.get_words().data()), copy.get_words().size());
  clear_table_indexes(words);
  return words;
}

Value hash_copy(Heap& heap, const GraphCopy& copy) {
  return hash_words(heap, copy, prepare_words(copy));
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

bool is_mutable(const SegmentInstance& segment) {
  return segment.get_kind() == SegmentKind::kCopyOnWrite;
}

// A part is what a value reaches in one copy-on-write segment, and its roots are the objects there
// that the private remainder points to. Its hash stays valid when it leaves the segment.

/// Bounds the size of a fingerprint.
constexpr size_t kMaxPartObjectCount = 256;

/// Returns the roots of each part, or nothing if there are too many.
std::vector<std::vector<Value>> list_part_roots(const GraphCopy& copy) {
  const std::vector<const SegmentInstance*>& segments = copy.get_findings().large_segments;
  if (segments.empty()) return {};
  std::vector<std::vector<Value>> parts(segments.size());
  boost::unordered_flat_set<Value> roots;
  scan_slots(copy.get_words(), [&](Value slot) {
    const SegmentInstance* segment = SegmentInstance::find_containing(slot);
    if (segment != nullptr && is_mutable(*segment) && roots.size() <= kMaxPartObjectCount &&
        roots.insert(slot).second) {
      parts[std::ranges::find(segments, segment) - segments.begin()].push_back(slot);
    }
  });
  std::erase(parts, std::vector<Value>());
  if (roots.size() > kMaxPartObjectCount) parts.clear();
  return parts;
}

/// As hash_words for `words` from `start` on, wherever they are in `copy`. They may point to the
/// objects at `outer_offsets`. The result also covers the positions of those at `root_offsets`.
Value hash_range(Heap& heap, const GraphCopy& copy, std::span<Value> words, size_t start,
                 std::span<const Value> root_offsets, std::span<const Value> outer_offsets) {
  const auto get_object_number = [&](Value slot) -> uint64_t {
    if (!is_offset(slot) || slot.get_bits() < start * sizeof(Value))
      return std::ranges::find(outer_offsets, slot) - outer_offsets.begin();
    return outer_offsets.size() + 1 + slot.get_bits() / (2 * sizeof(Value)) - start / 2;
  };
  scan_slots(words.subspan(start), [&](Value& slot) {
    const SegmentInstance* segment = SegmentInstance::find_containing(slot);
    if (is_offset(slot) || (segment != nullptr && is_mutable(*segment)))
      slot = Value::from_bits(get_object_number(slot) * 2 * sizeof(Value) + Value::kPairTag);
  });
  Value hash = hash_words(heap, copy, words.subspan(start));
  for (const Value offset : root_offsets)
    hash =
        heap.make_pair(Value::from_fixnum(static_cast<int64_t>(get_object_number(offset))), hash);
  return hash;
}

/// Returns the cached or new hash_range of a part. Returns #f if that is too long, or if the
/// segment has been hashed several times over, so that a call does not take time linear in its
/// size.
Value obtain_part_hash(Heap& heap, const std::vector<Value>& roots) {
  constexpr size_t kMaxPassCount = 4;
  constexpr size_t kMaxPartSize = size_t{64} << 20;  // Bounds the temporary memory.
  static std::mutex mutex;
  const SegmentInstance& segment = *SegmentInstance::find_containing(roots.front());
  const uint64_t key = XXH3_64bits(roots.data(), roots.size() * sizeof(Value));
  std::unique_lock lock(mutex);
  SegmentInstance::Extension& cache = segment.obtain_extension();
  if (const auto entry = cache.part_hashes.find(key); entry != cache.part_hashes.end()) {
    const std::span<const Value> elements = entry->second;
    lock.unlock();
    std::ranges::for_each(elements, mark_if_collecting);
    return heap.make_list(elements.first(elements.size() - 1), elements.back());
  }
  if (cache.hashed_size >= kMaxPassCount * segment.get_size()) return kFalse;
  lock.unlock();

  const SegmentFilter filter = is_mutable;
  GraphCopy copy(kFingerprintPolicy);
  copy.set_copy_filter(&filter);
  copy.set_size_limit(kMaxPartSize);
  std::vector<Value> offsets = roots;
  for (Value& offset : offsets) offset = copy.add_root(offset);
  Value hash = copy.has_exceeded_limit()
                   ? kFalse
                   : hash_range(heap, copy, prepare_words(copy), 0, offsets, {});
  std::vector<Value> elements;
  Value rest = hash;
  for (; rest.is_pair(); rest = get_cdr(rest)) elements.push_back(get_car(rest));
  elements.push_back(rest);
  if (elements.size() > 2 * kMaxPartObjectCount) {
    hash = kFalse;
    elements = {hash};
  }
  lock.lock();
  cache.hashed_size += std::max(copy.get_size(), kMaxSmallValueSize);
  cache.part_hashes.try_emplace(key, elements);
  return hash;
}

/// Returns #(shallow-hash remainder-hash roots part-hash ...), where each `roots` is a vector, or
/// else `shallow_hash`.
Value add_part_hashes(Heap& heap, Value value, Value shallow_hash,
                      const std::vector<std::vector<Value>>& parts) {
  std::vector<Value> fields = {shallow_hash, kFalse};
  std::vector<Value> all_roots;
  for (const std::vector<Value>& roots : parts) {
    const Value hash = obtain_part_hash(heap, roots);
    if (hash.is_false()) return shallow_hash;
    fields.insert(fields.end(), {heap.make_object(ObjectType::kVector, roots), hash});
    all_roots.insert(all_roots.end(), roots.begin(), roots.end());
  }
  GraphCopy copy(kFingerprintPolicy);
  copy.add_root(value);
  copy.restore_source();
  fields[1] = hash_range(heap, copy, prepare_words(copy), 0, {}, all_roots);
  return heap.make_object(ObjectType::kVector, fields);
}

/// Selects the segments into which objects may have moved since `hashes` were computed, in a send
/// or when a cell was shared.
SegmentFilter make_new_segment_filter(std::span<const Value> hashes) {
  boost::unordered_flat_set<const SegmentInstance*> listed_segments;
  for (Value rest : hashes) {
    for (; rest.is_pair(); rest = get_cdr(rest))
      listed_segments.insert(find_data_segment(get_car(rest)));
  }
  return [listed_segments = std::move(listed_segments)](const SegmentInstance& segment) {
    return (is_mutable(segment) || segment.get_kind() == SegmentKind::kCellContent) &&
           !listed_segments.contains(&segment);
  };
}

/// `fields` are those of a result of add_part_hashes.
bool matches_part_hashes(Heap& heap, Value value, std::span<const Value> fields) {
  const SegmentFilter is_new = make_new_segment_filter(fields.subspan(1));
  GraphCopy copy(kFingerprintPolicy);
  copy.set_copy_filter(&is_new);
  std::vector<Value> offsets;
  std::vector<size_t> root_counts;
  for (size_t index = 2; index + 1 < fields.size(); index += 2) {
    if (!VectorRef::matches(fields[index])) return false;
    root_counts.push_back(VectorRef(fields[index]).get_length());
    std::ranges::copy(VectorRef(fields[index]).get_slots(), std::back_inserter(offsets));
  }
  std::vector<size_t> part_ends(root_counts.size());
  for (size_t part = 0, root = 0; part < root_counts.size(); root += root_counts[part++]) {
    for (Value& offset : std::span(offsets).subspan(root, root_counts[part]))
      offset = copy.add_root(offset);
    part_ends[part] = copy.get_words().size();
  }
  copy.add_root(value);
  copy.restore_source();
  const std::span<Value> words = prepare_words(copy);
  size_t start = 0;
  for (size_t part = 0, root = 0; part < root_counts.size(); root += root_counts[part++]) {
    const Value hash = hash_range(heap, copy, words.first(part_ends[part]), start,
                                  std::span(offsets).subspan(root, root_counts[part]), {});
    if (!have_same_elements(hash, fields[2 * part + 3])) return false;
    start = part_ends[part];
  }
  return have_same_elements(hash_range(heap, copy, words, start, {}, offsets), fields[1]);
}

/// Returns the hash of a short list of fixnums, immediate floats and interned symbols, or else #f.
Value hash_atom_list(Value list) {
  constexpr int kMaxLength = 8;
  uint64_t hash = 0;
  for (int length = 0; length < kMaxLength && list.is_pair(); ++length, list = get_cdr(list)) {
    const Value element = get_car(list);
    const bool is_interned = is_symbol(element) && !Symbol::from_value(element).is_generated();
    if (!is_interned && !element.is_fixnum() && !element.is_immediate_float()) return kFalse;
    hash = mix_bits(hash + 1 +
                    (is_interned ? Symbol::from_value(element).get_hash() : element.get_bits()));
  }
  return list.is_null() ? Value::from_fixnum(static_cast<int64_t>(hash & Value::kMaxFixnum))
                        : kFalse;
}

/// Hashes `value`, where a large part counts by the id of its segment. Stores the roots of those in
/// `parts` unless that is null.
Value compute_shallow_hash(Heap& heap, Value value, std::vector<std::vector<Value>>* parts) {
  if (const Value hash = hash_atom_list(value); !hash.is_false()) return hash;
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
  if (parts != nullptr) *parts = list_part_roots(copy);
  return hash_copy(heap, copy);
}

}  // namespace

Value compute_mutation_fingerprint(Heap& heap, Value value) {
  std::vector<std::vector<Value>> parts;
  const Value hash = compute_shallow_hash(heap, value, &parts);
  return parts.empty() ? hash : add_part_hashes(heap, value, hash, parts);
}

Value refresh_mutation_fingerprint(Heap& heap, Value value, Value fingerprint) {
  const bool has_parts = VectorRef::matches(fingerprint) && VectorRef(fingerprint).get_length() > 2;
  const std::span<const Value> fields =
      has_parts ? VectorRef(fingerprint).get_slots() : std::span<const Value>(&fingerprint, 1);
  if (have_same_elements(compute_shallow_hash(heap, value, nullptr), fields[0])) return fingerprint;
  const Value unmoved =
      hash_through_segments(heap, value, make_new_segment_filter(fields.first(1)), SIZE_MAX);
  const bool is_unmodified = have_same_elements(unmoved, fields[0]) ||
                             (has_parts && matches_part_hashes(heap, value, fields));
  return is_unmodified ? compute_mutation_fingerprint(heap, value) : kFalse;
}

std::vector<Value> list_fingerprint_objects(Value fingerprint) {
  std::vector<Value> objects;
  for (Value rest : VectorRef::matches(fingerprint) ? VectorRef(fingerprint).get_slots()
                                                    : std::span<const Value>(&fingerprint, 1)) {
    for (; rest.is_pair(); rest = get_cdr(rest)) objects.push_back(get_car(rest));
  }
  return objects;
}

std::vector<Value> list_fingerprint_environments(Value fingerprint) {
  std::vector<Value> environments = list_fingerprint_objects(fingerprint);
  std::erase_if(environments, [](Value object) {
    const SegmentInstance* segment = SegmentInstance::find_containing(object);
    return !EnvironmentRef::matches(object) &&
           !(segment != nullptr && Code::has_had_stamped_code() && segment->get_reach().has_stub);
  });
  return environments;
}

}  // namespace alate
