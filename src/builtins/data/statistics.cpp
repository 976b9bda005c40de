#include "data/statistics.h"

#include <array>
#include <cmath>
#include <ranges>

#include "builtins/data/sequence_view.h"
#include "data/histogram.h"
#include "data/numeric_vector_types.h"
#include "data/printer.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr size_t kMaxBinCount = 10'000;

[[noreturn]] void throw_element_error(size_t index, Value element) {
  if (element.is_false()) throw_error("the value at index {} is missing (#f)", index);
  const std::string_view hint =
      StringRef::matches(element)
          ? "; if this is a CSV column, give read-csv the type `number` for it to find the cell"
          : "";
  throw_error("the value at index {} is not a number: {}{}", index,
              format_value(element, kBriefPrintOptions), hint);
}

using ShortBuffer = std::array<double, 16>;

/// The elements of an f64vector, or of a short list or vector of floats, which `buffer` receives.
[[gnu::always_inline]] inline std::optional<std::span<const double>> read_floats(
    Value sequence, ShortBuffer& buffer) {
  if (F64VectorRef::matches(sequence)) return F64VectorRef(sequence).get_elements();
  size_t count = 0;
  const auto try_append = [&](Value element) {
    if (count == buffer.size() || !element.is_immediate_float()) return false;
    buffer[count++] = element.get_immediate_float();
    return true;
  };
  if (VectorRef::matches(sequence)) {
    if (!std::ranges::all_of(VectorRef(sequence).get_slots(), try_append)) return std::nullopt;
  } else {
    while (sequence.is_pair() && try_append(get_car(sequence))) sequence = get_cdr(sequence);
    if (!sequence.is_null()) return std::nullopt;
  }
  return std::span(buffer.data(), count);
}

/// The elements of a list, vector or numeric vector as doubles. An f64vector is not copied.
class NumberSequence {
 public:
  [[gnu::always_inline]] NumberSequence(Heap& heap, Value sequence) {
    if (const auto floats = read_floats(sequence, short_storage_)) {
      values_ = *floats;
    } else {
      convert_sequence(sequence);
    }
    heap.charge_fuel(values_.size());
  }
  NumberSequence(const NumberSequence&) = delete;
  NumberSequence& operator=(const NumberSequence&) = delete;

  std::span<const double> get_values() const { return values_; }
  /// If so, no element is exact.
  bool has_only_floats() const { return has_only_floats_; }

  /// Throws if there is a NaN, or fewer than `min_size` values.
  std::span<const double> check_sample(size_t min_size) const {
    const auto nan = std::ranges::find_if(values_, [](double value) { return std::isnan(value); });
    if (nan != values_.end()) throw_error("the value at index {} is NaN", nan - values_.begin());
    if (values_.size() < min_size) {
      throw_error("expected {} or more values, but got {}", min_size, values_.size());
    }
    return values_;
  }

  /// As `statistic(check_sample(min_size))`, for a `statistic` that propagates NaN.
  double compute_checked(double (*statistic)(std::span<const double>), size_t min_size) const {
    const double result = values_.size() < min_size ? std::nan("") : statistic(values_);
    if (std::isnan(result)) check_sample(min_size);
    return result;
  }

 private:
  [[gnu::noinline]] void convert_sequence(Value sequence) {
    if (VectorRef::matches(sequence)) {
      const SequenceView view = SequenceView::create(sequence, Header::kMaxLength);
      storage_.resize(view.length, boost::container::default_init);
      values_ = {storage_.data(), storage_.size()};
      if (const std::optional<size_t> fixnum_count = view.copy_numbers(storage_.data())) {
        has_only_floats_ = fixnum_count == 0;
        return;
      }
      storage_.clear();
      convert_elements(VectorRef(sequence).get_slots());
    } else if (sequence.is_pair()) {
      convert_elements(ListElements(sequence));
    } else if (visit_numeric_vector(sequence, [&](auto elements) {
                 storage_.assign(elements.begin(), elements.end());
               })) {
      values_ = {storage_.data(), storage_.size()};
      has_only_floats_ = F32VectorRef::matches(sequence);
    } else {
      throw_type_error("a list, vector or numeric vector", sequence);
    }
  }

  void convert_elements(const auto& elements) {
    for (const Value element : elements) {
      if (element.is_immediate_float()) [[likely]] {
        storage_.push_back(element.get_immediate_float());
        continue;
      }
      if (!is_number(element)) throw_element_error(storage_.size(), element);
      storage_.push_back(convert_to_double(element));
      has_only_floats_ = false;
    }
    values_ = {storage_.data(), storage_.size()};
  }

