#include <boost/range/adaptor/reversed.hpp>
#include <unordered_map>
#include <unordered_set>

#include "compiler/codegen/code_generator.h"
#include "compiler/passes/optimizer.h"
#include "compiler/syntax/datum.h"
#include "compiler/syntax/large_stack.h"
#include "compiler/top_level/builtin_library.h"
#include "compiler/top_level/form_code.h"
#include "compiler/top_level/namespace.h"
#include "compiler/top_level/top_level_context.h"
#include "data/equality.h"
#include "value/error.h"
#include "value/symbol.h"

namespace alate {
namespace {

using enum ExpressionKind;

/// Returns whether `datum` has an object of the process heap, which freezing would copy.
bool contains_private_object(const Syntax& datum, std::unordered_set<const Syntax*>& visited) {
  if (datum.items.empty()) return datum.value.is_pointer() && !is_node_object(datum.value);
  if (!visited.insert(&datum).second) return false;
  check_stack_depth(datum.position);
  auto has_object = [&](const Syntax* part) { return contains_private_object(*part, visited); };
  return std::ranges::any_of(datum.items, has_object) || (datum.tail && has_object(datum.tail));
}

/// Whether `expression` is a built-in that can run a definition outside the program's order.
bool may_run_definitions(const Expression& expression) {
  constexpr std::string_view kNames[] = {"eval", "load", "environment", "call/cc",
                                         "call-with-current-continuation"};
  return expression.kind == kBuiltin && std::ranges::count(kNames, expression.builtin->name) > 0;
}

/// Returns the forms that refer to a variable whose definition may run after one of their closures
/// has been stored, given that no later compilation follows.
std::unordered_set<const Expression*> list_forms_with_late_variables(
    const std::vector<Expression*>& forms) {
  std::unordered_set<const Expression*> result;
  std::unordered_set<const GlobalVariable*> late_variables;
  std::vector<const GlobalVariable*> next_variables;  // Defined before the next call.
  for (Expression* form : boost::adaptors::reverse(forms)) {
    const bool is_definition = form->kind == kGlobalDefinition;
    if (is_definition) next_variables.push_back(form->global);
    if (!is_definition ||
        (!form->operands[0]->is_lambda() && form->operands[0]->kind != kLiteral)) {
      late_variables.insert(next_variables.begin(), next_variables.end());
      next_variables.clear();
    }
    if (contains_expression(*form, [&](const Expression& part) {
          return part.kind != kGlobalDefinition && late_variables.contains(part.global);
        }))
      result.insert(form);
  }
  return result;
}

}  // namespace

/// Turns the expanded forms of one file or REPL input into closures in the heap.
class Namespace::Linker {
 public:
  Linker(Namespace& names, Heap& heap, BindingTable bindings, Arena& arena)
      : names_(names), heap_(heap), bindings_(bindings), arena_(arena) {}

  CompiledForms link_forms(TopLevelContext& context, const ExecutionState& state) {
    names_.redefinitions_.check_running_calls(context, state);
    check_unstamped_names(context);
    const std::vector<Expression*> forms = context.expand_deferred_forms();
    try {
      return link_expanded_forms(context, forms, state);
    } catch (const SchemeError& error) {
      // After an interrupt, the names keep their meanings. A syntax error in an earlier form must
      // not prevent every repetition of this definition. But no name may mean an export of a
      // library that is rolled back.
      if (error.kind != ErrorKind::kLimit && !has_new_library()) commit_changes(context);
      throw;
    }
  }

 private:
  using FormSource = RedefinitionTracker::FormSource;

  bool has_new_library() const {
    return names_.libraries_.version_log.size() >
           names_.libraries_.get_committed().version_log.size();
  }

