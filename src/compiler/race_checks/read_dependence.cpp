#include "compiler/race_checks/read_dependence.h"

#include "compiler/top_level/builtin_library.h"
#include "compiler/top_level/library_index.h"

namespace alate {
namespace {

using enum ExpressionKind;

/// The procedures in these files call their arguments before they return, in the same process.
constexpr std::string_view kSynchronousFiles[] = {"lib/control.scm",    "lib/data/mapping.scm",
                                                  "lib/evaluation.scm", "lib/exceptions.scm",
                                                  "lib/ports.scm",      "lib/srfi/",
                                                  "lib/tables/"};

bool is_assignment(const Expression& expression) {
  return expression.kind == kLocalAssignment || expression.kind == kGlobalAssignment;
}

bool is_reference(const Expression& expression) {
  return expression.kind == kLocalReference || expression.kind == kGlobalReference;
}

bool is_builtin_call(const Expression& expression, std::string_view name, size_t argument_count) {
  return get_called_builtin_name(expression) == name &&
         expression.get_arguments().size() == argument_count;
}

bool returns_box_content(std::string_view name) {
  return name == "unbox" || name == "box-add!" || name == "box-swap!";
}

const void* get_variable_key(const Expression& expression) {
  return expression.global ? static_cast<const void*>(expression.global) : expression.variable;
}

std::optional<CellName> find_box_name(const Expression& call) {
  const Expression& box = *call.operands[1];
  return is_reference(box) ? std::optional(CellName{box.variable, box.global, true}) : std::nullopt;
}

ReadDependence::Node* skip_library_tests(ReadDependence::Node* test) {
  while (test && test->is_library_test) test = test->inputs.empty() ? nullptr : test->inputs[0];
  return test;
}

}  // namespace

const Variable* find_called_variable(const Expression& call) {
  if (call.kind == kJump) return call.variable;
  const bool is_local_call = call.kind == kCall && call.operands[0]->kind == kLocalReference;
  return is_local_call ? call.operands[0]->variable : nullptr;
}

std::span<Expression* const> get_call_arguments(const Expression& call) {
  return call.kind == kJump ? call.operands : call.get_arguments();
}

std::optional<CellName> find_read_cell(const Expression& expression) {
  if (is_reference(expression)) return CellName{expression.variable, expression.global, false};
  return is_builtin_call(expression, "unbox", 1) ? find_box_name(expression) : std::nullopt;
}

std::optional<CellName> find_stored_cell(const Expression& store) {
  return is_assignment(store) ? CellName{store.variable, store.global, false}
                              : find_box_name(store);
}

std::vector<const Variable*> list_free_variables(Expression& expression) {
  std::vector<const Variable*> variables;
  VariableSet excluded{nullptr};
  visit_expressions(expression, [&](const Expression& part) {
    excluded.insert(part.variables.begin(), part.variables.end());
    if (excluded.insert(part.variable).second) variables.push_back(part.variable);
  });
  return variables;
}

bool calls_arguments_synchronously(const Expression& call) {
  if (get_called_builtin_name(call).empty()) return false;
  if (get_called_builtin_name(call) == "%call-pinned") return true;
  const LibraryForm* form = call.operands[0]->builtin->form;
  return form && std::ranges::any_of(kSynchronousFiles, [&](std::string_view prefix) {
           return form->position.file->starts_with(prefix);
         });
}

bool is_non_atomic_store(const Expression& expression) {
  return is_assignment(expression) ? !expression.builtin
                                   : is_builtin_call(expression, "set-box!", 2);
}

Variable* find_updated_variable(const Expression& expression) {
  if (expression.kind == kLocalAssignment) return expression.variable;
  if (!is_builtin_call(expression, "set-car!", 2)) return nullptr;
  Variable* pair = expression.operands[1]->variable;
  return pair && pair->is_holder ? pair : nullptr;
}

ReadDependence::ReadDependence(Expression& root, const VariableSet& cells,
                               const ParameterUseAnalysis& parameter_uses)
    : cells_(cells), parameter_uses_(parameter_uses) {
  if (!contains_expression(
          root, [&](const Expression& part) { return is_store(part) || calls_setter(part); }))
    return;
  scan_expression(root, nullptr, nullptr);
  exclude_escaping_lambdas();
  for (const Use& call : setter_calls_) {
    if (!find_local_callee(*call.expression)) add_stored_arguments(call);
  }
  for (const Variable* variable : variables_) {
    // Other procedures, and so other processes, can assign such a variable: it is not local.
    if (variable->is_assigned && is_used_elsewhere(variable)) {
      nodes_[variable].values.clear();
      continue;
    }
    for (const Use& use : bindings_[variable].uses) add_flows(variable, use);
  }
  mark_tracked_nodes();
}

bool ReadDependence::is_store(const Expression& expression) const {
  return is_non_atomic_store(expression) &&
         (!expression.variable || cells_.contains(expression.variable));
}

bool ReadDependence::calls_setter(const Expression& expression) const {
  const ParameterSummary summary = parameter_uses_.summarize_call(expression);
  return !summary.overwritten_cells.empty() ||
         std::ranges::any_of(summary.uses,
                             [](const auto& entry) { return !entry.second.stored_cells.empty(); });
}

void ReadDependence::add_stored_cell(const CellName& cell) {
  if (std::ranges::count(stored_cells_, cell) == 0) stored_cells_.push_back(cell);
  has_unknown_store_ |= cell == kAnyCell;
  has_box_store_ |= cell.is_box || has_unknown_store_;
  if (!cell.is_box)
    stored_variables_.insert(cell.global ? static_cast<const void*>(cell.global) : cell.variable);
}

void ReadDependence::add_stored_arguments(const Use& call) {
  const ParameterSummary summary = parameter_uses_.summarize_call(*call.expression);
  if (!summary.overwritten_cells.empty()) {
    stores_.push_back(&(nodes_[call.expression->operands.data()] = {.lambda = call.lambda}));
    if (call.test) stores_.back()->inputs.push_back(call.test);
    for (const CellName& cell : summary.overwritten_cells) add_stored_cell(cell);
  }
  for (const auto& [index, use] : summary.uses) {
    if (use.stored_cells.empty()) continue;
    Expression* const& argument = call.expression->get_arguments()[index];
    stores_.push_back(&(nodes_[&argument] = {.values = {argument}, .lambda = call.lambda}));
    for (const CellName& cell : use.stored_cells) add_stored_cell(cell);
  }
}

bool ReadDependence::may_read_cell(const Expression& expression) const {
  if (is_procedure_kind(expression.kind)) return false;
  return contains_expression(expression, [&](const Expression& part) {
    if (is_reference(part)) {
      return stored_variables_.contains(get_variable_key(part)) ||
             (has_unknown_store_ && (part.global || cells_.contains(part.variable)));
    }
    if (part.kind != kCall) return false;
    const std::string_view name = get_called_builtin_name(part);
    return name.empty() || part.operands[0]->builtin->form || name == "call" ||
           (has_box_store_ && returns_box_content(name));
  });
}

const Expression* ReadDependence::find_local_callee(const Expression& call) const {
  const auto binding = bindings_.find(find_called_variable(call));
  if (binding == bindings_.end()) return nullptr;
  const Expression* lambda = binding->second.bound_lambda;
  return lambda && is_local_procedure(*lambda) ? lambda : nullptr;
}

const ReadDependence::Node* ReadDependence::find_node(const void* key) const {
  const auto found = nodes_.find(key);
  return found != nodes_.end() && found->second.is_tracked ? &found->second : nullptr;
}

void ReadDependence::scan_expression(Expression& expression, const Expression* lambda, Node* test) {
  check_stack_depth(expression.position);
  const auto add_node = [&](std::vector<Expression*> values) {
    Node& node = nodes_[&expression] = {.values = std::move(values), .lambda = lambda};
    if (test) node.inputs.push_back(test);
    return &node;
  };
  const Variable* callee = find_called_variable(expression);
  const Variable* operand_variable = callee ? callee : find_updated_variable(expression);
  if (const Variable* variable = operand_variable ? operand_variable : expression.variable)
    bindings_[variable].uses.push_back({&expression, lambda, test});
  if (is_store(expression)) {
    if (expression.operands.back()->kind == kLiteral) test = skip_library_tests(test);
    stores_.push_back(add_node({expression.operands.back()}));
    stores_.back()->stored_variable = expression.variable;
    add_stored_cell(find_stored_cell(expression).value_or(kUnnamedBox));
  } else if (calls_setter(expression)) {
    setter_calls_.push_back({&expression, lambda, skip_library_tests(test)});
  } else if (expression.is_lambda()) {
    lambda = &expression;
    test = add_node({});
  }
  scan_bindings(expression, lambda);
  Node* arguments = calls_arguments_synchronously(expression)
                        ? &(nodes_[&expression] = {.lambda = lambda})
                        : nullptr;
  for (Expression* operand : callee ? get_call_arguments(expression) : expression.operands) {
    if (arguments) add_argument(*arguments, *operand);
    scan_expression(*operand, lambda, test);
    if (expression.kind != kIf || operand != expression.operands[0]) continue;
    test = add_node({operand});
    test->is_library_test = !expression.inlined_procedure_name.empty();
  }
}

void ReadDependence::add_argument(Node& arguments, Expression& argument) {
  if (!argument.is_lambda()) return arguments.values.push_back(&argument);
  inner_lambdas_[&argument] = arguments.lambda;
  for (const Variable* parameter : argument.variables)
    nodes_[parameter].inputs.push_back(&arguments);
}

void ReadDependence::scan_bindings(Expression& binding, const Expression* lambda) {
  for (size_t index = 0; index < binding.variables.size(); ++index) {
    const Variable* variable = variables_.emplace_back(binding.variables[index]);
    nodes_[variable].lambda = lambda;
    bindings_[variable].is_recursive = binding.kind == kFix || binding.is_loop;
    if (binding.is_lambda()) continue;
    Expression* value = binding.operands[index];
    nodes_[variable].values.push_back(value);
    if (!value->is_lambda() || variable->is_assigned) continue;
    bindings_[variable].bound_lambda = value;
    if (!value->has_rest) bound_lambdas_.insert(value);
    inner_lambdas_[value] = lambda;
  }
}

const Expression* ReadDependence::get_procedure(const Expression* lambda) const {
  while (inner_lambdas_.contains(lambda)) lambda = inner_lambdas_.at(lambda);
  return lambda;
}

bool ReadDependence::is_used_elsewhere(const Variable* variable) const {
  const Expression* procedure = get_procedure(nodes_.at(variable).lambda);
  return std::ranges::any_of(bindings_.at(variable).uses, [&](const Use& use) {
    const bool is_relevant = !variable->is_assigned || is_assignment(*use.expression);
    return is_relevant && get_procedure(use.lambda) != procedure;
  });
}

void ReadDependence::exclude_escaping_lambdas() {
  for (size_t old_count = 0; old_count != inner_lambdas_.size();) {
    old_count = inner_lambdas_.size();
    for (const Variable* variable : variables_) {
      const Binding& binding = bindings_[variable];
      if (!inner_lambdas_.contains(binding.bound_lambda)) continue;
      const auto is_call = [&](const Use& use) {
        return find_called_variable(*use.expression) &&
               (binding.bound_lambda->has_rest || get_call_arguments(*use.expression).size() ==
                                                      binding.bound_lambda->variables.size());
      };
      if (!std::ranges::all_of(binding.uses, is_call) || is_used_elsewhere(variable))
        inner_lambdas_.erase(binding.bound_lambda);
    }
  }
}

void ReadDependence::add_flows(const Variable* variable, const Use& use) {
  if (find_updated_variable(*use.expression)) {
    append_elements(nodes_[variable].values, use.expression->operands);
    if (use.test) nodes_[variable].inputs.push_back(use.test);
  } else if (const Expression* lambda = find_local_callee(*use.expression)) {
    const auto arguments = get_call_arguments(*use.expression);
    for (size_t index = 0; index < arguments.size(); ++index)
      nodes_[lambda->variables[index]].values.push_back(arguments[index]);
    // `match` calls a later clause under the tests of the earlier ones. The tests of one iteration
    // of a loop do not enclose the next.
    if (use.test && !bindings_[variable].is_recursive) nodes_[lambda].inputs.push_back(use.test);
  }
}

void ReadDependence::mark_tracked_nodes() {
  std::vector<Node*> tracked;
  for (std::vector<Node*> pending = stores_; !pending.empty();) {
    Node& node = *pending.back();
    pending.pop_back();
    for (Expression* value : node.values) {
      node.has_read = node.has_read || may_read_cell(*value);
      for (const Variable* variable : list_free_variables(*value)) {
        if (variable != node.stored_variable) node.inputs.push_back(&nodes_[variable]);
      }
    }
    std::erase_if(node.inputs, [&, procedure = get_procedure(node.lambda)](const Node* input) {
      return get_procedure(input->lambda) != procedure;
    });
    for (Node* input : node.inputs) {
      input->users.push_back(&node);
      if (!std::exchange(input->reaches_store, true)) pending.push_back(input);
    }
    if (node.has_read) tracked.push_back(&node);
  }
  while (!tracked.empty()) {
    Node& node = *tracked.back();
    tracked.pop_back();
    if (!std::exchange(node.is_tracked, true)) append_elements(tracked, node.users);
  }
}

}  // namespace alate
