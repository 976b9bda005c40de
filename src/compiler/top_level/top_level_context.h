#pragma once

#include "compiler/expander/definition_context.h"

namespace alate {

Expression* make_definition(const ExpressionBuilder& builder, GlobalVariable& variable,
                            Expression* value);
/// Gives `variable` the value of a built-in procedure, or the value or cell of another variable.
/// Returns nullptr if `source` is syntax.
Expression* make_alias_definition(const ExpressionBuilder& builder, GlobalVariable& variable,
                                  Denotation source);

/// The top level of a program or library.
class TopLevelContext final : public DefinitionContext {
 public:
  TopLevelContext(Arena& arena, TopLevelScope& scope)
      : DefinitionContext({arena, scope}), scope_(scope) {}
  /// Restores the bindings of the scope, unless commit_bindings has been called.
  ~TopLevelContext() override;

  void add_definition(const Syntax& identifier, DeferredExpression value) override;
  void add_keyword(const Syntax& identifier, Denotation denotation) override;
  void add_import(const Syntax& identifier, Denotation denotation);
  void add_expression(const Syntax& form) override;
  /// Adds the body of a library, which runs at this point.
  void add_expanded_forms(const std::vector<Expression*>& forms);

  /// Runs the second pass, and returns the forms in the order of evaluation.
  std::vector<Expression*> expand_deferred_forms();
  void commit_bindings() { rebindings_.clear(); }

  /// Returns a function that expands the `form` again, for as long as the arena lives, or
  /// nullptr if it belongs to a library.
  const DeferredExpression* find_form_source(const Expression* form) const {
    const auto found = form_sources_.find(form);
    return found == form_sources_.end() ? nullptr : found->second;
  }
  /// The built-ins and variables whose names now mean another variable.
  const std::vector<Denotation>& get_replaced_variables() const { return replaced_variables_; }
  /// The name of each of those.
  const std::vector<const Syntax*>& get_replaced_identifiers() const {
    return replaced_identifiers_;
  }
  /// The built-ins whose names now mean something else in the templates of an unchanged macro.
  const std::set<Denotation>& get_shadowed_builtins() const { return shadowed_builtins_; }
  void add_shadowed_builtins(const std::vector<Denotation>& builtins) {
    shadowed_builtins_.insert(builtins.begin(), builtins.end());
  }
  /// Whether a macro or an imported name has been bound or replaced, or a built-in replaced.
  bool has_changed_syntax() const { return has_changed_syntax_; }

  TopLevelContext* get_top_level() override { return this; }
  const std::string* get_library_name() const override { return &scope_.get_library_name(); }
  TopLevelScope& get_scope() const { return scope_; }
  LibraryRegistry& get_libraries() const { return *scope_.get_libraries(); }

 private:
  struct Rebinding {
    const Syntax* identifier;
    TopLevelEntry previous;
    /// Whether the forms before it keep the previous meaning. Otherwise they may refer forward.
    bool is_sequential;
    size_t step_index;  ///< Of the step that binds it in the second pass.
  };

  /// Returns the variable of this scope for `identifier`, which starts with its previous meaning.
  GlobalVariable* bind_own_variable(const Syntax& identifier);
  void add_form(DeferredExpression expand_form);
  /// Returns the file of `(load "path")`, if `form` is that and the file can be included.
  std::optional<std::string> find_loaded_file(const Syntax& form) const;

  TopLevelScope& scope_;
  std::vector<DeferredExpression> initial_steps_;
  std::vector<DeferredExpression> steps_;  // One that only rebinds an identifier returns null.
  std::map<const Expression*, const DeferredExpression*> form_sources_;
  std::vector<Denotation> replaced_variables_;
  std::vector<const Syntax*> replaced_identifiers_;
  std::set<Denotation> shadowed_builtins_;
  std::vector<Rebinding> rebindings_;
  std::vector<std::string> open_files_;
  bool has_changed_syntax_ = false;
  bool has_form_ = false;  ///< A definition or an expression, outside a library.
};

}  // namespace alate