  void check_unstamped_names(const TopLevelContext& context) const {
    if (names_.replay_ || &context.get_expander().get_scope() != &names_.main_scope_) return;
    for (const Denotation replaced : context.get_replaced_variables()) {
      const std::optional<DefinitionKey> key = find_name_key(replaced);
      if (!key) continue;
      const auto* builtin = get_denoted<BuiltinDefinition>(replaced);
      bindings_.check_unstamped_use(
          heap_, *key,
          builtin ? std::string_view(builtin->name) : get_denoted<GlobalVariable>(replaced)->name);
    }
  }

  /// Records what the stamps of a program without dynamic definitions leave out of `form`.
  void record_unstamped_uses(Expression& form) {
    for (const uint32_t name_key : list_name_keys(form))
      bindings_.add_unstamped_use(heap_, DefinitionKey(name_key));
    visit_expressions(form, [this](const Expression& part) {
      if (!part.global) return;
      bindings_.add_unstamped_use(heap_,
                                  DefinitionKey::from_binding(get_binding_index(*part.global)),
                                  part.kind == kGlobalDefinition ? 1 : 0);
    });
  }

  CompiledForms link_expanded_forms(TopLevelContext& context, const std::vector<Expression*>& forms,
                                    const ExecutionState& state) {
    // A replay finds these indexes by their order, which must not depend on existing closures.
    for (Expression* form : forms) {
      visit_expressions(*form, [this](const Expression& part) {
        if (part.global && !is_named(*part.global)) get_binding_index(*part.global);
      });
    }
    std::set<const GlobalVariable*> bound_variables;
    // In a file, `eval` or `load` may redefine a variable before a later form assigns it.
    for (const Expression* form : forms) {
      if (form->kind == kGlobalDefinition) defined_variables_.insert(form->global);
    }
    for (const Expression* form : forms) {
      analyze_expression(*form, forms.size() > 1);
      if (form->kind == kGlobalDefinition && has_value(*form->global))
        bound_variables.insert(form->global);
    }
    names_.pending_summaries_.add_definitions(forms, bound_variables);
    // A replay runs nothing: its definitions have run before the migration.
    for (const Expression* form : forms) {
      if (names_.replay_ && form->kind == kGlobalDefinition)
        names_.pending_summaries_.record_definition(form->global);
    }
    list_replaced_names(context);
    if (names_.is_program_complete_ && !names_.has_dynamic_definitions_)
      stamped_forms_ = list_forms_with_late_variables(forms);
    const Value replacements = recompile_dependents(context.get_replaced_variables(), state.roots);
    std::vector<Value> thunks;
    thunks.reserve(initial_forms_.size() + forms.size());
    for (Expression* form : initial_forms_) thunks.push_back(link_form(form));
    std::vector<Value> tracked_codes;
    std::vector<FormSource> sources;
    for (Expression* form : forms) {
      auto source = RedefinitionTracker::describe_form(context, *form);
      is_library_form_ = context.find_form_source(form) == nullptr;
      const FormCodeRef code = FormCodeRef::create(heap_, thunks.emplace_back(link_form(form)));
      const Value migrated_code = get_migrated_code(tracked_codes.size());
      source.set_code(migrated_code.is_false() ? code : FormCodeRef(migrated_code));
      const bool has_procedure =
          source.expand_form && !code.get_code().get_definition().children.empty();
      tracked_codes.push_back(has_procedure ? code.get_value() : kFalse);
      sources.push_back(std::move(source));
    }
    const VectorRef thunk_vector(heap_.make_object(ObjectType::kVector, thunks));
    commit_changes(context);
    for (auto& [source, updated_source] : updated_sources_) *source = std::move(updated_source);
    for (FormSource& source : sources) names_.redefinitions_.add_source(std::move(source));
    return {.thunks = thunk_vector,
            .tracked_codes = std::move(tracked_codes),
            .replaced_codes = std::move(replaced_codes_),
            .replacements = replacements};
  }

  void commit_changes(TopLevelContext& context) {
    context.commit_bindings();
    for (const DefinitionKey key : replaced_names_)
      bindings_.get_view().record_change(heap_, key, replacement_generation_);
    if (earlier_meanings_) names_.earlier_meanings_ = std::move(*earlier_meanings_);
    names_.stale_expansion_variables_.clear();
    if (!std::exchange(names_.pending_summaries_.may_defer_changes, false))
      names_.pending_summaries_.changes = {};
  }

