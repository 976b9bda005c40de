// Converts tail calls of local procedures, and local uses of continuations, into jumps.

#include "compiler/passes/optimizer.h"

namespace alate {
namespace {

using enum ExpressionKind;

void convert_to_jump(Expression& call, Variable* label) {
  call.kind = kJump;
  call.variable = label;
  call.operands.erase(call.operands.begin());
}

/// Collects the calls of some local procedures that are in tail position.
class TailCalls {
 public:
  /// `variables[i]` is bound to `lambdas[i]`.
  TailCalls(std::span<Variable* const> variables, std::span<Expression* const> lambdas)
      : variables_(variables), lambdas_(lambdas) {}

  void search_expression(Expression& expression) {
    check_stack_depth(expression.position);
    if (expression.kind == kCall) return add_call(expression);
    if (expression.kind == kIf) search_expression(*expression.operands[1]);
    if (expression.kind == kLabels) search_lambda_bodies(expression);
    for (ExpressionKind kind : {kIf, kSequence, kLet, kFix, kLabels}) {
      if (expression.kind == kind) return search_expression(*expression.operands.back());
    }
  }

  void search_lambda_bodies(Expression& binding) {
    for (size_t index = 0; index < binding.variables.size(); ++index) {
      search_expression(*binding.operands[index]->get_body());
    }
  }

  bool is_empty() const { return calls_.empty(); }

  bool are_all_references() const {
    size_t reference_count = 0;
    for (const Variable* variable : variables_) reference_count += variable->reference_count;
    return calls_.size() == reference_count;
  }

  /// Each call becomes a jump to `label`, or by default to its own procedure.
  void convert_to_jumps(Variable* label = nullptr) {
    for (Expression* call : calls_) {
      convert_to_jump(*call, label ? label : call->operands[0]->variable);
    }
  }

 private:
  void add_call(Expression& call) {
    if (call.operands[0]->kind != kLocalReference) return;
    const auto found = std::ranges::find(variables_, call.operands[0]->variable);
    if (found == variables_.end()) return;
    const Expression& lambda = *lambdas_[found - variables_.begin()];
    if (lambda.has_rest || lambda.variables.size() != call.get_arguments().size()) return;
    calls_.push_back(&call);
  }

  std::span<Variable* const> variables_;
  std::span<Expression* const> lambdas_;
  std::vector<Expression*> calls_;
};

void convert_let(const ExpressionBuilder& builder, Expression& binding) {
  for (size_t index = binding.variables.size(); index-- > 0;) {
    Variable* variable = binding.variables[index];
    Expression* lambda = binding.operands[index];
    // An assigned variable may get a cell, even if each `set!` was in dead code.
    if (!lambda->is_lambda() || variable->is_assigned) continue;
    TailCalls calls({&variable, 1}, {&lambda, 1});
    calls.search_expression(*binding.get_body());
    if (!calls.are_all_references()) continue;
    calls.convert_to_jumps();
    binding.get_body() = builder.make_let({variable}, {lambda}, binding.get_body(), kLabels);
    binding.variables.erase(binding.variables.begin() + index);
    binding.operands.erase(binding.operands.begin() + index);
  }
}

/// Rewrites (lambda (x) body) as (lambda (y) (labels ((loop (lambda (x) body))) (loop y))).
void convert_self_tail_calls(Arena& arena, Variable* variable, Expression* lambda) {
  TailCalls calls({&variable, 1}, {&lambda, 1});
  calls.search_expression(*lambda->get_body());
  if (calls.is_empty()) return;
  const ExpressionBuilder builder(arena, lambda->position);
  Expression* loop = builder.make_lambda(lambda->variables, lambda->get_body());
  Expression* entry = builder.make_expression(kJump);
  entry->variable = builder.make_variable(variable->name);
  for (Variable*& parameter : lambda->variables) {
    parameter = builder.make_variable(parameter->name);
    entry->operands.push_back(builder.make_reference(parameter));
  }
  calls.convert_to_jumps(entry->variable);
  lambda->get_body() = builder.make_let({entry->variable}, {loop}, entry, kLabels);
  lambda->get_body()->is_loop = true;
}

void convert_fix(Arena& arena, Expression& binding) {
  TailCalls calls(binding.variables, binding.operands);
  calls.search_expression(*binding.get_body());
  calls.search_lambda_bodies(binding);
  if (calls.are_all_references()) {
    calls.convert_to_jumps();
    binding.kind = kLabels;
    binding.is_loop = true;
    return;
  }
  for (size_t index = 0; index < binding.variables.size(); ++index) {
    convert_self_tail_calls(arena, binding.variables[index], binding.operands[index]);
  }
}

/// Collects the calls of `continuation` with one argument that run in the frame of `expression`.
/// Returns false if that frame changes the dynamic state, which a jump would not restore.
bool collect_escapes(Expression& expression, const Variable* continuation,
                     std::vector<Expression*>& calls) {
  check_stack_depth(expression.position);
  if (get_called_builtin_name(expression) == "%set-dynamic!") return false;
  if (expression.kind == kCall && expression.get_arguments().size() == 1 &&
      expression.operands[0]->kind == kLocalReference &&
      expression.operands[0]->variable == continuation) {
    calls.push_back(&expression);
  }
  for (Expression* operand : expression.operands) {
    const bool is_label = expression.kind == kLabels && operand != expression.get_body();
    if (operand->is_lambda() && !is_label) continue;
    if (!collect_escapes(*operand, continuation, calls)) return false;
  }
  return true;
}

/// Rewrites (call/cc (lambda (k) body)) as (labels ((k (lambda (value) value))) body).
void convert_continuation(const ExpressionBuilder& builder, Expression& call) {
  Expression& receiver = *call.operands.back();
  if (call.get_arguments().size() != 1 || !receiver.is_lambda() || receiver.has_rest ||
      receiver.variables.size() != 1)
    return;
  Variable* continuation = receiver.variables[0];
  std::vector<Expression*> calls;
  if (continuation->is_assigned || !collect_escapes(receiver, continuation, calls) ||
      calls.size() != continuation->reference_count)
    return;
  for (Expression* escape : calls) convert_to_jump(*escape, continuation);
  Variable* value = builder.make_variable("value");
  call = *builder.make_let({continuation},
                           {builder.make_lambda({value}, builder.make_reference(value))},
                           receiver.get_body(), kLabels);
}

/// Works from the inside out, because an inner label extends the tail positions of the outer form.
void convert_bindings(Arena& arena, Expression& expression) {
  check_stack_depth(expression.position);
  for (Expression* operand : expression.operands) convert_bindings(arena, *operand);
  if (expression.kind == kLet) convert_let({arena, expression.position}, expression);
  if (expression.kind == kFix) convert_fix(arena, expression);
  if (get_called_builtin_name(expression) == "call-with-current-continuation") {
    convert_continuation({arena, expression.position}, expression);
  }
}

}  // namespace

void convert_tail_calls_to_jumps(Arena& arena, Expression& expression) {
  count_references(expression);
  convert_bindings(arena, expression);
}

}  // namespace alate
