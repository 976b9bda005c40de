#include "compiler/top_level/namespace.h"

#include <boost/range/adaptor/reversed.hpp>

#include "bytecode/procedure_stub.h"
#include "codec/segments/freeze.h"
#include "codec/segments/stub_insertion.h"
#include "compiler/top_level/builtin_library.h"
#include "compiler/top_level/top_level_context.h"
#include "data/equality.h"
#include "value/generated_symbol.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// Binds each name that `scope` has for a macro of `failed` to the same export of `previous`.
/// Returns whether it has any.
bool restore_macros(TopLevelScope& scope, const LibraryVersion& failed,
                    const LibraryVersion& previous) {
  bool has_macro = false;
  for (const auto& [export_name, entry] : failed.exports) {
    const auto previous_entry = previous.exports.find(export_name);
    if (!is_keyword_denotation(entry.denotation) || previous_entry == previous.exports.end() ||
        !is_keyword_denotation(previous_entry->second.denotation))
      continue;
    for (const std::string& name : scope.list_bound_names()) {
      const Syntax identifier = make_identifier(name);
      if (scope.find_denotation(identifier) != entry.denotation) continue;
      scope.bind_identifier(identifier, previous_entry->second.denotation);
      has_macro = true;
    }
  }
  return has_macro;
}

/// Whether a version of the origin of the last of `versions` exports `denotation`.
bool is_own_export(std::span<const LibraryVersion> versions, Denotation denotation) {
  return std::ranges::any_of(versions, [&](const LibraryVersion& version) {
    return version.has_same_origin(versions.back().path) &&
           std::ranges::any_of(version.exports, [&](const auto& entry) {
             return entry.second.denotation == denotation;
           });
  });
}

/// Undoes each import into `scope` by which a failed library took a name from a definition or from
/// another library. Returns whether there is any.
bool restore_names(TopLevelScope& scope, const LibraryRegistry& registry,
                   const std::set<std::string>& failed_keys) {
  bool has_name = false;
  for (const ReplacedName& entry : boost::adaptors::reverse(registry.replaced_names)) {
    const Syntax identifier = make_identifier(entry.name);
    if (entry.scope != &scope || !failed_keys.contains(entry.library_key) ||
        scope.find_denotation(identifier) != entry.imported ||
        is_own_export(registry.versions.at(entry.library_key), entry.previous.denotation))
      continue;
    scope.bind_identifier(identifier, entry.previous.denotation);
    has_name = true;
  }
  return has_name;
}

/// `left` and `right` are each #f or an environment, of equal code.
bool have_same_variables(Value left, Value right) {
  if (left.is_false() || right.is_false()) return left == right;
  const auto get_variables = [](Value environment) {
    const StampRef stamp = StampRef::from_environment(environment);
    return std::tuple(stamp.get_namespace_id(), stamp.list_binding_indexes(),
                      stamp.list_name_keys());
  };
  return get_variables(left) == get_variables(right) &&
         std::ranges::equal(EnvironmentRef(left).get_children(),
                            EnvironmentRef(right).get_children(), have_same_variables);
}

/// Whether a relinked copy of `previous` behaves like `current`, also after later definitions.
bool is_equivalent_definition(Heap& heap, Value previous, Value current) {
  if (!current.is_closure())
    return is_frozen(previous) && is_frozen(current) && is_equal(heap, previous, current);
  const ClosureRef new_closure(current);
  const Value environment = skip_empty_environment(new_closure.get_environment());
  const Value old_closure = skip_stub(previous);
  if (is_in_shared_space(current) || !old_closure.is_closure() ||
      new_closure.get_free_count() != 0 ||
      (is_stamped_closure(old_closure) && !follows_definitions(old_closure)))
    return false;
  const bool is_bound =
      environment.is_false() || (new_closure.get_code().is_stamped() &&
                                 !load_slot(environment, EnvironmentRef::kBindingsSlot).is_false());
  const ClosureRef old(old_closure);
  return is_bound && have_same_variables(old.get_environment(), new_closure.get_environment()) &&
         is_equal(old.get_code().get_value(), new_closure.get_code().get_value());
}

}  // namespace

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
  redefinitions_.discard_unused_sources(bindings, state.programs);
  libraries_.roll_back_changes();
  libraries_.replaced_variables.clear();
  libraries_.replaced_names.clear();
  libraries_.is_defined = [&heap, bindings](const GlobalVariable& variable) {
    return !variable.binding_index ||
           bindings.get_binding(heap, *variable.binding_index).get_content() != kUnbound;
  };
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
  environment_scopes_[key] = scope;
  if (count_names() > old_name_count) retained_bytes_ += arena.get_allocated_bytes();
  heap.charge_fuel(arena.get_allocated_bytes());
  const bool must_replay = context.has_changed_syntax() || count_hidden_state() != old_hidden_count;
  compiled.has_only_procedures =
      !must_replay && !std::ranges::all_of(compiled.tracked_codes, &Value::is_false);
  if (must_replay || compiled.has_only_procedures) compiled.replay_index = first_index;
  compiled.has_library = libraries_.scopes.size() != old_scope_count;
  if (compiled.has_library) {
    const std::vector<Denotation>& replaced = context.get_replaced_variables();
    import_replaced_variables_.insert(replaced.begin(), replaced.end());
  }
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
  bindings.set_content(
      heap, binding, value,
      binding.was_ever_sent() && is_equivalent_definition(heap, binding.get_content(), value));
  bindings.count_definition(heap, key);
  pending_summaries_.record_definition(variable);
}

