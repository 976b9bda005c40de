// Assignment conversion.

#include "compiler/passes/optimizer.h"
#include "compiler/race_checks/checked_stores.h"
#include "compiler/race_checks/message_reads.h"
#include "compiler/top_level/builtin_library.h"

namespace alate {
namespace {

using enum ExpressionKind;

/// Finds the assigned variables that need cells. Capturing a continuation copies registers, so
/// these are the ones that a closure captures, and the ones whose scope has a call that returns.
class CellAnalysis {
 public:
  VariableSet find_cells(const Expression& expression) {
    analyze_expression(expression, 0);
    return std::move(cells_);
  }

 private:
  struct ScopeEntry {
    const Variable* variable;
    size_t lambda_depth;
  };

  /// The first `live_count` of `scope_` may be used after `expression` returns.
  void analyze_expression(const Expression& expression, size_t live_count) {
    check_stack_depth(expression.position);
    if (expression.variable && expression.variable->is_assigned) note_use(expression.variable);
    if (expression.kind == kCall && may_return_twice(expression)) note_call(live_count);
    lambda_depth_ += expression.is_lambda();
    analyze_operands(expression, live_count);
    lambda_depth_ -= expression.is_lambda();
  }

  void analyze_operands(const Expression& expression, size_t live_count) {
    const size_t outer_count = scope_.size();
    const size_t count = expression.operands.size();
    const bool has_body = !expression.variables.empty() || expression.is_lambda() ||
                          expression.kind == kLet || expression.kind == kSequence;
    for (size_t index = 0; index < count; ++index) {
      const Expression& operand = *expression.operands[index];
      const bool is_body = has_body && index + 1 == count;
      if (is_body) enter_scope(expression.variables);
      if (expression.kind == kLabels && !is_body) {
        analyze_operands(operand, live_count);
      } else {
        const bool is_tail = is_body || (expression.kind == kIf && index > 0);
        analyze_expression(operand, is_tail ? live_count : scope_.size());
      }
    }
    scope_.resize(outer_count);
  }

  /// Neither a procedure in C++, nor one that always raises, nor a store can.
  static bool may_return_twice(const Expression& call) {
    const std::string_view name = get_called_builtin_name(call);
    if (name == "raise" || name.starts_with("%raise-") || name == kDependentStoreName ||
        name == kSnapshotStoreName)
      return false;
    return name.empty() || call.operands[0]->builtin->form;
  }

  void enter_scope(const std::vector<Variable*>& variables) {
    for (const Variable* variable : variables) {
      if (variable->is_assigned) scope_.push_back({variable, lambda_depth_});
    }
  }

  void note_use(const Variable* variable) {
    const auto entry = std::ranges::find(scope_, variable, &ScopeEntry::variable);
    if (entry->lambda_depth != lambda_depth_) cells_.insert(variable);
  }

  void note_call(size_t live_count) {
    for (const ScopeEntry& entry : std::span(scope_).first(live_count)) {
      if (entry.lambda_depth == lambda_depth_) cells_.insert(entry.variable);
    }
  }

  std::vector<ScopeEntry> scope_;  // The assigned variables in scope, outermost first.
  size_t lambda_depth_ = 0;
  VariableSet cells_;
};

class CellConversion {
 public:
  CellConversion(Arena& arena, VariableSet cells, CodeOrigin origin)
      : arena_(arena), cells_(std::move(cells)), origin_(origin) {}

  Expression* convert_expression(Expression* expression) const {
    check_stack_depth(expression->position);
    for (Expression*& operand : expression->operands) operand = convert_expression(operand);
    const ExpressionBuilder builder(arena_, expression->position);
    for (Variable*& variable : expression->variables) {
      if (!cells_.contains(variable)) continue;
      Variable* cell = std::exchange(variable, builder.make_variable(variable->name));
      Expression* initializer = builder.make_builtin_call(
          "%make-variable", {builder.make_reference(variable), builder.make_symbol(cell->name)});
      expression->get_body() = builder.make_let({cell}, {initializer}, expression->get_body());
    }
    if (expression->kind == kLocalReference && cells_.contains(expression->variable)) {
      return builder.make_builtin_call("%variable-ref", {expression});
    }
    if (expression->kind == kLocalCell) return builder.make_reference(expression->variable);
    if (expression->kind == kLocalAssignment || expression->kind == kGlobalAssignment) {
      return convert_assignment(builder, *expression);
    }
    return expression;
  }

