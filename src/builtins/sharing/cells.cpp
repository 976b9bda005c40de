#include "builtins/data/random.h"
#include "builtins/race_checks/data_snapshot.h"
#include "builtins/race_checks/effect_analysis.h"
#include "builtins/sharing/cached_reads.h"
#include "builtins/sharing/counter_updates.h"
#include "builtins/sharing/view_transfer.h"
#include "bytecode/closure.h"
#include "bytecode/named_procedure.h"
#include "bytecode/stamp.h"
#include "codec/segments/receipts.h"
#include "heap/unlimited_allocation.h"
#include "node/proxy/drain_wait.h"
#include "node/proxy/messages.h"
#include "node/proxy/operations.h"
#include "node/proxy/stored_continuations.h"
#include "node/race_checks/carried_reads.h"
#include "node/race_checks/cell_access_log.h"
#include "objects/cell_activity.h"
#include "objects/combination.h"
#include "objects/shared_cell.h"
#include "process/file_flush.h"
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

Value apply_to_shared_cell(CallContext& call, BoundObject& cell, const Operation& operation) {
  CellAccessLog log(call, cell);
  const Value versioned_result = perform_operation(call, cell, operation);
  if (versioned_result == kSignal) return kSignal;
  const Value result = get_car(versioned_result);
  if (!has_written_cell(operation.kind, result)) return result;
  const int64_t version = get_cdr(versioned_result).get_fixnum();
  log.record_write(version);
  if (operation.kind == kSwap || operation.kind == kAdd) log.record_result(version);
  return return_content(call, apply_message_views(call, cell.get_value(), result));
}

[[noreturn]] void throw_unbound_error(Value variable) {
  throw SchemeError(
      "unbound variable",
      {is_shared_cell(variable) ? intern_symbol(BoundObject::from_value(variable).get_name())
                                : load_slot(variable, 1)});
}

Value apply_to_cell(CallContext& call, Value cell, const Operation& operation) {
  Value result;
  if (is_shared_cell(cell)) {
    result = apply_to_shared_cell(call, BoundObject::from_value(cell), operation);
  } else {
    const CellTransition transition =
        compute_transition(call.get_heap(), {load_slot(cell, 0)}, operation);
    call.get_heap().store_slot(cell, 0, transition.state.content);
    result = transition.result;
  }
  if (result == kUnbound && !BoxRef::matches(cell)) throw_unbound_error(cell);
  return result;
}

Value make_box(Heap& heap, Value content) { return heap.make_object(ObjectType::kBox, {content}); }

Value read_cell(CallContext& call, Value cell) {
  const Value content = is_shared_cell(cell) ? read_shared_cell(call, cell)
                                             : read_private_cell(convert_argument<CellRef>(cell));
  if (content == kUnbound && !BoxRef::matches(cell)) throw_unbound_error(cell);
  return content;
}

/// For the unshared path of an atomic form, which is no read.
Value load_variable(CallContext& call, CellRef cell) {
  const bool is_bound = is_private_cell(cell) && load_slot(cell, 0) != kUnbound;
  return is_bound ? load_slot(cell, 0) : read_cell(call, cell);
}

Value peek_cell(CallContext& call, CellRef cell) {
  if (!is_shared_cell(cell)) return load_variable(call, cell);
  const Value content = peek_shared_cell(call, cell);
  if (content == kUnbound && !BoxRef::matches(cell)) throw_unbound_error(cell);
  return content;
}

void clear_read_flag(Value cell) {
  if (has_read_flag(cell)) *cell.get_address() = get_header(cell).remove_flags(kReadFlags);
}

template <OperationKind kKind>
Value modify_cell(CallContext& call, CellRef cell, Value operand) {
  return apply_to_cell(call, cell, {kKind, operand});
}

Value compare_and_swap(CallContext& call, BoxRef box, Value expected, Value content) {
  return apply_to_cell(call, box, {kCompareAndSwap, expected, content});
}

