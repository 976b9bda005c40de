#include "math/quicksort.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "math/sort_functions.h"

namespace alate::math {
namespace {

/// A median of medians of 3^kDepth evenly spaced elements.
template <int kDepth>
double choose_pivot(std::span<const double> numbers) {
  if constexpr (kDepth == 0) {
    return numbers[numbers.size() / 2];
  } else {
    const size_t third = numbers.size() / 3;
    const double a = choose_pivot<kDepth - 1>(numbers.first(third));
    const double b = choose_pivot<kDepth - 1>(numbers.subspan(third, third));
    const double c = choose_pivot<kDepth - 1>(numbers.last(third));
    return std::max(std::min(a, b), std::min(std::max(a, b), c));
  }
}

/// Returns a range of indexes that holds only `pivot`, with no greater element before it and no
/// lesser one after it. It holds all copies of `pivot` if it starts in the first eighth.
std::pair<size_t, size_t> partition_numbers(const SortFunctions& functions,
                                            std::span<double> numbers, double pivot) {
  const size_t low_count = functions.partition_array(numbers.data(), numbers.size(), pivot);
  const std::span rest = numbers.subspan(low_count);
  if (low_count >= numbers.size() / 8 || rest.size() <= functions.max_short_count)
    return {low_count, low_count};
  if (pivot == HUGE_VAL) return {low_count, numbers.size()};
  return {low_count, low_count + functions.partition_array(rest.data(), rest.size(),
                                                           std::nextafter(pivot, HUGE_VAL))};
}

void sort_range(const SortFunctions& functions, std::span<double> numbers, size_t max_depth) {
  if (numbers.size() <= functions.max_short_count)
    return functions.sort_short_array(numbers.data(), numbers.size());
  if (max_depth == 0) return std::sort(numbers.begin(), numbers.end());
  const auto [begin, end] = partition_numbers(functions, numbers, choose_pivot<2>(numbers));
  sort_range(functions, numbers.first(begin), max_depth - 1);
  sort_range(functions, numbers.subspan(end), max_depth - 1);
}

}  // namespace

void sort_numbers(std::span<double> numbers, InstructionSet instruction_set) {
  constexpr size_t kMinNetworkSize = 12;
  if (numbers.size() < kMinNetworkSize) return std::sort(numbers.begin(), numbers.end());
  sort_range(get_sort_functions(instruction_set), numbers,
             size_t{2} * std::bit_width(numbers.size()));
}

size_t split_numbers(std::span<double> numbers, InstructionSet instruction_set) {
  const auto [begin, end] =
      partition_numbers(get_sort_functions(instruction_set), numbers, choose_pivot<3>(numbers));
  const size_t middle = numbers.size() / 2;
  const size_t boundary = std::clamp(middle, begin, end);
  if (std::min(boundary, numbers.size() - boundary) >= numbers.size() / 8) return boundary;
  std::ranges::nth_element(numbers, numbers.begin() + std::ssize(numbers) / 2);
  return middle;
}

}  // namespace alate::math
