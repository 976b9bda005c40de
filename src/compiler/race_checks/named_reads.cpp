#include "compiler/race_checks/named_reads.h"

#include "compiler/race_checks/read_dependence.h"
#include "compiler/top_level/builtin_library.h"
#include "compiler/top_level/library_index.h"

namespace alate {
namespace {

using enum ExpressionKind;

/// The names that lib/ gives to parameters that are procedures.
constexpr std::string_view kProcedureParameters[] = {
    "=",        "after",    "before",    "combine", "compare",   "consumer",
    "handler",  "less?",    "make-tail", "mapper",  "predicate", "procedure",
    "producer", "receiver", "same?",     "stop?",   "successor", "thunk"};

/// Each writes to the current output port if it has no more than that number of arguments.
constexpr std::pair<std::string_view, size_t> kOutputProcedures[] = {
    {"display", 1},    {"write", 1},   {"write-string", 1},
    {"write-char", 1}, {"newline", 0}, {"flush-output-port", 0}};

bool is_current_port_name(std::string_view builtin_name) {
  return builtin_name == "current-output-port" || builtin_name == "current-error-port";
}

/// Whether the only effect of the built-in is output to some port or file.
bool is_port_output_name(std::string_view builtin_name) {
  constexpr std::string_view kNames[] = {"format",
                                         "open-output-file",
                                         "call-with-output-file",
                                         "with-output-to-file",
                                         "close-output-port",
                                         "close-port"};
  const std::string_view name = remove_clause_index(builtin_name);
  return std::ranges::count(kNames, name) > 0 ||
         std::ranges::any_of(kOutputProcedures,
                             [&](const auto& procedure) { return procedure.first == name; });
}

/// Whether `expression` is a call that formats or prints, and is given only a current port.
bool is_printing_call(const Expression& expression) {
  const std::string_view name = get_called_builtin_name(expression);
  const auto is_default_port = [&](size_t index) {
    const auto arguments = expression.get_arguments();
    return index >= arguments.size() || arguments[index]->kind == kLiteral ||
           is_current_port_name(get_called_builtin_name(*arguments[index]));
  };
  if (name == "format") return is_default_port(0);
  return is_current_port_name(name) ||
         std::ranges::any_of(kOutputProcedures, [&](const auto& procedure) {
           return procedure.first == name && is_default_port(procedure.second);
         });
}

/// Whether `expression` is a printing call whose value is unspecified.
bool is_output_call(const Expression& expression) {
  if (!is_printing_call(expression)) return false;
  if (get_called_builtin_name(expression) != "format") return true;
  if (expression.get_arguments().empty()) return false;
  const Expression& port = *expression.get_arguments()[0];
  return port.kind != kLiteral ||
         (port.datum->kind == SyntaxKind::kValue && port.datum->value == kTrue);
}

/// Whether the value of operand `index` of `parent` is discarded.
bool is_statement(const Expression& parent, size_t index) {
  if (index + 1 == parent.operands.size()) return false;
  return parent.kind == kSequence || (parent.kind == kLet && parent.variables[index]->is_discarded);
}

bool may_redirect_output(std::string_view builtin_name) {
  return builtin_name == "with-output-to-string" || is_current_port_name(builtin_name);
}

bool opens_memory_port(std::string_view builtin_name) {
  return builtin_name == "open-output-string" || builtin_name == "open-output-bytevector";
}

bool may_capture_output(std::string_view builtin_name) {
  return builtin_name.starts_with("get-output-") || builtin_name == "call-with-output-string" ||
         opens_memory_port(builtin_name) || may_redirect_output(builtin_name);
}

bool is_report_name(std::string_view builtin_name) {
  constexpr std::string_view kNames[] = {"error", "raise", "%raise-assertion-error", "send"};
  return std::ranges::count(kNames, builtin_name) > 0;
}

bool may_observe_reports(std::string_view builtin_name) {
  constexpr std::string_view kNames[] = {"%call-catching", "with-exception-handler", "call",
                                         "%receive-message", "%next-mailbox-entry"};
  return std::ranges::count(kNames, remove_clause_index(builtin_name)) > 0;
}

/// Whether the code of `root` or of its callees may do more than compute a result and print, or if
/// `omits_reports`, raise and send. If `captures_output`, it may print only to a current port.
bool may_have_effect(const ReadSummary& root, bool omits_reports, bool captures_output = false) {
  std::unordered_set<const GlobalVariable*> visited;
  for (std::vector pending{&root}; !pending.empty();) {
    const ReadSummary& summary = *pending.back();
    pending.pop_back();
    const bool has_effect = omits_reports ? summary.has_non_report_effect : summary.has_effect;
    if (has_effect || summary.has_unknown_callee || (captures_output && summary.writes_port))
      return true;
    for (const GlobalVariable* callee : summary.callees) {
      if (visited.insert(callee).second) pending.push_back(&callee->call_reads);
    }
  }
  return false;
}

/// Merges `roots` with the summaries of their callees, and if `follows_definitions`, with those of
/// the definitions of the variables that they read.
ReadSummary merge_summaries(const std::vector<const ReadSummary*>& roots, bool follows_definitions,
                            bool includes_omitted_reads = false) {
  ReadSummary result;
  ReadSummary omitted_calls;
  std::unordered_set<const ReadSummary*> visited;
  for (std::vector pending = roots; !pending.empty();) {
    const ReadSummary& summary = *pending.back();
    pending.pop_back();
    if (!visited.insert(&summary).second) continue;
    merge_flags(result, summary);
    omitted_calls.omits_reports |= summary.omits_reports;
    result.stored_cells.insert(summary.stored_cells.begin(), summary.stored_cells.end());
    const auto add_cell = [&](const CellName& cell) {
      if (result.cells.insert(cell).second && follows_definitions && cell.global)
        pending.push_back(&cell.global->value_reads);
    };
    const auto add_callee = [&](const GlobalVariable* callee) {
      result.callees.insert(callee);
      const ReadSummary& result_reads =
          summary.omits_reports ? callee->operand_reads : callee->result_reads;
      pending.push_back(summary.is_result_only && !callee->is_assigned ? &result_reads
                                                                       : &callee->call_reads);
    };
    std::ranges::for_each(summary.cells, add_cell);
    std::ranges::for_each(summary.callees, add_callee);
    if (includes_omitted_reads) {
      std::ranges::for_each(summary.omitted_cells, add_cell);
      std::ranges::for_each(summary.omitted_callees, add_callee);
    } else {
      omitted_calls.writes_port |= summary.is_result_only && summary.writes_port;
      omitted_calls.callees.insert(summary.omitted_callees.begin(), summary.omitted_callees.end());
    }
  }
  if (may_have_effect(omitted_calls, omitted_calls.omits_reports, result.captures_output))
    return merge_summaries(roots, follows_definitions, true);
  return result;
}

}  // namespace

void merge_flags(ReadSummary& summary, const ReadSummary& other) {
  using S = ReadSummary;
  for (const auto flag :
       {&S::has_unknown_callee, &S::has_effect, &S::has_non_report_effect, &S::observes_reports,
        &S::starts_task, &S::redirects_output, &S::writes_port, &S::captures_output})
    summary.*flag |= other.*flag;
}

std::vector<ReadSummary> summarize_for_callers(const GlobalVariable& variable) {
  std::vector<ReadSummary> summaries;
  for (const ReadSummary* root :
       {&variable.call_reads, &variable.result_reads, &variable.operand_reads}) {
    ReadSummary& summary = summaries.emplace_back(merge_summaries({root}, false));
    for (const GlobalVariable* callee : std::exchange(summary.callees, {})) {
      if (!callee->is_assigned) summary.cells.erase({nullptr, callee, false});
    }
  }
  return summaries;
}

bool is_pure_builtin(const BuiltinDefinition& builtin) {
  constexpr std::string_view kObserverNames[] = {"current-second", "current-jiffy",
                                                 "jiffies-per-second", "current-node", "self"};
  const std::string& name = builtin.name;
  if (std::ranges::count(kObserverNames, name) > 0) return true;
  if (name.find('!') != std::string::npos || name == "error" || name.starts_with("raise"))
    return false;
  if (builtin.native) return builtin.native->entry.traits->is_computation;
  if (!builtin.form) return builtin.instruction == Opcode::kRecordRef;
  const std::string& file = *builtin.form->position.file;
  return file.starts_with("lib/data/") ||
         (file.starts_with("lib/srfi/") && file != "lib/srfi/format.scm");
}

bool is_procedure_operand(const Expression& call, size_t index) {
  Arena arena;
  const auto is_procedure = [](const Syntax& formals, size_t position) {
    return position < formals.items.size() &&
           std::ranges::count(kProcedureParameters, formals.items[position]->text) > 0;
  };
  const SyntaxSpan definition = call.operands[0]->builtin->form->read_syntax(arena).items;
  if (!definition.back()->has_head("case-lambda")) return is_procedure(*definition[1], index);
  return std::ranges::any_of(definition.back()->items.subspan(1), [&](const Syntax* clause) {
    return is_procedure(*clause->items[0], index - 1);
  });
}

bool forces_promise(const Expression& expression) {
  return expression.kind == kBuiltin &&
         (expression.builtin->name == "force" || expression.builtin->name == "%force-promise");
}

class NamedReadAnalysis::Search {
 public:
  Search(const NamedReadAnalysis& analysis, ReadFilter filter)
      : analysis_(analysis),
        summary_{.is_result_only = filter != ReadFilter::kAll,
                 .omits_reports = filter == ReadFilter::kWithoutReports} {}