Operation make_combination(CallContext& call, ClosureRef procedure, size_t position,
                           RestArguments operands) {
  const Value name = procedure.get_code().get_definition().name;
  const auto op = Combination::find_operator(is_symbol(name) ? get_symbol_name(name) : "");
  if (!op) throw_type_error("one of + - * min max cons", procedure);
  const Value packed = operands.size() == 1 && !MultipleValuesRef::matches(operands[0])
                           ? operands[0]
                           : call.get_heap().make_object(ObjectType::kMultipleValues, operands);
  return {kCombine, Combination{*op, position}.encode(), packed};
}

Value combine_cell(CallContext& call, CellRef cell, ClosureRef procedure, size_t position,
                   RestArguments operands) {
  return apply_to_cell(call, cell, make_combination(call, procedure, position, operands));
}

BoundObject& get_shared_cell(Value cell) {
  if (!is_shared_cell(cell)) throw_type_error("a shared cell", cell);
  return BoundObject::from_value(cell);
}

[[noreturn]] void throw_lost_update_error(Value cell) {
  throw SchemeError("an update of " + get_shared_cell(cell).get_subject() +
                    " would be lost: another process wrote it after the read that this store may "
                    "depend on; use box-update! on a box, or return the values and add them with "
                    "parallel-sum. To overwrite the new content, read it first");
}

/// If `site` is outdated, an operand may depend on the last read; see kUpdateSitePrefix.
Value combine_cell_at_site(CallContext& call, CellRef cell, ClosureRef site, ClosureRef procedure,
                           size_t position, RestArguments operands) {
  Operation operation = make_combination(call, procedure, position, operands);
  if (is_shared_cell(cell) && StampRef::from_closure(site).is_outdated()) {
    if (const auto version = CellAccessLog(call, get_shared_cell(cell)).find_last_read_version())
      operation.first = call.get_heap().make_pair(operation.first, Value::from_fixnum(*version));
  }
  const Value result = apply_to_cell(call, cell, operation);
  if (result.is_false()) throw_lost_update_error(cell);
  return result;
}

/// Performs the store `kind` if there is an `expected_version`, and otherwise a plain one.
Value store_or_raise(CallContext& call, Value cell, Value content, OperationKind kind,
                     std::optional<int64_t> expected_version) {
  if (!expected_version) return apply_to_cell(call, cell, {kWrite, content});
  const Value result =
      apply_to_cell(call, cell, {kind, content, Value::from_fixnum(*expected_version)});
  if (result.is_false()) throw_lost_update_error(cell);
  return result == kSignal ? kSignal : kUnspecified;
}

/// For a `content` that may depend on the last read, by a path that the compiler does not follow.
Value store_computed_value(CallContext& call, CellRef cell, Value content) {
  if (!is_shared_cell(cell)) return apply_to_cell(call, cell, {kWrite, content});
  const CellAccessLog log(call, get_shared_cell(cell));
  if (const auto version = log.find_last_read_version())
    return store_or_raise(call, cell, content, kWriteIfUnchanged, version);
  return store_or_raise(call, cell, content, kWriteIfUnchangedOrEqual, log.find_pinned_version());
}

Value store_literal(CallContext& call, Value cell, Value content, Value test_reads) {
  CellAccessLog log(call, get_shared_cell(cell));
  std::optional<int64_t> version = log.find_expected_version(test_reads);
  if (!version) version = log.find_pinned_version();
  const Value result = store_or_raise(call, cell, content, kWriteIfUnchangedOrEqual, version);
  if (result != kSignal) log.record_literal_store();
  return result;
}

Value use_result(CallContext& call, Value box, Value result) {
  if (is_shared_cell(box)) {
    CellAccessLog(call, get_shared_cell(box)).set_last_read();
  } else if (is_private_cell(box)) {
    read_private_cell(box);
  }
  return result;
}

