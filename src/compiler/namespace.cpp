#include "compiler/namespace.h"

#include <unordered_map>
#include <unordered_set>

#include "compiler/builtin_library.h"
#include "compiler/code_generator.h"
#include "compiler/datum.h"
#include "compiler/optimizer.h"
#include "compiler/top_level_context.h"
#include "value/generated_symbol.h"
#include "value/symbol.h"

namespace alate {
namespace {

using enum ExpressionKind;

Value make_cell(Heap& heap, std::string_view name, Value content) {
  return heap.make_object(ObjectType::kVariable, {content, intern_symbol(name)});
}

/// Returns whether `datum` has an object of the process heap, which freezing would copy.
bool contains_private_object(const Syntax& datum, std::unordered_set<const Syntax*>& visited) {
  if (datum.items.empty()) return datum.value.is_pointer() && !is_node_object(datum.value);
  if (!visited.insert(&datum).second) return false;
  check_stack_depth(datum.position);
  auto has_object = [&](const Syntax* part) { return contains_private_object(*part, visited); };
  return std::ranges::any_of(datum.items, has_object) || (datum.tail && has_object(datum.tail));
}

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

/// Turns the expanded forms of one file or REPL input into closures in the heap.
class Namespace::Linker {
 public:
  Linker(Namespace& names, Heap& heap, BindingTable bindings, Arena& arena)
      : names_(names), heap_(heap), bindings_(bindings), arena_(arena) {}

  VectorRef link_forms(std::vector<Expression*> forms) {
    // In a file, `eval` or `load` may redefine a variable before a later form assigns it.
    for (const Expression* form : forms) analyze_expression(*form, forms.size() > 1);
    forms.insert(forms.begin(), initial_definitions_.begin(), initial_definitions_.end());
    const VectorRef thunks = heap_.make_vector(forms.size(), kFalse);
    for (size_t index = 0; index < forms.size(); ++index) {
      initialize_slot(thunks, index, link_form(forms[index]));
    }
    return thunks;
  }

 private:
  size_t get_binding_index(GlobalVariable& variable) {
    if (!variable.binding_index) {
      const bool is_named =
          &names_.main_scope_.get_variable(make_identifier(variable.name)) == &variable;
      variable.binding_index = names_.allocate_binding_index(variable, is_named);
      get_binding(variable).set_name(heap_, is_named ? intern_symbol(variable.name) : kFalse);
    }
    return *variable.binding_index;
  }

  BindingRef get_binding(GlobalVariable& variable) {
    return bindings_.get_binding(heap_, get_binding_index(variable));
  }

  void analyze_expression(const Expression& expression, bool may_run_later) {
    check_stack_depth(expression.position);
    if (expression.kind == kGlobalAssignment) add_assignment(*expression.global, may_run_later);
    if (expression.kind == kGlobalReference && expression.global->shadowed_builtin) {
      add_initial_definition(*expression.global);
    }
    for (const Expression* operand : expression.operands) {
      analyze_expression(*operand, may_run_later || expression.is_lambda());
    }
  }

  /// Converts an existing binding to a cell, unless it has been sent as a constant.
  void add_assignment(GlobalVariable& variable, bool may_run_later) {
    assigned_variables_.insert(&variable);
    const BindingRef binding = get_binding(variable);
    if (may_run_later) binding.set_always_cell(heap_);
    if (is_constant(binding) && !binding.is_sent()) {
      binding.set_content(heap_, make_cell(heap_, variable.name, binding.get_content()));
    }
  }

  static bool is_constant(BindingRef binding) {
    return binding.get_content() != kUnbound && !binding.is_cell();
  }

  void add_initial_definition(GlobalVariable& variable) {
    BuiltinDefinition& builtin = *std::exchange(variable.shadowed_builtin, nullptr);
    if (get_binding(variable).get_content() != kUnbound) return;
    const ExpressionBuilder builder(arena_, {});
    initial_definitions_.push_back(
        builder.make_expression(kGlobalDefinition, {builder.make_builtin(builtin)}));
    initial_definitions_.back()->global = &variable;
  }

