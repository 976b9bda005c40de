#include "data/differentiated_arithmetic.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "math/derivatives.h"
#include "value/call_limits.h"

namespace alate {
namespace {

/// `get_partials` takes the operands and the result as doubles.
template <auto kOperation>
Value record_operation(Heap& heap, Value left, Value right, auto get_partials) {
  const double result =
      get_float(kOperation(heap, remove_derivative(heap, left), remove_derivative(heap, right)));
  const TapeNumber first = convert_to_tape_number(left), second = convert_to_tape_number(right);
  const auto [first_partial, second_partial] = get_partials(first.value, second.value, result);
  return make_differentiated_float(
      heap, {result, heap.registers.tape->add_operation(first.node, first_partial, second.node,
                                                        second_partial)});
}

}  // namespace

Value add_differentiated(Heap& heap, Value left, Value right) {
  return record_operation<add_numbers>(heap, left, right,
                                       [](auto...) { return std::pair(1.0, 1.0); });
}

Value subtract_differentiated(Heap& heap, Value left, Value right) {
  return record_operation<subtract_numbers>(heap, left, right,
                                            [](auto...) { return std::pair(1.0, -1.0); });
}

Value multiply_differentiated(Heap& heap, Value left, Value right) {
  return record_operation<multiply_numbers>(
      heap, left, right, [](double x, double y, double /*product*/) { return std::pair(y, x); });
}

Value divide_differentiated(Heap& heap, Value left, Value right) {
  return record_operation<divide_numbers>(heap, left, right, math::differentiate_quotient<double>);
}

Value negate_differentiated(Heap& heap, Value number) {
  const auto [value, node] = convert_to_tape_number(number);
  return make_differentiated_float(heap, {-value, heap.registers.tape->add_operation(node, -1)});
}

Value select_differentiated(Heap& heap, Value (*select)(Heap&, Value, Value), Value left,
                            Value right) {
  const Value result = select(heap, remove_derivative(heap, left), remove_derivative(heap, right));
  const Value selected = get_float(result) == convert_to_tape_number(left).value ? left : right;
  return make_differentiated_float(heap, {get_float(result), get_tape_node(selected)});
}

bool contains_differentiated(Value root) {
  // Most values are too small to repay the set, which is needed only for termination.
  constexpr size_t kUncheckedCount = 256;
  std::vector<Value> pending = {root};
  boost::unordered_flat_set<Value> visited;
  for (size_t count = 0; !pending.empty(); ++count) {
    const Value value = pending.back();
    pending.pop_back();
    if (is_differentiated(value)) return true;
    if (!value.is_pair() && !VectorRef::matches(value) && !RecordRef::matches(value)) continue;
    const std::span<const Value> slots = value.is_pair()
                                             ? std::span<const Value>(value.get_address(), 2)
                                             : VectorRef(value).get_slots();
    if (count + slots.size() > kUncheckedCount && !visited.insert(value).second) continue;
    check_cancellation();
    std::ranges::copy_if(slots, std::back_inserter(pending), &Value::is_pointer);
  }
  return false;
}

void throw_differentiated_comparison_error() {
  throw SchemeError("`equal?` cannot compare a differentiated number; use `=`");
}

void throw_differentiated_hash_error() {
  throw SchemeError(
      "cannot hash a differentiated number, as for the key of a hash-table or for memoize");
}

}  // namespace alate
