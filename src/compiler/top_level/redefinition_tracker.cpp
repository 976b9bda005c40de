#include "compiler/top_level/redefinition_tracker.h"

#include <fmt/format.h>

#include "compiler/race_checks/read_dependence.h"
#include "compiler/top_level/builtin_library.h"
#include "compiler/top_level/top_level_context.h"
#include "value/error.h"

namespace alate {
namespace {

constexpr size_t kMaxRecentBytes = size_t{16} << 20;

/// Whether `form` has a lambda, calls a top-level procedure, and uses a cell that one could read.
bool has_checks_of_callees(const Expression& form) {
  const auto calls_global = [](const Expression& part) {
    return part.kind == ExpressionKind::kCall && part.operands[0]->global;
  };
  const auto uses_cell = [](const Expression& part) {
    const std::string_view name = get_called_builtin_name(part);
    return name == "unbox" || name == "set-box!" || (part.global && part.global->is_assigned);
  };
  return contains_expression(form, std::mem_fn(&Expression::is_lambda)) &&
         contains_expression(form, calls_global) && contains_expression(form, uses_cell);
}

}  // namespace

void RedefinitionTracker::FormSource::record_expansion(const Expression& form) {
  has_lambda = contains_expression(form, std::mem_fn(&Expression::is_lambda));
  has_store = contains_expression(form, is_non_atomic_store);
  expansion =
      defined_variable || has_lambda || has_store ? clone_expression(*arena, form) : nullptr;
}

bool RedefinitionTracker::FormSource::uses_cell() const {
  return has_store || std::ranges::any_of(references, [](const Denotation& reference) {
           const auto* builtin = get_denoted<BuiltinDefinition>(reference);
           return builtin ? builtin->name == "unbox"
                          : get_denoted<GlobalVariable>(reference)->is_assigned;
         });
}

void RedefinitionTracker::add_references(Expression& expression, std::set<Denotation>& references) {
  visit_expressions(expression, [&](const Expression& part) {
    if (part.builtin) references.insert(part.builtin);
    if (part.global && part.kind != ExpressionKind::kGlobalDefinition)
      references.insert(part.global);
  });
}

RedefinitionTracker::FormSource RedefinitionTracker::describe_form(const TopLevelContext& context,
                                                                   Expression& form) {
  FormSource source{form.kind == ExpressionKind::kGlobalDefinition ? form.global : nullptr};
  const auto* expand_form = context.find_form_source(&form);
  if (!expand_form) return source;
  if (!form.position.file && !source.defined_variable && !has_checks_of_callees(form))
    return source;
  add_references(form, source.references);
  source.scope = &context.get_expander().get_scope();
  Arena& arena = context.get_expander().get_arena();
  source.is_from_file = form.position.file != nullptr;
  const auto is_lambda = [](const Expression& part) { return part.is_lambda(); };
  if (source.is_from_file || (!arena.has_object() && contains_expression(form, is_lambda))) {
    source.arena = arena.shared_from_this();
    source.expand_form = expand_form;
    source.record_expansion(form);
  }
  source.arena_bytes = arena.get_allocated_bytes();
  return source;
}

void RedefinitionTracker::add_source(FormSource source) {
  const GlobalVariable* variable = source.defined_variable;
  if (!variable) return add_recent_source(std::move(source));
  if (auto previous = definitions_.extract(variable))
    add_recent_source(std::move(previous.mapped()));
  if (!source.references.empty() || source.has_lambda)
    definitions_.emplace(variable, std::move(source));
}

void RedefinitionTracker::add_recent_source(FormSource source) {
  if (source.references.empty() && !source.has_lambda) return;
  if (!source.is_from_file && !(source.expansion && has_checks_of_callees(*source.expansion)))
    return;
  // The forms of a file share an arena, which only the last of them counts.
  if (!recent_sources_.empty() && recent_sources_.back().arena == source.arena)
    recent_bytes_ -= std::exchange(recent_sources_.back().arena_bytes, 0);
  recent_bytes_ += recent_sources_.emplace_back(std::move(source)).arena_bytes;
}

void RedefinitionTracker::discard_unused_sources(BindingTable bindings, ClosureRoots roots) {
  if (std::exchange(has_unused_source_, false)) {
    std::erase_if(recent_sources_, [this](const FormSource& source) {
      const bool is_unused = !source.is_from_file && !source.expansion;
      if (is_unused) recent_bytes_ -= source.arena_bytes;
      return is_unused;
    });
  }
  if (recent_bytes_ <= kMaxRecentBytes) return;
  for (; recent_bytes_ > kMaxRecentBytes / 2; recent_sources_.pop_front()) {
    recent_bytes_ -= recent_sources_.front().arena_bytes;
    older_sources_.push_back(std::move(recent_sources_.front()));
  }
  std::erase_if(older_sources_,
                [codes = list_closure_codes(bindings, roots)](const FormSource& source) {
                  return !contains_any_code(Code::from_value(source.code.get_value()), codes);
                });
}

std::vector<RedefinitionTracker::FormSource*> RedefinitionTracker::list_sources() {
  std::vector<FormSource*> sources;
  sources.reserve(definitions_.size() + older_sources_.size() + recent_sources_.size());
  for (auto& [variable, source] : definitions_) sources.push_back(&source);
  for (FormSource& source : older_sources_) sources.push_back(&source);
  for (FormSource& source : recent_sources_) sources.push_back(&source);
  return sources;
}

std::vector<RedefinitionTracker::FormSource*> RedefinitionTracker::list_users(
    const std::vector<Denotation>& replaced) {
  if (replaced.empty()) return {};
  std::vector<FormSource*> users = list_sources();
  std::erase_if(users, [&](const FormSource* source) { return !source->uses_any(replaced); });
  return users;
}

std::set<RedefinitionTracker::FormSource*> RedefinitionTracker::add_users(
    std::vector<FormSource*> sources) {
  std::set<FormSource*> users;
  for (std::vector<Denotation> pending; !sources.empty();
       sources = list_users(std::exchange(pending, {}))) {
    // A superseded definition counts too, because its successor may not have run.
    for (FormSource* source : sources) {
      if (users.insert(source).second && source->defined_variable)
        pending.emplace_back(source->defined_variable);
    }
  }
  return users;
}

std::vector<RedefinitionTracker::FormSource*> RedefinitionTracker::list_affected_stores(
    PendingSummaries& summaries, Value programs) {
  const PendingSummaries::Changes& changes = summaries.changes;
  const bool affects_all = changes.has_setter_values;
  if (summaries.may_defer_changes || (!affects_all && changes.variables.empty())) return {};
  std::vector<FormSource*> sources = list_sources();
  const auto update_summaries = [&](const std::set<FormSource*>& users) {
    std::vector<Expression*> forms;
    Arena arena;
    for (auto& [variable, source] : definitions_) {
      if (source.expansion && users.contains(&source))
        forms.push_back(clone_expression(arena, *source.expansion));
    }
    summaries.update_callers(std::move(forms));
  };
  const auto callers =
      affects_all ? sources : list_users({changes.variables.begin(), changes.variables.end()});
  if (callers.empty()) return {};
  std::set users(callers.begin(), callers.end());
  const auto hides_changes = [&](const FormSource* caller) {
    GlobalVariable* variable = caller->defined_variable;
    return !variable || changes.variables.contains(variable) || summaries.hides_changes(*variable);
  };
  // The direct callers suffice if their own callers see no change. A changed exit or parameter of
  // one counts as a redefinition.
  if (!changes.has_redefinition) update_summaries(users);
  if (changes.has_redefinition || changes.has_setter_values ||
      !std::ranges::all_of(callers, hides_changes))
    update_summaries(users = add_users(callers));
  if (changes.has_setter_values && !affects_all) return list_affected_stores(summaries, programs);
  const std::vector setters(changes.setters.begin(), changes.setters.end());
  std::vector<FormSource*> checked_sources = sources;
  std::erase_if(checked_sources, [&](const FormSource* source) {
    return !affects_all && !source->uses_cell() && !source->uses_any(setters);
  });
  std::erase_if(sources, [&, checked_users = add_users(checked_sources)](FormSource* source) {
    return !source->expansion || (!source->has_lambda && programs.is_null()) ||
           !users.contains(source) || !checked_users.contains(source);
  });
  return sources;
}

void RedefinitionTracker::check_running_calls(const TopLevelContext& context,
                                              const ExecutionState& state) {
  const std::vector<Denotation>& replaced = context.get_replaced_variables();
  const std::vector<FormSource*> users = list_users(replaced);
  if (users.empty()) return;
  const std::set<const Code*> running_codes = state.list_running_codes();
  for (const FormSource* source : users) {
    if (source->scope != &context.get_expander().get_scope() ||
        !contains_any_code(Code::from_value(source->code.get_value()), running_codes)) {
      continue;
    }
    const Denotation variable = *std::ranges::find_first_of(replaced, source->references);
    const auto* builtin = get_denoted<BuiltinDefinition>(variable);
    throw SchemeError(fmt::format(
        "cannot replace {} while {} that uses it is running; define, load or import it in an "
        "earlier top-level form",
        builtin ? std::string_view(builtin->name) : get_denoted<GlobalVariable>(variable)->name,
        source->defined_variable ? "the code of " + source->defined_variable->name : "a form"));
  }
}

std::vector<RedefinitionTracker::Dependent> RedefinitionTracker::list_dependents(
    BindingTable bindings, ClosureRoots roots, const std::vector<Denotation>& replaced,
    PendingSummaries& summaries, bool includes_stored_closures) {
  std::vector<FormSource*> sources = list_users(replaced);
  for (FormSource* source : list_affected_stores(summaries, roots.programs)) {
    if (std::ranges::count(sources, source) == 0) sources.push_back(source);
  }
  std::vector<Dependent> dependents;
  if (sources.empty()) return dependents;
  const std::set<const Code*> codes = list_closure_codes(bindings, roots);
  for (FormSource* source : sources) {
    const Code& code = Code::from_value(source->code.get_value());
    if (contains_any_code(code, codes)) {
      dependents.push_back({source, true});
    } else if (includes_stored_closures && source->expand_form && source->uses_any(replaced) &&
               !code.get_definition().children.empty()) {
      dependents.push_back({source, false});
    } else {
      source->expansion = nullptr;  // Its code cannot run again, so it needs no further search.
      has_unused_source_ |= !source->is_from_file;
    }
  }
  return dependents;
}

}  // namespace alate
