#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <set>

#include "base/content_hash.h"
#include "compiler/expander/definition_context.h"
#include "compiler/top_level/binding_table.h"

namespace alate {

/// What a process has yet to run when it compiles.
struct ExecutionState {
  Value programs = kNull;  ///< A list of vectors of the thunks of top-level forms.
  std::function<std::set<const Code*>()> list_running_codes = [] {
    return std::set<const Code*>();
  };
};

/// Compiled code refers directly to a built-in or a library's variable. When its name is defined or
/// imported again, each top-level form that uses it, and has closures or is yet to run, must be
/// compiled again. This keeps the sources of the forms for one Namespace. Not thread-safe.
class RedefinitionTracker {
 public:
  struct FormSource {
    GlobalVariable* defined_variable = nullptr;
    std::set<Denotation> references;
    const Scope* scope = nullptr;
    std::shared_ptr<Arena> arena;
    /// Null for a form from `eval`, which may point into the heap.
    const DefinitionContext::DeferredExpression* expand_form = nullptr;
    /// A copy of its latest expansion, which later macro definitions must not change. Null unless
    /// it has `expand_form`, and is a definition or stores to a cell.
    const Expression* expansion = nullptr;
    Pinned code;  ///< Of its thunk.
    size_t arena_bytes = 0;
    bool stores_literal = false;  ///< Only the summaries of its callees can check such a store.
    std::vector<bool> dependent_updates;  ///< The result of exclude_dependent_updates for `code`.

    bool uses_any(const std::vector<Denotation>& variables) const {
      return std::ranges::find_first_of(variables, references) != variables.end();
    }
    /// Returns the value of `dependent_updates` for the present summaries. Needs `expansion`.
    std::vector<bool> find_dependent_updates() const;
    /// Whether they make one of its atomic updates a checked store. The reverse change is ignored,
    /// because the definition that it depends on may never run.
    bool needs_new_check() const;
    /// Call it before `form`, the result of `expand_form`, is compiled.
    void record_expansion(const Expression& form);
  };

  /// Describes the expanded `form`. The caller sets FormSource::code.
  static FormSource describe_form(const TopLevelContext& context, Expression& form);
  static void add_references(Expression& expression, std::set<Denotation>& references);

  void add_source(FormSource source);
  /// Once the sources are large, forgets the older ones that have no closures.
  void discard_unused_sources(BindingTable bindings, Value programs);
  /// Whether `code` is identical to a lambda of such a source that had been sent.
  bool has_discarded_code(const Code& code) const;

  /// Throws if a running call uses a name that `context` replaces, since a frame keeps its code.
  void check_running_calls(const TopLevelContext& context, const ExecutionState& state);
  /// Returns the forms that have closures, and use any of `replaced` or have a store whose check
  /// depends on any of `resummarized`, until the next add_source. Those are variables that have
  /// been defined with other summaries of their reads or exits.
  std::vector<FormSource*> list_dependents(BindingTable bindings, Value programs,
                                           const std::vector<Denotation>& replaced,
                                           const std::vector<Denotation>& resummarized);

 private:
  std::vector<FormSource*> list_users(const std::vector<Denotation>& replaced);
  /// Also updates the exit summaries of the definitions in between, if the result is not empty.
  std::vector<FormSource*> list_affected_stores(const std::vector<Denotation>& resummarized);
  void add_recent_source(FormSource source);

  std::map<const GlobalVariable*, FormSource> definitions_;
  /// The latest expressions and superseded definitions.
  std::deque<FormSource> recent_sources_;
  size_t recent_bytes_ = 0;
  std::vector<FormSource> older_sources_;  ///< Each had closures when it was last examined.
  std::set<ContentHash> discarded_code_hashes_;
};

}  // namespace alate
