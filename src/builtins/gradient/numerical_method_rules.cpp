// The derivative rules for `interpolate` and `find-root`.
#include "builtins/data/spline.h"
#include "builtins/gradient/rules.h"
#include "data/errors.h"

namespace alate {
namespace {

/// A number whose operators add to a tape.
struct RecordingNumber {
  friend RecordingNumber operator+(RecordingNumber x, RecordingNumber y) {
    return record_result(x.value + y.value, x, 1, y, 1);
  }
  friend RecordingNumber operator-(RecordingNumber x, RecordingNumber y) {
    return record_result(x.value - y.value, x, 1, y, -1);
  }
  friend RecordingNumber operator*(RecordingNumber x, RecordingNumber y) {
    return record_result(x.value * y.value, x, y.value, y, x.value);
  }
  friend RecordingNumber operator/(RecordingNumber x, RecordingNumber y) {
    const double quotient = x.value / y.value;
    return record_result(quotient, x, 1 / y.value, y, -quotient / y.value);
  }

  static RecordingNumber record_result(double result, RecordingNumber x, double x_partial,
                                       RecordingNumber y, double y_partial) {
    Tape* const tape = x.tape != nullptr ? x.tape : y.tape;
    if (tape == nullptr) return {result};
    return {result, tape->add_operation(x.node, x_partial, y.node, y_partial), tape};
  }

  double value = 0;
  TapeNode node = kPlainNode;
  Tape* tape = nullptr;  ///< May be null for kPlainNode.
};

/// Appends the element words of a sequence of numbers.
void append_element_words(Tape& tape, Value sequence, std::vector<uint64_t>& words) {
  if (is_any_f64vector(sequence)) {
    for (size_t index = 0; index < get_element_words(sequence).size(); ++index)
      words.push_back(load_element_word(sequence, index));
  } else if (VectorRef::matches(sequence)) {
    for (const Value number : VectorRef(sequence).get_slots())
      words.push_back(convert_to_element_word(tape, number));
  }
  for (; sequence.is_pair(); sequence = get_cdr(sequence))
    words.push_back(convert_to_element_word(tape, get_car(sequence)));
}

Value differentiate_curve(const RuleCall& call) {
  const Value xs = call.arguments[0], ys = call.arguments[1], is_cubic = call.arguments[2];
  if (!is_differentiated_sequence(xs) && !is_differentiated_sequence(ys)) return kNotDifferentiated;
  const F64VectorRef curve(call.call_plain(
      {make_plain_sequence(call.heap, xs), make_plain_sequence(call.heap, ys), is_cubic}));
  std::vector<uint64_t> words;
  words.reserve(curve.get_length());
  append_element_words(call.tape, xs, words);
  append_element_words(call.tape, ys, words);
  if (!is_cubic.is_false()) {
    std::vector<RecordingNumber> numbers;
    for (const uint64_t word : words) {
      const auto [value, node] = decode_element(word);
      numbers.push_back({value, node, &call.tape});
    }
    const std::span<const RecordingNumber> points(numbers);
    for (const RecordingNumber& curvature :
         compute_curvatures(points.first(points.size() / 2), points.last(points.size() / 2)))
      words.push_back(encode_element(call.tape, {curvature.value, curvature.node}));
  }
  words.resize(curve.get_length());
  return tabulate_elements(call, words.size(), [&](size_t index) { return words[index]; });
}

// The root r of f has the derivative of f(r) at a fixed r, divided by -f'(r). To find f'(r) without
// another evaluation, each argument is a new node with no edges, from the first differentiated
// result on. It is stored on the tape directly after a new copy of the previous result.

/// Returns the argument for the result after `results`.
Value make_trial_argument(const RuleCall& call, std::span<uint64_t> results, double argument) {
  const TapeNumber previous = decode_element(results.back());
  const TapeNode copy = call.tape.add_nodes(2);
  call.tape.add_edge(copy, previous.node, 1);
  call.tape.reserve_edges(2);
  results.back() = encode_element(call.tape, {previous.value, copy});
  return make_element_value(call.heap, encode_element(call.tape, {argument, copy + 1}));
}

Value make_root(const RuleCall& call, const TapeNumber* argument, TapeNumber result) {
  if (result.node == kPlainNode) return call.heap.make_float(argument->value);
  Adjoints adjoints = call.tape.make_adjoints(argument->node);
  adjoints[result.node] = 1;
  const size_t begin = call.tape.find_position(argument), end = call.tape.get_length();
  call.tape.propagate_adjoints(begin, end, adjoints);
  call.heap.charge_fuel(end - begin);
  const double slope = adjoints[argument->node];
  if (slope == 0)
    throw_error("the root {} has no derivative, because the slope there is 0", argument->value);
  return call.make_number(argument->value, call.tape.add_operation(result.node, -1 / slope));
}

Value differentiate_root(const RuleCall& call) {
  const auto get_value = [&](size_t index) {
    return remove_derivative(call.heap, call.arguments[index]);
  };
  const Value step = call.call_plain({get_value(0), get_value(1), get_value(2),
                                      make_plain_sequence(call.heap, call.arguments[3])});
  if (!is_differentiated_vector(call.arguments[3])) return step;
  const std::span<uint64_t> results = get_element_words(call.arguments[3]);
  if (!step.is_pair()) return make_trial_argument(call, results, get_float(step));
  const double root = get_float(get_car(step));
  // The first two arguments are the bounds.
  for (size_t index = results.size() - 1;
       index >= 2 && is_differentiated_element(results[index - 1]); --index) {
    const TapeNumber* argument = get_stored_number(results[index - 1]) + 1;
    if (argument->value == root)
      return call.heap.make_list({make_root(call, argument, decode_element(results[index]))});
  }
  return make_trial_argument(call, results, root);  // The search ignores a surplus result.
}

constexpr DerivativeRule kRules[] = {
    {"%pack-curve", invoke_rule<differentiate_curve>},
    {"%find-root", invoke_direct_rule<differentiate_root>},
};

}  // namespace

std::span<const DerivativeRule> get_numerical_method_rules() { return kRules; }

}  // namespace alate