  ShortBuffer short_storage_;
  boost::container::small_vector<double, 256> storage_;
  bool has_only_floats_ = true;
  std::span<const double> values_;
};

double find_mean(Heap& heap, Value sequence) {
  return NumberSequence(heap, sequence).compute_checked(compute_mean, 1);
}

double find_variance(Heap& heap, Value sequence) {
  return NumberSequence(heap, sequence).compute_checked(compute_variance, 2);
}

double find_standard_deviation(Heap& heap, Value sequence) {
  return std::sqrt(find_variance(heap, sequence));
}

double find_quantile(Heap& heap, Value sequence, Value probability) {
  return compute_quantile(NumberSequence(heap, sequence).check_sample(1),
                          convert_to_probability(probability));
}

double find_median(Heap& heap, Value sequence) {
  return find_quantile(heap, sequence, Value::encode_float(0.5));
}

double find_tail_mean(Heap& heap, Value sequence, Value probability) {
  return compute_tail_mean(NumberSequence(heap, sequence).check_sample(1),
                           convert_to_probability(probability));
}

double find_expected_shortfall(Heap& heap, Value sequence, Value probability) {
  return compute_expected_shortfall(NumberSequence(heap, sequence).check_sample(1),
                                    convert_to_probability(probability));
}

/// Returns the elements of a sequence of numbers if they are all exact; otherwise none.
std::vector<Value> get_exact_elements(Heap& heap, Value sequence) {
  std::vector<Value> elements;
  const auto collect_elements = [&](const auto& range) {
    for (const Value element : range) {
      if (is_float(element)) return elements.clear();
      elements.push_back(element);
    }
  };
  if (VectorRef::matches(sequence)) collect_elements(VectorRef(sequence).get_slots());
  if (sequence.is_pair()) collect_elements(ListElements(sequence));
  visit_numeric_vector(sequence, [&](auto numbers) {
    collect_elements(numbers |
                     std::views::transform([&](auto number) { return box_element(heap, number); }));
  });
  return elements;
}

std::optional<Value> find_exact_dot_product(Heap& heap, Value left, Value right) {
  const std::vector<Value> left_elements = get_exact_elements(heap, left);
  if (left_elements.empty()) return std::nullopt;
  const std::vector<Value> right_elements = get_exact_elements(heap, right);
  if (right_elements.empty()) return std::nullopt;
  Value sum = Value::from_fixnum(0);
  for (size_t index = 0; index < left_elements.size(); ++index) {
    const Value product = multiply_numbers(heap, left_elements[index], right_elements[index]);
    sum = add_numbers(heap, sum, product);
  }
  return sum;
}

Value find_dot_product(Heap& heap, Value left, Value right) {
  const NumberSequence left_numbers(heap, left);
  const NumberSequence right_numbers(heap, right);
  if (left_numbers.get_values().size() != right_numbers.get_values().size()) {
    throw_error("the lengths {} and {} differ", left_numbers.get_values().size(),
                right_numbers.get_values().size());
  }
  if (!left_numbers.has_only_floats() && !right_numbers.has_only_floats()) {
    if (const auto exact_product = find_exact_dot_product(heap, left, right)) return *exact_product;
  }
  const double product = compute_dot_product(left_numbers.get_values(), right_numbers.get_values());
  if (std::isnan(product)) {
    left_numbers.check_sample(0);
    right_numbers.check_sample(0);
  }
  return heap.make_float(product);
}