  void add_evaluation(const Expression& expression) {
    check_stack_depth(expression.position);
    if (is_procedure_kind(expression.kind)) return;
    if (summary_.is_result_only && is_output_call(expression) && try_omit_statement(expression))
      return;
    if (summary_.omits_reports && is_report_name(get_called_builtin_name(expression)) &&
        try_omit_statement(expression))
      return;
    if (get_called_builtin_name(expression) == "unbox") {
      summary_.cells.insert(find_read_cell(expression).value_or(kUnnamedBox));
    } else if (const auto cell = find_read_cell(expression)) {
      summary_.cells.insert(*cell);
    }
    if (is_non_atomic_store(expression))
      summary_.stored_cells.insert(find_stored_cell(expression).value_or(kUnnamedBox));
    bound_variables_.insert(expression.variables.begin(), expression.variables.end());
    if (expression.kind == kBuiltin) {
      const bool writes_port = is_port_output_name(expression.builtin->name);
      const bool has_effect = !writes_port && !is_pure_builtin(*expression.builtin);
      summary_.writes_port |= writes_port;
      summary_.starts_task |= remove_clause_index(expression.builtin->name) == "async";
      summary_.captures_output |= may_capture_output(expression.builtin->name);
      summary_.has_effect |= has_effect;
      summary_.has_non_report_effect |= has_effect && !is_report_name(expression.builtin->name);
      summary_.observes_reports |= may_observe_reports(expression.builtin->name);
      summary_.redirects_output |= may_redirect_output(expression.builtin->name);
    }
    if (expression.kind == kLocalAssignment || expression.kind == kGlobalAssignment)
      summary_.has_effect = summary_.has_non_report_effect = true;
    summary_.has_unknown_callee |= forces_promise(expression);
    if (expression.kind == kJump) add_call(expression);
    if (expression.kind == kCall) add_call(*expression.operands[0]);
    if (summary_.is_result_only && expression.kind == kLet) return add_let(expression);
    const bool calls_operands = calls_arguments_synchronously(expression);
    const size_t first_index = is_printing_call(expression) ? 1 : 0;
    for (size_t index = first_index; index < expression.operands.size(); ++index) {
      const Expression& operand = *expression.operands[index];
      if (summary_.is_result_only && is_statement(expression, index) && try_omit_statement(operand))
        continue;
      if (calls_operands && (find_procedure(operand) || is_procedure_operand(expression, index)))
        add_call(operand);
      add_evaluation(operand);
    }
  }

