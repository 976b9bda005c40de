#include "heap/condition.h"

#include "value/identity.h"
#include "value/symbol.h"

namespace alate {

ConditionRef make_condition(Heap& heap, ErrorKind kind, Value message, Value irritants,
                            Value backtrace) {
  return ConditionRef(heap.make_object(
      ObjectType::kCondition, {Value::from_fixnum(static_cast<int64_t>(kind)), message, irritants,
                               backtrace, get_local_node_name(), kFalse, kFalse}));
}

ConditionRef make_condition(Heap& heap, const SchemeError& error, Value backtrace) {
  const ConditionRef condition = make_condition(heap, error.kind, heap.make_string(error.message),
                                                heap.make_list(error.irritants), backtrace);
  if (!error.node_name.empty()) {
    initialize_slot(condition, ConditionRef::kNode, intern_symbol(error.node_name));
  }
  if (error.outcome != ErrorOutcome::kNone) {
    const bool is_unknown = error.outcome == ErrorOutcome::kUnknown;
    initialize_slot(condition, ConditionRef::kOutcome,
                    intern_symbol(is_unknown ? "unknown" : "not-applied"));
  }
  return condition;
}

Value make_outcome_unknown(Heap& heap, Value raised) {
  if (!ConditionRef::matches(raised) ||
      load_slot(raised, ConditionRef::kOutcome) != intern_symbol("not-applied"))
    return raised;
  const ConditionRef copy = make_condition(heap, ErrorKind::kNodeDown, kFalse, kNull, kFalse);
  for (size_t slot = 0; slot < ConditionRef::kSlotCount; ++slot)
    initialize_slot(copy, slot, load_slot(raised, slot));
  initialize_slot(copy, ConditionRef::kOutcome, intern_symbol("unknown"));
  return copy;
}

}  // namespace alate
