#include "compiler/top_level/top_level_context.h"

#include <boost/range/adaptor/reversed.hpp>

#include "compiler/syntax/source_files.h"
#include "compiler/top_level/builtin_library.h"
#include "compiler/top_level/libraries.h"

namespace alate {

Expression* make_definition(const ExpressionBuilder& builder, GlobalVariable& variable,
                            Expression* value) {
  Expression* definition = builder.make_expression(ExpressionKind::kGlobalDefinition, {value});
  definition->global = &variable;
  return definition;
}

Expression* make_alias_definition(const ExpressionBuilder& builder, GlobalVariable& variable,
                                  Denotation source) {
  if (is_keyword_denotation(source)) return nullptr;
  if (auto* builtin = get_denoted<BuiltinDefinition>(source))
    return make_definition(builder, variable, builder.make_builtin(*builtin));
  Expression* content = builder.make_expression(ExpressionKind::kGlobalCell);
  content->global = get_denoted<GlobalVariable>(source);
  return make_definition(builder, variable, content);
}

TopLevelContext::~TopLevelContext() {
  for (const Rebinding& rebinding : boost::adaptors::reverse(rebindings_)) {
    scope_.bind_identifier(*rebinding.identifier, rebinding.previous.denotation);
  }
}

GlobalVariable* TopLevelContext::bind_own_variable(const Syntax& identifier) {
  GlobalVariable* variable = &scope_.get_variable(identifier);
  const ExpressionBuilder builder = get_expander().get_builder(identifier);
  const Denotation previous = scope_.find_denotation(identifier);
  if (auto* builtin = get_denoted<BuiltinDefinition>(previous)) {
    variable->shadowed_builtin = builtin;
  } else if (auto* imported = get_denoted<GlobalVariable>(previous);
             imported && imported != variable) {
    // The whole file uses the new variable, which has the imported value until this form has run.
    const auto keep_value = [=, this, &identifier] {
      scope_.bind_identifier(identifier, variable);
      return make_alias_definition(builder, *variable, previous);
    };
    const auto import =
        std::find_if(rebindings_.rbegin(), rebindings_.rend(), [&](const Rebinding& rebinding) {
          return is_same_identifier(*rebinding.identifier, identifier);
        });
    (import == rebindings_.rend() ? initial_steps_.emplace_back() : steps_[import->step_index]) =
        keep_value;
    if (get_library_name()->empty()) get_libraries().set_alias(*variable, previous);
  }
  add_keyword(identifier, variable);
  return variable;
}

void TopLevelContext::add_definition(const Syntax& identifier, DeferredExpression value) {
  GlobalVariable* variable = bind_own_variable(identifier);
  const ExpressionBuilder builder = get_expander().get_builder(identifier);
  add_form([=] { return make_definition(builder, *variable, value()); });
  if (GlobalVariable* flag = get_libraries().obtain_detached_flag(*variable))
    add_expanded_forms({make_definition(builder, *flag, builder.make_constant(kTrue))});
}

void TopLevelContext::add_import(const Syntax& identifier, Denotation denotation) {
  LibraryRegistry& registry = get_libraries();
  auto* previous = get_denoted<GlobalVariable>(scope_.find_denotation(identifier));
  auto* imported = get_denoted<GlobalVariable>(denotation);
  if (!previous || !imported || previous == imported || !get_library_name()->empty())
    return add_keyword(identifier, denotation);
  if (!has_form_ ||
      (previous != &scope_.get_variable(identifier) && registry.is_alias(previous, denotation)))
    return add_keyword(identifier, denotation);
  // The earlier forms must see both meanings in turn, so this import is a definition.
  GlobalVariable* variable = bind_own_variable(identifier);
  add_expanded_forms(
      {make_alias_definition(get_expander().get_builder(identifier), *variable, denotation)});
  registry.set_alias(*variable, denotation);
  has_changed_syntax_ = true;
}

void TopLevelContext::add_form(DeferredExpression expand_form) {
  has_form_ = true;
  const auto* source =
      get_expander().get_arena().create<DeferredExpression>(std::move(expand_form));
  steps_.emplace_back([this, source] {
    Expression* form = (*source)();
    form_sources_[form] = source;
    return form;
  });
}

void TopLevelContext::add_keyword(const Syntax& identifier, Denotation denotation) {
  const Denotation previous = scope_.find_denotation(identifier);
  if (previous == denotation) return;
  const bool shadows_builtin = get_denoted<GlobalVariable>(denotation) &&
                               previous == find_builtin_denotation(identifier.text);
  const bool is_sequential = is_bound(previous) && !shadows_builtin;
  const Denotation own_variable = &scope_.get_variable(identifier);
  has_changed_syntax_ |= is_bound(previous) || denotation != own_variable;
  const Denotation replaced = is_bound(previous) ? previous : own_variable;
  if (replaced != denotation && !is_keyword_denotation(denotation)) {
    replaced_variables_.push_back(replaced);
    replaced_identifiers_.push_back(&identifier);
  }
  rebindings_.push_back({&identifier, TopLevelEntry(previous), is_sequential, steps_.size()});
  scope_.bind_identifier(identifier, denotation);
  steps_.emplace_back([this, &identifier, denotation] {
    scope_.bind_identifier(identifier, denotation);
    return nullptr;
  });
}

void TopLevelContext::add_expression(const Syntax& form) {
  if (const std::optional<std::string> path = find_loaded_file(form)) {
    open_files_.push_back(*path);
    scan_forms(read_source_file(get_expander().get_arena(), *path));
    open_files_.pop_back();
    return add_expanded_forms({get_expander().get_builder(form).make_constant(kUnspecified)});
  }
  add_form([expander = get_expander(), &form] { return expander.expand_expression(form); });
}

std::optional<std::string> TopLevelContext::find_loaded_file(const Syntax& form) const {
  if (!form.has_head("load") || form.items.size() != 2 ||
      form.items[1]->kind != SyntaxKind::kString ||
      resolve_identifier(*form.items[0], scope_).denotation != find_builtin_denotation("load")) {
    return std::nullopt;
  }
  std::string path(form.items[1]->text);
  if (!is_source_file(path)) path = resolve_source_path(path, form.position);
  if (!is_source_file(path) || std::ranges::count(open_files_, path) > 0) return std::nullopt;
  return path;
}

void TopLevelContext::add_expanded_forms(const std::vector<Expression*>& forms) {
  for (Expression* form : forms) steps_.emplace_back([form] { return form; });
}

std::vector<Expression*> TopLevelContext::expand_deferred_forms() {
  for (const Rebinding& rebinding : boost::adaptors::reverse(rebindings_)) {
    if (!rebinding.is_sequential) continue;
    scope_.bind_identifier(*rebinding.identifier, rebinding.previous.denotation);
  }
  std::vector<Expression*> forms;
  forms.reserve(initial_steps_.size() + steps_.size());
  for (const DeferredExpression& run_step : initial_steps_) forms.push_back(run_step());
  for (const DeferredExpression& run_step : steps_) {
    if (Expression* form = run_step()) forms.push_back(form);
  }
  return forms;
}

}  // namespace alate
