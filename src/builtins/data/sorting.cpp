#include <xmmintrin.h>

#include <array>
#include <atomic>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cmath>

#include "builtins/data/array_operations.h"
#include "codec/flat_graph.h"
#include "data/differentiated_arithmetic.h"
#include "math/quicksort.h"

namespace alate {
namespace {

/// Sorting this many numbers takes about a millisecond.
constexpr size_t kMaxStepLength = size_t{1} << 16;

/// Excludes NaN, which has no order, and -0.0, which an unstable sort could exchange with 0.0.
bool is_sortable(double number) {
  return !std::isnan(number) && std::bit_cast<uint64_t>(number) != std::bit_cast<uint64_t>(-0.0);
}

/// Moves the elements below the median of a sample to the front, and returns their number. It has
/// no branch on a comparison, which would be mispredicted for half of the elements.
size_t partition_range(std::span<Value> range, auto is_less) {
  std::array<Value, 63> sample;
  for (size_t index = 0; index < sample.size(); ++index) {
    sample[index] = range[index * (range.size() / sample.size())];
  }
  std::ranges::sort(sample, is_less);
  const Value pivot = sample[sample.size() / 2];
  size_t boundary = 0;
  for (Value& element : range) {
    const bool is_below = is_less(element, pivot);
    std::swap(element, range[boundary]);
    boundary += is_below;
  }
  return boundary;
}

/// Sorts a short range and returns its length. Splits a long one into two parts that can be sorted
/// separately, and returns the length of the first.
size_t sort_or_split(std::span<Value> range, auto is_less) {
  if (range.size() <= kMaxStepLength) {
    boost::sort::pdqsort_branchless(range.begin(), range.end(), is_less);
    return range.size();
  }
  const size_t boundary = partition_range(range, is_less);
  if (std::min(boundary, range.size() - boundary) >= range.size() / 8) return boundary;
  std::ranges::nth_element(range, range.begin() + std::ssize(range) / 2, is_less);
  return range.size() / 2;
}

size_t sort_or_split(std::span<double> range) {
  static const math::InstructionSet instruction_set = math::detect_instruction_set();
  if (range.size() > 2 * kMaxStepLength) return math::split_numbers(range, instruction_set);
  math::sort_numbers(range, instruction_set);
  return range.size();
}

Value sort_f64vector(Heap& heap, F64VectorRef vector, size_t start, size_t end) {
  const std::span<const double> elements = select_range(vector, start, end);
  heap.charge_fuel(elements.size());
  if (!std::ranges::all_of(elements, [](double number) { return is_sortable(number); }))
    return kFalse;
  return convert_result(heap, start + sort_or_split(Heap::get_writable_elements(vector).subspan(
                                          start, elements.size())));
}

Value sort_numbers(Heap& heap, Value sequence, size_t start, size_t end) {
  if (F64VectorRef::matches(sequence))
    return sort_f64vector(heap, F64VectorRef(sequence), start, end);
  const auto vector = convert_argument<VectorRef>(sequence);
  const std::span<const Value> elements = select_range(vector, start, end);
  Heap::ensure_writable(vector);
  // Permuting immediates needs no write barrier.
  const std::span range(const_cast<Value*>(elements.data()), elements.size());
  heap.charge_fuel(8 * range.size());
  if (std::ranges::all_of(range, &Value::is_fixnum)) {
    const auto is_less = [](Value x, Value y) { return x.get_fixnum() < y.get_fixnum(); };
    return convert_result(heap, start + sort_or_split(range, is_less));
  }
  const auto is_sortable_float = [](Value value) {
    return value.is_immediate_float() && is_sortable(value.get_immediate_float());
  };
  if (!std::ranges::all_of(range, is_sortable_float)) return kFalse;
  // Nothing collects or throws while the slots hold doubles.
  const std::span numbers(reinterpret_cast<double*>(range.data()), range.size());
  for (Value& slot : range) slot = std::bit_cast<Value>(slot.get_immediate_float());
  const size_t boundary = sort_or_split(numbers);
  for (Value& slot : range) slot = Value::encode_float(std::bit_cast<double>(slot));
  return convert_result(heap, start + boundary);
}

size_t count_nans(Value root) {
  constexpr size_t kMaxValueCount = 256;
  std::vector<Value> values{root};
  for (size_t index = 0; index < values.size(); ++index) {
    if (!values[index].is_pointer()) continue;
    const std::span<const Value> slots = get_sent_slots(values[index]);
    std::copy_n(slots.begin(), std::min(slots.size(), kMaxValueCount - values.size()),
                std::back_inserter(values));
  }
  return std::ranges::count_if(values, [](Value value) {
    return (is_float(value) || is_differentiated_float(value)) &&
           std::isnan(convert_to_tape_number(value).value);
  });
}

/// Identifies the last watch that started on this thread. Each thread has its own range of numbers.
int64_t& get_current_nan_watch() {
  static std::atomic<uint16_t> thread_count = 0;
  thread_local int64_t watch = int64_t{++thread_count} << 44;
  return watch;
}

/// A watch reads the CPU's invalid-operation flag, which every tier sets when it orders a NaN.
int64_t start_nan_watch() {
  if ((_mm_getcsr() & _MM_EXCEPT_INVALID) != 0) _mm_setcsr(_mm_getcsr() & ~_MM_EXCEPT_INVALID);
  return ++get_current_nan_watch();
}

bool is_nan_watch_clear(int64_t watch) {
  return watch == get_current_nan_watch() && (_mm_getcsr() & _MM_EXCEPT_INVALID) == 0;
}

constexpr Builtin kSortingBuiltins[] = {
    {.signature = "(%sort-or-split-numbers! vector start end)",
     .summary =
         "Sorts the range in ascending order and returns `end`, or partitions it and returns the "
         "boundary. Returns #f unless the range is all fixnums or all ordinary floats.",
     .entry = invoke_builtin<sort_numbers>},
    {.signature = "(%count-nans value)",
     .summary = "Counts the NaNs in the first slots that `value` reaches.",
     .entry = invoke_builtin<count_nans>},
    {.signature = "(%start-nan-watch!)",
     .summary = "Returns a watch for invalid float operations, such as ordering a NaN.",
     .entry = invoke_builtin<start_nan_watch>},
    {.signature = "(%is-nan-watch-clear? watch)",
     .summary = "Returns #f if there was such an operation since `watch` started, and possibly "
                "after a context switch.",
     .entry = invoke_builtin<is_nan_watch_clear>},
};

const BuiltinTopic kTopic("Vectors and bytevectors", kSortingBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
