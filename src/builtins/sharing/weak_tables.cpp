// The primitives of lib/weak_tables.scm.

#include "builtins/sharing/view_transfer.h"
#include "node/proxy/operations.h"
#include "objects/ephemeron_table.h"
#include "objects/private_weak_table.h"
#include "objects/weak_table.h"
#include "process/scheduler.h"
#include "process/symbols.h"
#include "value/identity.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

struct WeakTableRef : ValueRef {
  using ValueRef::ValueRef;
  static constexpr std::string_view kTypeName = "a weak table";
  static bool matches(Value value) {
    return has_type(value, ObjectType::kWeakTable) || PrivateWeakTable::matches(value);
  }
};

Value make_weak_table(Heap& heap) { return PrivateWeakTable::create(heap, get_current_pid()); }

template <OperationKind kKind>
Value apply_to_table(CallContext& call, WeakTableRef table, std::optional<Value> key,
                     std::optional<Value> value) {
  const Operation operation = {kKind, key.value_or(kFalse), value.value_or(kFalse)};
  if (PrivateWeakTable::matches(table))
    return PrivateWeakTable(table.get_value()).apply(call.get_heap(), operation);
  const Value result = perform_operation(call, BoundObject::from_value(table), operation);
  if (kKind == OperationKind::kLookUp && result.is_pair())
    apply_message_views(call, table, get_car(result));
  return return_content(call, result);
}

/// The running process's entries, for all of its weak tables, under keys in its heap.
EphemeronTable get_private_entries(CallContext& call) {
  return EphemeronTable(call.ensure_process_local(
      get_process_symbols().weak_entries, [&] { return EphemeronTable::create(call.get_heap()); }));
}

Value find_key_entries(CallContext& call, WeakTableRef table, Value key) {
  if (BoundObject::matches(table) && WeakTable::get_creator_pid(BoundObject::from_value(table)) !=
                                         get_global_id(get_current_pid())) {
    throw SchemeError(
        "a weak table that another process made cannot have this key, because a copy is never eq? "
        "to its original; use a key with cluster-wide identity, such as a symbol, number, ref or "
        "box:",
        {key});
  }
  const Value entries = get_private_entries(call).find_value(call.get_heap(), key);
  return entries == kAbsent ? kNull : entries;
}

void set_key_entries(CallContext& call, Value key, Value entries) {
  get_private_entries(call).set_value(call.get_heap(), key, entries);
}

using enum OperationKind;

constexpr Builtin kWeakTableBuiltins[] = {
    {"(make-weak-table)",
     "Returns a table that compares keys with `eqv?`, does not keep them alive, and keeps its "
     "identity when sent.",
     invoke_builtin<make_weak_table>},
    {"(weak-table? value)", "Returns whether `value` is a weak table.",
     invoke_builtin<WeakTableRef::matches>},
    {"(weak-table-count table)",
     "Returns the number of entries whose keys have not been collected.",
     invoke_builtin<apply_to_table<kCount>>},
    {"(%weak-table-look-up table key)", "Returns a list of the value, or the empty list.",
     invoke_builtin<apply_to_table<kLookUp>>},
    {"(%weak-table-insert! table key value)", "Stores a read-only copy at the home.",
     invoke_builtin<apply_to_table<kInsert>>},
    {"(%weak-table-remove! table key)", "Removes an entry at the home.",
     invoke_builtin<apply_to_table<kRemove>>},
    {"(%weak-table-add-token! table)", "Adds an entry with a new key, and returns the key.",
     invoke_builtin<apply_to_table<kAddToken>>},
    {"(%cluster-identity? key)", "Returns whether any process may use `key`.",
     invoke_builtin<has_cluster_identity>},
    {"(%weak-key-entries table key)", "Returns this process's entries for a key in its heap.",
     invoke_builtin<find_key_entries>},
    {"(%set-weak-key-entries! key entries)", "Replaces this process's entries for `key`.",
     invoke_builtin<set_key_entries>},
};

const BuiltinTopic kTopic("Weak tables", kWeakTableBuiltins);

}  // namespace
}  // namespace alate
