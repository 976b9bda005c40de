// Multiple values, parameters, promises, and the procedures that compiled code calls.

#include <fmt/format.h>

#include "base/format_count.h"
#include "data/errors.h"
#include "value/identity.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

using PromiseRef = SlotsRef<ObjectType::kPromise>;

Value make_values(Heap& heap, RestArguments values) {
  return values.size() == 1 ? values[0] : heap.make_object(ObjectType::kMultipleValues, values);
}

Value convert_values_to_list(Heap& heap, Value values) {
  return heap.make_list(spread_values(values));
}

Value select_value(Value values, size_t expected_count, size_t index) {
  const std::span<const Value> elements = spread_values(values);
  if (elements.size() != expected_count || index >= expected_count) {
    throw_error("expected {}, but got {}", format_count(expected_count, "value"), elements.size());
  }
  return elements[index];
}

Value make_parameter(Heap& heap, Value value, Value converter) {
  return heap.make_object(ObjectType::kParameter,
                          {make_ref(generate_global_id()), value, converter});
}

template <typename View, size_t kIndex>
Value get_slot(View object) {
  return object.load_slot(kIndex);
}

template <ObjectType kType>
bool has_object_type(Value value) {
  return has_type(value, kType);
}

Value make_promise(Heap& heap, PairRef state) {
  return heap.make_object(ObjectType::kPromise, {state});
}

void set_promise_state(Heap& heap, PromiseRef promise, PairRef state) {
  heap.store_slot(promise, 0, state);
}

Value make_holder(Heap& heap) { return heap.make_pair(kFalse, kFalse); }

Value read_holder(PairRef holder, Value name) {
  if (!holder.get_car().is_pair())
    throw SchemeError("a variable is used before its definition:", {name});
  return get_car(holder.get_car());
}

void require_cell(Value content, Symbol& name) {
  if (is_variable_cell(content)) return;
  throw_error(
      "set!: {0} was already sent as a constant, so a running process would keep a stale copy; "
      "define it again, as in (define {0} ...), or use a box",
      name.get_name());
}

void raise_match_error(Value subject) { throw SchemeError("match: no pattern matches", {subject}); }

void raise_surplus_argument_error(Value arguments, std::optional<size_t> max_count) {
  const std::string limit = max_count ? fmt::format(" (expected at most {})", *max_count) : "";
  throw SchemeError("too many arguments" + limit + "; the surplus ones are", {arguments});
}

constexpr Builtin kControlBuiltins[] = {
    {"(values value ...)", "Returns its arguments as multiple values.",
     invoke_builtin<make_values>},
    {"(promise? value)", "Returns whether `value` is a promise.",
     invoke_builtin<has_object_type<ObjectType::kPromise>>},
    {"(%values->list values)", "", invoke_builtin<convert_values_to_list>},
    {"(%values-ref values count index)", "", invoke_builtin<select_value>},
    {"(%make-parameter value converter)", "", invoke_builtin<make_parameter>},
    {"(%parameter-key parameter)", "", invoke_builtin<get_slot<ParameterRef, 0>>},
    {"(%parameter-converter parameter)", "", invoke_builtin<get_slot<ParameterRef, 2>>},
    {"(%make-promise state)", "", invoke_builtin<make_promise>},
    {"(%promise-state promise)", "", invoke_builtin<get_slot<PromiseRef, 0>>},
    {"(%set-promise-state! promise state)", "", invoke_builtin<set_promise_state>},
    {"(%make-holder)", "", invoke_builtin<make_holder>},
    {"(%holder-ref holder name)", "", invoke_builtin<read_holder>},
    {"(%unshared-variable? cell)", "", invoke_builtin<has_object_type<ObjectType::kVariable>>},
    {"(%require-cell content name)", "", invoke_builtin<require_cell>},
    {"(%raise-match-error subject)", "", invoke_builtin<raise_match_error>},
    {"(%raise-surplus-argument-error arguments [max-count])", "",
     invoke_builtin<raise_surplus_argument_error>},
};

const BuiltinTopic kTopic("Control", kControlBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