  /// Returns nothing for a variable that no code refers to yet.
  static std::optional<DefinitionKey> find_name_key(Denotation denotation) {
    if (const auto* builtin = get_denoted<BuiltinDefinition>(denotation))
      return DefinitionKey::from_builtin_name(builtin->name);
    const auto* variable = get_denoted<GlobalVariable>(denotation);
    if (variable == nullptr || !variable->binding_index) return std::nullopt;
    return DefinitionKey::from_variable_name(*variable->binding_index);
  }

  /// Stands for `builtin` where a library's macro has inserted it into a form of a program.
  static DefinitionKey make_template_key(const BuiltinDefinition& builtin) {
    return DefinitionKey::from_builtin_name("template " + std::string(builtin.name));
  }

  /// Returns the key of the name of `denotation` if stamped code may use it.
  std::optional<DefinitionKey> find_used_name_key(Denotation denotation) const {
    const std::optional<DefinitionKey> key = find_name_key(denotation);
    return key && (names_.has_migrated_ || names_.used_name_keys_.contains(key->get_name_key()))
               ? key
               : std::nullopt;
  }

  /// Sets `replaced_names_` to the earlier meanings of names that stamped code may use. An alias of
  /// the present meaning follows that, so it is set aside for as long as it remains one.
  void list_replaced_names(const TopLevelContext& context) {
    const std::vector<Denotation>& replaced = context.get_replaced_variables();
    if (replaced.empty() && !names_.libraries_.has_changes() &&
        names_.stale_expansion_variables_.empty())
      return;
    std::set<Denotation> meanings;
    earlier_meanings_ = names_.earlier_meanings_;
    for (size_t index = 0; &context.get_scope() == &names_.main_scope_ && index < replaced.size();
         ++index) {
      if (!find_used_name_key(replaced[index])) continue;
      auto* variable = get_denoted<GlobalVariable>(replaced[index]);
      const Syntax& identifier = *context.get_replaced_identifiers()[index];
      if (variable != nullptr && identifier.get_mark() == 0 &&
          find_alias_source(*variable) != nullptr) {
        (*earlier_meanings_)[std::string(identifier.text)].insert(variable);
      } else {
        meanings.insert(replaced[index]);
      }
    }
    const auto get_source = [this](Denotation denotation) {
      auto* variable = get_denoted<GlobalVariable>(denotation);
      GlobalVariable* source = variable ? find_alias_source(*variable) : nullptr;
      return source != nullptr ? Denotation(source) : denotation;
    };
    for (auto& [name, variables] : *earlier_meanings_) {
      const Denotation present = names_.main_scope_.find_denotation(make_identifier(name));
      if (is_keyword_denotation(present)) continue;
      std::erase_if(variables, [&](GlobalVariable* variable) {
        if (get_source(variable) == get_source(present)) return false;
        meanings.insert(variable);
        outdated_meanings_.emplace_back(variable);
        return true;
      });
    }
    if (names_.replay_) return outdated_meanings_.clear();
    for (const Denotation builtin : context.get_shadowed_builtins()) {
      replaced_names_.push_back(make_template_key(*get_denoted<BuiltinDefinition>(builtin)));
      outdated_meanings_.push_back(builtin);
    }
    replacement_generation_ = bindings_.advance_generation(heap_);
    for (const Denotation meaning : meanings) replaced_names_.push_back(*find_name_key(meaning));
  }

