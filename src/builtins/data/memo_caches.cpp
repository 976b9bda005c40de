#include "builtins/data/memo_caches.h"

#include <bit>

#include "builtins/data/memo_redefinitions.h"
#include "codec/mutable_sources.h"
#include "codec/segments/freeze.h"
#include "data/lists.h"
#include "heap/tape.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

// The process-local directory maps a ref to a list of ephemerons from an owner to a vector of
// CacheSlots, newest first. So a cache is freed with its copy of the procedure.

namespace alate {
namespace {

enum CacheSlot : uint8_t {
  kResults,
  kDefinitionMark,
  kGradientResults,  ///< #f if that call uses kResults.
  kGradientId,       ///< That of the call of `gradient` to which kGradientResults belongs, or #f.
};

/// An ephemeron keeps a read-only key alive. Without this limit per ref, a process would keep every
/// version of a procedure that it has read from a cell.
constexpr size_t kMaxReadOnlyOwnerCount = 256;

Value get_owner(Value ephemeron) { return load_slot(ephemeron, 0); }

Value find_ephemerons(Heap& heap, HashTableRef directory, Value ref) {
  // The hash of a ref costs as much as this many comparisons.
  constexpr size_t kMaxScannedCount = 8;
  Value result = kAbsent;
  if (directory.get_entry_limit() > kMaxScannedCount) {
    result = directory.find_value(heap, ref);
  } else {
    directory.visit_entries([&](Value key, Value ephemerons) {
      if (key == ref) result = ephemerons;
    });
  }
  return result == kAbsent ? kNull : result;
}

std::vector<Value> list_kept_ephemerons(Value list) {
  std::vector<Value> ephemerons;
  size_t read_only_count = 0;
  for (const Value ephemeron : ListElements(list)) {
    const Value owner = get_owner(ephemeron);
    if (owner != kAbsent && (!is_frozen(owner) || ++read_only_count < kMaxReadOnlyOwnerCount))
      ephemerons.push_back(ephemeron);
  }
  return ephemerons;
}

void delete_unused_refs(Heap& heap, HashTableRef directory) {
  std::vector<Value> refs;
  directory.visit_entries([&](Value ref, Value ephemerons) {
    if (list_kept_ephemerons(ephemerons).empty()) refs.push_back(ref);
  });
  for (const Value ref : refs) directory.delete_key(heap, ref);
}

Value make_result_table(Heap& heap) { return HashTableRef::create(heap, KeyEquivalence::kEqual); }

Value obtain_cache_slots(CallContext& call, PairRef owner) {
  Heap& heap = call.get_heap();
  const auto directory = convert_argument<HashTableRef>(call.ensure_process_local(
      get_memo_caches_key(), [&] { return HashTableRef::create(heap, KeyEquivalence::kEqv); }));
  const Value ephemerons = find_ephemerons(heap, directory, owner.get_car());
  for (const Value ephemeron : ListElements(ephemerons)) {
    if (get_owner(ephemeron) == owner.get_value()) return load_slot(ephemeron, 1);
  }
  if (std::has_single_bit(directory.get_size())) delete_unused_refs(heap, directory);
  const Value cache = heap.make_object(
      ObjectType::kVector, {make_result_table(heap), make_definition_mark(call), kFalse, kFalse});
  directory.store_value(heap, owner.get_car(),
                        heap.make_pair(heap.make_object(ObjectType::kEphemeron, {owner, cache}),
                                       heap.make_list(list_kept_ephemerons(ephemerons))));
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
