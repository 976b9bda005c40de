#include "compiler/race_checks/parameter_uses.h"

#include "bytecode/instruction.h"
#include "compiler/race_checks/message_reads.h"
#include "compiler/top_level/builtin_library.h"

namespace alate {
namespace {

using enum ExpressionKind;

/// Returns the kLambda or kCaseLambda that is the value of `expression`, or nullptr.
Expression* find_result_procedure(Expression* expression) {
  Expression* result = find_result(expression);
  return is_procedure_kind(result->kind) ? result : nullptr;
}

bool calls_only_builtins(const Expression& lambda) {
  return !contains_expression(lambda, [](const Expression& part) {
    return part.kind == kCall && part.operands[0]->kind != kBuiltin;
  });
}

/// Returns the part of `summary` that describes a call with `argument_count`.
ParameterSummary select_clause(ParameterSummary summary, size_t argument_count) {
  for (ParameterSummary& clause : summary.clauses) {
    if (clause.rest_index ? argument_count >= clause.required_count
                          : argument_count == clause.required_count)
      return std::move(clause);
  }
  return summary.clauses.empty() ? std::move(summary) : ParameterSummary{CalleeKind::kKnown};
}

/// A summary of a top-level variable outlives the local variables of its definition.
void remove_local_names(ParameterSummary& summary) {
  const auto remove_names = [](std::set<CellName>& cells) {
    if (std::erase_if(cells, [](const CellName& cell) { return cell.variable; }) > 0)
      cells.insert(kUnnamedBox);
  };
  for (auto& [index, use] : summary.uses) remove_names(use.stored_cells);
  remove_names(summary.overwritten_cells);
  for (ParameterSummary& clause : summary.clauses) remove_local_names(clause);
}

/// `form` defines a top-level variable as `procedure`.
ParameterSummary summarize_definition(Expression& form, Expression& procedure,
                                      bool has_setter_values) {
  ParameterSummary summary =
      ParameterUseAnalysis(form, has_setter_values).summarize_procedure(procedure);
  remove_local_names(summary);
  if (procedure.is_lambda())
    summary.task_parameter_objects = list_task_parameter_objects(procedure);
  return summary;
}

/// Whether `forms` may create a setter with `eval`, which a running call of theirs could receive.
bool may_evaluate_store(const std::vector<Expression*>& forms) {
  bool has_eval = false;
  std::vector<const Syntax*> pending;
  for (Expression* form : forms) {
    visit_expressions(*form, [&](const Expression& part) {
      has_eval |= part.kind == kBuiltin && part.builtin->name == "eval";
      if (part.kind == kLiteral) pending.push_back(part.datum);
    });
  }
  for (std::unordered_set<const Syntax*> visited; has_eval && !pending.empty();) {
    const Syntax* datum = pending.back();
    pending.pop_back();
    if (datum->is_identifier() && (datum->text == "set!" || datum->text == "set-box!")) return true;
    if (visited.insert(datum).second) append_elements(pending, datum->items);
  }
  return false;
}

std::vector<Expression*> make_key_arguments(const ExpressionBuilder& builder,
                                            const ArgumentReadKey& key) {
  return {builder.make_symbol(key.procedure_name),
          builder.make_integer(2 * key.parameter_index + static_cast<size_t>(key.kind))};
}

}  // namespace

Expression* ArgumentReadKey::make_put(const ExpressionBuilder& builder) const {
  return builder.make_builtin_call("%put-argument-reads", make_key_arguments(builder, *this));
}

Expression* ArgumentReadKey::make_callee_put(const ExpressionBuilder& builder, Variable* callee,
                                             bool is_spread) const {
  return builder.make_builtin_call(
      "%put-callee-reads", {builder.make_reference(callee), builder.make_integer(parameter_index),
                            builder.make_constant(Value::from_boolean(is_spread))});
}

Expression* ArgumentReadKey::make_take(const ExpressionBuilder& builder) const {
  const auto load_locals = [&] {
    return builder.make_builtin_call(
        "%get-dynamic",
        {builder.make_integer(static_cast<size_t>(DynamicRegister::kProcessLocals))});
  };
  Expression* first_key =
      builder.make_builtin_call("car", {builder.make_builtin_call("car", {load_locals()})});
  Expression* has_reads = builder.make_and(
      builder.make_builtin_call("pair?", {load_locals()}),
      builder.make_builtin_call("eq?", {first_key, builder.make_symbol(kArgumentReadsName)}));
  return builder.make_and(
      has_reads,
      builder.make_builtin_call(
          parameter_index >= kGuardParameterIndex ? "%take-guard-reads" : "%take-argument-reads",
          make_key_arguments(builder, *this)));
}

bool is_overwriting_store(const Expression& expression) {
  if (!is_non_atomic_store(expression)) return false;
  const std::optional<CellName> cell = find_stored_cell(expression);
  return !cell || !contains_expression(*expression.operands.back(), [&](const Expression& part) {
    return find_read_cell(part) == cell;
  });
}

std::set<const GlobalVariable*> list_task_parameter_objects(Expression& lambda) {
  std::set<const GlobalVariable*> objects;
  // A binding in `lambda` may shadow that of its caller.
  if (contains_expression(lambda, [](const Expression& part) {
        return part.kind == kBuiltin && part.builtin->name == "%make-parameter-binding";
      }))
    return objects;
  const auto add_object = [&](const Expression& call) {
    if (call.kind != kCall || !call.get_arguments().empty()) return;
    const Expression& callee = *call.operands[0];
    if (callee.kind == kGlobalReference && !callee.global->is_assigned &&
        callee.global->parameter_uses.callee_kind == CalleeKind::kValue)
      objects.insert(callee.global);
  };
  visit_expressions(lambda, [&](Expression& call) {
    if (!starts_processes(call)) return;
    visit_expressions(*get_sent_operands(call)[0], [&](const Expression& store) {
      if (is_overwriting_store(store)) visit_expressions(*store.operands.back(), add_object);
    });
  });
  return objects;
}

ParameterUseAnalysis::ParameterUseAnalysis(Expression& root, bool has_setter_values)
    : has_setter_values_(has_setter_values) {
  visit_expressions(root, [&](Expression& part) { add_bindings(part); });
  visit_expressions(root, [&](Expression& part) { add_flows(part); });
  visit_expressions(root, [&](Expression& part) { add_uses(part); });
}

void ParameterUseAnalysis::add_bindings(Expression& expression) {
  if (const auto cell = find_read_cell(expression); cell && cell->is_box) read_boxes_.insert(*cell);
  if (expression.kind == kGlobalDefinition || get_called_builtin_name(expression) == "%define!") {
    for (Expression* operand : expression.operands) add_procedure(find_result_procedure(operand));
  }
  if (has_setter_values_ && expression.kind != kLabels && expression.kind != kCaseLambda) {
    for (const Expression* operand : expression.operands) {
      if (is_procedure_kind(operand->kind)) add_procedure(operand);
    }
  }
  for (size_t index = 0; !expression.is_lambda() && index < expression.variables.size(); ++index) {
    const Variable* variable = expression.variables[index];
    Expression* value = values_[variable].emplace_back(expression.operands[index]);
    if (variable->is_assigned) continue;
    if (get_called_builtin_name(*value) == "box") new_boxes_.insert(variable);
    if (value->kind == kGlobalReference || value->kind == kCaseLambda) aliases_[variable] = value;
    if (value->kind == kCaseLambda) add_procedure(value);
    if (!value->is_lambda()) continue;
    procedures_[variable] = value;
    if (expression.kind != kLabels) add_procedure(value);
  }
}

void ParameterUseAnalysis::add_procedure(const Expression* lambda) {
  if (!lambda) return;
  parameters_.insert(lambda->variables.begin(), lambda->variables.end());
  if (lambda->kind != kCaseLambda) return;
  for (const Expression* clause : lambda->operands) add_procedure(clause);
}

void ParameterUseAnalysis::add_flows(Expression& expression) {
  if (const Variable* variable = find_updated_variable(expression))
    append_elements(values_[variable], expression.operands);
  const auto callee = procedures_.find(find_called_variable(expression));
  if (callee == procedures_.end()) return;
  const std::vector<Variable*>& parameters = callee->second->variables;
  const auto arguments = get_call_arguments(expression);
  for (size_t index = 0; index < std::min(parameters.size(), arguments.size()); ++index)
    values_[parameters[index]].push_back(arguments[index]);
}

void ParameterUseAnalysis::add_uses(Expression& expression) {
  for (Expression* operand : get_sent_operands(expression))
    propagate_use(*operand, {.is_sent = true, .is_captured = starts_processes(expression)});
  if (is_overwriting_store(expression)) {
    propagate_use(*expression.operands.back(),
                  {.stored_cells = {find_stored_cell(expression).value_or(kUnnamedBox)}});
  } else if (!procedures_.contains(find_called_variable(expression))) {
    for (const auto& [index, use] : summarize_call(expression).uses)
      propagate_use(*expression.get_arguments()[index], use);
  }
}

void ParameterUseAnalysis::propagate_use(Expression& value, const ParameterUse& use) {
  for (std::vector pending{&value}; !pending.empty();) {
    Expression& expression = *pending.back();
    pending.pop_back();
    for (const Variable* variable : list_free_variables(expression)) {
      ParameterUse& known_use = uses_[variable];
      bool is_new = use.is_sent && !std::exchange(known_use.is_sent, true);
      is_new |= use.is_captured && !std::exchange(known_use.is_captured, true);
      for (const CellName& cell : use.stored_cells)
        is_new |= known_use.stored_cells.insert(cell).second;
      if (is_new) append_elements(pending, values_[variable]);
    }
  }
}

bool ParameterUseAnalysis::is_created_by_binding(const CellName& cell) const {
  return cell.variable && (!cell.is_box || new_boxes_.contains(cell.variable));
}

const std::set<CellName>& ParameterUseAnalysis::list_overwritten_cells(Expression& lambda) const {
  // A recursive call finds the empty entry.
  if (!overwritten_cells_.try_emplace(&lambda).second) return overwritten_cells_.at(&lambda);
  std::set<CellName> cells;
  VariableSet inner_variables;
  const auto add_cell = [&](const CellName& cell) {
    if (!inner_variables.contains(cell.variable)) {
      cells.insert(cell);
    } else if (!is_created_by_binding(cell)) {
      cells.insert(kUnnamedBox);
    }
  };
  visit_expressions(lambda, [&](Expression& part) {
    inner_variables.insert(part.variables.begin(), part.variables.end());
    if (is_overwriting_store(part)) {
      add_cell(find_stored_cell(part).value_or(kUnnamedBox));
    } else if (part.kind == kCall && part.operands[0]->operands.empty()) {
      const ParameterSummary summary =
          select_clause(summarize_procedure(*part.operands[0]), part.get_arguments().size());
      std::ranges::for_each(summary.overwritten_cells, add_cell);
    }
  });
  return overwritten_cells_[&lambda] = std::move(cells);
}

ParameterSummary ParameterUseAnalysis::summarize_lambda(Expression& lambda) const {
  ParameterSummary summary{CalleeKind::kKnown, std::string(lambda.name)};
  if (lambda.has_rest) summary.rest_index = lambda.variables.size() - 1;
  summary.required_count = lambda.variables.size() - lambda.has_rest;
  summary.overwritten_cells = list_overwritten_cells(lambda);
  std::optional<std::vector<const Variable*>> free_variables;
  const auto is_visible = [&](const Variable* variable) {
    if (!free_variables) free_variables = list_free_variables(lambda);
    return std::ranges::count(*free_variables, variable) > 0;
  };
  for (size_t index = 0; index < lambda.variables.size(); ++index) {
    const auto use = uses_.find(lambda.variables[index]);
    if (use == uses_.end() || !accepts_reads(use->first)) continue;
    if (use->second.is_sent)
      summary.uses[index] = {.is_sent = true, .is_captured = use->second.is_captured};
    for (const CellName& cell : use->second.stored_cells) {
      if (!cell.variable || is_visible(cell.variable)) {
        summary.uses[index].stored_cells.insert(cell);
      } else if (!is_created_by_binding(cell)) {
        summary.uses[index].stored_cells.insert(kUnnamedBox);
        const auto box = std::ranges::find(lambda.variables, cell.variable);
        // A callee that is not built in may call `lambda` again with another box.
        if (box != lambda.variables.end() && !(*box)->is_assigned &&
            use->second.stored_cells.size() == 1 && calls_only_builtins(lambda))
          summary.uses[index].box_index = box - lambda.variables.begin();
      }
    }
  }
  return summary;
}

ParameterSummary ParameterUseAnalysis::summarize_case_lambda(Expression& procedure) const {
  ParameterSummary summary{.callee_kind = CalleeKind::kKnown, .rest_index = 0};
  bool takes_reads = false;
  for (Expression* lambda : procedure.operands) {
    const ParameterSummary& clause = summary.clauses.emplace_back(summarize_lambda(*lambda));
    takes_reads |= !clause.uses.empty() || !clause.overwritten_cells.empty();
    for (const auto& [index, use] : clause.uses) {
      for (const CellName& cell : use.stored_cells) summary.uses[0].stored_cells.insert(cell);
    }
  }
  return takes_reads ? summary : ParameterSummary{CalleeKind::kValue};
}

ParameterSummary ParameterUseAnalysis::summarize_procedure(Expression& procedure) const {
  Expression& result = *find_result(&procedure);
  if (result.is_lambda()) return summarize_lambda(result);
  if (result.kind == kCaseLambda) return summarize_case_lambda(result);
  if (result.kind == kBuiltin) return {.callee_kind = CalleeKind::kKnown};
  if (result.kind == kGlobalReference && !result.global->is_assigned)
    return result.global->parameter_uses;
  if (result.kind == kLocalReference && procedures_.contains(result.variable))
    return summarize_lambda(*procedures_.at(result.variable));
  if (result.kind == kLocalReference && aliases_.contains(result.variable))
    return summarize_procedure(*aliases_.at(result.variable));
  return {.callee_kind = CalleeKind::kValue};
}

ParameterSummary ParameterUseAnalysis::summarize_call(const Expression& call) const {
  if (call.kind != kCall) return {};
  const size_t callee_index = find_callee_index(call);
  ParameterSummary summary = summarize_procedure(*call.operands[callee_index]);
  if (callee_index == 0) summary = select_clause(std::move(summary), call.get_arguments().size());
  if (summary.callee_kind == CalleeKind::kUndefined ||
      (summary.callee_kind == CalleeKind::kValue && has_setter_values_)) {
    summary.rest_index = 0;
    summary.uses[0].stored_cells = {kAnyCell};
  }
  const size_t argument_count = call.get_arguments().size();
  for (const auto& [index, use] : std::exchange(summary.uses, {})) {
    // The list of an `apply` supplies all remaining parameters.
    const size_t start = callee_index == 0 ? index : std::min(index + 1, argument_count - 1);
    const size_t end = index == summary.rest_index ? SIZE_MAX : start + 1;
    for (size_t position = start; position < std::min(end, argument_count); ++position) {
      if (callee_index == 0) {
        summary.uses[position] = use;
      } else {
        summary.uses[position].stored_cells.insert(use.stored_cells.begin(),
                                                   use.stored_cells.end());
      }
    }
  }
  if (!summary.uses.empty() || !summary.overwritten_cells.empty())
    add_argument_cells(call, summary);
  return summary;
}

void ParameterUseAnalysis::add_argument_cells(const Expression& call,
                                              ParameterSummary& summary) const {
  std::set<CellName> boxes;
  std::set<CellName> setter_cells;
  for (Expression* argument : call.get_arguments()) {
    if (const std::optional<CellName> name = find_read_cell(*argument); name && !name->is_box)
      boxes.insert({name->variable, name->global, true});
    for (auto& [index, use] : summarize_procedure(*argument).uses)
      setter_cells.merge(use.stored_cells);
  }
  if (summary.overwritten_cells.contains(kUnnamedBox))
    summary.overwritten_cells.insert(boxes.begin(), boxes.end());
  for (auto& [index, use] : summary.uses) {
    std::set<CellName>& cells = use.stored_cells;
    if (cells.contains(kAnyCell)) {
      cells.insert(setter_cells.begin(), setter_cells.end());
      std::ranges::set_intersection(boxes, read_boxes_, std::inserter(cells, cells.end()));
    }
    if (cells.contains(kUnnamedBox)) cells.insert(boxes.begin(), boxes.end());
  }
}

void ParameterUseAnalysis::add_setter_values(Expression& expression, bool is_escaping,
                                             SetterValues& values) const {
  check_stack_depth(expression.position);
  const bool is_binding = expression.kind == kLet || expression.kind == kFix;
  const auto add_overwritten_cells = [&](const ParameterSummary& summary) {
    for (const CellName& cell : summary.overwritten_cells)
      values.overwritten_cells.insert(cell.is_box ? kUnnamedBox : cell);
  };
  if (is_escaping && !is_binding) {
    const ParameterSummary summary = summarize_procedure(expression);
    add_overwritten_cells(summary);
    values.starts_processes |= is_process_starter(expression);
    for (const auto& [index, use] : summary.uses)
      values.stores_argument |= use.stored_cells.size() > use.stored_cells.count(kAnyCell);
  }
  if (const Expression* call = find_awaited_call(expression))
    add_overwritten_cells(summarize_procedure(*call->operands.back()));
  const bool calls_lambdas =
      calls_arguments_synchronously(expression) || starts_processes(expression);
  for (size_t index = 0; index < expression.operands.size(); ++index) {
    Expression& operand = *expression.operands[index];
    bool escapes = true;
    if (is_binding && index < expression.variables.size()) {
      const Variable* variable = expression.variables[index];
      escapes =
          !procedures_.contains(variable) && (operand.kind != kCaseLambda || variable->is_assigned);
    } else if (expression.kind == kCaseLambda) {
      escapes = false;
    } else if (is_binding) {
      escapes = is_escaping;
    } else if (expression.kind == kGlobalDefinition) {
      escapes = is_escaping || expression.global->is_assigned || !find_result_procedure(&operand);
    } else if (expression.kind == kCall) {
      escapes = index > find_callee_index(expression) && !(calls_lambdas && operand.is_lambda());
    }
    add_setter_values(operand, escapes, values);
  }
}

std::set<CellName> ParameterUseAnalysis::list_pinned_cells(Expression& root,
                                                           const SetterValues& values) const {
  SetterValues result;
  if (contains_expression(root,
                          [](const Expression& part) { return part.kind == kLocalAssignment; }))
    add_setter_values(root, false, result);
  std::erase_if(result.overwritten_cells, [](const CellName& cell) { return !cell.variable; });
  result.overwritten_cells.insert(values.overwritten_cells.begin(), values.overwritten_cells.end());
  return std::move(result.overwritten_cells);
}

std::unordered_set<const Variable*> ParameterUseAnalysis::find_parameters(
    Expression& expression) const {
  VariableSet visited;
  for (std::vector pending{&expression}; !pending.empty();) {
    Expression& value = *pending.back();
    pending.pop_back();
    for (const Variable* variable : list_free_variables(value)) {
      const auto values = values_.find(variable);
      if (visited.insert(variable).second && values != values_.end())
        append_elements(pending, values->second);
    }
  }
  std::erase_if(visited, [&](const Variable* variable) { return !accepts_reads(variable); });
  return visited;
}

size_t find_callee_index(const Expression& call) {
  return remove_clause_index(get_called_builtin_name(call)) == "apply" &&
                 call.get_arguments().size() > 1 && !call.operands[1]->is_lambda()
             ? 1
             : 0;
}

void summarize_parameter_uses(const std::vector<Expression*>& forms, SetterValues& setter_values) {
  const bool has_setter_values = setter_values.stores_argument;
  const std::vector<Expression*> definitions = sort_definitions(forms);
  for (Expression* form : definitions) {
    form->global->parameter_uses = {find_result_procedure(form->operands[0]) ? CalleeKind::kKnown
                                                                             : CalleeKind::kValue};
  }
  for (Expression* form : definitions) {
    Expression* procedure = find_result_procedure(form->operands[0]);
    if (!procedure) continue;
    ParameterSummary& summary = form->global->parameter_uses;
    summary = summarize_definition(*form, *procedure, has_setter_values);
    // One clause of a `case-lambda` may pass its arguments to another.
    for (size_t round = 1; round < summary.clauses.size(); ++round)
      summary = summarize_definition(*form, *procedure, has_setter_values);
  }
  for (Expression* form : forms)
    ParameterUseAnalysis(*form, true).add_setter_values(*form, false, setter_values);
  std::erase_if(setter_values.overwritten_cells,
                [](const CellName& cell) { return cell.variable; });
  if (has_setter_values) return;
  // A later input of the REPL may pass this definition to code that cannot be compiled again.
  SetterValues later_values;
  if (forms.size() == 1)
    ParameterUseAnalysis(*forms[0], true).add_setter_values(*forms[0], true, later_values);
  setter_values.stores_argument |= later_values.stores_argument || may_evaluate_store(forms);
  if (setter_values.stores_argument) summarize_parameter_uses(forms, setter_values);
}

}  // namespace alate