  /// Returns the name keys of a stamp.
  std::vector<uint32_t> list_name_keys(Expression& form) {
    std::set<uint32_t> keys;
    for (std::vector<Expression*> pending = {&form}; !pending.empty();) {
      Expression& expression = *pending.back();
      pending.pop_back();
      if (!expression.is_lambda()) {
        pending.insert(pending.end(), expression.operands.begin(), expression.operands.end());
        continue;
      }
      visit_expressions(expression, [&](const Expression& part) {
        const auto* scope = dynamic_cast<const TopLevelScope*>(part.name_scope);
        if (part.builtin && scope && !scope->get_library_name().empty() && !is_library_form_)
          keys.insert(make_template_key(*part.builtin).get_name_key());
        if (part.name_scope != &names_.main_scope_) return;
        if (part.builtin)
          keys.insert(DefinitionKey::from_builtin_name(part.builtin->name).get_name_key());
        if (part.global)
          keys.insert(
              DefinitionKey::from_variable_name(get_binding_index(*part.global)).get_name_key());
      });
    }
    names_.used_name_keys_.insert(keys.begin(), keys.end());
    return {keys.begin(), keys.end()};
  }

  bool has_value(GlobalVariable& variable) {
    return variable.binding_index && get_binding(variable).get_content() != kUnbound;
  }

  /// In a replay, returns the FormCodeRef that the existing closures of a form have. Otherwise #f.
  Value get_migrated_code(size_t form_index) const {
    const std::optional<Replay>& replay = names_.replay_;
    return replay && form_index < replay->tracked_codes.size() ? replay->tracked_codes[form_index]
                                                               : kFalse;
  }

  /// Returns null after a syntax error if `is_optional`: a form of the file whose import failed may
  /// match only the rules of the failed macro.
  static Expression* expand_source(const FormSource& source, bool is_optional) {
    try {
      return (*source.expand_form)();
    } catch (const SchemeError&) {
      if (!is_optional) throw;
      return nullptr;
    }
  }

  /// Returns CompiledForms::replacements.
  Value recompile_dependents(const std::vector<Denotation>& replaced, ClosureRoots roots) {
    std::vector<Denotation> reexpanded = replaced;
    std::ranges::copy(names_.stale_expansion_variables_, std::back_inserter(reexpanded));
    std::ranges::copy(outdated_meanings_, std::back_inserter(reexpanded));
    if (has_new_library())
      names_.import_replaced_variables_.insert(reexpanded.begin(), reexpanded.end());
    Value replacements = kNull;
    for (const auto [original, has_closure] : names_.redefinitions_.list_dependents(
             bindings_, roots, reexpanded, names_.pending_summaries_,
             !replaced_names_.empty() || !names_.stale_expansion_variables_.empty())) {
      FormSource* source = &updated_sources_.emplace_back(original, *original).second;
      const FormCodeRef old_code = FormCodeRef::create(
          heap_, Code::from_value(source->code.get_value()), source->generation);
      Value thunk = kFalse;
      const bool is_optional = !has_closure || !source->uses_any(replaced);
      if (!source->expand_form && is_optional) continue;
      if (source->expand_form) {
        const bool has_replaced_name = source->uses_any(reexpanded);
        Arena scratch_arena;  // The new definition would keep `arena_` alive.
        Expression* form = has_replaced_name
                               ? expand_source(*source, is_optional || has_new_library())
                               : clone_expression(scratch_arena, *source->expansion);
        if (form == nullptr) continue;
        if (has_replaced_name) {
          RedefinitionTracker::add_references(*form, source->references);
          source->record_expansion(*form);
        }
        if (names_.replay_) continue;  // Its closures were replaced before the migration.
        analyze_expression(*form, true);
        Linker linker(names_, heap_, bindings_, has_replaced_name ? arena_ : scratch_arena);
        linker.assigned_variables_ = assigned_variables_;
        thunk = linker.link_form(form, &old_code.get_code());
        // The new summaries guard none of its stores, so its closures keep their identity.
        const FormCodeRef new_code = FormCodeRef::create(heap_, thunk);
        if (!has_replaced_name &&
            is_equal(new_code.get_code().get_value(), old_code.get_code().get_value()))
          continue;
        source->set_code(new_code);
        replaced_codes_.emplace_back(old_code.get_key(), new_code);
      }
      replacements = heap_.make_pair(heap_.make_pair(old_code, thunk), replacements);
    }
    // The replacement also finds the closures from `eval` that use a replaced name.
    if (replacements.is_null() && replaced_names_.empty()) return kFalse;
    const ExpressionBuilder builder(arena_, {});
    Expression* stale_names =
        builder.make_builtin_call("%replace-closures!", {builder.make_constant(replacements)});
    initial_forms_.push_back(builder.make_builtin_call("%warn-of-stale-closures", {stale_names}));
    return replacements;
  }