  void add_call(const Expression& callee) {
    if (callee.kind == kGlobalReference) {
      summary_.callees.insert(callee.global);
    } else if (const Expression* procedure = find_procedure(callee)) {
      if (visited_.insert(procedure).second) pending_.push_back(procedure);
    } else if (callee.kind == kLet || callee.kind == kFix) {
      add_call(callee.get_body());
    } else if (callee.kind == kBuiltin) {
      summary_.captures_output |= callee.builtin->name.starts_with("get-output-");
    } else if (get_called_builtin_name(callee) != "make-parameter") {
      summary_.has_unknown_callee = true;
    }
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
    remove_inner_variables(summary_.cells);
    remove_inner_variables(summary_.stored_cells);
    remove_inner_variables(summary_.omitted_cells);
    return std::move(summary_);
  }

 private:
  /// Omits the initializer of each variable that only omitted statements use.
  void add_let(const Expression& form) {
    add_evaluation(form.get_body());
    for (size_t index = 0; index < form.variables.size(); ++index) {
      const Expression& value = *form.operands[index];
      const bool is_unused =
          is_statement(form, index) || has_only_omitted_uses(form.variables[index]);
      if (!is_unused || !try_omit_statement(value, !is_statement(form, index)))
        add_evaluation(value);
    }
  }

