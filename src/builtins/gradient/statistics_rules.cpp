// The derivative rules for builtins/data/statistics.cpp.
#include <cmath>

#include "builtins/gradient/rules.h"
#include "data/statistics.h"

namespace alate {
namespace {

/// A statistic of a sample, whose rule adds the edges to `node`.
struct Statistic {
  void add_partial(const TapeNumber& operand, double partial) const {
    tape.add_edge(node, operand.node, partial);
  }
  std::vector<double> list_values() const {
    std::vector<double> values(sample.size());
    std::ranges::transform(sample, values.begin(), &TapeNumber::value);
    return values;
  }
  double get_size() const { return static_cast<double>(sample.size()); }
  /// Moves the element of `rank` to that index, and those of lower ranks before it. Ties are broken
  /// by node, so that the derivative does not depend on the algorithm.
  const TapeNumber& select_rank(size_t rank) {
    std::ranges::nth_element(sample, sample.begin() + static_cast<ptrdiff_t>(rank), {},
                             [](TapeNumber x) { return std::pair(x.value, x.node); });
    return sample[rank];
  }

  Tape& tape;
  std::vector<TapeNumber> sample;
  TapeNumber probability;
  double value;
  TapeNode node;
};

template <void (*kAddPartials)(Statistic&)>
Value differentiate_statistic(const RuleCall& call) {
  const Value sequence = call.arguments[0];
  if (!call.has_differentiated_argument() && !is_differentiated_sequence(sequence))
    return kNotDifferentiated;
  const Value probability =
      call.arguments.size() == 2 ? call.arguments[1] : Value::encode_float(0.5);
  const Value plain_arguments[] = {make_plain_sequence(call.heap, sequence),
                                   remove_derivative(call.heap, probability)};
  const double value = get_float(call.call_plain({plain_arguments, call.arguments.size()}));
  Statistic statistic{call.tape, list_tape_numbers(sequence), convert_to_tape_number(probability),
                      value, call.tape.add_nodes()};
  kAddPartials(statistic);
  return call.make_number(value, statistic.node);
}

void differentiate_mean(Statistic& mean) {
  const double weight = 1 / mean.get_size();
  for (const TapeNumber& number : mean.sample) mean.add_partial(number, weight);
}

void add_scaled_deviations(const Statistic& statistic, double scale) {
  const double mean = compute_mean(statistic.list_values());
  scale /= statistic.get_size() - 1;
  for (const TapeNumber& number : statistic.sample)
    statistic.add_partial(number, multiply_derivatives(scale, number.value - mean));
}

void differentiate_variance(Statistic& variance) { add_scaled_deviations(variance, 2); }

void differentiate_deviation(Statistic& deviation) {
  add_scaled_deviations(deviation, 1 / deviation.value);
}

void differentiate_quantile(Statistic& quantile) {
  const double last_rank = quantile.get_size() - 1;
  if (last_rank == 0) return quantile.add_partial(quantile.sample[0], 1);
  const double position = last_rank * quantile.probability.value;
  const double rank = std::min(std::floor(position), last_rank - 1);
  const TapeNumber lower = quantile.select_rank(static_cast<size_t>(rank));
  const TapeNumber upper = quantile.select_rank(static_cast<size_t>(rank) + 1);
  quantile.add_partial(lower, 1 - (position - rank));
  quantile.add_partial(upper, position - rank);
  quantile.add_partial(quantile.probability, last_rank * (upper.value - lower.value));
}

void differentiate_tail_mean(Statistic& mean) {
  const double threshold = compute_quantile(mean.list_values(), mean.probability.value);
  std::erase_if(mean.sample, [&](TapeNumber number) { return number.value > threshold; });
  differentiate_mean(mean);
}

void differentiate_shortfall(Statistic& shortfall) {
  const double tail_size = shortfall.get_size() * shortfall.probability.value;
  const double full_count = std::max(std::ceil(tail_size) - 1, 0.0);
  const TapeNumber boundary = shortfall.select_rank(static_cast<size_t>(full_count));
  if (full_count == 0) return shortfall.add_partial(boundary, -1);
  for (const TapeNumber& number :
       std::span(shortfall.sample).first(static_cast<size_t>(full_count)))
    shortfall.add_partial(number, -1 / tail_size);
  shortfall.add_partial(boundary, (full_count - tail_size) / tail_size);
  shortfall.add_partial(shortfall.probability,
                        -(boundary.value + shortfall.value) / shortfall.probability.value);
}

Value differentiate_dot_product(const RuleCall& call) {
  if (std::ranges::none_of(call.arguments, is_differentiated_sequence)) return kNotDifferentiated;
  const double product =
      get_float(call.call_plain({make_plain_sequence(call.heap, call.arguments[0]),
                                 make_plain_sequence(call.heap, call.arguments[1])}));
  const std::vector<TapeNumber> left = list_tape_numbers(call.arguments[0]);
  const std::vector<TapeNumber> right = list_tape_numbers(call.arguments[1]);
  const TapeNode node = call.tape.add_nodes();
  for (size_t index = 0; index < left.size(); ++index) {
    call.tape.add_edge(node, left[index].node, right[index].value);
    call.tape.add_edge(node, right[index].node, left[index].value);
  }
  return call.make_number(product, node);
}

Value differentiate_centering(const RuleCall& call) {
  const Value sequence = call.arguments[1];
  if (!is_differentiated_sequence(sequence)) return kNotDifferentiated;
  const F64VectorRef deviations(
      call.call_plain({call.arguments[0], make_plain_sequence(call.heap, sequence)}));
  Statistic mean{
      .tape = call.tape, .sample = list_tape_numbers(sequence), .node = call.tape.add_nodes()};
  differentiate_mean(mean);
  return tabulate_elements(call, mean.sample.size(), [&](size_t index) {
    const TapeNode node = call.tape.add_operation(mean.sample[index].node, 1, mean.node, -1);
    return encode_element(call.tape, {deviations.get_elements()[index], node});
  });
}

constexpr DerivativeRule kRules[] = {
    {"mean", invoke_rule<differentiate_statistic<differentiate_mean>>},
    {"variance", invoke_rule<differentiate_statistic<differentiate_variance>>},
    {"standard-deviation", invoke_rule<differentiate_statistic<differentiate_deviation>>},
    {"quantile median", invoke_rule<differentiate_statistic<differentiate_quantile>>},
    {"tail-mean", invoke_rule<differentiate_statistic<differentiate_tail_mean>>},
    {"expected-shortfall", invoke_rule<differentiate_statistic<differentiate_shortfall>>},
    {"dot-product", invoke_rule<differentiate_dot_product>},
    {"%subtract-mean", invoke_rule<differentiate_centering>},
};

}  // namespace

std::span<const DerivativeRule> get_statistics_rules() { return kRules; }

}  // namespace alate
