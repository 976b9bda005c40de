#include "compiler/race_checks/exit_guards.h"

namespace alate {

using enum ExpressionKind;

class ExitGuardAnalysis::Search {
 public:
  /// What an enclosing test decides.
  struct ControlFlow {
    bool may_exit = false;
    bool may_repeat = false;

    void merge_flow(ControlFlow other) {
      may_exit |= other.may_exit;
      may_repeat |= other.may_repeat;
    }
  };

  Search(const ExitGuardAnalysis& analysis, const GlobalVariable* defined_global)
      : analysis_(analysis), defined_global_(defined_global) {}

  ControlFlow add_evaluation(Expression& expression) {
    check_stack_depth(expression.position);
    if (is_procedure_kind(expression.kind)) return {};
    bound_variables_.insert(expression.variables.begin(), expression.variables.end());
    ControlFlow flow = expression.kind == kCall ? add_call(expression) : ControlFlow();
    for (Expression* operand : expression.operands) {
      const ControlFlow operand_flow = add_evaluation(*operand);
      if (expression.kind == kIf && operand_flow.may_exit && !operand_flow.may_repeat)
        guards_.push_back(expression.operands[0]);
      flow.merge_flow(operand_flow);
    }
    return flow;
  }

  ControlFlow add_callee(Expression& callee, std::span<Expression* const> arguments) {
    if (callee.kind == kGlobalReference) return add_global_callee(*callee.global, arguments);
    Expression* procedure = analysis_.find_procedure(callee);
    if (!procedure) return {};
    if (!call_flows_.try_emplace(procedure, ControlFlow{.may_repeat = true}).second)
      return call_flows_[procedure];
    bound_variables_.insert(procedure->variables.begin(), procedure->variables.end());
    ControlFlow flow;
    for (Expression* part : procedure->operands)
      flow.merge_flow(procedure->is_lambda() ? add_evaluation(*part) : add_callee(*part, {}));
    result_.is_indirect |= flow.may_exit;
    return call_flows_[procedure] = {.may_exit = always_exits(procedure->get_body())};
  }

  Guards finish_guards() {
    std::unordered_set<const Expression*> visited;
    while (!guards_.empty()) {
      Expression& guard = *guards_.back();
      guards_.pop_back();
      if (!visited.insert(&guard).second) continue;
      visit_expressions(guard, [&](const Expression& part) {
        bound_variables_.insert(part.variables.begin(), part.variables.end());
        if (part.kind == kLocalReference) add_variable(part.variable);
      });
      add_reads(analysis_.named_reads_.summarize_evaluation(guard));
    }
    return std::move(result_);
  }

 private:
  bool is_outer_continuation(const Expression* operand) const {
    return analysis_.continuations_.contains(operand->variable) &&
           !bound_variables_.contains(operand->variable);
  }

  bool always_exits(const Expression* body) const {
    while (body->kind == kSequence || body->kind == kLet) body = &body->get_body();
    if (body->kind != kCall) return false;
    const Expression& callee = *body->operands[0];
    if (callee.kind == kGlobalReference) return callee.global->call_exits.always_exits;
    return analysis_.is_exit(*body) && !bound_variables_.contains(callee.variable);
  }

  ControlFlow add_call(Expression& call) {
    if (analysis_.is_exit(call)) return {.may_exit = always_exits(&call)};
    const auto arguments = call.get_arguments();
    for (Expression* argument : arguments) {
      if (calls_arguments_synchronously(call)) add_callee(*argument, arguments);
      if (!is_outer_continuation(argument)) continue;
      guards_.push_back(&call);
      result_.is_indirect = true;
    }
    return add_callee(*call.operands[0], arguments);
  }

  ControlFlow add_global_callee(const GlobalVariable& global,
                                std::span<Expression* const> arguments) {
    if (&global == defined_global_) return {.may_repeat = true};
    const ExitSummary& summary = global.call_exits;
    result_.is_indirect |= summary != ExitSummary();
    add_reads(summary.guard_reads);
    if (summary.tests_parameters) guards_.insert(guards_.end(), arguments.begin(), arguments.end());
    return {.may_exit = summary.always_exits};
  }

