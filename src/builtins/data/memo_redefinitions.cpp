#include "builtins/data/memo_redefinitions.h"

#include "codec/segments/segment_instance.h"
#include "codec/variable_names.h"
#include "data/hash_table.h"
#include "value/symbol.h"

namespace alate {
namespace {

enum StateSlot : uint8_t {
  kCount,
  kBindingNumbers,      ///< A table from a binding to the number of its latest redefinition.
  kEnvironmentNumbers,  ///< The results of find_latest_redefinition for this kCount, or #f.
};

Value get_state_key() {
  static const Value key = intern_permanent_symbol("%memo-redefinitions");
  return key;
}

int64_t search_environments(Heap& heap, Value state, Value root) {
  const HashTableRef binding_numbers(load_slot(state, kBindingNumbers));
  bool has_stub = false;
  std::vector<Value> bindings;
  visit_with_variable_names(root, [&](Value object, Value) {
    if (is_in_shared_space(object)) {
      const SegmentInstance* segment = SegmentInstance::find_containing(object);
      has_stub |= segment != nullptr && segment->get_reach().has_stub;
      if (segment == nullptr || segment->get_kind() != SegmentKind::kCopyOnWrite) return false;
    }
    if (EnvironmentRef::matches(object))
      std::ranges::copy(EnvironmentRef(object).get_bindings(), std::back_inserter(bindings));
    return true;
  });
  if (has_stub) return load_slot(state, kCount).get_fixnum();
  int64_t latest_number = 0;
  for (const Value binding : bindings) {
    if (const Value number = binding_numbers.find_value(heap, binding); number != kAbsent)
      latest_number = std::max(latest_number, number.get_fixnum());
  }
  return latest_number;
}

}  // namespace

int64_t obtain_redefinition_count(CallContext& call) {
  Heap& heap = call.get_heap();
  const Value state = call.ensure_process_local(get_state_key(), [&] {
    return heap.make_object(
        ObjectType::kVector,
        {Value::from_fixnum(0), HashTableRef::create(heap, KeyEquivalence::kEqv), kFalse});
  });
  return load_slot(state, kCount).get_fixnum();
}

bool records_memo_redefinitions(CallContext& call) {
  return !call.get_process_local(get_state_key()).is_false();
}

void record_memo_redefinition(CallContext& call, std::optional<BindingRef> binding) {
  Heap& heap = call.get_heap();
  const Value state = call.get_process_local(get_state_key());
  const Value number = Value::from_fixnum(load_slot(state, kCount).get_fixnum() + 1);
  if (binding) HashTableRef(load_slot(state, kBindingNumbers)).store_value(heap, *binding, number);
  heap.store_slot(state, kCount, number);
  heap.store_slot(state, kEnvironmentNumbers, kFalse);
}

int64_t find_latest_redefinition(CallContext& call, Value object) {
  Heap& heap = call.get_heap();
  const Value state = call.get_process_local(get_state_key());
  if (load_slot(state, kEnvironmentNumbers).is_false())
    heap.store_slot(state, kEnvironmentNumbers, HashTableRef::create(heap, KeyEquivalence::kEqv));
  const HashTableRef results(load_slot(state, kEnvironmentNumbers));
  if (const Value number = results.find_value(heap, object); number != kAbsent)
    return number.get_fixnum();
  const int64_t number = search_environments(heap, state, object);
  results.store_value(heap, object, Value::from_fixnum(number));
  return number;
}

}  // namespace alate
