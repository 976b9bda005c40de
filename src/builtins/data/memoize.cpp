#include "builtins/data/memo_caches.h"
#include "builtins/data/memo_redefinitions.h"
#include "bytecode/code.h"
#include "bytecode/named_procedure.h"
#include "codec/mutable_sources.h"
#include "codec/mutation_fingerprint.h"
#include "codec/segments/segment_instance.h"
#include "data/equality.h"
#include "data/lists.h"
#include "heap/differentiated.h"
#include "objects/shared_cell.h"
#include "vm/association.h"
#include "vm/invoke_builtin.h"

// The fingerprints of this file are those of codec/mutation_fingerprint.h, or #(fingerprint
// definition-mark) if a redefinition may modify the value, or #f if its state cannot be compared.

namespace alate {
namespace {

/// Returns #f if `compute` finds a differentiated number, which has no fingerprint.
Value try_compute_fingerprint(Heap& heap, const auto& compute) {
  try {
    return compute();
  } catch (const SchemeError& error) {
    if (heap.registers.tape == nullptr || error.kind == ErrorKind::kLimit) throw;
    return kFalse;
  }
}

Value add_definition_mark(CallContext& call, Value fingerprint) {
  if (list_fingerprint_environments(fingerprint).empty()) return fingerprint;
  return call.get_heap().make_object(ObjectType::kVector,
                                     {fingerprint, make_definition_mark(call)});
}

Value compute_fingerprint(CallContext& call, Value values) {
  Heap& heap = call.get_heap();
  return add_definition_mark(call, try_compute_fingerprint(heap, [&] {
                               return compute_mutation_fingerprint(heap, values);
                             }));
}

bool has_definition_mark(Value fingerprint) {
  return VectorRef::matches(fingerprint) && VectorRef(fingerprint).get_length() == 2;
}

/// `parameterize` binds the current input port under this closure.
Value get_input_key() {
  static const Value key = get_builtin_closure(*find_builtin("current-input-port"));
  return key;
}

bool may_reach_code(Value object) {
  const SegmentInstance* segment = SegmentInstance::find_containing(object);
  return object.is_closure() || Code::matches(object) ||
         (segment != nullptr && segment->get_reach().has_closure);
}

Value list_memo_sources(Heap& heap, Value values, Value fingerprint) {
  if (fingerprint.is_false()) return kFalse;
  if (has_definition_mark(fingerprint)) fingerprint = load_slot(fingerprint, 0);
  const std::vector<Value> objects = list_fingerprint_objects(fingerprint);
  // Code names this parameter directly, or reads from it by default.
  const Value input_sources =
      std::ranges::any_of(objects, may_reach_code) ? heap.make_pair(get_input_key(), kNull) : kNull;
  if (std::ranges::none_of(objects, may_reach_source)) return input_sources;
  const std::optional<std::vector<Value>> sources = list_mutable_sources(values);
  return sources ? heap.make_list(*sources, input_sources) : kFalse;
}

Value find_redirected_input(CallContext& call) {
  const Value binding =
      find_association(call.get_dynamic(DynamicRegister::kParameters), get_input_key());
  if (!binding.is_pair()) return kFalse;
  const Value port = get_cdr(binding);
  return BoundObject::matches(port) && BoundObject::from_value(port).has_flag(BoundObject::kConsole)
             ? kFalse
             : port;
}

Value refresh_fingerprint(CallContext& call, Value values, Value stored_fingerprint) {
  if (stored_fingerprint.is_false()) return kFalse;
  Heap& heap = call.get_heap();
  const bool has_mark = has_definition_mark(stored_fingerprint);
  const Value fingerprint = has_mark ? load_slot(stored_fingerprint, 0) : stored_fingerprint;
  const Value mark = has_mark ? load_slot(stored_fingerprint, 1) : kFalse;
  const bool has_redefinition = has_mark && has_any_redefinition(call, mark);
  const auto is_outdated = [&](Value object) { return reaches_redefinition(call, object, mark); };
  if (has_redefinition &&
      std::ranges::any_of(list_fingerprint_environments(fingerprint), is_outdated))
    return kFalse;
  const Value refreshed = try_compute_fingerprint(
      heap, [&] { return refresh_mutation_fingerprint(heap, values, fingerprint); });
  if (refreshed == fingerprint && !has_redefinition) return stored_fingerprint;
  return add_definition_mark(call, refreshed);
}

bool is_same_content(Value stored, Value present) {
  return !is_differentiated(present) && is_eqv(stored, present);
}

bool is_cell(Value value) { return is_private_cell(value) || is_shared_cell(value); }

/// The code and continuations in stored datasets and jobs call the three built-ins that use this.
bool ignore_arguments(RestArguments /*arguments*/) { return false; }

constexpr Builtin kMemoizeBuiltins[] = {
    {.signature = "(%get-memo-cache owner)",
     .summary = "Returns this process's hash table for `owner`, a pair whose car is a ref.",
     .entry = invoke_builtin<obtain_memo_cache>},
    {"(%compute-fingerprint arguments)",
     "Returns a value that shows whether a part of the list `arguments` is modified later.",
     invoke_builtin<compute_fingerprint>},
    {"(%list-argument-cells values fingerprint)",
     "Returns the mutable state that `values` reaches and `fingerprint` does not cover, or #f if "
     "that cannot be compared.",
     invoke_builtin<list_memo_sources>},
    {"(%find-redirected-input)", "Returns the current input port, or #f if that is the console.",
     invoke_builtin<find_redirected_input>},
    {"(%memo-cell? source)", "Returns whether `source` is a box or an assigned variable.",
     invoke_builtin<is_cell>},
    {"(%memo-parameter? source)", "Returns whether `source` is a parameter.",
     invoke_builtin<ParameterRef::matches>},
    {"(%same-content? stored present)", "As `eqv?`, but false for a differentiated number.",
     invoke_builtin<is_same_content>},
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