Value store_unless_stale(CallContext& call, Value cell, Value content, Value value_reads,
                         Value test_reads, Value recompute) {
  CellAccessLog log(call, get_shared_cell(cell));
  if (!recompute.is_false()) log.consume_reads(value_reads);
  const auto value_version = log.find_expected_version(value_reads);
  const auto test_version = log.find_expected_version(test_reads);
  if (!value_version && !test_version) return store_computed_value(call, CellRef(cell), content);
  const int64_t version =
      std::min(value_version.value_or(INT64_MAX), test_version.value_or(INT64_MAX));
  return apply_to_cell(call, cell,
                       {value_version ? kWriteIfUnchanged : kWriteIfUnchangedOrEqual, content,
                        Value::from_fixnum(version)});
}

bool has_read_cell(CallContext& call, Value cell, Value reads) {
  return CellAccessLog(call, get_shared_cell(cell)).find_expected_version(reads).has_value();
}

/// A store with reads of its own is checked against those, and any other against the last read.
void check_argument_reads(CallContext& call, Value cell, Value argument_reads, Value value_reads,
                          Value test_reads) {
  if (argument_reads.is_false()) return;
  CellAccessLog log(call, get_shared_cell(cell));
  if (log.find_expected_version(value_reads) || log.find_expected_version(test_reads)) return;
  // An argument with reads of its own is not checked against those of its operands, which follow in
  // its chain; see argument_reads.cpp.
  bool is_chain_checked = false;
  for (const Value reads : convert_argument<VectorRef>(argument_reads).get_slots()) {
    if (reads.is_false()) is_chain_checked = false;
    if (reads.is_false() || is_chain_checked) continue;
    const auto version =
        log.find_expected_version(reads, was_read_before_sharing(get_shared_cell(cell)));
    if (!version) continue;
    // The result of an atomic form that a callee returns is logged, but is not the last read yet.
    if (!log.find_last_read_version()) log.set_last_read();
    const std::optional<int64_t> last_version = log.find_last_read_version();
    if (last_version && *version < *last_version) throw_lost_update_error(cell);
    is_chain_checked = true;
  }
}

/// Returns the reads of the innermost tests that read `cell`. Those of callers do not count if the
/// value has a read of its own, or if the process has stored a literal since.
Value select_test_reads(CallContext& call, Value cell, Value test_reads, Value guard_reads,
                        Value value_reads, RestArguments argument_reads) {
  if (guard_reads.is_false()) return test_reads;
  const CellAccessLog log(call, get_shared_cell(cell));
  const auto find_reads = [&](Value chains, bool is_guard = false) -> std::optional<Value> {
    if (chains.is_false()) return std::nullopt;
    for (Value reads : convert_argument<VectorRef>(chains).get_slots()) {
      if (reads.is_false()) continue;
      if (is_guard) reads = log.omit_superseded_reads(reads);
      if (log.find_expected_version(reads, was_read_before_sharing(get_shared_cell(cell))))
        return reads;
    }
    return std::nullopt;
  };
  if (!log.find_last_read_version() || log.find_expected_version(test_reads) ||
      log.find_expected_version(value_reads) ||
      std::ranges::any_of(argument_reads,
                          [&](Value chains) { return find_reads(chains).has_value(); }))
    return test_reads;
  return find_reads(guard_reads, /*is_guard=*/true).value_or(test_reads);
}

bool pass_guards(RestArguments /*values*/) { return true; }

Value freeze_operand(Heap& heap, Value cell, Value operand) {
  return freeze_content(heap, operand, get_shared_cell(cell));
}

std::string describe_cell(Value cell) { return get_shared_cell(cell).get_subject(); }

bool is_proxy_box(BoxRef box) {
  return is_shared_cell(box) && BoundObject::from_value(box).resolve_moves().is_proxy();
}

