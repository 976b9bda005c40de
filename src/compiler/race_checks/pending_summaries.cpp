#include "compiler/race_checks/pending_summaries.h"

#include "compiler/race_checks/exit_guards.h"

namespace alate {
namespace {

using enum ExpressionKind;

void merge_reads(ReadSummary& summary, ReadSummary other) {
  using S = ReadSummary;
  // A cell that a callee also stores to is no dependence of an operand.
  std::erase_if(summary.stored_cells,
                [&](const CellName& cell) { return !other.stored_cells.contains(cell); });
  for (const auto cells : {&S::cells, &S::omitted_cells}) (summary.*cells).merge(other.*cells);
  for (const auto callees : {&S::callees, &S::omitted_callees})
    (summary.*callees).merge(other.*callees);
  merge_flags(summary, other);
}

/// Returns summaries that hold for both definitions.
DefinitionSummaries merge_definitions(DefinitionSummaries result,
                                      const DefinitionSummaries& other) {
  using S = DefinitionSummaries;
  for (const auto reads : {&S::call_reads, &S::result_reads, &S::operand_reads, &S::value_reads})
    merge_reads(result.*reads, other.*reads);
  merge_reads(result.call_exits.guard_reads, other.call_exits.guard_reads);
  result.call_exits.tests_parameters |= other.call_exits.tests_parameters;
  result.call_exits.always_exits |= other.call_exits.always_exits;
  if (!other.parameter_uses.uses.empty() && result.parameter_uses.uses != other.parameter_uses.uses)
    result.parameter_uses.callee_kind = CalleeKind::kUndefined;
  return result;
}

}  // namespace

void PendingSummaries::add_definitions(const std::vector<Expression*>& forms,
                                       const std::set<const GlobalVariable*>& bound_variables) {
  std::vector<std::pair<GlobalVariable*, DefinitionSummaries>> replaced;
  for (const Expression* form : forms) {
    if (form->kind != kGlobalDefinition) continue;
    GlobalVariable& variable = *replaced.emplace_back(form->global, *form->global).first;
    Expression& value = *form->operands[0];
    const NamedReadAnalysis named_reads(value);
    variable.call_reads = named_reads.summarize_call(value);
    variable.result_reads = named_reads.summarize_call(value, ReadFilter::kResultOnly);
    variable.operand_reads = named_reads.summarize_call(value, ReadFilter::kWithoutReports);
    variable.value_reads = named_reads.summarize_direct_reads(value, ReadFilter::kResultOnly);
  }
  for (Expression* form : forms) {
    visit_expressions(*form, [](const Expression& part) {
      if (part.kind == kGlobalAssignment) part.global->call_reads.has_unknown_callee = true;
    });
  }
  summarize_callers(forms);
  const bool runs_code = !std::ranges::all_of(forms, [](const Expression* form) {
    return form->kind == kGlobalDefinition && is_procedure_kind(form->operands[0]->kind);
  });
  may_defer_changes &= !runs_code;
  for (const auto& [variable, previous] : replaced) {
    abandoned_summaries_.erase(variable);
    Entry& entry = entries_.try_emplace(variable, Entry{*variable}).first->second;
    const bool is_first = entry.pending_count++ == 0;
    if (is_first && bound_variables.contains(variable)) entry.value = previous;
    if (!is_first || (entry.value && runs_code))
      set_summaries(*variable, merge_definitions(*variable, previous));
    if (!is_first) entry.definitions = *variable;  // They may run in any order.
    record_change(*variable, previous);
  }
}

void PendingSummaries::update_callers(std::vector<Expression*> forms) {
  std::erase_if(forms, [&](const Expression* form) {
    return entries_.contains(form->global) || abandoned_summaries_.contains(form->global);
  });
  std::map<GlobalVariable*, DefinitionSummaries> replaced;
  for (const Expression* form : forms) replaced.emplace(form->global, *form->global);
  summarize_callers(forms);
  for (const auto& [variable, previous] : replaced) record_change(*variable, previous);
}

void PendingSummaries::record_definition(const GlobalVariable* variable) {
  if (const auto entry = entries_.find(variable); entry != entries_.end()) {
    entry->second.value = entry->second.definitions;
    if (--entry->second.pending_count > 0) return;
    set_summaries(*entry->first, entry->second.definitions);
    entries_.erase(entry);
  } else if (const auto old = abandoned_summaries_.find(variable);
             old != abandoned_summaries_.end()) {
    set_summaries(*old->first, merge_definitions(old->second, *variable));
  }
}

void PendingSummaries::restore_summaries() {
  for (const auto& [variable, entry] : std::exchange(entries_, {})) {
    abandoned_summaries_[variable] = *variable;
    if (entry.value) set_summaries(*variable, *entry.value);
  }
  may_defer_changes = true;
}

void PendingSummaries::summarize_callers(const std::vector<Expression*>& forms) {
  const SetterValues previous = setter_values;
  summarize_exits(forms);
  summarize_parameter_uses(forms, setter_values);
  changes.has_setter_values |= setter_values != previous;
}

void PendingSummaries::record_change(GlobalVariable& variable,
                                     const DefinitionSummaries& previous) {
  if (!variable.binding_index) return;  // No compiled code names it.
  const auto get_protocol = [](const ParameterSummary& summary) {
    return std::tie(summary.uses, summary.overwritten_cells, summary.task_parameter_objects);
  };
  const bool is_setter =
      get_protocol(variable.parameter_uses) != get_protocol(previous.parameter_uses);
  if (is_setter) changes.setters.insert(&variable);
  if (!is_setter && variable.call_reads == previous.call_reads &&
      variable.operand_reads == previous.operand_reads &&
      variable.call_exits == previous.call_exits)
    return;
  changes.has_redefinition |= !changes.variables.insert(&variable).second ||
                              previous.call_reads != DefinitionSummaries().call_reads;
  if (!changes.has_redefinition) changes.first_definitions.emplace_back(&variable, previous);
}

bool PendingSummaries::hides_changes(const GlobalVariable& caller) {
  if (changes.has_redefinition) return false;
  const auto swap_summaries = [&] {
    for (auto& [variable, previous] : changes.first_definitions)
      std::swap<DefinitionSummaries>(*variable, previous);
  };
  swap_summaries();
  const std::vector<ReadSummary> previous = summarize_for_callers(caller);
  swap_summaries();
  return previous == summarize_for_callers(caller);
}

void PendingSummaries::set_summaries(GlobalVariable& variable,
                                     const DefinitionSummaries& summaries) {
  const auto previous = std::exchange<DefinitionSummaries>(variable, summaries);
  // A compiled assignment may still store any procedure.
  variable.call_reads.has_unknown_callee |=
      variable.is_assigned && previous.call_reads.has_unknown_callee;
  record_change(variable, previous);
}

}  // namespace alate
