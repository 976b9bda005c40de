#include <bit>

#include "builtins/data/memo_redefinitions.h"
#include "codec/mutation_fingerprint.h"
#include "codec/reached_cells.h"
#include "data/hash_table.h"
#include "objects/shared_cell.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

// A process finds its caches in a table from each memoized procedure's ref to an ephemeron. The
// ephemeron's key is a pair that only the procedure holds, so the cache is freed with the
// procedure.

namespace alate {
namespace {

constexpr size_t kCacheSlot = 1;

HashTableRef get_cache_directory(CallContext& call) {
  static const Value key = intern_permanent_symbol("memoize");
  return convert_argument<HashTableRef>(call.ensure_process_local(
      key, [&] { return HashTableRef::create(call.get_heap(), KeyEquivalence::kEqv); }));
}

void delete_freed_caches(Heap& heap, HashTableRef directory) {
  std::vector<Value> refs;
  directory.visit_entries([&](Value ref, Value ephemeron) {
    if (load_slot(ephemeron, kCacheSlot) == kAbsent) refs.push_back(ref);
  });
  for (const Value ref : refs) directory.delete_key(heap, ref);
}

/// Returns kAbsent for an unknown `ref`.
Value find_ephemeron(Heap& heap, HashTableRef directory, Value ref) {
  // The hash of a ref costs as much as this many comparisons.
  constexpr size_t kMaxScannedCount = 8;
  if (directory.get_entry_limit() > kMaxScannedCount) return directory.find_value(heap, ref);
  Value result = kAbsent;
  directory.visit_entries([&](Value key, Value ephemeron) {
    if (key == ref) result = ephemeron;
  });
  return result;
}

Value get_memo_cache(CallContext& call, PairRef owner) {
  Heap& heap = call.get_heap();
  const HashTableRef directory = get_cache_directory(call);
  const Value ephemeron = find_ephemeron(heap, directory, owner.get_car());
  if (ephemeron != kAbsent && load_slot(ephemeron, kCacheSlot) != kAbsent) {
    return load_slot(ephemeron, kCacheSlot);
  }
  if (std::has_single_bit(directory.get_size())) delete_freed_caches(heap, directory);
  const Value cache = HashTableRef::create(heap, KeyEquivalence::kEqual);
  directory.store_value(heap, owner.get_car(),
                        heap.make_object(ObjectType::kEphemeron, {owner, cache}));
  return cache;
}

/// Returns #(fingerprint redefinition-count) if a redefinition may modify the arguments.
Value add_redefinition_count(CallContext& call, Value fingerprint) {
  if (list_fingerprint_environments(fingerprint).empty()) return fingerprint;
  return call.get_heap().make_object(
      ObjectType::kVector, {fingerprint, Value::from_fixnum(obtain_redefinition_count(call))});
}

Value compute_fingerprint(CallContext& call, Value arguments) {
  return add_redefinition_count(call, compute_mutation_fingerprint(call.get_heap(), arguments));
}

bool has_redefinition_count(Value fingerprint) {
  return VectorRef::matches(fingerprint) && VectorRef(fingerprint).get_length() == 2;
}

Value list_argument_cells(Heap& heap, Value arguments, Value fingerprint) {
  if (has_redefinition_count(fingerprint)) fingerprint = load_slot(fingerprint, 0);
  if (std::ranges::none_of(list_fingerprint_objects(fingerprint), may_reach_cell)) return kNull;
  std::vector<Value> cells = list_reached_cells(arguments);
  std::erase_if(cells,
                [](Value cell) { return is_private_cell(cell) && load_slot(cell, 0) == kUnbound; });
  return heap.make_list(cells);
}

Value refresh_fingerprint(CallContext& call, Value arguments, Value stored_fingerprint) {
  const bool has_count = has_redefinition_count(stored_fingerprint);
  const Value fingerprint = has_count ? load_slot(stored_fingerprint, 0) : stored_fingerprint;
  const int64_t count = has_count ? load_slot(stored_fingerprint, 1).get_fixnum() : 0;
  const bool has_redefinition = has_count && count != obtain_redefinition_count(call);
  const auto is_outdated = [&](Value environment) {
    return find_latest_redefinition(call, environment) > count;
  };
  if (has_redefinition &&
      std::ranges::any_of(list_fingerprint_environments(fingerprint), is_outdated))
    return kFalse;
  const Value refreshed = refresh_mutation_fingerprint(call.get_heap(), arguments, fingerprint);
  if (refreshed == fingerprint && !has_redefinition) return stored_fingerprint;
  return add_redefinition_count(call, refreshed);
}

/// The code and continuations in stored datasets and jobs call the three built-ins that use this.
bool ignore_arguments(RestArguments /*arguments*/) { return false; }

constexpr Builtin kMemoizeBuiltins[] = {
    {.signature = "(%get-memo-cache owner)",
     .summary = "Returns this process's hash table for `owner`, a pair whose car is a ref.",
     .entry = invoke_builtin<get_memo_cache>},
    {"(%compute-fingerprint arguments)",
     "Returns a value that shows whether a part of the list `arguments` is modified later.",
     invoke_builtin<compute_fingerprint>},
    {"(%list-argument-cells arguments fingerprint)",
     "Returns the cells that `arguments` reaches, other than through a cell or a top-level "
     "variable.",
     invoke_builtin<list_argument_cells>},
    {"(%refresh-fingerprint arguments fingerprint)",
     "Returns the present fingerprint of `arguments`, or #f if it has been modified.",
     invoke_builtin<refresh_fingerprint>},
    {"(%begin-memoized-call argument ...)", "Returns #f.", invoke_builtin<ignore_arguments>},
    {"(%end-memoized-call argument ...)", "Returns #f.", invoke_builtin<ignore_arguments>},
    {"(%stop-sharing-memos! argument ...)", "Returns #f.", invoke_builtin<ignore_arguments>},
};

const BuiltinTopic kTopic("Hash tables", kMemoizeBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
