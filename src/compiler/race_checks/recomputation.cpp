#include "compiler/race_checks/recomputation.h"

#include "compiler/top_level/builtin_library.h"

namespace alate {
namespace {

using enum ExpressionKind;

/// In expressions. It bounds the code that is duplicated.
constexpr size_t kMaxRecomputedSize = 1000;

bool reads_cell(const Expression& expression, CellName cell) {
  return contains_expression(expression,
                             [&](const Expression& part) { return find_read_cell(part) == cell; });
}

/// Returns how many operands `expression` always evaluates, in order, before it does anything else.
size_t count_leading_operands(const Expression& expression) {
  if (expression.kind == kCall) return expression.operands.size();
  if (expression.kind == kLet || expression.kind == kSequence)
    return expression.operands.size() - 1;
  return expression.kind == kIf ? 1 : 0;
}

bool is_constant(const Expression& expression) {
  return expression.kind == kLiteral || expression.kind == kBuiltin ||
         (expression.kind == kLocalReference && !expression.variable->is_assigned);
}

/// Works on a copy of the value, and changes the original only in commit_steps.
class Extraction {
 public:
  Extraction(const ExpressionBuilder& builder, CellName cell) : builder_(builder), cell_(cell) {}

  /// Every unconditional operand of `original` becomes a step, which keeps their order.
  void extract_operands(Expression& original, Expression& copy) {
    if (find_read_cell(original) == cell_) return;
    for (size_t index = 0; index < count_leading_operands(original); ++index) {
      Expression*& operand = original.operands[index];
      if (is_constant(*operand) || (original.kind == kLet && operand->is_lambda())) continue;
      const bool is_operand = !reads_cell(*operand, cell_);
      Variable* variable = builder_.make_variable("operand");
      if (is_operand) {
        copy.operands[index] = builder_.make_reference(variable);
      } else {
        extract_operands(*operand, *copy.operands[index]);
      }
      steps_.push_back({variable, operand, is_operand});
      operand_slots_.push_back(&operand);
    }
  }

  std::vector<Recomputation::Step> commit_steps() {
    for (size_t index = 0; index < steps_.size(); ++index)
      *operand_slots_[index] = builder_.make_reference(steps_[index].variable);
    return std::move(steps_);
  }

 private:
  const ExpressionBuilder& builder_;
  CellName cell_;
  std::vector<Recomputation::Step> steps_;
  std::vector<Expression**> operand_slots_;
};

/// Whether `lambda` stores to no cell, and neither reads an assigned variable nor jumps outside it.
bool is_self_contained(Expression& lambda) {
  const std::vector<const Variable*> free_variables = list_free_variables(lambda);
  return std::ranges::none_of(free_variables, &Variable::is_assigned) &&
         !contains_expression(lambda, [&](const Expression& part) {
           return part.kind == kLocalAssignment || part.kind == kGlobalAssignment ||
                  (part.kind == kJump && std::ranges::count(free_variables, part.variable) > 0);
         });
}

bool may_call_mutator(const Expression& expression) {
  return contains_expression(expression, [](const Expression& part) {
    if (part.kind != kCall) return false;
    const std::string_view name = get_called_builtin_name(part);
    return name.empty() || name.ends_with('!') || part.operands[0]->builtin->form;
  });
}

}  // namespace

Recomputation extract_recomputation(Arena& arena, Expression& value, CellName cell) {
  size_t size = 0;
  if (contains_expression(value, [&](const Expression&) { return ++size > kMaxRecomputedSize; }) ||
      !reads_cell(value, cell)) {
    return {};
  }
  const ExpressionBuilder builder(arena, value.position);
  Expression* body = clone_expression(arena, value, value.position);
  Extraction extraction(builder, cell);
  extraction.extract_operands(value, *body);
  Variable* content = builder.make_variable("content");
  bool is_captured = false;
  visit_expressions(*body, [&](Expression& part) {
    // A closure could read the cell after the store.
    for (const Expression* operand : part.operands)
      is_captured |= operand->is_lambda() && part.kind != kLabels && reads_cell(*operand, cell);
    if (find_read_cell(part) == cell) part = *builder.make_reference(content);
  });
  Expression* lambda = builder.make_lambda({content}, body);
  if (is_captured || body->is_lambda() || !is_self_contained(*lambda)) return {};
  return {extraction.commit_steps(), lambda};
}

SnapshotPlan::SnapshotPlan(const ExpressionBuilder& builder, const Recomputation& recomputation)
    : builder_(builder), is_enabled_(recomputation.lambda != nullptr) {
  if (!is_enabled_) return;
  VariableSet excluded;
  for (const Recomputation::Step& step : recomputation.steps) excluded.insert(step.variable);
  std::unordered_set<const GlobalVariable*> globals;
  visit_expressions(*recomputation.lambda, [&](const Expression& part) {
    excluded.insert(part.variables.begin(), part.variables.end());
    if (part.kind == kLocalReference && excluded.insert(part.variable).second)
      add_operand(part.variable);
    if (part.kind == kGlobalReference && globals.insert(part.global).second)
      references_.emplace_back(builder.make_expression(kGlobalReference))->global = part.global;
  });
}

void SnapshotPlan::add_operand(Variable* variable) {
  if (is_enabled_) references_.push_back(builder_.make_reference(variable));
}

Expression* SnapshotPlan::take_root_before(const Expression& step) {
  if (references_.empty() || !may_call_mutator(step)) return nullptr;
  return builder_.make_lambda({},
                              builder_.make_builtin_call("list", std::exchange(references_, {})));
}

}  // namespace alate
