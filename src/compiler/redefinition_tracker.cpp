#include "compiler/redefinition_tracker.h"

#include "compiler/builtin_library.h"
#include "compiler/top_level_context.h"

namespace alate {
namespace {

void add_references(Expression& expression, std::set<Denotation>& references) {
  visit_expressions(expression, [&](const Expression& part) {
    if (part.builtin) references.insert(part.builtin);
    if (part.global) references.insert(part.global);
  });
}

/// Adds the built-ins and top-level variables that the lambdas inside `expression` use.
void add_lambda_references(Expression& expression, std::set<Denotation>& references) {
  check_stack_depth(expression.position);
  if (expression.is_lambda()) return add_references(expression, references);
  for (Expression* operand : expression.operands) add_lambda_references(*operand, references);
}

Value get_variable_content(BindingTable bindings, const GlobalVariable& variable) {
  if (!variable.binding_index) return kUnbound;
  return BindingRef(bindings.get_elements()[*variable.binding_index]).get_content();
}

}  // namespace

void RedefinitionTracker::forget_previous_definition(const Expression& form) {
  if (form.kind != ExpressionKind::kGlobalDefinition) return;
  procedure_sources_.erase(form.global);
  closure_references_.erase(form.global);
}

void RedefinitionTracker::record_definition(const TopLevelContext& context, Expression& form,
                                            bool is_in_main_scope) {
  if (form.kind != ExpressionKind::kGlobalDefinition) return;
  const auto* expand_definition = context.find_definition_source(&form);
  std::set<Denotation> references;
  if (expand_definition) add_lambda_references(form, references);
  if (references.empty()) return;

  // A form from `eval` has no file, and may point into the heap.
  if (form.position.file && is_procedure_kind(form.operands[0]->kind)) {
    procedure_sources_[form.global] = {context.get_expander().get_arena().shared_from_this(),
                                       expand_definition, &form, std::move(references)};
  } else if (is_in_main_scope) {
    closure_references_[form.global] = std::move(references);
  }
}

Pinned* RedefinitionTracker::find_code_slot(const Expression& form) {
  const auto entry = procedure_sources_.find(form.global);
  if (entry == procedure_sources_.end() || entry->second.definition != &form) return nullptr;
  return &entry->second.code;
}

void RedefinitionTracker::add_stale_closure_warnings(Arena& arena, BindingTable bindings,
                                                     const std::vector<Denotation>& replaced,
                                                     std::vector<Expression*>& forms) const {
  const ExpressionBuilder builder(arena, {});
  for (const Denotation& denotation : replaced) {
    for (const auto& [variable, references] : closure_references_) {
      if (!references.contains(denotation) ||
          !get_variable_content(bindings, *variable).is_closure())
        continue;
      const auto* builtin = get_denoted<BuiltinDefinition>(denotation);
      const std::string& name =
          builtin ? builtin->name : std::get<GlobalVariable*>(denotation)->name;
      forms.push_back(builder.make_builtin_call(
          "%warn-of-stale-closure",
          {builder.make_symbol(variable->name), builder.make_symbol(name)}));
    }
  }
}

std::vector<Expression*> RedefinitionTracker::expand_dependent_procedures(
    BindingTable bindings, const std::vector<Denotation>& replaced) {
  std::vector<Expression*> definitions;
  if (replaced.empty()) return definitions;
  for (auto& [variable, source] : procedure_sources_) {
    if (std::ranges::find_first_of(replaced, source.references) == replaced.end()) continue;
    const Value content = get_variable_content(bindings, *variable);
    if (content.is_closure() &&
        ClosureRef(content).get_code().get_value() == source.code.get_value()) {
      source.definition = (*source.expand_definition)();
      add_references(*source.definition, source.references);
      definitions.push_back(source.definition);
    }
  }
  return definitions;
}

}  // namespace alate
