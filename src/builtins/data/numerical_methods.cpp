// The steps of lib/tables/numerical_methods.scm, and Sobol sequences.

#include <boost/math/tools/toms748_solve.hpp>
#include <boost/random/sobol.hpp>
#include <cmath>

#include "builtins/data/nested_arrays.h"
#include "builtins/data/spline.h"

namespace alate {
namespace {

struct Sample {
  double argument;
  double value;

  double get_magnitude() const { return std::abs(value); }
};

/// Whether the magnitude grows towards the converged bracket from `left` to `right`.
bool is_pole(std::span<const Sample> samples, Sample left, Sample right) {
  constexpr double kNeighborDistanceRatio = 1e6;
  constexpr double kMinGrowthRatio = 32;
  const double distance = kNeighborDistanceRatio * (right.argument - left.argument);
  // The nearest samples that are far enough for a root's rounding noise not to matter.
  Sample below = samples[0], above = samples[1];
  for (const Sample& sample : samples) {
    if (sample.argument < left.argument - distance && sample.argument > below.argument)
      below = sample;
    if (sample.argument > right.argument + distance && sample.argument < above.argument)
      above = sample;
  }
  const double peak = std::max(left.get_magnitude(), right.get_magnitude());
  // A bound may itself be next to the pole or step, and then its side shows no growth.
  double bracket_magnitude = 0, neighbor_magnitude = 0;
  for (const auto& [end, neighbor] : {std::pair(left, below), std::pair(right, above)}) {
    if (std::abs(end.argument - neighbor.argument) <= distance) continue;
    bracket_magnitude = std::max(bracket_magnitude, end.get_magnitude());
    neighbor_magnitude = std::max(neighbor_magnitude, neighbor.get_magnitude());
  }
  if (neighbor_magnitude > 0 && bracket_magnitude > kMinGrowthRatio * neighbor_magnitude)
    return true;
  // Slower growth counts if it exceeds every other value.
  return std::min(left.get_magnitude(), right.get_magnitude()) >
             std::max(samples[0].get_magnitude(), samples[1].get_magnitude()) &&
         peak == std::ranges::max(samples, {}, &Sample::get_magnitude).get_magnitude();
}

/// C++ cannot call a Scheme procedure, so each step replays the solver on `results`, the function's
/// values at `lower`, `upper` and each argument that an earlier step returned. Returns the next
/// argument, or a list of the root.
Value advance_root_search(Heap& heap, double lower, double upper, double tolerance,
                          F64VectorRef results) {
  using Limits = std::numeric_limits<double>;
  const std::span<const double> initial = select_range(results, 0, 2);
  const std::span<const double> values = results.get_elements();
  std::vector<Sample> samples = {{lower, initial[0]}, {upper, initial[1]}};
  std::optional<double> next_argument;
  const auto replay_function = [&](double argument) {
    if (samples.size() == values.size()) {
      next_argument = next_argument.value_or(argument);
      return 0.0;  // Terminates the solver.
    }
    const double value = values[samples.size()];
    samples.push_back({argument, value});
    return value;
  };
  const auto has_converged = [&](double left, double right) {
    return right - left <=
           std::max({tolerance, 4 * Limits::epsilon() * std::abs(left), Limits::min()});
  };
  Sample left = samples[0], right = samples[1];
  const auto narrow_bracket = [&] {
    std::uintmax_t evaluation_count = 10'000;
    const auto [start, end] =
        boost::math::tools::toms748_solve(replay_function, left.argument, right.argument,
                                          left.value, right.value, has_converged, evaluation_count);
    if (next_argument) return;
    if (!has_converged(start, end)) throw_error("no convergence in [{}, {}]", start, end);
    left = *std::ranges::find(samples, start, &Sample::argument);
    right = *std::ranges::find(samples, end, &Sample::argument);
  };
  heap.charge_fuel(32 * values.size());
  narrow_bracket();
  tolerance = 0;
  bool may_be_pole = true;
  if (!next_argument && !has_converged(left.argument, right.argument)) {
    // Near a root, a secant step reduces the magnitude. If it does not, only a search to full
    // precision can tell a pole from a function that is far from linear in the bracket.
    const double fraction = 1 / (1 - right.value / left.value);
    const double value = replay_function(std::lerp(left.argument, right.argument, fraction));
    may_be_pole = 2 * std::abs(value) > std::min(left.get_magnitude(), right.get_magnitude());
    if (may_be_pole) narrow_bracket();
  }
  if (next_argument) return heap.make_float(*next_argument);
  const Sample best = std::ranges::min(left, right, {}, &Sample::get_magnitude);
  if (may_be_pole && is_pole(samples, left, right))
    throw_error("the sign changes at a pole near {}, which is not a root", best.argument);
  return heap.make_list({heap.make_float(best.argument)});
}

bool is_plain_float(Value value) { return is_float(value); }

size_t get_sequence_length(Value sequence) {
  if (F64VectorRef::matches(sequence)) return F64VectorRef(sequence).get_length();
  if (VectorRef::matches(sequence)) return VectorRef(sequence).get_length();
  return get_list_length(sequence);
}

void copy_finite_numbers(Heap& heap, Value sequence, std::span<double> numbers) {
  const bool is_packed = F64VectorRef::matches(sequence);
  for (size_t index = 0; index < numbers.size(); ++index) {
    Value element = kFalse;
    if (is_packed) {
      numbers[index] = F64VectorRef(sequence).get_elements()[index];
    } else {
      element = sequence.is_pair() ? get_car(std::exchange(sequence, get_cdr(sequence)))
                                   : load_slot(sequence, index);
      numbers[index] = is_number(element) ? convert_to_double(element) : std::nan("");
    }
    if (std::isfinite(numbers[index])) continue;
    throw_type_error(fmt::format("a finite number at index {}", index),
                     is_packed ? heap.make_float(numbers[index]) : element);
  }
}

F64VectorRef pack_curve(Heap& heap, Value knots, Value values, bool is_cubic) {
  const size_t size = get_sequence_length(knots), value_count = get_sequence_length(values);
  if (size != value_count || size < 2) {
    throw_error("expected xs and ys of the same length, at least 2, but got lengths {} and {}",
                size, value_count);
  }
  heap.charge_fuel((is_cubic ? 8 : 2) * size);
  const auto curve = heap.allocate_array<F64VectorRef>(3 * size);
  const std::span<double> numbers = Heap::get_writable_elements(curve);
  const std::span<double> xs = numbers.first(size), ys = numbers.subspan(size, size);
  copy_finite_numbers(heap, knots, xs);
  copy_finite_numbers(heap, values, ys);
  const auto unsorted = std::ranges::adjacent_find(xs, std::greater_equal());
  if (unsorted != xs.end()) {
    throw_error("xs must be strictly increasing, but {} at index {} follows {}", unsorted[1],
                unsorted - xs.begin() + 1, unsorted[0]);
  }
  if (is_cubic) {
    std::ranges::copy(compute_curvatures<double>(xs, ys), numbers.last(size).begin());
  } else {
    std::ranges::fill(numbers.last(size), 0.0);
  }
  return curve;
}

VectorRef make_sobol_points(Heap& heap, size_t count, size_t dimension, OptionalIndex start) {
  constexpr size_t kMaxDimension = boost::random::default_sobol_table::max_dimension;
  constexpr int kBitCount = std::numeric_limits<double>::digits;
  if (dimension == 0 || dimension > kMaxDimension) {
    throw_error("expected a dimension from 1 to {}, but got {}", kMaxDimension, dimension);
  }
  const size_t first_index = start.value_or(1);
  if ((first_index + count) >> kBitCount != 0) {
    throw_error("start + count must be less than 2^{}", kBitCount);
  }
  // The engine omits the origin, which has index 0.
  boost::random::sobol_engine<uint64_t, kBitCount> engine(dimension);
  engine.seed(std::max<uint64_t>(first_index, 1) - 1);
  heap.charge_fuel(dimension * (count + kBitCount));
  return tabulate_vector(heap, count, [&](size_t index) {
    return build_array<F64VectorRef>(heap, dimension, [&](double* coordinates) {
      std::generate_n(coordinates, dimension, [&] {
        return first_index + index == 0 ? 0.0 : static_cast<double>(engine()) * 0x1p-53;
      });
    });
  });
}

constexpr Builtin kNumericalBuiltins[] = {
    {"(%find-root lower upper tolerance results)",
     "Returns the next argument to evaluate after `results`, or a list of the root.",
     invoke_builtin<advance_root_search>},
    {"(%plain-float? number)", "Returns whether `number` is a float that has no derivative.",
     invoke_builtin<is_plain_float>},
    {"(%pack-curve xs ys cubic?)",
     "Returns `xs`, `ys` and the second derivatives as one f64vector.", invoke_builtin<pack_curve>},
    {"(sobol-points count dimension [start])",
     "Returns a vector of `count` points of the Sobol sequence, each an f64vector. `start` is the "
     "index of the first, by default 1; point 0 is the origin.",
     invoke_builtin<make_sobol_points>},
};

const BuiltinTopic kTopic("Numerical methods", kNumericalBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
