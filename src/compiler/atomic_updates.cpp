#include <optional>

#include "compiler/builtin_library.h"
#include "compiler/optimizer.h"

namespace alate {
namespace {

using enum ExpressionKind;

constexpr std::string_view kAtomicOperations[] = {"+", "-", "*", "min", "max", "cons"};

/// Returns whether `reference` reads the variable that `other` reads or assigns.
bool is_reference_to(const Expression& reference, const Expression& other) {
  return (reference.kind == kLocalReference || reference.kind == kGlobalReference) &&
         reference.variable == other.variable && reference.global == other.global;
}

/// If `value` calls an atomic operation and exactly one argument reads the cell, returns its index.
template <typename Predicate>
std::optional<size_t> find_cell_argument(const Expression& value, const Predicate& reads_cell) {
  if (std::ranges::count(kAtomicOperations, get_called_builtin_name(value)) == 0) return {};
  const auto arguments = value.get_arguments();
  const Builtin* operation = value.operands[0]->builtin->native;
  if (!operation || !operation->accepts(arguments.size())) return {};
  if (std::ranges::count_if(arguments, reads_cell) != 1) return {};
  return std::ranges::find_if(arguments, reads_cell) - arguments.begin();
}

std::vector<Expression*> get_other_arguments(const Expression& call, size_t excluded_index) {
  std::vector<Expression*> arguments(call.operands.begin() + 1, call.operands.end());
  arguments.erase(arguments.begin() + excluded_index);
  return arguments;
}

void convert_assignment(Expression& assignment) {
  const Expression& value = *assignment.operands[0];
  const auto index = find_cell_argument(
      value, [&](const Expression* argument) { return is_reference_to(*argument, assignment); });
  if (!index) return;
  assignment.builtin = value.operands[0]->builtin;
  assignment.cell_operand_index = *index;
  assignment.operands = get_other_arguments(value, *index);
}

void convert_box_update(Arena& arena, Expression& call) {
  Expression* box = call.operands[1];
  const Expression& value = *call.operands[2];
  const auto index = find_cell_argument(value, [&](const Expression* argument) {
    return get_called_builtin_name(*argument) == "unbox" && argument->operands.size() == 2 &&
           box->operands.empty() && is_reference_to(*argument->operands[1], *box);
  });
  if (!index) return;
  const ExpressionBuilder builder(arena, call.position);
  std::vector<Expression*> arguments = get_other_arguments(value, *index);
  arguments.insert(arguments.begin(), {box, value.operands[0], builder.make_integer(*index)});
  call = *builder.make_builtin_call("%cell-combine!", arguments);
}

}  // namespace

void find_atomic_updates(Arena& arena, Expression& expression) {
  visit_expressions(expression, [&](Expression& form) {
    if (form.kind == kLocalAssignment || form.kind == kGlobalAssignment) {
      convert_assignment(form);
    } else if (get_called_builtin_name(form) == "set-box!" && form.operands.size() == 3) {
      convert_box_update(arena, form);
    }
  });
}

}  // namespace alate