  /// Rewrites the expressions whose code depends on the state of the process.
  void lower_expression(Expression& expression) {
    check_stack_depth(expression.position);
    for (Expression* operand : expression.operands) lower_expression(*operand);
    const ExpressionBuilder builder(arena_, expression.position);
    GlobalVariable* global = expression.global;
    if (expression.kind == kGlobalDefinition) {
      const Value is_assigned = Value::from_boolean(assigned_variables_.contains(global));
      expression = *builder.make_builtin_call(
          "%define!",
          {builder.make_constant(names_.id_), builder.make_integer(get_binding_index(*global)),
           expression.operands[0], builder.make_constant(is_assigned)});
    } else if (expression.kind == kGlobalAssignment && is_constant(get_binding(*global))) {
      Expression* slot = builder.make_expression(kGlobalCell);
      slot->global = global;
      Expression* check =
          builder.make_builtin_call("%require-cell", {slot, builder.make_symbol(global->name)});
      expression = *builder.make_sequence({check, arena_.create(expression)});
    } else if (std::unordered_set<const Syntax*> visited;
               expression.kind == kLiteral && contains_private_object(*expression.datum, visited)) {
      Variable* variable = builder.make_variable("object");
      embedded_objects_[variable] = convert_syntax_to_datum(heap_, *expression.datum);
      expression = *builder.make_reference(variable);
    }
  }

  Value link_form(Expression* form) {
    const ExpressionBuilder builder(arena_, form->position);
    const auto source = names_.procedure_sources_.find(form->global);
    const bool has_source =
        source != names_.procedure_sources_.end() && source->second.definition == form;
    lower_expression(*form);
    if (form->position.file) {
      // With no tail call, every backtrace ends at the top-level form.
      Variable* result = builder.make_variable("result");
      form = builder.make_let({result}, {form}, builder.make_reference(result));
    }
    const Expression* lambda = optimize_expression(arena_, builder.make_lambda({}, form));
    const CompiledLambda compiled = generate_code(*lambda, CodeOrigin::kProgram);
    if (has_source) source->second.code = Pinned(*compiled.children.back().code);
    std::vector<Value> slots{compiled.code->get_value(), make_environment(compiled)};
    for (const Variable* variable : compiled.free_variables) {
      slots.push_back(embedded_objects_.at(variable));
    }
    return heap_.make_object(ObjectType::kClosure, slots);
  }

  Value make_environment(const CompiledLambda& lambda) {
    const Code& code = *lambda.code;
    if (!code.needs_environment()) return kFalse;
    const EnvironmentRef environment(
        heap_.allocate_object(ObjectType::kEnvironment, EnvironmentRef::get_slot_count(code)));
    std::fill_n(environment.get_value().get_address() + 1, environment.get_length(), kFalse);
    const VectorRef bindings = heap_.make_vector(lambda.globals.size(), kFalse);
    initialize_slot(environment, EnvironmentRef::kCodeSlot, code.get_value());
    initialize_slot(environment, EnvironmentRef::kBindingsSlot, bindings);
    for (size_t index = 0; index < lambda.globals.size(); ++index) {
      const BindingRef binding = get_binding(*lambda.globals[index]);
      initialize_slot(bindings, index, binding);
      initialize_slot(environment, EnvironmentRef::kFirstGlobalSlot + index, binding.get_content());
      binding.add_dependent(heap_, environment, EnvironmentRef::kFirstGlobalSlot + index);
    }
    for (size_t index = 0; index < lambda.children.size(); ++index) {
      initialize_slot(environment, EnvironmentRef::get_child_slot(code, index),
                      make_environment(lambda.children[index]));
    }
    return environment;
  }