  bool has_only_omitted_uses(const Variable* variable) const {
    const auto uses = analysis_.variable_uses_.find(variable);
    return uses != analysis_.variable_uses_.end() &&
           std::ranges::all_of(uses->second,
                               [&](const Expression* use) { return omitted_uses_.contains(use); });
  }

  bool try_omit_statement(const Expression& statement, bool is_initializer = false) {
    if (is_procedure_kind(statement.kind))
      return false;  // The searches of its calls find its reads.
    ReadSummary reads = analysis_.summarize_direct_reads(statement);
    if (may_have_effect(reads, summary_.omits_reports)) return false;
    contains_expression(statement, [&](const Expression& part) {
      if (part.variable) omitted_uses_.insert(&part);
      return false;
    });
    // No port or callee can return what it has read to the result.
    if (!is_initializer && !reads.writes_port && reads.callees.empty()) return true;
    summary_.writes_port |= reads.writes_port;
    summary_.omitted_cells.merge(reads.cells);
    summary_.omitted_callees.merge(reads.callees);
    return true;
  }

  void remove_inner_variables(std::set<CellName>& cells) const {
    for (const CellName& cell : std::exchange(cells, {})) {
      const bool is_inner = bound_variables_.contains(cell.variable);
      if (!is_inner || cell.is_box) cells.insert(is_inner ? kUnnamedBox : cell);
    }
  }

  /// Returns the lambda that `callee` is or always names, or nullptr.
  const Expression* find_procedure(const Expression& callee) const {
    if (is_procedure_kind(callee.kind)) return &callee;
    const auto local = analysis_.local_procedures_.find(callee.variable);
    const bool is_known = local != analysis_.local_procedures_.end() && !local->first->is_assigned;
    return is_known ? local->second : nullptr;
  }

