#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <set>

#include "compiler/expander/definition_context.h"
#include "compiler/race_checks/pending_summaries.h"
#include "compiler/top_level/closure_replacement.h"
#include "compiler/top_level/form_code.h"

namespace alate {

/// What a process has yet to run when it compiles.
struct ExecutionState {
  ClosureRoots roots;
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
    /// Of the forms from `eval`, only the current definitions are kept, and those whose checked
    /// stores depend on a callee.
    bool is_from_file = false;
    /// Null for a form from `eval` that has no lambda, or that points into the heap.
    const DefinitionContext::DeferredExpression* expand_form = nullptr;
    /// A copy of its latest expansion, which later macro definitions must not change. Null unless
    /// it has `expand_form`, and is a definition, has a lambda or stores to a cell.
    const Expression* expansion = nullptr;
    Pinned code;             ///< Of its thunk.
    int64_t generation = 0;  ///< See FormCodeRef.
    size_t arena_bytes = 0;
    bool has_lambda = false;
    bool has_store = false;

    void set_code(FormCodeRef form_code) {
      code = Pinned(form_code.get_code());
      generation = form_code.get_generation();
    }
    bool uses_any(const std::vector<Denotation>& variables) const {
      return std::ranges::any_of(
          variables, [&](Denotation variable) { return references.contains(variable); });
    }
    bool uses_cell() const;
    /// Call it before `form`, the result of `expand_form`, is compiled.
    void record_expansion(const Expression& form);
  };

  /// Describes the expanded `form`. The caller calls FormSource::set_code.
  static FormSource describe_form(const TopLevelContext& context, Expression& form);
  static void add_references(Expression& expression, std::set<Denotation>& references);

  void add_source(FormSource source);
  /// Once the sources are large, forgets the older ones that have no closures. It forgets one from
  /// `eval` as soon as list_dependents has found that.
  void discard_unused_sources(BindingTable bindings, ClosureRoots roots);

  /// Throws if a running call uses a name that `context` replaces, since a frame keeps its code.
  void check_running_calls(const TopLevelContext& context, const ExecutionState& state);
  struct Dependent {
    FormSource* source;
    bool has_closure;  ///< If false, only a shared cell may have one.
  };
  /// Returns the forms that may have closures, and use any of `replaced` or have checks that depend
  /// on the changes of `summaries`, until the next add_source.
  std::vector<Dependent> list_dependents(BindingTable bindings, ClosureRoots roots,
                                         const std::vector<Denotation>& replaced,
                                         PendingSummaries& summaries,
                                         bool includes_stored_closures);

 private:
  std::vector<FormSource*> list_sources();
  std::vector<FormSource*> list_users(const std::vector<Denotation>& replaced);
  /// Adds the forms that use the variables that `sources` define, through any number of others.
  std::set<FormSource*> add_users(std::vector<FormSource*> sources);
  /// Also updates the summaries of the definitions in between.
  std::vector<FormSource*> list_affected_stores(PendingSummaries& summaries, Value programs);
  void add_recent_source(FormSource source);

  std::map<const GlobalVariable*, FormSource> definitions_;
  /// The latest expressions and superseded definitions.
  std::deque<FormSource> recent_sources_;
  size_t recent_bytes_ = 0;
  bool has_unused_source_ = false;         ///< Whether one from `eval` has lost its expansion.
  std::vector<FormSource> older_sources_;  ///< Each had closures when it was last examined.
};

}  // namespace alate
