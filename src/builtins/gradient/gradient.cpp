// The steps of lib/gradient.scm. A call of `gradient` is identified by a pair, whose car is the
// Tape::initial_young_epoch of its tape.
#include <boost/container/small_vector.hpp>
#include <cmath>

#include "builtins/gradient/rules.h"
#include "data/errors.h"
#include "data/lists.h"
#include "process/migration.h"

namespace alate {
namespace {

/// The inputs are its first nodes, in the order of map_point.
struct GradientTape : Tape {
  std::optional<Adjoints> adjoints;  ///< From the start of the sweep.
  size_t unswept_length = 0;
};

/// Returns a copy of `point` with `map_float(value)` for each float, and `map_vector(vector)` for
/// each f64vector. Points of one shape are visited in one order.
Value map_point(Heap& heap, Value point, auto&& map_float, auto&& map_vector) {
  struct Part {
    Value* slot;  ///< In the copy. It holds the original until it is visited.
    size_t depth;
  };
  boost::container::small_vector<Part, 16> pending = {{&point, 0}};
  boost::container::small_vector<Value, 8> path;
  while (!pending.empty()) {
    const auto [slot, depth] = pending.back();
    pending.pop_back();
    const Value part = *slot;
    heap.allocate_words(0);  // Checks the allocation limit.
    if (is_float(part) || F64VectorRef::matches(part)) {
      *slot = is_float(part) ? map_float(get_float(part)) : map_vector(F64VectorRef(part));
      continue;
    }
    // The search of a cycle becomes periodic, and so meets the container at half its depth.
    path.resize(depth);
    if (depth > 0 && path[depth / 2] == part) throw_error("the point is circular");
    path.push_back(part);
    if (VectorRef::matches(part)) {
      *slot = heap.make_object(ObjectType::kVector, VectorRef(part).get_slots());
      for (size_t index = VectorRef(part).get_length(); index > 0; --index)
        pending.push_back({slot->get_address() + index, depth + 1});
    } else if (part.is_pair() || part.is_null()) {
      Value rest = part;
      *slot = tabulate_list(heap, get_list_length(part), [&](size_t /*index*/) {
        return get_car(std::exchange(rest, get_cdr(rest)));
      });
      for (rest = *slot; rest.is_pair(); rest = get_cdr(rest))
        pending.push_back({rest.get_address(), depth + 1});
    } else {
      throw_type_error("a float, or a list, vector or f64vector of floats, as the point", part);
    }
  }
  return point;
}

/// Returns a copy of `point` whose floats are the results of `get_next`.
Value fill_point(Heap& heap, Value point, auto&& get_next) {
  return map_point(
      heap, point, [&](double /*value*/) { return heap.make_float(get_next()); },
      [&](F64VectorRef vector) -> Value {
        const auto copy = heap.allocate_array<F64VectorRef>(vector.get_length());
        std::ranges::generate(Heap::get_writable_elements(copy), std::ref(get_next));
        return copy;
      });
}

Value make_inputs(Heap& heap, Tape& tape, Value point) {
  return map_point(
      heap, point,
      [&](double value) {
        return make_differentiated_float(heap, {value, tape.add_nodes()});
      },
      [&](F64VectorRef vector) -> Value {
        const Value copy = heap.allocate_array<F64VectorRef>(vector.get_length());
        std::ranges::transform(vector.get_elements(), get_element_words(copy).begin(),
                               [&](double value) {
                                 return encode_element(tape, {value, tape.add_nodes()});
                               });
        mark_vector_differentiated(heap, tape, copy);
        return copy;
      });
}

Value begin_gradient(CallContext& call, PairRef identity, Value point) {
  // A rollback never crosses the start or the end of a gradient.
  if (call.is_speculating) return call.confirm_and_retry();
  Heap& heap = call.get_heap();
  return prefix_errors("gradient", [&] {
    if (heap.registers.tape != nullptr)
      throw_error("a nested gradient is not supported; use finite differences of gradients");
    register_derivative_rules();
    // This raises for a malformed point, before any differentiated value exists.
    const Value shape = fill_point(heap, point, [] { return 0.0; });
    const auto tape = std::make_shared<GradientTape>();
    tape->initial_young_epoch = heap.get_young_epoch();
    heap.store_car(identity, Value::from_fixnum(tape->initial_young_epoch));
    heap.install_tape(tape);
    return heap.make_pair(make_inputs(heap, *tape, point), shape);
  });
}

GradientTape* find_tape(Heap& heap, PairRef identity) {
  Tape* const tape = heap.registers.tape;
  return tape != nullptr && identity.get_car() == Value::from_fixnum(tape->initial_young_epoch)
             ? static_cast<GradientTape*>(tape)
             : nullptr;
}

Value end_gradient(CallContext& call, PairRef identity, Value result) {
  if (find_tape(call.get_heap(), identity) == nullptr) return result;
  if (call.is_speculating) return call.confirm_and_retry();
  set_migration_deferred(false);  // Lets a pause that has waited for the tape take effect.
  return call.end_gradient_and_return(result);
}

/// Returns false until the sweep has reached the start of the tape.
bool advance_sweep(Heap& heap, GradientTape& tape, TapeNode result) {
  constexpr size_t kSliceLength = 1 << 15;
  if (!tape.adjoints) {
    tape.adjoints = tape.make_adjoints(kPlainNode + 1);
    tape.add_size(tape.registers.next_node * sizeof(double));
    (*tape.adjoints)[result] = 1;
    tape.unswept_length = result == kPlainNode ? 0 : tape.get_length();
  }
  const size_t end = tape.unswept_length;
  tape.unswept_length = tape.propagate_slice(kSliceLength, end, *tape.adjoints);
  heap.charge_fuel(tape.unswept_length == 0 ? end : kSliceLength);
  return tape.unswept_length == 0;
}

Value finish_gradient(CallContext& call, PairRef identity, Value result, Value shape) {
  if (call.is_speculating) return call.confirm_and_retry();
  Heap& heap = call.get_heap();
  return prefix_errors("gradient", [&] {
    GradientTape* const tape = find_tape(heap, identity);
    if (tape == nullptr) throw_error("a continuation has re-entered the procedure after an exit");
    if (!is_differentiated_float(result) && !is_number(result))
      throw_type_error("a real number as the result of the procedure", result);
    if (!advance_sweep(heap, *tape, get_tape_node(result))) return kFalse;
    const bool is_nan = std::isnan(convert_to_tape_number(result).value);
    TapeNode node = kPlainNode;
    const Value derivatives =
        fill_point(heap, shape, [&] { return is_nan ? std::nan("") : (*tape->adjoints)[++node]; });
    return end_gradient(call, identity,
                        heap.make_object(ObjectType::kMultipleValues, {result, derivatives}));
  });
}

constexpr Builtin kGradientBuiltins[] = {
    {"(%begin-gradient identity point)",
     "Starts a tape. Returns a pair of a differentiated copy of `point` and its shape.",
     invoke_builtin<begin_gradient>},
    {"(%finish-gradient identity result shape)",
     "Sweeps a part of the tape. After the last, ends the gradient and returns `result` and its "
     "derivatives; otherwise returns #f.",
     invoke_builtin<finish_gradient>},
    {"(%end-gradient identity result)", "Ends the gradient unless it has ended. Returns `result`.",
     invoke_builtin<end_gradient>},
};

const BuiltinTopic kTopic("Numerical methods", kGradientBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