/// Applies `procedure` to the shared `box` as `box-add!` does, if that has the same result. Returns
/// #f otherwise.
Value try_add_increment(CallContext& call, BoundObject& box, Value procedure) {
  // Names the box whose last addition found no number. The general path then raises the error.
  static const Value key = intern_permanent_symbol("%non-numeric-box");
  const std::optional<Value> increment = find_increment(procedure);
  const Value box_hash = Value::from_fixnum(hash_cell(box) & Value::kMaxFixnum);
  if (!increment || !can_suspend() || call.get_process_local(key) == box_hash) return kFalse;
  const Value sum = apply_to_shared_cell(call, box, {kAdd, *increment, kTrue});
  if (sum.is_false()) call.set_process_local(key, box_hash);
  return sum;
}

/// Returns `update`, having done nothing, if `box` has moved to this node, or if a drain may
/// reunite it with the running process.
Value update_proxy_box(CallContext& call, CellRef box, ProcedureRef procedure,
                       ProcedureRef update) {
  if (const Value sum = try_add_increment(call, get_shared_cell(box), procedure); !sum.is_false())
    return sum;
  if (should_wait_for_drain(call, get_shared_cell(box).resolve_moves(),
                            [&] { return may_mutate_data(call.get_heap(), procedure); }))
    return update;
  CellAccessLog::prepare_import(call);
  CellAccessLog log(call, get_shared_cell(box));
  static const Value kEntryPoint = find_named_procedure("%report-box-update").value();
  static const Value kViewEntryPoint = find_named_procedure("%apply-with-views").value();
  static const Value kUpdateWithResult = find_named_procedure("%serve-box-update").value();
  const bool needs_content = is_continuation_cell(call, get_shared_cell(box));
  Value arguments = call.get_heap().make_list({needs_content ? kUpdateWithResult : Value(update),
                                               box, procedure, save_default_generator(call)});
  const Value views = has_started_request() ? kNull : export_start_views(call, arguments);
  if (!views.is_null()) arguments = call.get_heap().make_list({views, kEntryPoint, arguments});
  const Value report = update_remote_box(
      call, get_shared_cell(box), views.is_null() ? kEntryPoint : kViewEntryPoint, arguments);
  if (report == kSignal) return kSignal;
  if (report == kAbsent) return update;
  const auto fields =
      convert_argument<VectorRef>(is_carrier(report) ? get_carried_value(report) : report)
          .get_slots();
  if (fields.size() != 3) throw_type_error("the report of an update", report);
  const auto [value, version, generator_state] = std::tuple(fields[0], fields[1], fields[2]);
  restore_default_generator(call, generator_state);
  if (version.is_fixnum()) {
    log.record_write(version.get_fixnum());
    log.record_result(version.get_fixnum());
  }
  const UnlimitedAllocation allocation(call.get_heap());  // The update has been applied.
  detach_reads(call, report);
  if (!version.is_fixnum()) return call.raise(value);
  if (needs_content && value.is_pointer()) record_cell_content(call, get_shared_cell(box), value);
  return return_content(call, apply_message_views(call, box, value));
}

/// Ends the process that runs a remote update. `box` is #f if it has raised `value`.
Value finish_remote_update(CallContext& call, Value box, Value value) {
  switch_receipts_for_send(call.get_heap(), value);
  const Value version =
      box.is_false()
          ? kFalse
          : Value::from_fixnum(CellAccessLog(call, get_shared_cell(box)).get_known_version());
  const Value report = call.get_heap().make_object(ObjectType::kVector,
                                                   {value, version, save_default_generator(call)});
  TaskReads reads = CellAccessLog::export_reads(call);
  std::erase_if(reads, [](auto read) { return (read.first & kReadKeyBit) == 0; });
  return call.finish(attach_reads(call.get_heap(), report, reads));
}

SharedCell& get_home_cell(BoxRef box) {
  if (!is_shared_cell(box) || is_proxy_box(box)) throw_type_error("a shared box on this node", box);
  return static_cast<SharedCell&>(BoundObject::from_value(box).resolve_moves());
}

