// Shortcuts for the procedures of lib/ that make several passes over a sequence.
#include <cmath>

#include "builtins/data/invoke_shortcut.h"
#include "builtins/data/sequence_view.h"

namespace alate {
namespace {

Value sum_column(Heap& heap, Value numbers) {
  const auto view = SequenceView::create(numbers, kMaxShortcutLength);
  if (!view.is_valid()) return kAbsent;
  heap.charge_fuel(view.length / 2);
  double sum = 0, compensation = 0;
  const auto add_number = [&](double number) {
    const double next_sum = sum + number, added = next_sum - sum;
    compensation += (sum - (next_sum - added)) + (number - added);
    sum = next_sum;
  };
  if (view.container == Container::kF64Vector) {
    std::ranges::for_each(F64VectorRef(numbers).get_elements(), add_number);
  } else if (!view.visit_elements([&](Value element) {
               if (is_float(element)) add_number(get_float(element));
               return is_float(element);
             })) {
    return kAbsent;
  }
  // The library procedure decides the sign of a zero, and whether to compensate.
  const bool is_accurate = std::isfinite(sum) && std::abs(compensation) < 1e-11 * std::abs(sum);
  return is_accurate ? heap.make_float(sum) : kAbsent;
}

/// Returns the elements of `view`, in `storage` unless it is an f64vector; or none.
std::span<const double> read_numbers(const SequenceView& view, ScratchArray<double>& storage) {
  if (view.container == Container::kF64Vector) return F64VectorRef(view.value).get_elements();
  storage.resize(view.length, boost::container::default_init);
  return {storage.data(), view.copy_numbers(storage.data()) ? view.length : 0};
}

/// For the linear method at one number.
Value interpolate_point(Heap& heap, Value knots, Value values, Value point, Value options) {
  if (!options.is_null() || (!is_float(point) && !point.is_fixnum())) return kAbsent;
  const auto knot_view = SequenceView::create(knots, kMaxShortcutLength);
  const auto value_view = SequenceView::create(values, kMaxShortcutLength);
  if (!knot_view.is_valid() || !value_view.is_valid()) return kAbsent;
  ScratchArray<double> knot_storage, value_storage;
  const std::span<const double> xs = read_numbers(knot_view, knot_storage);
  const std::span<const double> ys = read_numbers(value_view, value_storage);
  heap.charge_fuel(xs.size());
  if (xs.size() < 2 || xs.size() != ys.size()) return kAbsent;
  const double x = convert_to_double(point);
  bool is_valid = xs.front() <= x && x <= xs.back() && std::isfinite(xs.back() - xs.front()) &&
                  std::isfinite(ys[0]);
  size_t left = 0;
  for (size_t index = 1; index < xs.size(); ++index) {
    is_valid &= std::isless(xs[index - 1], xs[index]);
    is_valid &= std::isfinite(ys[index]);
    left += xs[index] <= x;
  }
  if (!is_valid) return kAbsent;
  if (x == xs[left]) return heap.make_float(ys[left]);
  const double slope = (ys[left + 1] - ys[left]) / (xs[left + 1] - xs[left]);
  const double y = slope * (x - xs[left]) + ys[left];
  return std::isfinite(y) ? heap.make_float(y) : kAbsent;
}

constexpr Shortcut kShortcuts[] = {
    {"column-sum", invoke_shortcut<sum_column>},
    {"interpolate", invoke_shortcut<interpolate_point>},
};
const ShortcutGroup kGroup(kShortcuts);

}  // namespace
}  // namespace alate
