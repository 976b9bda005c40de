#include "compiler/named_reads.h"

#include "compiler/read_dependence.h"

namespace alate {

using enum ExpressionKind;

class NamedReadAnalysis::Search {
 public:
  explicit Search(const NamedReadAnalysis& analysis) : analysis_(analysis) {}

  void add_evaluation(const Expression& expression) {
    check_stack_depth(expression.position);
    if (is_procedure_kind(expression.kind)) return;
    if (get_called_builtin_name(expression) == "unbox") {
      summary_.cells.insert(find_read_cell(expression).value_or(kUnnamedBox));
    } else if (const auto cell = find_read_cell(expression)) {
      summary_.cells.insert(*cell);
    }
    bound_variables_.insert(expression.variables.begin(), expression.variables.end());
    if (expression.kind == kJump) add_call(expression);
    if (expression.kind == kCall) add_call(*expression.operands[0]);
    const bool calls_operands = calls_arguments_synchronously(expression);
    for (const Expression* operand : expression.operands) {
      if (calls_operands) add_call(*operand);
      add_evaluation(*operand);
    }
  }

  void add_call(const Expression& callee) {
    if (callee.kind == kGlobalReference) summary_.callees.insert(callee.global);
    const auto local = analysis_.local_procedures_.find(callee.variable);
    const Expression* procedure =
        local == analysis_.local_procedures_.end() ? &callee : local->second;
    if (is_procedure_kind(procedure->kind) && visited_.insert(procedure).second)
      pending_.push_back(procedure);
  }

  /// Searches the called local procedures, and removes the variables that the searched code binds.
  ReadSummary finish_summary() {
    while (!pending_.empty()) {
      const Expression& procedure = *pending_.back();
      pending_.pop_back();
      bound_variables_.insert(procedure.variables.begin(), procedure.variables.end());
      for (const Expression* part : procedure.operands)
        procedure.is_lambda() ? add_evaluation(*part) : add_call(*part);
    }
    ReadSummary result{.callees = std::move(summary_.callees)};
    for (const CellName& cell : summary_.cells) {
      const bool is_inner = bound_variables_.contains(cell.variable);
      if (!is_inner || cell.is_box) result.cells.insert(is_inner ? kUnnamedBox : cell);
    }
    return result;
  }

 private:
  const NamedReadAnalysis& analysis_;
  ReadSummary summary_;
  VariableSet bound_variables_;
  std::unordered_set<const Expression*> visited_;
  std::vector<const Expression*> pending_;
};

NamedReadAnalysis::NamedReadAnalysis(Expression& root) {
  visit_expressions(root, [&](const Expression& binding) {
    for (size_t index = 0; !binding.is_lambda() && index < binding.variables.size(); ++index) {
      if (is_procedure_kind(binding.operands[index]->kind))
        local_procedures_[binding.variables[index]] = binding.operands[index];
    }
  });
}

std::set<CellName> NamedReadAnalysis::list_read_cells(const Expression& expression) const {
  Search search(*this);
  search.add_evaluation(expression);
  auto [cells, callees] = search.finish_summary();
  for (std::vector pending(callees.begin(), callees.end()); !pending.empty();) {
    const ReadSummary& summary = pending.back()->call_reads;
    pending.pop_back();
    cells.insert(summary.cells.begin(), summary.cells.end());
    for (const GlobalVariable* callee : summary.callees) {
      if (callees.insert(callee).second) pending.push_back(callee);
    }
  }
  // The unnamed box may be the value of any variable that is read.
  if (cells.contains(kUnnamedBox)) {
    for (const CellName& cell : cells) cells.insert({cell.variable, cell.global, true});
  }
  return cells;
}

ReadSummary NamedReadAnalysis::summarize_call(const Expression& procedure) const {
  Search search(*this);
  search.add_call(procedure);
  return search.finish_summary();
}

}  // namespace alate