  bool is_named(const GlobalVariable& variable) {
    return &names_.main_scope_.get_variable(make_identifier(variable.name)) == &variable;
  }

  size_t get_binding_index(GlobalVariable& variable) {
    if (!variable.binding_index) {
      const bool has_name = is_named(variable);
      variable.binding_index = names_.allocate_binding_index(variable, has_name);
      get_binding(variable).set_name(heap_, has_name ? intern_symbol(variable.name) : kFalse);
    }
    return *variable.binding_index;
  }

  BindingRef get_binding(GlobalVariable& variable) {
    return bindings_.get_binding(heap_, get_binding_index(variable));
  }

  void analyze_expression(const Expression& expression, bool may_run_later) {
    check_stack_depth(expression.position);
    names_.has_dynamic_definitions_ |= may_run_definitions(expression);
    if (expression.kind == kGlobalAssignment) add_assignment(*expression.global, may_run_later);
    // Existing code may assign a new version of a library's variable through an earlier one.
    if (expression.kind == kGlobalDefinition && expression.operands[0]->kind == kGlobalCell &&
        is_externally_assigned(*expression.global) &&
        get_binding(*expression.global).is_always_cell())
      add_assignment(*expression.global, true);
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
    variable.is_assigned = true;
    const BindingRef binding = get_binding(variable);
    if (may_run_later) binding.set_always_cell(heap_);
    GlobalVariable* source = is_named(variable) || is_externally_assigned(variable)
                                 ? find_alias_source(variable)
                                 : nullptr;
    const bool has_source_content =
        source != nullptr && get_binding(*source).get_content() == binding.get_content();
    if (source != nullptr) add_assignment(*source, may_run_later);
    if (!is_constant(binding) || binding.is_sent() || has_sent_alias(variable)) return;
    if (!has_source_content) {
      redefine_aliases(variable);
      bindings_.set_content(heap_, binding,
                            make_variable_cell(heap_, variable.name, binding.get_content()));
    } else if (get_binding(*source).is_cell()) {
      bindings_.set_content(heap_, binding, get_binding(*source).get_content());
    }
  }

  /// Whether the constant `source` has been sent as the content of an alias, such as a forwarder.
  bool has_sent_alias(GlobalVariable& source) {
    return std::ranges::any_of(names_.libraries_.aliases, [&](const auto& entry) {
      GlobalVariable& alias = *entry.first;
      return find_alias_source(alias) == &source && alias.binding_index &&
             get_binding(alias).is_sent() &&
             get_binding(alias).get_content() == get_binding(source).get_content();
    });
  }

  bool is_externally_assigned(const GlobalVariable& variable) const {
    return names_.libraries_.externally_assigned_variables.contains(&variable);
  }

  /// Returns `variable`, or its newest version if that is a constant.
  GlobalVariable& get_assigned_variable(GlobalVariable& variable) {
    GlobalVariable* source =
        is_externally_assigned(variable) ? find_alias_source(variable) : nullptr;
    return source != nullptr && is_constant(get_binding(*source)) ? *source : variable;
  }

