// The derivative rules for the procedures on f64vectors.
#include "builtins/data/array_operations.h"
#include "builtins/gradient/rules.h"
#include "data/numeric_vector_types.h"

namespace alate {
namespace {

/// A view of a differentiated vector serves only for its length and its addresses.
F64VectorRef check_vector(Value value) {
  return is_differentiated_vector(value) ? F64VectorRef(value)
                                         : convert_argument<F64VectorRef>(value);
}

struct IndexRange {
  size_t start;
  size_t count;
};

/// The range of `array` that the optional arguments from `position` on select.
template <typename Array>
IndexRange get_range(const RuleCall& call, Array array, size_t position) {
  const auto get_index = [&](size_t index) -> OptionalIndex {
    if (index >= call.arguments.size()) return std::nullopt;
    return convert_argument<size_t>(call.arguments[index]);
  };
  return {get_index(position).value_or(0),
          select_range(array, get_index(position), get_index(position + 1)).size()};
}

Value test_vector(const RuleCall& call) {
  return Value::from_boolean(is_any_f64vector(call.arguments[0]));
}

Value test_numeric_vector(const RuleCall& call) {
  const Value value = call.arguments[0];
  return Value::from_boolean(is_differentiated_vector(value) || is_numeric_vector(value));
}

Value get_length(const RuleCall& call) {
  return convert_result(call.heap, check_vector(call.arguments[0]).get_length());
}

size_t get_element_index(const RuleCall& call) {
  const size_t length = check_vector(call.arguments[0]).get_length();
  const auto index = convert_argument<int64_t>(call.arguments[1]);
  check_index(index, length);
  return index;
}

Value load_element(const RuleCall& call) {
  return make_element_value(call.heap,
                            load_element_word(call.arguments[0], get_element_index(call)));
}

/// Stores `get_word(index)` into `range` of the first argument.
Value store_words(const RuleCall& call, IndexRange range, auto&& get_word) {
  const Value vector = call.arguments[0];
  if (range.count == 0) return kUnspecified;
  Heap::ensure_writable(vector);
  if (!is_differentiated_vector(vector)) return call.context.differentiate_and_retry(vector);
  call.heap.charge_fuel(range.count / 4);
  for (size_t index = 0;
       uint64_t & word : get_element_words(vector).subspan(range.start, range.count))
    word = get_word(index++);
  return kUnspecified;
}

Value store_element(const RuleCall& call) {
  const size_t index = get_element_index(call);
  const uint64_t word = convert_to_element_word(call.tape, call.arguments[2]);
  return store_words(call, {index, 1}, [&](size_t) { return word; });
}

Value fill_vector(const RuleCall& call) {
  const IndexRange range = get_range(call, check_vector(call.arguments[0]), 2);
  const uint64_t word = convert_to_element_word(call.tape, call.arguments[1]);
  return store_words(call, range, [&](size_t) { return word; });
}

Value copy_into_vector(const RuleCall& call) {
  const F64VectorRef target = check_vector(call.arguments[0]);
  const auto offset = convert_argument<size_t>(call.arguments[1]);
  const IndexRange range = get_range(call, check_vector(call.arguments[2]), 3);
  select_range(target, offset, offset + range.count);
  std::vector<uint64_t> words(range.count);  // The ranges may overlap.
  for (size_t index = 0; index < words.size(); ++index)
    words[index] = load_element_word(call.arguments[2], range.start + index);
  return store_words(call, {offset, range.count}, [&](size_t index) { return words[index]; });
}

Value make_filled_vector(const RuleCall& call) {
  const auto length = convert_argument<size_t>(call.arguments[0]);
  const uint64_t word = convert_to_element_word(call.tape, call.arguments.back());
  return tabulate_elements(call, length, [&](size_t) { return word; });
}

Value pack_numbers(const RuleCall& call, std::span<const Value> numbers) {
  return tabulate_elements(call, numbers.size(), [&](size_t index) {
    return convert_to_element_word(call.tape, numbers[index]);
  });
}

Value pack_arguments(const RuleCall& call) { return pack_numbers(call, call.arguments); }

Value pack_list(const RuleCall& call) {
  return pack_numbers(call, get_list_elements(call.arguments[0]));
}

Value pack_vector(const RuleCall& call) {
  const auto vector = convert_argument<VectorRef>(call.arguments[0]);
  const IndexRange range = get_range(call, vector, 1);
  return pack_numbers(call, vector.get_slots().subspan(range.start, range.count));
}

Value copy_vector(const RuleCall& call) {
  const IndexRange range = get_range(call, check_vector(call.arguments[0]), 1);
  return tabulate_elements(call, range.count, [&](size_t index) {
    return load_element_word(call.arguments[0], range.start + index);
  });
}

Value append_vectors(const RuleCall& call) {
  size_t length = 0;
  for (const Value vector : call.arguments) length += check_vector(vector).get_length();
  auto vector = call.arguments.begin();
  size_t index = 0;
  return tabulate_elements(call, length, [&](size_t) {
    for (; index == get_element_words(*vector).size(); index = 0) ++vector;
    return load_element_word(*vector, index++);
  });
}

template <bool kIsList>
Value unpack_vector(const RuleCall& call) {
  const IndexRange range = get_range(call, check_vector(call.arguments[0]), 1);
  const auto make_element = [&](size_t index) {
    call.heap.allocate_words(0);  // Checks the allocation limit.
    return make_element_value(call.heap, load_element_word(call.arguments[0], range.start + index));
  };
  if (kIsList) return tabulate_list(call.heap, range.count, make_element);
  const VectorRef vector = call.heap.make_vector(range.count, kFalse);
  for (size_t index = 0; index < range.count; ++index)
    initialize_slot(vector, index, make_element(index));
  return vector;
}

/// The library then sorts by comparisons.
Value decline_sort(const RuleCall& /*call*/) { return kFalse; }

constexpr DerivativeRule kRules[] = {
    {"f64vector?", invoke_rule<test_vector>},
    {"%numeric-vector?", invoke_rule<test_numeric_vector>},
    {"f64vector-length", invoke_rule<get_length>},
    {"f64vector-ref", invoke_rule<load_element>},
    {"f64vector-set!", invoke_direct_rule<store_element>},
    {"f64vector-fill!", invoke_direct_rule<fill_vector>},
    {"f64vector-copy!", invoke_direct_rule<copy_into_vector>},
    {"make-f64vector", invoke_direct_rule<make_filled_vector>},
    {"f64vector", invoke_direct_rule<pack_arguments>},
    {"list->f64vector", invoke_rule<pack_list>},
    {"vector->f64vector", invoke_rule<pack_vector>},
    {"f64vector-copy", invoke_direct_rule<copy_vector>},
    {"f64vector-append", invoke_direct_rule<append_vectors>},
    {"f64vector->list", invoke_direct_rule<unpack_vector<true>>},
    {"f64vector->vector", invoke_direct_rule<unpack_vector<false>>},
    {"%sort-or-split-numbers!", invoke_direct_rule<decline_sort>},
};

}  // namespace

std::span<const DerivativeRule> get_vector_rules() { return kRules; }

}  // namespace alate