/// Returns #f if `box` is not, or after a migration no longer, a shared box at its home.
Value begin_update(CallContext& call, CellRef box) {
  if (!is_shared_cell(box)) return kFalse;
  if (call.is_speculating) return call.confirm_and_retry();
  BoundObject& target = BoundObject::from_value(box).resolve_moves();
  if (target.is_proxy()) return has_started_request() ? wait_until_ready(call, target) : kFalse;
  auto& cell = static_cast<SharedCell&>(target);
  if (is_in_critical_section())
    throw SchemeError("box-update!: the procedure may not update another shared box");
  if (!acquire_effect_permission()) return call.suspend();
  if (has_started_request() || !cell.try_begin_update()) return wait_until_ready(call, cell);
  set_critical_section(
      {&cell, [pinned = Pinned(cell)](SharedCell* locked) { locked->end_update(); }});
  return kTrue;
}

Value get_updated_content(CallContext& call, CellRef box) {
  const Value content = get_home_cell(box).get_content();
  switch_receipts_for_read(call.get_heap(), content);
  return apply_message_views(call, box, content);
}

Value commit_update(CallContext& call, CellRef box, Value content) {
  SharedCell& cell = get_home_cell(box);
  if (!is_in_critical_section())
    throw SchemeError("box-update!: the procedure was resumed after it had exited");
  CellAccessLog log(call, get_shared_cell(box));  // A cell that has moved has another id.
  const Value original = std::exchange(content, freeze_content(call.get_heap(), content, cell));
  record_stored_continuations(call, cell, original, content);
  flush_recent_writes();  // Another node may read the change at any time.
  const int64_t version = cell.get_state().version + 1;
  cell.store_state({content, version});
  count_cell_operations(cell, 1);
  log.record_write(version);
  log.record_result(version);
  return content;
}

void end_update() { set_critical_section(nullptr); }

