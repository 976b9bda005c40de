// Passes the reads behind the arguments of a call; see compiler/parameter_uses.h. They are the
// first entries of DynamicRegister::kProcessLocals, from just before the call until the callee's
// entry.

#include <boost/container/small_vector.hpp>

#include "compiler/parameter_uses.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

/// Bounds the reads that a chain of calls accumulates. Those of the latest calls are kept.
constexpr size_t kMaxForwardedCount = 16;

using ValueBuffer = boost::container::small_vector<Value, kMaxForwardedCount>;

enum EntrySlot : uint8_t { kProcedureName, kIndex, kReads };

Value get_local_key() {
  static const Value key = intern_permanent_symbol(kArgumentReadsName);
  return key;
}

/// Removes the entry for `index`, and any that another procedure has not taken. Returns the reads
/// of the former, or #f.
Value take_argument_reads(CallContext& call, Value procedure_name, Value index) {
  Value reads = kFalse;
  ValueBuffer kept_locals;
  Value locals = call.get_dynamic(DynamicRegister::kProcessLocals);
  for (; locals.is_pair() && get_car(get_car(locals)) == get_local_key();
       locals = get_cdr(locals)) {
    const Value entry = get_cdr(get_car(locals));
    if (load_slot(entry, kProcedureName) != procedure_name) continue;
    if (load_slot(entry, kIndex) == index) {
      reads = load_slot(entry, kReads);
    } else {
      kept_locals.push_back(get_car(locals));
    }
  }
  for (const Value local : kept_locals) locals = call.get_heap().make_pair(local, locals);
  call.set_dynamic(DynamicRegister::kProcessLocals, locals);
  return reads;
}

void put_argument_reads(CallContext& call, Value procedure_name, Value index, RestArguments parts) {
  ValueBuffer reads;
  std::ranges::copy_if(parts, std::back_inserter(reads),
                       [](Value part) { return !part.is_false() && !VectorRef::matches(part); });
  for (const Value part : parts) {
    if (!VectorRef::matches(part)) continue;
    for (const Value forwarded : VectorRef(part).get_slots()) {
      if (reads.size() < kMaxForwardedCount && std::ranges::count(reads, forwarded) == 0)
        reads.push_back(forwarded);
    }
  }
  take_argument_reads(call, procedure_name, index);
  Heap& heap = call.get_heap();
  const Value entry = heap.make_object(
      ObjectType::kVector,
      {procedure_name, index,
       heap.make_object(ObjectType::kVector, std::span(reads.data(), reads.size()))});
  call.set_dynamic(DynamicRegister::kProcessLocals,
                   heap.make_pair(heap.make_pair(get_local_key(), entry),
                                  call.get_dynamic(DynamicRegister::kProcessLocals)));
}

constexpr Builtin kArgumentReadBuiltins[] = {
    {"(%put-argument-reads procedure-name index reads ...)",
     "Passes each `reads` other than #f, or its elements if it is a vector, to the next call.",
     invoke_builtin<put_argument_reads>},
    {"(%take-argument-reads procedure-name index)",
     "Returns a vector of the reads that the caller has passed, or #f.",
     invoke_builtin<take_argument_reads>},
};

const BuiltinTopic kTopic("Boxes", kArgumentReadBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
