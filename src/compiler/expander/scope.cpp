#include "compiler/expander/scope.h"

#include "compiler/expander/syntax_rules.h"
#include "compiler/top_level/builtin_library.h"

namespace alate {

Resolution resolve_identifier(const Syntax& identifier, Scope& scope) {
  Resolution result{{}, &scope, &identifier};
  while (true) {
    result.denotation = result.scope->find_denotation(*result.identifier);
    if (is_bound(result.denotation)) return result;
    if (Scope* parent = result.scope->get_parent()) {
      result.scope = parent;
    } else if (const Alias* alias = result.identifier->alias) {
      result.scope = alias->scope;
      result.identifier = alias->original;
    } else {
      return result;
    }
  }
}

namespace {

bool is_top_level(const Resolution& resolution) { return !resolution.scope->get_parent(); }

}  // namespace

bool matches_literal(const Syntax& input, Scope& input_scope, const Syntax& keyword,
                     Scope& keyword_scope) {
  if (!input.is_identifier()) return false;
  Resolution left = resolve_identifier(input, input_scope);
  Resolution right = resolve_identifier(keyword, keyword_scope);
  if (is_bound(left.denotation) && left.denotation == right.denotation) return true;
  return is_top_level(left) && is_top_level(right) && input.text == keyword.text;
}

bool is_keyword(const Syntax& syntax, Scope& scope, std::string_view name) {
  return syntax.is_named(name) && is_top_level(resolve_identifier(syntax, scope));
}

Denotation LocalScope::find_denotation(const Syntax& identifier) {
  auto found = bindings_.find({identifier.get_mark(), identifier.text});
  return found == bindings_.end() ? Denotation() : found->second;
}

TopLevelEntry::TopLevelEntry(Denotation denotation) : denotation(denotation) {
  if (const auto* macro = get_denoted<const SyntaxRules>(denotation)) {
    macro_arena = macro->get_arena().shared_from_this();
  }
}

Denotation TopLevelScope::find_denotation(const Syntax& identifier) {
  auto found = entries_.find(Key(identifier.get_mark(), identifier.text));
  if (found != entries_.end()) return found->second.denotation;
  if (identifier.alias || is_private_name(identifier.text)) return {};
  const bool is_declaration = identifier.text == "import" || identifier.text == "define-library";
  if (!has_all_builtins_ && !is_declaration) return {};
  return find_builtin_denotation(identifier.text);
}

void TopLevelScope::bind_identifier(const Syntax& identifier, Denotation denotation) {
  Key key(identifier.get_mark(), identifier.text);
  if (is_bound(denotation)) {
    entries_[key] = TopLevelEntry(denotation);
  } else {
    entries_.erase(key);
  }
}

GlobalVariable& TopLevelScope::get_variable(const Syntax& identifier) {
  GlobalVariable& variable = variables_[Key(identifier.get_mark(), identifier.text)];
  variable.name = identifier.text;
  return variable;
}

GlobalVariable* TopLevelScope::find_forwarder(const Syntax& identifier) {
  return identifier.alias == nullptr && forwarded_names_.contains(identifier.text)
             ? &get_variable(identifier)
             : nullptr;
}

GlobalVariable& TopLevelScope::add_forwarder(const std::string& name) {
  forwarded_names_.insert(name);
  return get_variable(make_identifier(name));
}

std::vector<std::string> TopLevelScope::list_bound_names() const {
  std::vector<std::string> names;
  for (const auto& [key, entry] : entries_) {
    if (key.first == 0) names.push_back(key.second);
  }
  return names;
}

}  // namespace alate