  const NamedReadAnalysis& analysis_;
  ReadSummary summary_;
  VariableSet bound_variables_;
  std::unordered_set<const Expression*> visited_;
  std::unordered_set<const Expression*> omitted_uses_;
  std::vector<const Expression*> pending_;
};

NamedReadAnalysis::NamedReadAnalysis(Expression& root) {
  visit_expressions(root, [&](const Expression& binding) {
    has_memory_port_ |= binding.kind == kBuiltin && opens_memory_port(binding.builtin->name);
    if (binding.variable) variable_uses_[binding.variable].push_back(&binding);
    for (size_t index = 0; !binding.is_lambda() && index < binding.variables.size(); ++index) {
      if (is_procedure_kind(binding.operands[index]->kind))
        local_procedures_[binding.variables[index]] = binding.operands[index];
    }
  });
}

ReadSummary NamedReadAnalysis::summarize_direct_reads(const Expression& expression,
                                                      ReadFilter filter) const {
  Search search(*this, filter);
  search.add_evaluation(expression);
  ReadSummary summary = search.finish_summary();
  if (summary.is_result_only && summary.redirects_output) return summarize_direct_reads(expression);
  return summary;
}

ReadSummary NamedReadAnalysis::summarize_evaluation(const Expression& expression,
                                                    ReadFilter filter) const {
  ReadSummary direct_reads = summarize_direct_reads(expression, filter);
  ReadSummary result = merge_summaries({&direct_reads}, /*follows_definitions=*/false);
  // An unknown callee may read a port that the enclosing code has opened.
  if (has_memory_port_ && result.has_unknown_callee && !result.captures_output) {
    direct_reads.captures_output = true;
    result = merge_summaries({&direct_reads}, /*follows_definitions=*/false);
  }
  if (direct_reads.omits_reports && result.observes_reports)
    return summarize_evaluation(expression, ReadFilter::kResultOnly);
  std::set<CellName>& cells = result.cells;
  // The unnamed box may be the value of any variable that is read.
  if (cells.contains(kUnnamedBox)) {
    for (const CellName& cell : cells) cells.insert({cell.variable, cell.global, true});
  }
  return result;
}

ReadSummary NamedReadAnalysis::summarize_call(const Expression& procedure,
                                              ReadFilter filter) const {
  Search search(*this, filter);
  search.add_call(procedure);
  ReadSummary summary = search.finish_summary();
  if (summary.is_result_only && summary.redirects_output) return summarize_call(procedure);
  return summary;
}

std::vector<Expression*> sort_definitions(const std::vector<Expression*>& forms) {
  std::unordered_map<const GlobalVariable*, Expression*> definitions;
  for (Expression* form : forms) {
    if (form->kind == kGlobalDefinition) definitions[form->global] = form;
  }
  std::vector<Expression*> stack;
  const auto try_push_definition = [&](const GlobalVariable* global) {
    const auto entry = definitions.extract(global);
    if (entry) stack.push_back(entry.mapped());
    return !entry.empty();
  };
  std::vector<Expression*> result;
  for (const Expression* form : forms) {
    try_push_definition(form->global);
    while (!stack.empty()) {
      if (std::ranges::any_of(stack.back()->global->call_reads.callees, try_push_definition))
        continue;
      result.push_back(stack.back());
      stack.pop_back();
    }
  }
  return result;
}

DefinitionReads find_definition_reads(const std::set<const GlobalVariable*>& globals) {
  DefinitionReads result{.reached_globals = globals};
  std::vector<const ReadSummary*> summaries;
  for (std::vector pending(globals.begin(), globals.end()); !pending.empty();) {
    const GlobalVariable& global = *pending.back();
    pending.pop_back();
    summaries.push_back(&global.value_reads);
    for (const CellName& cell : global.call_reads.cells) {
      if (cell.global && result.reached_globals.insert(cell.global).second)
        pending.push_back(cell.global);
    }
  }
  result.cells = merge_summaries(summaries, /*follows_definitions=*/true).cells;
  std::erase_if(result.cells, [](const CellName& cell) { return !cell.global; });
  return result;
}

}  // namespace alate