void Namespace::restore_failed_exports(Heap& heap, BindingTable bindings) {
  libraries_.roll_back_changes();
  pending_summaries_.restore_summaries();
  const auto get_content = [&](const GlobalVariable& variable) {
    return variable.binding_index
               ? bindings.get_binding(heap, *variable.binding_index).get_content()
               : kUnbound;
  };
  std::map<const GlobalVariable*, std::vector<const GlobalVariable*>> sources_by_variable;
  const auto restore_variable = [&](const GlobalVariable& variable, const GlobalVariable& source) {
    const Value content = get_content(source);
    if (!variable.binding_index || content == kUnbound) return;
    define_variable(heap, bindings, *variable.binding_index, content, false);
    pending_summaries_.record_alias(variable, source);
    sources_by_variable[&variable].push_back(&source);
  };
  std::set<std::string> failed_keys;
  for (const auto& [key, versions] : libraries_.versions) {
    if (!versions.empty() && !versions.back().has_restored_exports &&
        get_content(*versions.back().completion_flag) == kUnbound)
      failed_keys.insert(key);
  }
  if (restore_names(main_scope_, libraries_, failed_keys))
    stale_expansion_variables_.merge(import_replaced_variables_);
  for (const std::string& key : failed_keys) {
    std::vector<LibraryVersion>& versions = libraries_.versions.at(key);
    LibraryVersion& latest = versions.back();
    const LibraryVersion* complete_version = nullptr;
    for (const LibraryVersion& earlier : std::span(versions).first(versions.size() - 1)) {
      if (!earlier.has_same_origin(latest.path)) continue;
      for (const auto& [name, current] : latest.macro_variables) {
        const auto entry = earlier.macro_variables.find(name);
        if (entry != earlier.macro_variables.end() &&
            current.has_unchanged_macro(earlier.macro_rules))
          restore_variable(*current.variable, *entry->second.variable);
      }
      for (const auto& [name, variable] : latest.exported_variables) {
        const auto entry = earlier.exported_variables.find(name);
        if (entry != earlier.exported_variables.end()) restore_variable(*variable, *entry->second);
      }
      if (get_content(*earlier.completion_flag) != kUnbound) complete_version = &earlier;
    }
    if (complete_version != nullptr && restore_macros(main_scope_, latest, *complete_version))
      stale_expansion_variables_.merge(import_replaced_variables_);
    // A variable that the failed version assigns is a cell, which the earlier constants must share.
    for (const auto& [variable, sources] : std::exchange(sources_by_variable, {})) {
      const Value content = get_content(*sources.back());
      for (const GlobalVariable* source : sources) {
        if (content != get_content(*variable) && content == get_content(*source))
          define_variable(heap, bindings, *source->binding_index, get_content(*variable), false);
      }
    }
    latest.has_restored_exports = true;
  }
  import_replaced_variables_.clear();
  for (const auto& [previous, imported] : std::exchange(libraries_.replaced_variables, {})) {
    if (!imported->binding_index || get_content(*imported) != kUnbound) continue;
    define_variable(heap, bindings, *imported->binding_index, get_content(*previous), false);
    pending_summaries_.record_alias(*imported, *previous);
  }
}

}  // namespace alate