  /// Makes the aliases of the constant `source` share the cell that it is about to get.
  void redefine_aliases(GlobalVariable& source) {
    for (const auto& [variable, alias] : names_.libraries_.aliases) {
      if (find_alias_source(*variable) != &source || !variable->binding_index) continue;
      const BindingRef binding = get_binding(*variable);
      // An earlier version that assigned the variable itself has kept a cell of its own. It must
      // keep that until the body of the version that makes it an alias has finished.
      if (binding.is_cell() ? !is_named(*variable) && !defined_variables_.contains(variable)
                            : !assigned_variables_.contains(variable) &&
                                  binding.get_content() == get_binding(source).get_content())
        initial_forms_.push_back(
            make_alias_definition(ExpressionBuilder(arena_, {}), *variable, &source));
    }
  }

  /// The variable that `variable` stands for, unless a definition may have replaced that.
  GlobalVariable* find_alias_source(GlobalVariable& variable) const {
    const auto& aliases = names_.libraries_.aliases;
    const auto alias = aliases.find(&variable);
    return alias == aliases.end() || alias->second.detached_flag != nullptr
               ? nullptr
               : get_denoted<GlobalVariable>(alias->second.source);
  }

  static bool is_constant(BindingRef binding) {
    return binding.get_content() != kUnbound && !binding.is_cell();
  }

  void add_initial_definition(GlobalVariable& variable) {
    BuiltinDefinition& builtin = *std::exchange(variable.shadowed_builtin, nullptr);
    if (get_binding(variable).get_content() != kUnbound) return;
    const ExpressionBuilder builder(arena_, {});
    initial_forms_.push_back(
        builder.make_expression(kGlobalDefinition, {builder.make_builtin(builtin)}));
    initial_forms_.back()->global = &variable;
  }

