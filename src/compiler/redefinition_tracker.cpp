#include "compiler/redefinition_tracker.h"

#include "compiler/closure_replacement.h"
#include "compiler/top_level_context.h"

namespace alate {
namespace {

constexpr size_t kMaxRecentBytes = size_t{16} << 20;

bool has_closure_inside(const Code& code, const std::set<const Code*>& closure_codes) {
  return std::ranges::any_of(code.get_definition().children, [&](const Code* child) {
    return closure_codes.contains(child) || has_closure_inside(*child, closure_codes);
  });
}

}  // namespace

void RedefinitionTracker::add_lambda_references(Expression& expression,
                                                std::set<Denotation>& references) {
  check_stack_depth(expression.position);
  if (!expression.is_lambda()) {
    for (Expression* operand : expression.operands) add_lambda_references(*operand, references);
    return;
  }
  visit_expressions(expression, [&](const Expression& part) {
    if (part.builtin) references.insert(part.builtin);
    if (part.global) references.insert(part.global);
  });
}

RedefinitionTracker::FormSource RedefinitionTracker::describe_form(const TopLevelContext& context,
                                                                   Expression& form) {
  FormSource source{form.kind == ExpressionKind::kGlobalDefinition ? form.global : nullptr};
  const auto* expand_form = context.find_form_source(&form);
  if (!expand_form || !(form.position.file || source.defined_variable)) return source;
  add_lambda_references(form, source.references);
  Arena& arena = context.get_expander().get_arena();
  source.arena_bytes = arena.get_allocated_bytes();
  if (form.position.file) {
    source.arena = arena.shared_from_this();
    source.expand_form = expand_form;
  }
  return source;
}

void RedefinitionTracker::add_source(FormSource source) {
  const GlobalVariable* variable = source.defined_variable;
  if (!variable) return add_recent_source(std::move(source));
  if (auto previous = definitions_.extract(variable))
    add_recent_source(std::move(previous.mapped()));
  if (!source.references.empty()) definitions_.emplace(variable, std::move(source));
}

void RedefinitionTracker::add_recent_source(FormSource source) {
  if (source.references.empty() || !source.expand_form) return;
  recent_bytes_ += recent_sources_.emplace_back(std::move(source)).arena_bytes;
  for (; recent_bytes_ > kMaxRecentBytes; recent_sources_.pop_front())
    recent_bytes_ -= recent_sources_.front().arena_bytes;
}

std::vector<RedefinitionTracker::FormSource*> RedefinitionTracker::list_dependents(
    BindingTable bindings, const std::vector<Denotation>& replaced) {
  std::vector<FormSource*> dependents;
  if (replaced.empty()) return dependents;
  const auto add_if_dependent = [&](FormSource& source) {
    if (std::ranges::find_first_of(replaced, source.references) != replaced.end())
      dependents.push_back(&source);
  };
  for (auto& [variable, source] : definitions_) add_if_dependent(source);
  std::ranges::for_each(recent_sources_, add_if_dependent);
  if (dependents.empty()) return dependents;
  std::erase_if(dependents, [codes = list_closure_codes(bindings)](const FormSource* source) {
    return !has_closure_inside(Code::from_value(source->code.get_value()), codes);
  });
  return dependents;
}

}  // namespace alate
