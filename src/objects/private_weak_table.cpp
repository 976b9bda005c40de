#include "objects/private_weak_table.h"

#include "value/error.h"
#include "value/symbol.h"

namespace alate {
namespace {

template <typename Ref>
Ref check_layout(Value value) {
  if (!Ref::matches(value)) throw SchemeError("a weak table is malformed");
  return Ref(value);
}

Value make_table_key(Heap& heap, Value key) {
  const bool is_collectable =
      BoundObject::matches(key) || (is_symbol(key) && Symbol::from_value(key).is_generated());
  return is_collectable ? heap.make_bytevector(encode_weak_key(key)) : key;
}

}  // namespace

bool PrivateWeakTable::is_tracked_here(Value holder) const {
  return !holder.is_false() && holder == load_slot(kTracker);
}

PrivateWeakTable PrivateWeakTable::create(Heap& heap, Value creator_pid) {
  return PrivateWeakTable(heap.make_object(
      kType,
      {creator_pid, EphemeronTable::create(heap),
       HashTableRef::create(heap, KeyEquivalence::kEqual), Value{}, Value{}, kFalse, kFalse}));
}

EphemeronTable PrivateWeakTable::get_private_entries() const {
  return check_layout<EphemeronTable>(load_slot(kPrivateEntries));
}

HashTableRef PrivateWeakTable::get_other_entries() const {
  return check_layout<HashTableRef>(load_slot(kOtherEntries));
}

Value PrivateWeakTable::get_creator_pid() const {
  if (!load_slot(kCreatorPid).is_pid()) throw SchemeError("the creator of a weak table is no pid");
  return load_slot(kCreatorPid);
}

Value PrivateWeakTable::apply(Heap& heap, const Operation& operation) const {
  if (!is_any_used) is_any_used = true;
  const Value key = operation.first;
  switch (operation.kind) {
    case OperationKind::kLookUp: {
      const Value value = find_value(heap, key);
      return value == kAbsent ? kNull : heap.make_pair(value, kNull);
    }
    case OperationKind::kInsert:
      if (std::cmp_greater(get_other_entries().get_size(),
                           2 * load_slot(kPrunedSize).get_fixnum())) {
        remove_dead_entries(heap);
      }
      insert_entry(heap, key, operation.second);
      return kUnspecified;
    case OperationKind::kRemove:
      if (key.is_pointer()) get_private_entries().remove_key(heap, key);
      get_other_entries().delete_key(heap, make_table_key(heap, key));
      return kUnspecified;
    case OperationKind::kAddToken: {
      const Value token = heap.make_object(ObjectType::kBox, {kFalse});
      insert_entry(heap, token, kFalse);
      return token;
    }
    default:
      remove_dead_entries(heap);
      return Value::from_fixnum(static_cast<int64_t>(get_private_entries().count_entries(heap) +
                                                     get_other_entries().get_size()));
  }
}

Value PrivateWeakTable::find_value(Heap& heap, Value key) const {
  if (is_private_bound_value(key) || BoundObject::matches(key)) {
    const Value value = get_private_entries().find_value(heap, key);
    if (value != kAbsent) return value;
  }
  const Value entry = get_other_entries().find_value(heap, make_table_key(heap, key));
  return entry == kAbsent ? kAbsent : check_layout<PairRef>(entry).get_cdr();
}

void PrivateWeakTable::insert_entry(Heap& heap, Value key, Value value) const {
  if (is_private_bound_value(key)) return get_private_entries().set_value(heap, key, value);
  if (load_slot(kTracker).is_false()) heap.store_slot(value_, kTracker, heap.make_bytevector(""));
  const Value holder = try_track_weak_key(key) ? load_slot(kTracker) : key;
  get_other_entries().store_value(heap, make_table_key(heap, key), heap.make_pair(holder, value));
  if (holder != key && (value.is_pointer() || is_symbol(key)))
    heap.store_slot(value_, kMarker, get_marker());
  if (BoundObject::matches(key)) get_private_entries().remove_key(heap, key);
}

void PrivateWeakTable::remove_dead_entries(Heap& heap) const {
  const Value epoch =
      Value::from_fixnum(heap.get_old_epoch() + static_cast<int64_t>(get_weak_key_epoch()));
  if (load_slot(kPrunedEpoch) == epoch) return;
  // An ephemeron keeps a key alive once that key has been shared.
  for (const Value entry : get_private_entries().list_entries()) {
    const Value key = alate::load_slot(entry, 0);
    if (BoundObject::matches(key)) insert_entry(heap, key, alate::load_slot(entry, 1));
  }
  std::vector<Value> dead_keys;
  visit_tracked_entries([&](BytevectorRef key, PairRef) {
    if (!is_weak_key_alive(get_bytes(key))) dead_keys.push_back(key);
  });
  for (const Value key : dead_keys) get_other_entries().delete_key(heap, key);
  heap.store_slot(value_, kPrunedEpoch, epoch);
  heap.store_slot(value_, kPrunedSize,
                  Value::from_fixnum(static_cast<int64_t>(get_other_entries().get_size())));
}

std::vector<Value> PrivateWeakTable::list_values() const {
  std::vector<Value> values = get_private_entries().list_entries();
  for (Value& entry : values) entry = alate::load_slot(entry, 1);
  get_other_entries().visit_entries(
      [&](Value, Value entry) { values.push_back(check_layout<PairRef>(entry).get_cdr()); });
  return values;
}

Value PrivateWeakTable::get_marker() {
  static const Value marker = intern_permanent_symbol("%weak-table-values");
  return marker;
}

void PrivateWeakTable::visit_tracked_entries(
    const std::function<void(BytevectorRef, PairRef)>& visit) const {
  get_other_entries().visit_entries([&](Value key, Value entry) {
    if (is_tracked_here(check_layout<PairRef>(entry).get_car()))
      visit(check_layout<BytevectorRef>(key), PairRef(entry));
  });
}

void PrivateWeakTable::copy_entries(WeakTable& table,
                                    const std::function<Value(Value)>& share) const {
  for (const Value entry : get_private_entries().list_entries()) {
    table.insert_entry(share(alate::load_slot(entry, 0)), share(alate::load_slot(entry, 1)));
  }
  get_other_entries().visit_entries([&](Value key, Value entry) {
    const Value holder = check_layout<PairRef>(entry).get_car();
    if (!BytevectorRef::matches(holder))
      return table.insert_entry(holder, share(check_layout<PairRef>(entry).get_cdr()));
    table.insert_encoded_entry(Bytes(get_bytes(check_layout<BytevectorRef>(key))),
                               is_tracked_here(holder) ? kAbsent : kFalse,
                               share(check_layout<PairRef>(entry).get_cdr()));
  });
}

}  // namespace alate