size_t multiply_float_rows(Heap& heap, VectorRef results, VectorRef rows, Value operand,
                           size_t start) {
  ShortBuffer operand_buffer, row_buffer;
  const auto factors = read_floats(operand, operand_buffer);
  select_range(results, start, rows.get_length());
  if (!factors) return start;
  const size_t end = std::min(rows.get_length(), start + 1 + 16'384 / (factors->size() + 8));
  size_t index = start;
  for (; index < end; ++index) {
    const auto row = read_floats(rows.load_slot(index), row_buffer);
    if (!row || row->size() != factors->size()) break;
    const double product = compute_dot_product(*row, *factors);
    if (std::isnan(product)) break;
    heap.store_slot(results, index, heap.make_float(product));
  }
  heap.charge_fuel((index - start) * (factors->size() + 8) / 4);
  return index;
}

F64VectorRef subtract_mean(Heap& heap, Symbol& caller, Value sequence) {
  return prefix_errors(caller.get_name(), [&] {
    const NumberSequence numbers(heap, sequence);
    const double mean = numbers.compute_checked(compute_mean, 2);
    return build_array<F64VectorRef>(heap, numbers.get_values().size(), [&](double* deviations) {
      for (const double value : numbers.get_values()) *deviations++ = value - mean;
    });
  });
}

Histogram count_bins(Heap& heap, Value sequence, Value requested_bin_count) {
  std::optional<size_t> bin_count;
  if (!requested_bin_count.is_false()) {
    bin_count = convert_argument<size_t>(requested_bin_count);
    if (*bin_count == 0 || *bin_count > kMaxBinCount) {
      throw_error("bin count {} is outside [1, {}]", *bin_count, kMaxBinCount);
    }
  }
  const NumberSequence numbers(heap, sequence);
  const auto [low, high] = std::ranges::minmax(numbers.check_sample(1));
  if (low < -1e300 || high > 1e300) {
    throw_error("the range from {} to {} is too wide to divide into bins", low, high);
  }
  return build_histogram(numbers.get_values(), bin_count);
}

std::string draw_text_histogram(Heap& heap, Value sequence, Value bin_count) {
  return prefix_errors("display-histogram", [&] {
    return format_histogram_text(count_bins(heap, sequence, bin_count));
  });
}

std::string draw_svg_histogram(Heap& heap, Value sequence, const std::optional<std::string>& title,
                               std::optional<Value> bin_count) {
  return format_histogram_svg(count_bins(heap, sequence, bin_count.value_or(kFalse)),
                              title.value_or(""));
}

constexpr Builtin kStatisticsBuiltins[] = {
    {.signature = "(mean numbers)",
     .summary =
         "Returns the arithmetic mean of a list, vector or numeric vector, as a float. A missing "
         "value or NaN raises.",
     .entry = invoke_builtin<find_mean>,
     .effect = BuiltinEffect::kReadsSequences},
    {.signature = "(variance numbers)",
     .summary = "Returns the sample variance, whose divisor is n - 1.",
     .entry = invoke_builtin<find_variance>,
     .effect = BuiltinEffect::kReadsSequences},
    {.signature = "(standard-deviation numbers)",
     .summary = "Returns the sample standard deviation, whose divisor is n - 1.",
     .entry = invoke_builtin<find_standard_deviation>,
     .effect = BuiltinEffect::kReadsSequences},
    {.signature = "(quantile numbers probability)",
     .summary =
         "Returns the quantile at `probability` in [0, 1], interpolated linearly as NumPy does.",
     .entry = invoke_builtin<find_quantile>},
    {.signature = "(median numbers)",
     .summary = "Returns the quantile at 0.5.",
     .entry = invoke_builtin<find_median>},
    {.signature = "(tail-mean numbers probability)",
     .summary = "Returns the mean of the values at or below the quantile at `probability`. "
                "It includes every tie, so it is not the `expected-shortfall`.",
     .entry = invoke_builtin<find_tail_mean>},
    {.signature = "(expected-shortfall outcomes probability)",
     .summary = "Returns the negated mean of exactly the lowest `probability` of `outcomes`, such "
                "as 0.01 for the 99% level. The outcome at the boundary has a fractional weight.",
     .entry = invoke_builtin<find_expected_shortfall>},
    {.signature = "(dot-product left right)",
     .summary = "Returns the sum of the products of two lists, vectors or numeric vectors of equal "
                "length. It is exact if every element is.",
     .entry = invoke_builtin<find_dot_product>,
     .effect = BuiltinEffect::kReadsSequences},
    {.signature = "(histogram->svg numbers [title [bin-count]])",
     .summary = "Returns a histogram of `numbers` as the text of an SVG document.",
     .entry = invoke_builtin<draw_svg_histogram>},
    {.signature = "(%histogram->text numbers bin-count)",
     .summary = "Returns the text of `display-histogram`. `bin-count` may be #f.",
     .entry = invoke_builtin<draw_text_histogram>},
    {.signature = "(%multiply-float-rows! results rows operand start)",
     .summary = "Stores the `dot-product` of `operand` and some of `rows` from `start` that have "
                "only floats. Returns the next index.",
     .entry = invoke_builtin<multiply_float_rows>},
    {.signature = "(%subtract-mean caller numbers)",
     .summary = "Returns the deviations of `numbers` from their mean, as an f64vector.",
     .entry = invoke_builtin<subtract_mean>},
};

const BuiltinTopic kTopic("Statistics", kStatisticsBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