 private:
  Expression* convert_assignment(const ExpressionBuilder& builder, Expression& assignment) const {
    Expression* target = builder.make_expression(assignment.global ? kGlobalCell : kLocalReference);
    target->global = assignment.global;
    target->variable = assignment.variable;
    if (assignment.variable && !cells_.contains(assignment.variable)) {
      if (assignment.builtin)
        assignment.operands = {make_register_operation(builder, assignment, target)};
      return &assignment;
    }
    if (assignment.builtin) return make_atomic_update(builder, assignment, target);
    // The value comes first, because evaluating it may redefine a top-level variable.
    Variable* value = builder.make_variable("value");
    return builder.make_let(
        {value}, assignment.operands,
        builder.make_builtin_call("%variable-set!", {target, builder.make_reference(value)}));
  }

  static Expression* make_operation(const ExpressionBuilder& builder, const Expression& assignment,
                                    std::vector<Expression*> arguments, Expression* old_value) {
    arguments.insert(arguments.begin() + assignment.cell_operand_index, old_value);
    return builder.make_call(builder.make_builtin(*assignment.builtin), std::move(arguments));
  }

  /// As for a cell, the variable is read last, which matters only if an operand assigns it.
  static Expression* make_register_operation(const ExpressionBuilder& builder,
                                             const Expression& assignment, Expression* target) {
    const bool has_nested_assignment = contains_expression(assignment, [&](const Expression& part) {
      return &part != &assignment && part.kind == kLocalAssignment &&
             part.variable == assignment.variable;
    });
    if (!has_nested_assignment)
      return make_operation(builder, assignment, assignment.operands, target);
    std::vector<Variable*> operands(assignment.operands.size());
    std::vector<Expression*> arguments;
    arguments.reserve(operands.size());
    for (Variable*& operand : operands)
      arguments.push_back(builder.make_reference(operand = builder.make_variable("operand")));
    return builder.make_let(operands, assignment.operands,
                            make_operation(builder, assignment, arguments, target));
  }

  /// Only its own process can see a cell that is not shared, so a read and a write suffice for it.
  Expression* make_atomic_update(const ExpressionBuilder& builder, const Expression& assignment,
                                 Expression* target) const {
    std::vector<Variable*> operands(assignment.operands.size());
    for (Variable*& operand : operands) operand = builder.make_variable("operand");
    Variable* cell = builder.make_variable("cell");
    auto make_arguments = [&](std::vector<Expression*> arguments) {
      for (Variable* operand : operands) arguments.push_back(builder.make_reference(operand));
      return arguments;
    };
    auto call_on_cell = [&](std::string_view name, std::vector<Expression*> arguments = {}) {
      arguments.insert(arguments.begin(), builder.make_reference(cell));
      return builder.make_builtin_call(name, std::move(arguments));
    };
    Expression* new_value = make_operation(
        builder, assignment, make_arguments({}),
        call_on_cell(origin_ == CodeOrigin::kProgram ? "%variable-load" : "%variable-ref"));
    Expression* shared_update = make_combination(
        builder, assignment,
        make_arguments({builder.make_reference(cell), builder.make_builtin(*assignment.builtin),
                        builder.make_integer(assignment.cell_operand_index)}));
    Expression* update =
        builder.make_if(call_on_cell("%unshared-variable?"),
                        call_on_cell("%variable-set!", {new_value}), shared_update);
    update = builder.make_sequence({update, builder.make_constant(kUnspecified)});
    return builder.make_let(operands, assignment.operands,
                            builder.make_let({cell}, {target}, update));
  }

  Arena& arena_;
  VariableSet cells_;
  CodeOrigin origin_;
};

}  // namespace

Expression* introduce_cells(Arena& arena, Expression* expression, CodeOrigin origin,
                            const SetterValues& setter_values) {
  VariableSet cells = CellAnalysis().find_cells(*expression);
  if (origin == CodeOrigin::kProgram)
    attach_message_reads(arena, *expression, cells, setter_values);
  const bool has_stores = add_store_checks(arena, expression, cells, origin, setter_values);
  remove_guard_markers(*expression);
  if (has_stores) cells.merge(CellAnalysis().find_cells(*expression));
  return CellConversion(arena, std::move(cells), origin).convert_expression(expression);
}

}  // namespace alate
