#include "compiler/top_level/redefinition_tracker.h"

#include <fmt/format.h>

#include "codec/wire/code_blob.h"
#include "compiler/passes/optimizer.h"
#include "compiler/race_checks/exit_guards.h"
#include "compiler/top_level/builtin_library.h"
#include "compiler/top_level/closure_replacement.h"
#include "compiler/top_level/top_level_context.h"
#include "value/error.h"

namespace alate {
namespace {

constexpr size_t kMaxRecentBytes = size_t{16} << 20;

/// Adds the blob hashes of `code` and its nested lambdas, if they have been sent.
void add_sent_hashes(const Code& code, std::set<ContentHash>& hashes) {
  const NodeBlob* blob = find_code_blob(code);
  if (blob != nullptr && !code.get_definition().global_names.empty())
    hashes.insert(blob->get_hash());
  for (const Code* child : code.get_definition().children) add_sent_hashes(*child, hashes);
}

}  // namespace

void RedefinitionTracker::FormSource::record_expansion(const Expression& form) {
  stores_literal = contains_expression(form, [](const Expression& part) {
    return is_non_atomic_store(part) && part.operands.back()->kind == ExpressionKind::kLiteral;
  });
  expansion = defined_variable || may_have_dependent_update(form) ? clone_expression(*arena, form)
                                                                  : nullptr;
  dependent_updates = expansion ? find_dependent_updates() : std::vector<bool>();
}

bool RedefinitionTracker::FormSource::needs_new_check() const {
  const std::vector<bool> decisions = find_dependent_updates();
  for (size_t index = 0; index < decisions.size(); ++index) {
    if (decisions[index] && (index >= dependent_updates.size() || !dependent_updates[index]))
      return true;
  }
  return false;
}

std::vector<bool> RedefinitionTracker::FormSource::find_dependent_updates() const {
  if (!may_have_dependent_update(*expansion)) return {};
  Arena scratch_arena;
  return exclude_dependent_updates(scratch_arena, *clone_expression(scratch_arena, *expansion));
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
  if (!expand_form || !(form.position.file || source.defined_variable)) return source;
  add_references(form, source.references);
  source.scope = &context.get_expander().get_scope();
  Arena& arena = context.get_expander().get_arena();
  if (form.position.file) {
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
  if (!source.references.empty()) definitions_.emplace(variable, std::move(source));
}

void RedefinitionTracker::add_recent_source(FormSource source) {
  if (source.references.empty() || !source.expand_form) return;
  // The forms of a file share an arena, which only the last of them counts.
  if (!recent_sources_.empty() && recent_sources_.back().arena == source.arena)
    recent_bytes_ -= std::exchange(recent_sources_.back().arena_bytes, 0);
  recent_bytes_ += recent_sources_.emplace_back(std::move(source)).arena_bytes;
}

void RedefinitionTracker::discard_unused_sources(BindingTable bindings, Value programs) {
  if (recent_bytes_ <= kMaxRecentBytes) return;
  for (; recent_bytes_ > kMaxRecentBytes / 2; recent_sources_.pop_front()) {
    recent_bytes_ -= recent_sources_.front().arena_bytes;
    older_sources_.push_back(std::move(recent_sources_.front()));
  }
  std::erase_if(older_sources_,
                [this, codes = list_closure_codes(bindings, programs)](const FormSource& source) {
                  const Code& code = Code::from_value(source.code.get_value());
                  if (contains_any_code(code, codes)) return false;
                  add_sent_hashes(code, discarded_code_hashes_);
                  return true;
                });
}

bool RedefinitionTracker::has_discarded_code(const Code& code) const {
  const NodeBlob* blob = find_code_blob(code);
  return blob != nullptr && discarded_code_hashes_.contains(blob->get_hash());
}

std::vector<RedefinitionTracker::FormSource*> RedefinitionTracker::list_users(
    const std::vector<Denotation>& replaced) {
  std::vector<FormSource*> dependents;
  if (replaced.empty()) return dependents;
  const auto add_if_dependent = [&](FormSource& source) {
    if (source.uses_any(replaced)) dependents.push_back(&source);
  };
  for (auto& [variable, source] : definitions_) add_if_dependent(source);
  std::ranges::for_each(older_sources_, add_if_dependent);
  std::ranges::for_each(recent_sources_, add_if_dependent);
  return dependents;
}

std::vector<RedefinitionTracker::FormSource*> RedefinitionTracker::list_affected_stores(
    const std::vector<Denotation>& resummarized) {
  std::vector<FormSource*> stores;
  std::vector<const FormSource*> definitions;
  std::set<const FormSource*> visited;
  for (std::vector<Denotation> pending = resummarized; !pending.empty();) {
    for (FormSource* source : list_users(std::exchange(pending, {}))) {
      if (!source->expansion || !visited.insert(source).second) continue;
      if (source->stores_literal || source->needs_new_check()) stores.push_back(source);
      const auto entry = definitions_.find(source->defined_variable);
      if (entry == definitions_.end() || &entry->second != source) continue;
      const Denotation variable = source->defined_variable;
      if (std::ranges::count(resummarized, variable) > 0) continue;
      definitions.push_back(source);
      pending.push_back(variable);
    }
  }
  if (stores.empty()) return stores;
  std::vector<Expression*> forms;
  Arena arena;
  forms.reserve(definitions.size());
  for (const FormSource* source : definitions)
    forms.push_back(clone_expression(arena, *source->expansion));
  summarize_exits(forms);
  return stores;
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

std::vector<RedefinitionTracker::FormSource*> RedefinitionTracker::list_dependents(
    BindingTable bindings, Value programs, const std::vector<Denotation>& replaced,
    const std::vector<Denotation>& resummarized) {
  std::vector<FormSource*> dependents = list_users(replaced);
  for (FormSource* source : list_affected_stores(resummarized)) {
    if (std::ranges::count(dependents, source) == 0) dependents.push_back(source);
  }
  if (dependents.empty()) return dependents;
  std::erase_if(dependents, [codes = list_closure_codes(bindings, programs)](FormSource* source) {
    if (contains_any_code(Code::from_value(source->code.get_value()), codes)) return false;
    // Its code cannot run again, so the same difference must not cause another search of the heap.
    if (source->expansion) source->dependent_updates = source->find_dependent_updates();
    return true;
  });
  return dependents;
}

}  // namespace alate
