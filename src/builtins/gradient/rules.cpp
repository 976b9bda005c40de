#include "builtins/gradient/rules.h"

#include <boost/container/small_vector.hpp>
#include <mutex>
#include <sstream>

#include "base/check.h"
#include "data/lists.h"

namespace alate {
namespace {

void register_rule(const DerivativeRule& rule) {
  std::istringstream names{std::string(rule.names)};
  for (std::string name; names >> name;) {
    const Builtin* builtin = find_builtin(name);
    ALATE_CHECK(builtin != nullptr);
    builtin->entry.traits->derivative_rule = rule.rule;
  }
}

/// Calls `visit` on a range with the elements of a list or vector.
auto visit_elements(Value sequence, auto&& visit) {
  return VectorRef::matches(sequence) ? visit(VectorRef(sequence).get_slots())
                                      : visit(ListElements(sequence));
}

}  // namespace

Value RuleCall::call_on_values() const {
  boost::container::small_vector<Value, 4> values;
  for (const Value argument : arguments) values.push_back(remove_derivative(heap, argument));
  return call_plain({values.data(), values.size()});
}

void register_derivative_rules() {
  static std::once_flag flag;
  std::call_once(flag, [] {
    for (const auto rules : {get_number_rules(), get_vector_rules(), get_statistics_rules(),
                             get_matrix_rules(), get_numerical_method_rules()})
      std::ranges::for_each(rules, register_rule);
  });
}

bool is_differentiated_sequence(Value sequence) {
  if (!sequence.is_pair() && !VectorRef::matches(sequence))
    return is_differentiated_vector(sequence);
  return visit_elements(sequence, [](const auto& elements) {
    for (const Value element : elements) {
      if (is_differentiated_float(element)) return true;
    }
    return false;
  });
}

Value make_plain_sequence(Heap& heap, Value sequence) {
  if (!is_differentiated_sequence(sequence)) return sequence;
  if (is_differentiated_vector(sequence)) {
    const std::span<const uint64_t> words = get_element_words(sequence);
    const auto vector = heap.allocate_array<F64VectorRef>(words.size());
    std::ranges::transform(words, Heap::get_writable_elements(vector).begin(),
                           [](uint64_t word) { return decode_element(word).value; });
    return vector;
  }
  std::vector<Value> values;
  visit_elements(sequence, [&](const auto& elements) {
    for (const Value element : elements) values.push_back(remove_derivative(heap, element));
  });
  return heap.make_object(ObjectType::kVector, values);
}

std::vector<TapeNumber> list_tape_numbers(Value sequence) {
  std::vector<TapeNumber> numbers;
  if (is_any_f64vector(sequence)) {
    numbers.resize(get_element_words(sequence).size());
    for (size_t index = 0; index < numbers.size(); ++index)
      numbers[index] = decode_element(load_element_word(sequence, index));
    return numbers;
  }
  visit_elements(sequence, [&](const auto& elements) {
    for (const Value element : elements) numbers.push_back(convert_to_tape_number(element));
  });
  return numbers;
}

}  // namespace alate