constexpr Builtin kCellBuiltins[] = {
    {"(box value)", "Returns a new box, a mutable cell that keeps its identity when sent.",
     invoke_builtin<make_box>},
    {"(box? value)", "Returns whether `value` is a box.", invoke_builtin<BoxRef::matches>},
    {"(unbox box)", "Returns the content of `box`, which is read-only once the box has been sent.",
     invoke_builtin<read_cell>, BuiltinEffect::kReadsCell},
    {"(set-box! box value)",
     "Stores `value` in `box`. A box that has been sent keeps a read-only copy.",
     invoke_builtin<store_computed_value>, BuiltinEffect::kWritesObject},
    {"(box-add! box number)", "Atomically adds `number` to the content, and returns the sum.",
     invoke_builtin<modify_cell<kAdd>>},
    {"(box-swap! box value)", "Atomically stores `value`, and returns the old content.",
     invoke_builtin<modify_cell<kSwap>>},
    {"(box-cas! box expected new)",
     "Atomically stores `new` if the content is `equal?` to `expected`, and returns whether it "
     "was.",
     invoke_builtin<compare_and_swap>},
    {"(%variable-ref cell)", "Reads an assigned variable.", invoke_builtin<read_cell>,
     BuiltinEffect::kReadsCell},
    {"(%variable-set! cell value)", "Assigns a variable.", invoke_builtin<store_computed_value>,
     BuiltinEffect::kWritesObject},
    {"(%variable-load cell)",
     "As `%variable-ref`, but does not count as a read of an unshared cell.",
     invoke_builtin<load_variable>, BuiltinEffect::kReadsCell},
    {"(%peek-cell cell)", "As `%variable-ref`, but does not count as a read of any cell.",
     invoke_builtin<peek_cell>, BuiltinEffect::kReadsCell},
    {"(%has-read-flag? cell)", "Returns whether `cell` is unshared and has been read.",
     invoke_builtin<has_read_flag>},
    {"(%clear-box-read-flag box)", "Forgets the reads of `box`, if it is unshared.",
     invoke_builtin<clear_read_flag>},
    {"(%clear-variable-read-flag cell)", "Forgets the reads of a variable, if it is unshared.",
     invoke_builtin<clear_read_flag>},
    {"(%shared-cell? value)", "Returns whether `value` is a cell that has been sent.",
     invoke_builtin<is_shared_cell>},
    {"(%cell-combine! cell operator position operand ...)",
     "Atomically applies `operator`, with the content as operand `position`, and stores the "
     "result.",
     invoke_builtin<combine_cell>},
    {"(%cell-combine-at-site! cell site operator position operand ...)",
     "The same, but checked against the last read if the lambda `site` is outdated.",
     invoke_builtin<combine_cell_at_site>},
    {"(%store-unless-stale! cell value value-reads test-reads recompute)",
     "Stores `value`, or returns #f if another process wrote `cell` after one of the reads.",
     invoke_builtin<store_unless_stale>},
    {"(%store-literal! cell value test-reads)",
     "Stores `value`, or raises if another process wrote `cell` after one of the reads.",
     invoke_builtin<store_literal>},
    {"(%raise-lost-update cell)", "Raises the error of a checked store.",
     invoke_builtin<throw_lost_update_error>},
    {"(%use-result box result)",
     "Counts `result`, of an atomic form on `box`, as the last read, and returns it.",
     invoke_builtin<use_result>},
    {"(%take-snapshot root)", "Returns a digest of the data that `root` reaches, or #f.",
     invoke_builtin<take_data_snapshot>},
    {"(%snapshot-current? snapshot)", "Returns whether the data of `snapshot` is unchanged.",
     invoke_builtin<is_snapshot_current>},
    {"(%may-mutate-data? value)", "Returns whether code that `value` reaches has a mutator.",
     invoke_builtin<may_mutate_data>},
    {"(%has-read-cell? cell reads)", "Returns whether the read set includes a read of `cell`.",
     invoke_builtin<has_read_cell>},
    {"(%check-argument-reads cell argument-reads value-reads test-reads)",
     "Raises if a result of `%take-argument-reads` has a read of `cell` that is known to be stale.",
     invoke_builtin<check_argument_reads>},
    {"(%select-test-reads cell test-reads guard-reads value-reads argument-reads ...)",
     "Returns `test-reads`, or the read set of a caller's tests that guard a store to `cell`.",
     invoke_builtin<select_test_reads>},
    {"(%guards-passed? value ...)", "Returns #t; see compiler/race_checks/exit_guards.h.",
     invoke_builtin<pass_guards>},
    {"(%join-reads first second)", "Returns the union of two read sets.",
     invoke_builtin<join_read_sets>},
    {"(%may-have-effects? value)",
     "Returns whether code that `value` reaches could do more than compute with heap objects.",
     invoke_builtin<may_have_effects>},
    {"(%find-original-continuation continuation)",
     "Returns the one that this process stored in a shared cell, if `continuation` is its copy, or "
     "#f.",
     invoke_builtin<find_original_continuation>},
    {"(%freeze-operand cell value)", "Returns the copy of `value` that `cell` would keep.",
     invoke_builtin<freeze_operand>},
    {"(%describe-cell cell)", "Names a shared cell for a message.", invoke_builtin<describe_cell>},
    {"(%update-proxy-box! box procedure update!)", "Runs `box-update!` at the home of `box`.",
     invoke_builtin<update_proxy_box>},
    {"(%finish-remote-update box value)", "Ends the process with the report for the caller.",
     invoke_builtin<finish_remote_update>},
    {"(%begin-update! box)",
     "Excludes other writers if `box` is shared and at home; else returns #f.",
     invoke_builtin<begin_update>},
    {"(%get-updated-content box)", "Returns the content during an update.",
     invoke_builtin<get_updated_content>},
    {"(%commit-update! box value)", "Stores and returns a read-only copy of `value`.",
     invoke_builtin<commit_update>},
    {"(%end-update!)", "Admits other writers again.", invoke_builtin<end_update>},
};

const BuiltinTopic kTopic("Boxes", kCellBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
