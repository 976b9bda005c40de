#pragma once

#include <map>
#include <set>
#include <utility>

#include "compiler/expander/scope.h"

namespace alate {

/// A variable gets the summaries of a definition when that is compiled, although an error may keep
/// it from running. This keeps the summaries of the variable's value until it has run.
class PendingSummaries {
 public:
  /// Call it before the summaries of `variable`, which has a value, are overwritten.
  void save_summaries(GlobalVariable& variable) {
    unexecuted_summaries_.erase(&variable);
    value_summaries_.try_emplace(&variable, variable);
  }

  /// Call it when a definition of `variable` runs. A continuation may resume an abandoned file.
  void record_definition(const GlobalVariable* variable) {
    if (const auto entry = value_summaries_.find(variable); entry != value_summaries_.end())
      value_summaries_.erase(entry);
    if (const auto entry = unexecuted_summaries_.find(variable);
        entry != unexecuted_summaries_.end()) {
      set_summaries(*entry->first, entry->second);
      unexecuted_summaries_.erase(entry);
    }
  }

  /// Undoes the summaries of the definitions that have not run. No file may be running.
  void restore_summaries() {
    for (const auto& [variable, summaries] : std::exchange(value_summaries_, {})) {
      unexecuted_summaries_[variable] = *variable;
      set_summaries(*variable, summaries);
    }
  }

  /// Those whose summaries this has set since the latest compilation.
  std::set<Denotation> changed_variables;

 private:
  using SummaryMap = std::map<GlobalVariable*, DefinitionSummaries, std::less<>>;

  void set_summaries(GlobalVariable& variable, const DefinitionSummaries& summaries) {
    // A compiled assignment may still store any procedure.
    const bool has_assignment = variable.is_assigned && variable.call_reads.has_unknown_callee;
    static_cast<DefinitionSummaries&>(variable) = summaries;
    variable.call_reads.has_unknown_callee |= has_assignment;
    changed_variables.insert(&variable);
  }

  SummaryMap value_summaries_;
  SummaryMap unexecuted_summaries_;
};

}  // namespace alate