  void add_variable(Variable* variable) {
    if (analysis_.continuations_.contains(variable) || !used_variables_.insert(variable).second)
      return;
    const auto values = analysis_.values_.find(variable);
    const bool has_values = values != analysis_.values_.end();
    result_.summary.tests_parameters |= !has_values || variable->is_assigned;
    if (!bound_variables_.contains(variable) && !analysis_.procedures_.contains(variable)) {
      result_.outer_variables.push_back(variable);
    } else if (has_values) {
      guards_.insert(guards_.end(), values->second.begin(), values->second.end());
    }
  }

  void add_reads(const ReadSummary& reads) {
    ReadSummary& guard_reads = result_.summary.guard_reads;
    guard_reads.has_unknown_callee |= reads.has_unknown_callee;
    for (const CellName& cell : reads.cells) {
      // Two names may refer to one box.
      if (cell.is_box || cell.global || !defined_global_)
        guard_reads.cells.insert(cell.is_box ? kUnnamedBox : cell);
    }
  }

  const ExitGuardAnalysis& analysis_;
  const GlobalVariable* defined_global_;
  Guards result_;
  std::vector<Expression*> guards_;
  VariableSet bound_variables_;
  VariableSet used_variables_;
  std::unordered_map<const Expression*, ControlFlow> call_flows_;
};

ExitGuardAnalysis::ExitGuardAnalysis(Expression& root) : named_reads_(root) {
  visit_expressions(root, [&](const Expression& part) {
    if (const Variable* variable = find_updated_variable(part))
      append_elements(values_[variable], part.operands);
    for (size_t index = 0; !part.is_lambda() && index < part.variables.size(); ++index) {
      const Variable* variable = part.variables[index];
      Expression* value = values_[variable].emplace_back(part.operands[index]);
      if (is_procedure_kind(value->kind) && !variable->is_assigned) procedures_[variable] = value;
    }
  });
  visit_expressions(root, [&](const Expression& part) {
    if (part.kind == kCall) add_parameter_values(part);
  });
}

Expression* ExitGuardAnalysis::find_procedure(Expression& callee) const {
  Expression* value = find_result(&callee);
  if (is_procedure_kind(value->kind)) return value;
  const auto found = procedures_.find(value->variable);
  return found == procedures_.end() ? nullptr : found->second;
}

void ExitGuardAnalysis::add_parameter_values(const Expression& call) {
  const auto arguments = call.get_arguments();
  if (const Expression* callee = find_procedure(*call.operands[0])) {
    for (size_t index = 0; !callee->variables.empty() && index < arguments.size(); ++index) {
      values_[callee->variables[std::min(index, callee->variables.size() - 1)]].push_back(
          arguments[index]);
    }
  }
  if (!calls_arguments_synchronously(call)) return;
  const std::string_view name = get_called_builtin_name(call);
  const bool captures_continuation = name == "call/cc" || name == "call-with-current-continuation";
  for (Expression* argument : arguments) {
    const Expression* receiver = find_procedure(*argument);
    if (!receiver) continue;
    const Expression* name = find_result(argument);
    const bool has_other_uses = name->variable && name->variable->reference_count > 1;
    for (const Variable* parameter : receiver->variables) {
      if (has_other_uses) uncertain_continuations_.insert(parameter);
      if (captures_continuation && !parameter->is_assigned) continuations_.insert(parameter);
      std::ranges::remove_copy(arguments, std::back_inserter(values_[parameter]), argument);
    }
  }
}

bool ExitGuardAnalysis::is_exit(const Expression& expression) const {
  if (expression.kind != kCall) return false;
  const std::string_view name = get_called_builtin_name(expression);
  const Expression& callee = *expression.operands[0];
  return name == "error" || name == "raise" ||
         (callee.kind == kLocalReference && continuations_.contains(callee.variable));
}

ExitGuardAnalysis::Guards ExitGuardAnalysis::find_guards(Expression& statement) const {
  Search search(*this, nullptr);
  search.add_evaluation(statement);
  return search.finish_guards();
}

ExitSummary ExitGuardAnalysis::summarize_call(Expression& procedure,
                                              const GlobalVariable& global) const {
  Search search(*this, &global);
  const bool always_exits = search.add_callee(procedure, {}).may_exit;
  ExitSummary summary = search.finish_guards().summary;
  summary.always_exits = always_exits;
  return summary;
}

void summarize_exits(const std::vector<Expression*>& forms) {
  for (const Expression* form : sort_definitions(forms)) {
    Expression& value = *form->operands[0];
    form->global->call_exits = ExitGuardAnalysis(value).summarize_call(value, *form->global);
  }
}

}  // namespace alate
