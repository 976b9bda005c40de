#include "node/task_indexes.h"

#include <vector>

#include "data/lists.h"
#include "heap/condition.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr size_t kMaxEntryCount = 8;

/// An entry is a vector. kHandlers is the list of handlers that the object is to meet next.
enum Slot : uint8_t { kRaised, kIndex, kHandlers };

Value get_entries_key() {
  static const Value key = intern_permanent_symbol("%task-indexes");
  return key;
}

Value find_entry(const CallContext& call, Value raised) {
  for (Value rest = call.get_process_local(get_entries_key()); rest.is_pair();
       rest = get_cdr(rest)) {
    if (load_slot(get_car(rest), kRaised) == raised) return get_car(rest);
  }
  return kFalse;
}

void replace_entry(CallContext& call, Value raised, Value index, Value handlers) {
  Heap& heap = call.get_heap();
  std::vector<Value> entries;
  if (!index.is_false())
    entries.push_back(heap.make_object(ObjectType::kVector, {raised, index, handlers}));
  for (Value rest = call.get_process_local(get_entries_key());
       rest.is_pair() && entries.size() < kMaxEntryCount; rest = get_cdr(rest)) {
    if (load_slot(get_car(rest), kRaised) != raised) entries.push_back(get_car(rest));
  }
  call.set_process_local(get_entries_key(), heap.make_list(entries));
}

bool is_private_object(Value value) { return value.is_pointer() && !is_shared_pointer(value); }

}  // namespace

void record_task_index(CallContext& call, Value raised, Value index) {
  if (ConditionRef::matches(raised) && is_private_object(raised))
    return call.get_heap().store_slot(raised, ConditionRef::kTaskIndex, index);
  replace_entry(call, raised, index, call.get_dynamic(DynamicRegister::kHandlers));
}

Value find_task_index(const CallContext& call, Value raised) {
  if (const Value entry = find_entry(call, raised); !entry.is_false())
    return load_slot(entry, kIndex);
  return ConditionRef::matches(raised) ? load_slot(raised, ConditionRef::kTaskIndex) : kFalse;
}

void track_handler_call(CallContext& call, Value raised) {
  const Value entry = is_private_object(raised) ? kFalse : find_entry(call, raised);
  if (entry.is_false()) return;
  const Value handlers = call.get_dynamic(DynamicRegister::kHandlers);
  const bool is_propagating = handlers == load_slot(entry, kHandlers);
  replace_entry(call, raised, is_propagating ? load_slot(entry, kIndex) : kFalse,
                handlers.is_pair() ? get_cdr(handlers) : handlers);
}

}  // namespace alate
