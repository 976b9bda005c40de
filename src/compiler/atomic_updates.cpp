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

bool is_unbox_call(const Expression* expression) {
  return get_called_builtin_name(*expression) == "unbox" && expression->operands.size() == 2;
}

Expression* make_box_combination(const ExpressionBuilder& builder, Expression* box,
                                 const Expression& value, size_t index) {
  std::vector<Expression*> arguments = get_other_arguments(value, index);
  arguments.insert(arguments.begin(), {box, value.operands[0], builder.make_integer(index)});
  return builder.make_builtin_call("%cell-combine!", arguments);
}

/// For (set-box! target (op ... (unbox source) ...)), which is atomic if the boxes are the same.
Expression* make_aliased_box_update(const ExpressionBuilder& builder, const Expression& call,
                                    size_t index) {
  const Expression& value = *call.operands[2];
  std::vector<Expression*> initializers = value.operands;
  initializers[0] = call.operands[1];
  initializers[1 + index] = initializers[1 + index]->operands[1];
  std::vector<Variable*> variables(initializers.size());
  std::ranges::generate(variables, [&] { return builder.make_variable("operand"); });
  auto make_target = [&] { return builder.make_reference(variables[0]); };
  auto make_source = [&] { return builder.make_reference(variables[1 + index]); };
  auto make_value = [&] {
    std::vector<Expression*> arguments;
    for (Variable* variable : std::span(variables).subspan(1))
      arguments.push_back(builder.make_reference(variable));
    arguments[index] = builder.make_builtin_call("unbox", {make_source()});
    return builder.make_builtin_call(get_called_builtin_name(value), arguments);
  };
  // The variable keeps this store from being converted again.
  Variable* content = builder.make_variable("content");
  Expression* store = builder.make_let(
      {content}, {make_value()},
      builder.make_builtin_call("set-box!", {make_target(), builder.make_reference(content)}));
  return builder.make_let(
      variables, initializers,
      builder.make_if(builder.make_builtin_call("eq?", {make_target(), make_source()}),
                      make_box_combination(builder, make_target(), *make_value(), index), store));
}

void convert_box_update(Arena& arena, Expression& call) {
  const ExpressionBuilder builder(arena, call.position);
  Expression* box = call.operands[1];
  const Expression& value = *call.operands[2];
  auto reads_box = [&](const Expression* argument) {
    return is_unbox_call(argument) && box->operands.empty() &&
           is_reference_to(*argument->operands[1], *box);
  };
  if (const auto index = find_cell_argument(value, reads_box)) {
    call = *make_box_combination(builder, box, value, *index);
  } else if (const auto alias_index = find_cell_argument(value, is_unbox_call)) {
    call = *make_aliased_box_update(builder, call, *alias_index);
  }
}

/// The new content of a remote box, which may be large, is not fetched if it is unused.
void discard_update_results(Expression& sequence) {
  for (Expression* form : std::span(sequence.operands).first(sequence.operands.size() - 1)) {
    if (get_called_builtin_name(*form) == "box-update!" && form->operands.size() == 3)
      form->operands[0]->builtin = &get_builtin_definition("%update-box-without-result!");
  }
}

}  // namespace

void find_atomic_updates(Arena& arena, Expression& expression) {
  visit_expressions(expression, [&](Expression& form) {
    if (form.kind == kLocalAssignment || form.kind == kGlobalAssignment) {
      convert_assignment(form);
    } else if (get_called_builtin_name(form) == "set-box!" && form.operands.size() == 3) {
      convert_box_update(arena, form);
    } else if (form.kind == kSequence) {
      discard_update_results(form);
    }
  });
}

}  // namespace alate
