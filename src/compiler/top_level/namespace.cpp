#include "compiler/top_level/namespace.h"

#include "compiler/top_level/builtin_library.h"
#include "compiler/top_level/import_log.h"
#include "compiler/top_level/top_level_context.h"
#include "value/generated_symbol.h"
#include "value/symbol.h"

namespace alate {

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
  has_migrated_ = !variables_.empty();
}

void Namespace::bind_variable_names(BindingTable bindings, int64_t serial) {
  for (const GlobalVariable* variable : variables_) {
    if (variable == nullptr) continue;
    const Value defining_serial =
        BindingRef(bindings.get_elements()[*variable->binding_index]).get_defining_serial();
    if (defining_serial.is_false() || defining_serial.get_fixnum() >= serial) continue;
    const Syntax identifier = make_identifier(variable->name);
    GlobalVariable* named_variable = &main_scope_.get_variable(identifier);
    if (named_variable == variable && !is_bound(main_scope_.find_denotation(identifier)))
      main_scope_.bind_identifier(identifier, named_variable);
  }
}

void Namespace::finish_replay(BindingTable bindings) {
  bind_variable_names(bindings, INT64_MAX);
  // A definition that was not replayed may have replaced a procedure that was.
  for (const GlobalVariable* variable : variables_) {
    if (variable != nullptr)
      main_scope_.get_variable(make_identifier(variable->name)).call_reads.has_unknown_callee =
          true;
  }
  needs_replay_ = false;
}

size_t Namespace::allocate_binding_index(const GlobalVariable& variable, bool is_named) {
  size_t index = variables_.size();
  if (!is_named && replay_) {
    index = std::min(replay_->index, index);
    while (index < variables_.size() && variables_[index] != nullptr) ++index;
    replay_->index = index;
  }
  unnamed_variable_count_ += !is_named;
  variables_.resize(std::max(variables_.size(), index + 1));
  variables_[index] = &variable;
  return index;
}

CompiledForms Namespace::compile_forms(Heap& heap, BindingTable bindings, Arena& arena,
                                       SyntaxSpan forms, const ExecutionState& state,
                                       const Syntax* import_sets, std::optional<Replay> replay) {
  replay_ = replay;
  has_dynamic_definitions_ |= !variables_.empty();
  bindings.increment_serial(heap);
  if (replay) bind_variable_names(bindings, replay->serial);
  const size_t old_scope_count = libraries_.scopes.size();
  const size_t first_index = variables_.size();
  auto count_hidden_state = [&] { return unnamed_variable_count_ + libraries_.scopes.size(); };
  const size_t old_hidden_count = count_hidden_state();
  arena.set_memory_quota(std::max(heap.get_allocation_limit(), retained_bytes_) - retained_bytes_);
  check_expansion_size(arena, {});  // A macro definition expands nothing.
  redefinitions_.discard_unused_sources(bindings, state.roots);
  libraries_.roll_back_changes();
  libraries_.is_defined = [&heap, bindings](const GlobalVariable& variable) {
    return !variable.binding_index ||
           bindings.get_binding(heap, *variable.binding_index).get_content() != kUnbound;
  };
  prune_import_log(libraries_, bindings);
  TopLevelScope* scope = &main_scope_;
  SyntaxSpan new_imports;
  const std::string key = import_sets ? format_syntax(*import_sets, SIZE_MAX) : "";
  if (environment_scopes_.contains(key)) {
    scope = environment_scopes_[key];
    if (import_sets && forms.empty() && !libraries_.sources.empty())
      new_imports = import_sets->items;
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

  CompiledForms compiled = link_forms(heap, bindings, context, state);
  libraries_.commit_changes();
  finish_import_log(libraries_);
  environment_scopes_[key] = scope;
  if (count_names() > old_name_count) retained_bytes_ += arena.get_allocated_bytes();
  heap.charge_fuel(arena.get_allocated_bytes());
  const bool must_replay = context.has_changed_syntax() || count_hidden_state() != old_hidden_count;
  compiled.has_only_procedures =
      !must_replay && !std::ranges::all_of(compiled.tracked_codes, &Value::is_false);
  if (must_replay || compiled.has_only_procedures) compiled.replay_index = first_index;
  compiled.has_library = libraries_.scopes.size() != old_scope_count;
  return compiled;
}

void Namespace::define_variable(Heap& heap, BindingTable bindings, size_t binding_index,
                                Value value, bool is_assigned) {
  const GlobalVariable* variable = variables_.at(binding_index);
  const BindingRef binding = bindings.get_binding(heap, binding_index);
  const DefinitionKey key = DefinitionKey::from_binding(binding_index);
  if (binding.was_ever_sent() && binding.get_content() != kUnbound &&
      binding.get_content() != value)
    bindings.check_unstamped_use(heap, key, variable ? variable->name : "a variable");
  // The content of another binding may already be a cell, which both then share.
  if ((is_assigned || binding.is_always_cell()) && !is_variable_cell(value) && value != kUnbound)
    value = make_variable_cell(heap, variable ? variable->name : "", value);
  bindings.set_content(heap, binding, value);
  bindings.count_definition(heap, key);
  pending_summaries_.record_definition(variable);
}

void Namespace::undo_failed_imports(BindingTable bindings) {
  libraries_.roll_back_changes();
  pending_summaries_.restore_summaries();
  prune_import_log(libraries_, bindings);
  // A compilation that followed a `guard` of the import may have used these.
  for (GlobalVariable* variable : list_logged_variables(libraries_)) {
    stale_expansion_variables_.insert(variable);
    if (variable->binding_index) earlier_meanings_[variable->name].insert(variable);
  }
  if (undo_logged_imports(libraries_)) stale_expansion_variables_.merge(import_replaced_variables_);
  import_replaced_variables_.clear();
}

}  // namespace alate
