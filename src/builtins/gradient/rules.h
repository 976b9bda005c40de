#pragma once

#include <initializer_list>

#include "data/differentiated_arithmetic.h"
#include "vm/invoke_builtin.h"

// A derivative rule replaces a built-in procedure inside `gradient`. It gets the value, and every
// error, from the procedure itself, on plain copies of the arguments. A procedure without a rule
// either ignores what its arguments are, as `cons` does, or raises a type error.

namespace alate {

/// One call of a built-in procedure that has a rule.
struct RuleCall {
  /// Thrown if the procedure has returned kSignal.
  struct Signal {};

  /// Calls the procedure without its rule.
  Value call_plain(std::span<const Value> plain_arguments) const {
    const Value result = function(context, plain_arguments.data(), plain_arguments.size());
    if (result == kSignal) throw Signal{};
    return result;
  }
  Value call_plain(std::initializer_list<Value> plain_arguments) const {
    return call_plain(std::span(plain_arguments));
  }
  /// Likewise, with the value of each argument that is a differentiated float.
  Value call_on_values() const;

  bool has_differentiated_argument() const {
    return std::ranges::any_of(arguments, is_differentiated);
  }
  Value make_number(double value, TapeNode node) const {
    return make_differentiated_float(heap, {value, node});
  }

  CallContext& context;
  Heap& heap;  ///< Its Registers::tape is null during the call.
  Tape& tape;
  std::span<const Value> arguments;
  BuiltinFunction function;
};

/// The result of a rule whose arguments need no derivative.
inline constexpr Value kNotDifferentiated = kAbsent;

/// The BuiltinTraits::derivative_rule for `kRule`.
template <Value (*kRule)(const RuleCall&)>
Value invoke_rule(CallContext& call, const Value* arguments, size_t count,
                  BuiltinFunction function) noexcept {
  Heap& heap = call.get_heap();
  Tape* const tape = std::exchange(heap.registers.tape, nullptr);
  Value result = kSignal;
  try {
    result = kRule({call, heap, *tape, {arguments, count}, function});
    if (result == kNotDifferentiated) result = function(call, arguments, count);
  } catch (const RuleCall::Signal&) {
    result = kSignal;
  } catch (...) {
    result = call.handle_current_exception();
  }
  heap.registers.tape = tape;
  return result;
}

/// Applies `kRule` only if an argument is itself differentiated.
template <Value (*kRule)(const RuleCall&)>
Value apply_if_differentiated(const RuleCall& call) {
  return call.has_differentiated_argument() ? kRule(call) : kNotDifferentiated;
}
template <Value (*kRule)(const RuleCall&)>
inline constexpr auto invoke_direct_rule = invoke_rule<apply_if_differentiated<kRule>>;

struct DerivativeRule {
  std::string_view names;  ///< Of built-in procedures, separated by spaces.
  decltype(BuiltinTraits::derivative_rule) rule;
};

std::span<const DerivativeRule> get_number_rules();
std::span<const DerivativeRule> get_vector_rules();
std::span<const DerivativeRule> get_statistics_rules();
std::span<const DerivativeRule> get_matrix_rules();
std::span<const DerivativeRule> get_numerical_method_rules();

/// Must precede Heap::install_tape. Thread-safe.
void register_derivative_rules();

// Sequences: lists, vectors, f64vectors and differentiated vectors.

inline bool is_any_f64vector(Value value) {
  return F64VectorRef::matches(value) || is_differentiated_vector(value);
}

/// Whether `sequence` is a differentiated vector, or a list or vector with a differentiated float.
bool is_differentiated_sequence(Value sequence);
/// Returns a sequence with the values of the elements, or `sequence` itself if it is not
/// differentiated. A list becomes a vector.
Value make_plain_sequence(Heap& heap, Value sequence);
/// Throws a type error for an element that is not a number.
std::vector<TapeNumber> list_tape_numbers(Value sequence);

/// Element `index` of an f64vector or differentiated vector, as a word of the latter.
inline uint64_t load_element_word(Value vector, size_t index) {
  const uint64_t word = get_element_words(vector)[index];
  return is_differentiated_vector(vector) ? word
                                          : encode_plain_element(std::bit_cast<double>(word));
}
/// Throws a type error unless `number` is a number or a differentiated float.
inline uint64_t convert_to_element_word(Tape& tape, Value number) {
  return is_differentiated_float(number) ? encode_element(tape, number)
                                         : encode_plain_element(convert_to_double(number));
}
/// Returns a new vector with the element words `get_word(index)`. It is an f64vector if all are
/// plain.
Value tabulate_elements(const RuleCall& call, size_t length, auto&& get_word) {
  const Value vector = call.heap.allocate_array<F64VectorRef>(length);
  call.heap.charge_fuel(length);
  bool is_plain = true;
  for (size_t index = 0; uint64_t & word : get_element_words(vector)) {
    word = get_word(index++);
    is_plain &= !is_differentiated_element(word);
  }
  if (!is_plain) mark_vector_differentiated(call.heap, call.tape, vector);
  return vector;
}

}  // namespace alate
