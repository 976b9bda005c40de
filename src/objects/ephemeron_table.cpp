#include "objects/ephemeron_table.h"

#include "base/mix_bits.h"

namespace alate {
namespace {

enum Slot : uint8_t {
  kEntries,       ///< A list of every ephemeron.
  kYoungEntries,  ///< Those whose key was young when it was indexed.
  kBuckets,       ///< A vector of lists. An entry whose key has moved may be in several.
  kIndexedCount,
  kEntryCount,
  kYoungEpoch,
  kOldEpoch,
  kSlotCount,
};

size_t get_bucket_index(VectorRef buckets, Value key) {
  return (key.get_bits() * kGoldenRatio >> 32) % buckets.get_length();
}

}  // namespace

bool EphemeronTable::matches(Value value) {
  return VectorRef::matches(value) && VectorRef(value).get_length() == kSlotCount;
}

EphemeronTable EphemeronTable::create(Heap& heap) {
  return EphemeronTable(heap.make_object(
      ObjectType::kVector, {kNull, kNull, kFalse, Value{}, Value{}, Value{}, Value{}}));
}

Value EphemeronTable::find_value(Heap& heap, Value key) const {
  const Value entry = find_entry(heap, key);
  return entry.is_false() ? kAbsent : load_slot(entry, 1);
}

void EphemeronTable::set_value(Heap& heap, Value key, Value value) const {
  if (const Value entry = find_entry(heap, key); !entry.is_false()) {
    return heap.store_slot(entry, 1, value);
  }
  const Value entry = heap.make_object(ObjectType::kEphemeron, {key, value});
  push_entry(heap, kEntries, entry);
  index_entry(heap, entry);
  add_to_count(kEntryCount, 1);
}

void EphemeronTable::remove_key(Heap& heap, Value key) const {
  const Value entry = find_entry(heap, key);
  if (entry.is_false()) return;
  heap.store_slot(entry, 0, kAbsent);
  heap.store_slot(entry, 1, kAbsent);
  add_to_count(kEntryCount, -1);
}

size_t EphemeronTable::count_entries(Heap& heap) const {
  refresh_index(heap);
  return load_slot(value_, kEntryCount).get_fixnum();
}

std::vector<Value> EphemeronTable::list_entries() const {
  std::vector<Value> entries;
  for (Value rest = load_slot(value_, kEntries); rest.is_pair(); rest = get_cdr(rest)) {
    const Value entry = get_car(rest);
    if (has_type(entry, ObjectType::kEphemeron) && load_slot(entry, 0) != kAbsent)
      entries.push_back(entry);
  }
  return entries;
}

void EphemeronTable::add_to_count(size_t count_slot, int64_t difference) const {
  initialize_slot(value_, count_slot,
                  Value::from_fixnum(load_slot(value_, count_slot).get_fixnum() + difference));
}

void EphemeronTable::refresh_index(Heap& heap) const {
  const Value young_epoch = Value::from_fixnum(heap.get_young_epoch());
  if (load_slot(value_, kOldEpoch).get_fixnum() != heap.get_old_epoch() ||
      static_cast<size_t>(load_slot(value_, kIndexedCount).get_fixnum()) >
          2 * VectorRef(load_slot(value_, kBuckets)).get_length()) {
    rebuild_index(heap);
  } else if (load_slot(value_, kYoungEpoch) != young_epoch) {
    Value moved = load_slot(value_, kYoungEntries);
    heap.store_slot(value_, kYoungEntries, kNull);
    for (; moved.is_pair(); moved = get_cdr(moved)) index_entry(heap, get_car(moved));
  }
  heap.store_slot(value_, kYoungEpoch, young_epoch);
}

Value EphemeronTable::find_entry(Heap& heap, Value key) const {
  refresh_index(heap);
  const VectorRef buckets(load_slot(value_, kBuckets));
  for (Value rest = buckets.load_slot(get_bucket_index(buckets, key)); rest.is_pair();
       rest = get_cdr(rest)) {
    if (load_slot(get_car(rest), 0) == key) return get_car(rest);
  }
  return kFalse;
}

void EphemeronTable::index_entry(Heap& heap, Value entry) const {
  const Value key = load_slot(entry, 0);
  if (key == kAbsent) return;
  const VectorRef buckets(load_slot(value_, kBuckets));
  const size_t index = get_bucket_index(buckets, key);
  heap.store_slot(buckets, index, heap.make_pair(entry, buckets.load_slot(index)));
  add_to_count(kIndexedCount, 1);
  if (heap.is_young(key)) push_entry(heap, kYoungEntries, entry);
}

void EphemeronTable::rebuild_index(Heap& heap) const {
  const std::vector<Value> entries = list_entries();
  heap.store_slot(value_, kOldEpoch, Value{});  // In case an allocation below exceeds the limit.
  heap.store_slot(value_, kEntries, heap.make_list(entries));
  heap.store_slot(value_, kYoungEntries, kNull);
  heap.store_slot(value_, kBuckets, heap.make_vector(2 * entries.size() + 7, kNull));
  heap.store_slot(value_, kIndexedCount, Value{});
  heap.store_slot(value_, kEntryCount, Value::from_fixnum(std::ssize(entries)));
  for (const Value entry : entries) index_entry(heap, entry);
  heap.store_slot(value_, kOldEpoch, Value::from_fixnum(heap.get_old_epoch()));
}

void EphemeronTable::push_entry(Heap& heap, size_t list_slot, Value entry) const {
  heap.store_slot(value_, list_slot, heap.make_pair(entry, load_slot(value_, list_slot)));
}

}  // namespace alate
