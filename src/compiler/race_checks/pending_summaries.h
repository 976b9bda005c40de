#pragma once

#include "compiler/passes/expression.h"

namespace alate {

/// Sets the summaries of the top-level variables of one Namespace. A definition is compiled before
/// it runs, and an error may keep it from running, so the summaries of a variable cover its value
/// and each of its definitions that has yet to run.
class PendingSummaries {
 public:
  /// Summarizes the definitions in `forms`. `bound_variables` are those that have a value.
  void add_definitions(const std::vector<Expression*>& forms,
                       const std::set<const GlobalVariable*>& bound_variables);
  /// Summarizes the exits and parameters of definitions again, after a change of their callees.
  void update_callers(std::vector<Expression*> forms);
  /// Call it when a definition of `variable` runs. A continuation may resume an abandoned file.
  void record_definition(const GlobalVariable* variable);
  /// Undoes the summaries of the definitions that have not run. No file may be running.
  void restore_summaries();
  /// Whether the reads that the callers of `caller` see are known to be the same after `changes`.
  bool hides_changes(const GlobalVariable& caller);

  /// What the users of the summaries have not been compiled for.
  struct Changes {
    std::set<Denotation> variables;
    std::set<Denotation> setters;    ///< Those of them whose callers must pass other reads.
    bool has_setter_values = false;  ///< Whether `setter_values` has grown.
    bool has_redefinition = false;
    /// Without a redefinition, each of `variables` with its summaries from before its definition.
    std::vector<std::pair<GlobalVariable*, DefinitionSummaries>> first_definitions;
  } changes;
  SetterValues setter_values;
  /// Whether no code can run before the next compilation, which can then apply `changes`.
  bool may_defer_changes = false;

 private:
  struct Entry {
    DefinitionSummaries definitions;
    std::optional<DefinitionSummaries> value;
    size_t pending_count = 0;
  };

  void summarize_callers(const std::vector<Expression*>& forms);
  void record_change(GlobalVariable& variable, const DefinitionSummaries& previous);
  void set_summaries(GlobalVariable& variable, const DefinitionSummaries& summaries);

  std::map<GlobalVariable*, Entry, std::less<>> entries_;
  std::map<GlobalVariable*, DefinitionSummaries, std::less<>> abandoned_summaries_;
};

}  // namespace alate
