#include "bytecode/closure.h"
#include "node/proxy/messages.h"
#include "node/proxy/operations.h"
#include "objects/combination.h"
#include "objects/shared_cell.h"
#include "process/scheduler.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

using enum OperationKind;

struct BoxRef : ValueRef {
  using ValueRef::ValueRef;
  static constexpr std::string_view kTypeName = "a box";
  static bool matches(Value value) {
    return has_type(value, ObjectType::kBox) || has_type(value, ObjectType::kSharedBox);
  }
};

/// A box or the cell of an assigned variable. Programs can name only boxes.
struct CellRef : BoxRef {
  using BoxRef::BoxRef;
  static bool matches(Value value) { return is_private_cell(value) || is_shared_cell(value); }
};

Value apply_to_cell(CallContext& call, Value cell, const Operation& operation) {
  Value result;
  if (is_shared_cell(cell)) {
    result = perform_operation(call, BoundObject::from_value(cell), operation);
  } else {
    const CellTransition transition =
        compute_transition(call.get_heap(), load_slot(cell, 0), operation);
    call.get_heap().store_slot(cell, 0, transition.content);
    result = transition.result;
  }
  if (result != kUnbound || BoxRef::matches(cell)) return result;
  throw SchemeError("unbound variable",
                    {is_shared_cell(cell) ? intern_symbol(BoundObject::from_value(cell).get_name())
                                          : load_slot(cell, 1)});
}

Value make_box(Heap& heap, Value content) { return heap.make_object(ObjectType::kBox, {content}); }

Value read_cell(CallContext& call, CellRef cell) {
  return has_type(cell, ObjectType::kBox) ? load_slot(cell, 0) : apply_to_cell(call, cell, {kRead});
}

template <OperationKind kKind>
Value modify_cell(CallContext& call, CellRef cell, Value operand) {
  return apply_to_cell(call, cell, {kKind, operand});
}

Value compare_and_swap(CallContext& call, BoxRef box, Value expected, Value content) {
  return apply_to_cell(call, box, {kCompareAndSwap, expected, content});
}

Value combine_cell(CallContext& call, CellRef cell, ClosureRef procedure, size_t position,
                   RestArguments operands) {
  const Value name = procedure.get_code().get_definition().name;
  const auto op = Combination::find_operator(is_symbol(name) ? get_symbol_name(name) : "");
  if (!op) throw_type_error("one of + - * min max cons", procedure);
  const Value packed = operands.size() == 1 && !MultipleValuesRef::matches(operands[0])
                           ? operands[0]
                           : call.get_heap().make_object(ObjectType::kMultipleValues, operands);
  return apply_to_cell(call, cell, {kCombine, Combination{*op, position}.encode(), packed});
}

bool is_proxy_box(BoxRef box) {
  return is_shared_cell(box) && BoundObject::from_value(box).is_proxy();
}

Value update_proxy_box(CallContext& call, BoxRef box, ProcedureRef procedure, ProcedureRef update) {
  if (!is_shared_cell(box)) throw_type_error("a shared box", box);
  return update_remote_box(call, BoundObject::from_value(box), procedure, update);
}

SharedCell& get_home_cell(BoxRef box) {
  if (!is_shared_cell(box) || is_proxy_box(box)) throw_type_error("a shared box on this node", box);
  return static_cast<SharedCell&>(BoundObject::from_value(box));
}

/// Returns #f if `box` is not, or after a migration no longer, a shared box at its home.
Value begin_update(CallContext& call, BoxRef box) {
  if (!is_shared_cell(box) || is_proxy_box(box)) return kFalse;
  SharedCell& cell = get_home_cell(box);
  if (is_in_critical_section())
    throw SchemeError("box-update!: the procedure may not update another shared box");
  if (!acquire_effect_permission()) return call.suspend();
  if (has_started_request() || !cell.try_begin_update()) return wait_until_ready(call, cell);
  set_critical_section(
      {&cell, [pinned = Pinned(cell)](SharedCell* locked) { locked->end_update(); }});
  return kTrue;
}

Value commit_update(Heap& heap, BoxRef box, Value content) {
  SharedCell& cell = get_home_cell(box);
  if (!is_in_critical_section())
    throw SchemeError("box-update!: the procedure was resumed after it had exited");
  content = freeze_content(heap, content, cell);
  cell.store_content(content);
  return content;
}

void end_update() { set_critical_section(nullptr); }

constexpr Builtin kCellBuiltins[] = {
    {"(box value)", "Returns a new box, a mutable cell that keeps its identity when sent.",
     invoke_builtin<make_box>},
    {"(box? value)", "Returns whether `value` is a box.", invoke_builtin<BoxRef::matches>},
    {"(unbox box)", "Returns the content of `box`, which is read-only once the box has been sent.",
     invoke_builtin<read_cell>},
    {"(set-box! box value)",
     "Stores `value` in `box`. A box that has been sent keeps a read-only copy.",
     invoke_builtin<modify_cell<kWrite>>},
    {"(box-add! box number)", "Atomically adds `number` to the content, and returns the sum.",
     invoke_builtin<modify_cell<kAdd>>},
    {"(box-swap! box value)", "Atomically stores `value`, and returns the old content.",
     invoke_builtin<modify_cell<kSwap>>},
    {"(box-cas! box expected new)",
     "Atomically stores `new` if the content is `equal?` to `expected`, and returns whether it "
     "was.",
     invoke_builtin<compare_and_swap>},
    {"(%variable-ref cell)", "Reads an assigned variable.", invoke_builtin<read_cell>},
    {"(%variable-set! cell value)", "Assigns a variable.", invoke_builtin<modify_cell<kWrite>>},
    {"(%shared-cell? value)", "Returns whether `value` is a cell that has been sent.",
     invoke_builtin<is_shared_cell>},
    {"(%cell-combine! cell operator position operand ...)",
     "Atomically applies `operator`, with the content as operand `position`, and stores the "
     "result.",
     invoke_builtin<combine_cell>},
    {"(%update-proxy-box! box procedure update!)", "Runs `box-update!` at the home of `box`.",
     invoke_builtin<update_proxy_box>},
    {"(%begin-update! box)",
     "Excludes other writers if `box` is shared and at home; else returns #f.",
     invoke_builtin<begin_update>},
    {"(%commit-update! box value)", "Stores and returns a read-only copy of `value`.",
     invoke_builtin<commit_update>},
    {"(%end-update!)", "Admits other writers again.", invoke_builtin<end_update>},
};

const BuiltinTopic kTopic("Boxes", kCellBuiltins);

}  // namespace
}  // namespace alate
