#include "builtins/data/memo_caches.h"

#include "builtins/data/memo_redefinitions.h"
#include "codec/mutable_sources.h"
#include "codec/segments/freeze.h"
#include "codec/segments/segment_instance.h"
#include "data/lists.h"
#include "heap/tape.h"
#include "objects/ephemeron_table.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

// The process-local value is (caches . read-only groups). `caches` is an EphemeronTable from an
// owner to a vector of CacheSlots, so a cache is freed with its copy of the procedure.

namespace alate {
namespace {

enum CacheSlot : uint8_t {
  kResults,
  kDefinitionMark,
  kGradientResults,  ///< #f if that call uses kResults.
  kGradientId,       ///< That of the call of `gradient` to which kGradientResults belongs, or #f.
};

/// An ephemeron keeps a read-only key alive, so a process would keep every version of a procedure
/// that it has read from a cell. It therefore has a group of the read-only owners with each ref.
enum GroupSlot : uint8_t { kOwners, kSegmentCount, kByteCount };

/// A group loses its caches once it exceeds both.
constexpr int64_t kMaxGroupSegmentCount = 256;
constexpr int64_t kMaxGroupBytes = int64_t{64} << 20;
constexpr int64_t kCacheOverheadBytes = 1024;

void add_to_slot(Heap& heap, Value group, GroupSlot slot, int64_t difference) {
  heap.store_slot(group, slot,
                  Value::from_fixnum(load_slot(group, slot).get_fixnum() + difference));
}

void add_read_only_owner(Heap& heap, EphemeronTable caches, HashTableRef groups, PairRef owner) {
  Value group = groups.find_value(heap, owner.get_car());
  if (group != kAbsent && load_slot(group, kSegmentCount).get_fixnum() > kMaxGroupSegmentCount &&
      load_slot(group, kByteCount).get_fixnum() > kMaxGroupBytes) {
    for (const Value earlier : ListElements(load_slot(group, kOwners)))
      caches.remove_key(heap, earlier);
    group = kAbsent;
  }
  if (group == kAbsent) {
    group = heap.make_object(ObjectType::kVector,
                             {kNull, Value::from_fixnum(0), Value::from_fixnum(0)});
    groups.store_value(heap, owner.get_car(), group);
  }
  const Value owners = load_slot(group, kOwners);
  const SegmentInstance& segment = *SegmentInstance::find_containing(owner);
  if (owners.is_null() || SegmentInstance::find_containing(get_car(owners)) != &segment) {
    add_to_slot(heap, group, kSegmentCount, 1);
    add_to_slot(heap, group, kByteCount,
                static_cast<int64_t>(segment.get_size()) + kCacheOverheadBytes);
  }
  heap.store_slot(group, kOwners, heap.make_pair(owner, owners));
}

Value make_result_table(Heap& heap) { return HashTableRef::create(heap, KeyEquivalence::kEqual); }

Value obtain_cache_slots(CallContext& call, PairRef owner) {
  Heap& heap = call.get_heap();
  const Value state = call.ensure_process_local(get_memo_caches_key(), [&] {
    return heap.make_pair(EphemeronTable::create(heap),
                          HashTableRef::create(heap, KeyEquivalence::kEqv));
  });
  const EphemeronTable caches(get_car(state));
  if (const Value cache = caches.find_value(heap, owner); cache != kAbsent) return cache;
  if (is_frozen(owner)) add_read_only_owner(heap, caches, HashTableRef(get_cdr(state)), owner);
  const Value cache = heap.make_object(
      ObjectType::kVector, {make_result_table(heap), make_definition_mark(call), kFalse, kFalse});
  caches.set_value(heap, owner, cache);
  return cache;
}

}  // namespace

Value get_memo_caches_key() {
  static const Value key = intern_permanent_symbol("%memo-caches");
  return key;
}

HashTableRef obtain_memo_cache(CallContext& call, PairRef owner) {
  Heap& heap = call.get_heap();
  const Value cache = obtain_cache_slots(call, owner);
  if (const Value mark = load_slot(cache, kDefinitionMark); has_any_redefinition(call, mark)) {
    if (reaches_redefinition(call, owner, mark)) {
      heap.store_slot(cache, kResults, make_result_table(heap));
      heap.store_slot(cache, kGradientId, kFalse);
    }
    heap.store_slot(cache, kDefinitionMark, make_definition_mark(call));
  }
  const Tape* tape = heap.registers.tape;
  const Value gradient_id = tape ? Value::from_fixnum(tape->initial_young_epoch) : kFalse;
  if (load_slot(cache, kGradientId) != gradient_id) {
    const bool needs_own_table =
        tape != nullptr && reaches_differentiated_value(heap.make_pair(
                               owner, call.get_dynamic(DynamicRegister::kParameters)));
    heap.store_slot(cache, kGradientResults, needs_own_table ? make_result_table(heap) : kFalse);
    heap.store_slot(cache, kGradientId, gradient_id);
  }
  const Value gradient_results = load_slot(cache, kGradientResults);
  return HashTableRef(gradient_results.is_false() ? load_slot(cache, kResults) : gradient_results);
}

}  // namespace alate