  Namespace& names_;
  Heap& heap_;
  BindingTable bindings_;
  Arena& arena_;
  std::unordered_set<const GlobalVariable*> assigned_variables_;
  std::vector<Expression*> initial_definitions_;
  /// Literals from `eval` that become free variables of the thunk, to keep their identity.
  std::unordered_map<const Variable*, Value> embedded_objects_;
};

Namespace::Namespace(Value id, BindingTable bindings) : id_(id) {
  for (const Value binding : bindings.get_elements()) {
    if (binding.is_false()) break;
    GlobalVariable* variable = nullptr;
    if (const Value name = BindingRef(binding).get_name(); !name.is_false()) {
      variable =
          &main_scope_.get_variable(make_identifier(export_symbol_key(Symbol::from_value(name))));
      variable->binding_index = variables_.size();
    }
    variables_.push_back(variable);
  }
}

void Namespace::finish_replay() {
  for (const GlobalVariable* variable : variables_) {
    if (variable == nullptr) continue;
    const Syntax identifier = make_identifier(variable->name);
    GlobalVariable* named_variable = &main_scope_.get_variable(identifier);
    if (named_variable == variable &&
        main_scope_.find_denotation(identifier) == find_builtin_denotation(identifier.text)) {
      main_scope_.bind_identifier(identifier, named_variable);
    }
  }
  needs_replay_ = false;
}

size_t Namespace::allocate_binding_index(const GlobalVariable& variable, bool is_named) {
  size_t index = variables_.size();
  if (!is_named && replay_index_) {
    index = std::min(*replay_index_, index);
    while (index < variables_.size() && variables_[index] != nullptr) ++index;
    replay_index_ = index;
  }
  unnamed_variable_count_ += !is_named;
  variables_.resize(std::max(variables_.size(), index + 1));
  variables_[index] = &variable;
  return index;
}

CompiledForms Namespace::compile_forms(Heap& heap, BindingTable bindings, Arena& arena,
                                       SyntaxSpan forms, const Syntax* import_sets,
                                       std::optional<size_t> replay_index) {
  replay_index_ = replay_index;
  const size_t first_index = variables_.size();
  auto count_hidden_state = [&] { return unnamed_variable_count_ + libraries_.scopes.size(); };
  const size_t old_hidden_count = count_hidden_state();
  arena.set_memory_quota(std::max(heap.get_allocation_limit(), retained_bytes_) - retained_bytes_);
  check_expansion_size(arena, {});  // A macro definition expands nothing.
  libraries_.loading_names.clear();
  TopLevelScope* scope = &main_scope_;
  SyntaxSpan new_imports;
  const std::string key = import_sets ? format_syntax(*import_sets, SIZE_MAX) : "";
  if (environment_scopes_.contains(key)) {
    scope = environment_scopes_[key];
  } else if (import_sets) {
    scope = &libraries_.scopes.emplace_back(libraries_, "", false);
    new_imports = import_sets->items;
  }
  auto count_names = [&] {
    return scope->get_binding_count() + variables_.size() + libraries_.scopes.size();
  };
  const size_t old_name_count = count_names();
  TopLevelContext context(arena, *scope);
  for (const Syntax* import_set : new_imports) import_library(context, *import_set);
  context.scan_forms(forms);
  const std::vector<Expression*> new_forms = context.expand_deferred_forms();
  for (const Expression* form : new_forms) {
    if (form->kind != kGlobalDefinition) continue;
    procedure_sources_.erase(form->global);
    closure_references_.erase(form->global);
  }
  std::vector<Expression*> all_forms =
      expand_dependent_procedures(bindings, context.get_replaced_variables());
  add_stale_closure_warnings(arena, bindings, context.get_replaced_variables(), all_forms);
  for (Expression* form : new_forms) record_procedure_source(context, *form);
  all_forms.insert(all_forms.end(), new_forms.begin(), new_forms.end());
  const VectorRef thunks = Linker(*this, heap, bindings, arena).link_forms(std::move(all_forms));
  environment_scopes_[key] = scope;
  if (count_names() > old_name_count) {
    retained_bytes_ += arena.get_allocated_bytes();
    count_external_allocation(arena.get_allocated_bytes());
  }
  heap.charge_fuel(arena.get_allocated_bytes());
  const bool must_replay = context.has_changed_syntax() || count_hidden_state() != old_hidden_count;
  return {thunks, must_replay ? std::optional(first_index) : std::nullopt};
}

void Namespace::record_procedure_source(const TopLevelContext& context, Expression& form) {
  if (form.kind != kGlobalDefinition) return;
  const auto* expand_definition = context.find_definition_source(&form);
  std::set<Denotation> references;
  if (expand_definition) add_lambda_references(form, references);
  if (references.empty()) return;
  const ExpressionKind kind = form.operands[0]->kind;
  // A form from `eval` has no file, and may point into the heap.
  if (form.position.file && (kind == kLambda || kind == kCaseLambda)) {
    procedure_sources_[form.global] = {context.get_expander().get_arena().shared_from_this(),
                                       expand_definition, &form, std::move(references)};
  } else if (&context.get_expander().get_scope() == &main_scope_) {
    closure_references_[form.global] = std::move(references);
  }
}

void Namespace::add_stale_closure_warnings(Arena& arena, BindingTable bindings,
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

std::vector<Expression*> Namespace::expand_dependent_procedures(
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

void Namespace::define_variable(Heap& heap, BindingTable bindings, size_t binding_index,
                                Value value, bool is_assigned) const {
  const GlobalVariable* variable = variables_.at(binding_index);
  const BindingRef binding = bindings.get_binding(heap, binding_index);
  if (is_assigned || binding.is_always_cell())
    value = make_cell(heap, variable ? variable->name : "", value);
  binding.set_content(heap, value);
}

}  // namespace alate
