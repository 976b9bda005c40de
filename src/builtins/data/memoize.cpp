#include <bit>

#include "codec/mutation_fingerprint.h"
#include "data/hash_table.h"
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

Value get_memo_cache(CallContext& call, PairRef owner) {
  Heap& heap = call.get_heap();
  const HashTableRef directory = get_cache_directory(call);
  const Value ephemeron = directory.find_value(heap, owner.get_car());
  if (ephemeron != kAbsent && load_slot(ephemeron, kCacheSlot) != kAbsent) {
    return load_slot(ephemeron, kCacheSlot);
  }
  if (std::has_single_bit(directory.get_size())) delete_freed_caches(heap, directory);
  const Value cache = HashTableRef::create(heap, KeyEquivalence::kEqual);
  directory.store_value(heap, owner.get_car(),
                        heap.make_object(ObjectType::kEphemeron, {owner, cache}));
  return cache;
}

/// The code and continuations in stored datasets and jobs call the three built-ins that use this.
bool ignore_arguments(RestArguments /*arguments*/) { return false; }

constexpr Builtin kMemoizeBuiltins[] = {
    {.signature = "(%get-memo-cache owner)",
     .summary = "Returns this process's hash table for `owner`, a pair whose car is a ref.",
     .entry = invoke_builtin<get_memo_cache>},
    {"(%compute-fingerprint arguments)",
     "Returns a value that shows whether a part of the list `arguments` is modified later.",
     invoke_builtin<compute_mutation_fingerprint>},
    {"(%refresh-fingerprint arguments fingerprint)",
     "Returns the present fingerprint of `arguments`, or #f if it has been modified.",
     invoke_builtin<refresh_mutation_fingerprint>},
    {"(%begin-memoized-call argument ...)", "Returns #f.", invoke_builtin<ignore_arguments>},
    {"(%end-memoized-call argument ...)", "Returns #f.", invoke_builtin<ignore_arguments>},
    {"(%stop-sharing-memos! argument ...)", "Returns #f.", invoke_builtin<ignore_arguments>},
};

const BuiltinTopic kTopic("Hash tables", kMemoizeBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