  /// Rewrites the expressions whose code depends on the state of the process.
  void lower_expression(Expression& expression) {
    check_stack_depth(expression.position);
    for (Expression* operand : expression.operands) lower_expression(*operand);
    const ExpressionBuilder builder(arena_, expression.position);
    GlobalVariable* global = expression.global;
    if (expression.kind == kGlobalDefinition) {
      get_binding(*global).record_defining_serial(heap_, bindings_.get_serial());
      const Value is_assigned = Value::from_boolean(assigned_variables_.contains(global));
      expression = *builder.make_builtin_call(
          "%define!",
          {builder.make_constant(names_.id_), builder.make_integer(get_binding_index(*global)),
           expression.operands[0], builder.make_constant(is_assigned)});
    } else if (expression.kind == kGlobalAssignment &&
               is_constant(get_binding(get_assigned_variable(*global)))) {
      Expression* slot = builder.make_expression(kGlobalCell);
      slot->global = &get_assigned_variable(*global);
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

  std::vector<uint32_t> list_binding_indexes(const std::vector<GlobalVariable*>& globals) {
    std::vector<uint32_t> indexes;
    indexes.reserve(globals.size());
    for (GlobalVariable* global : globals) indexes.push_back(get_binding_index(*global));
    return indexes;
  }

  /// Returns the name keys of the stamps of `form`, or nothing if nothing that it uses can change.
  std::optional<std::vector<uint32_t>> plan_stamps(Expression& form, const Code* previous_code) {
    if (stamped_forms_ && !stamped_forms_->contains(&form)) return std::nullopt;
    std::vector<uint32_t> name_keys =
        stamped_forms_ ? std::vector<uint32_t>() : list_name_keys(form);
    const bool has_global = contains_expression(form, [](const Expression& part) {
      return part.global != nullptr && part.kind != kGlobalDefinition;
    });
    // The view finds the later compilations of a lambda by the stamp of each.
    const bool was_stamped = previous_code != nullptr && previous_code->is_stamped();
    if (names_.id_.is_false() || (name_keys.empty() && !has_global && !was_stamped))
      return std::nullopt;
    return name_keys;
  }

  /// The race checks nest the code after each escaping test, which takes up to 5 KB of stack.
  static bool has_many_tests(const Expression& form) {
    constexpr size_t kMaxTestCount = 512;
    size_t test_count = 0;
    return contains_expression(form, [&](const Expression& part) {
      return part.kind == ExpressionKind::kIf && ++test_count > kMaxTestCount;
    });
  }

  Value link_form(Expression* form, const Code* previous_code = nullptr) {
    const ExpressionBuilder builder(arena_, form->position);
    const std::optional<std::vector<uint32_t>> name_keys = plan_stamps(*form, previous_code);
    if (stamped_forms_) record_unstamped_uses(*form);
    lower_expression(*form);
    if (form->position.file) {
      // With no tail call, every backtrace ends at the top-level form.
      Variable* result = builder.make_variable("result");
      form = builder.make_let({result}, {form}, builder.make_reference(result));
    }
    CompiledLambda compiled;
    const auto compile_form = [&] {
      const Expression* lambda =
          optimize_expression(arena_, builder.make_lambda({}, form), CodeOrigin::kProgram,
                              names_.pending_summaries_.setter_values, name_keys.has_value());
      compiled = generate_code(*lambda, CodeOrigin::kProgram, previous_code, name_keys.has_value());
    };
    has_many_tests(*form) ? run_on_large_stack(compile_form) : compile_form();
    std::vector<Value> slots{
        compiled.code->get_value(),
        make_environment(compiled, name_keys.value_or(std::vector<uint32_t>()))};
    for (const Variable* variable : compiled.free_variables) {
      slots.push_back(embedded_objects_.at(variable));
    }
    return heap_.make_object(ObjectType::kClosure, slots);
  }

  Value make_environment(const CompiledLambda& lambda, const std::vector<uint32_t>& name_keys) {
    const Code& code = *lambda.code;
    if (!code.needs_environment()) return kFalse;
    const EnvironmentRef environment(
        heap_.allocate_object(ObjectType::kEnvironment, EnvironmentRef::get_slot_count(code)));
    std::fill_n(environment.get_value().get_address() + 1, environment.get_length(), kFalse);
    initialize_slot(environment, EnvironmentRef::kCodeSlot, code.get_value());
    const std::vector<uint32_t> indexes = list_binding_indexes(lambda.globals);
    if (code.is_stamped()) {
      initialize_slot(
          environment, EnvironmentRef::kStampSlot,
          StampRef::create({names_.id_, bindings_.advance_generation(heap_), indexes, name_keys}));
    }
    bindings_.bind_environment(heap_, environment, indexes);
    for (size_t index = 0; index < lambda.children.size(); ++index) {
      initialize_slot(environment, EnvironmentRef::get_child_slot(code, index),
                      make_environment(lambda.children[index], name_keys));
    }
    return environment;
  }

  Namespace& names_;
  Heap& heap_;
  BindingTable bindings_;
  Arena& arena_;
  std::unordered_set<const GlobalVariable*> assigned_variables_;
  std::unordered_set<const GlobalVariable*> defined_variables_;
  std::vector<Expression*> initial_forms_;
  /// Empty if later compilations may follow, so that every form needs a stamp.
  std::optional<std::unordered_set<const Expression*>> stamped_forms_;
  std::vector<DefinitionKey> replaced_names_;
  /// The earlier meanings of names, besides the replaced variables, that closures may still use.
  std::vector<Denotation> outdated_meanings_;
  /// The next value of Namespace::earlier_meanings_, if it may change.
  std::optional<decltype(Namespace::earlier_meanings_)> earlier_meanings_;
  bool is_library_form_ = false;  ///< Of the form that is being linked.
  int64_t replacement_generation_ = 0;
  std::vector<std::pair<Value, Value>> replaced_codes_;
  /// The tracker gets these only once the compilation can no longer be interrupted.
  std::vector<std::pair<FormSource*, FormSource>> updated_sources_;
  /// Literals from `eval` that become free variables of the thunk, to keep their identity.
  std::unordered_map<const Variable*, Value> embedded_objects_;
};

CompiledForms Namespace::link_forms(Heap& heap, BindingTable bindings, TopLevelContext& context,
                                    const ExecutionState& state) {
  return Linker(*this, heap, bindings, context.get_expander().get_arena())
      .link_forms(context, state);
}

}  // namespace alate
