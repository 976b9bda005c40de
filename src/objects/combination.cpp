#include "objects/combination.h"

#include "data/differentiated_arithmetic.h"
#include "value/error.h"

namespace alate {
namespace {

Value make_pair(Heap& heap, Value car, Value cdr) { return heap.make_pair(car, cdr); }

/// In the order of Combination::Operator.
constexpr struct {
  std::string_view name;
  Value (*function)(Heap&, Value, Value);
} kOperators[] = {{"+", add_numbers},      {"-", subtract_numbers}, {"*", multiply_numbers},
                  {"min", select_minimum}, {"max", select_maximum}, {"cons", make_pair}};

}  // namespace

std::optional<Combination::Operator> Combination::find_operator(std::string_view name) {
  for (size_t index = 0; index < std::size(kOperators); ++index) {
    if (kOperators[index].name == name) return static_cast<Operator>(index);
  }
  return std::nullopt;
}

Value Combination::evaluate(Heap& heap, Value content, std::span<const Value> operands) const {
  if (op > Operator::kCons || position > operands.size() ||
      (op == Operator::kCons && operands.size() != 1)) {
    throw SchemeError("wrong number of operands in an atomic assignment");
  }
  if (op != Operator::kCons) check_operand(content);
  if (operands.empty()) return op == Operator::kSubtract ? negate_number(heap, content) : content;
  const auto get_operand = [&](size_t index) {
    return index == position ? content : operands[index - (index > position)];
  };
  Value result = get_operand(0);
  for (size_t index = 1; index <= operands.size(); ++index) {
    result = kOperators[static_cast<size_t>(op)].function(heap, result, get_operand(index));
  }
  return result;
}

}  // namespace alate
