#pragma once

#include "compiler/race_checks/read_dependence.h"

// An *exit* is a call of `raise`, `error` or a continuation. A *guard* is a test that decides
// whether one is taken, so the stores after it depend on its reads. A test whose exiting branch
// also repeats a loop, as in polling with a timeout, is no guard.

namespace alate {

/// The test of a kIf that only declares a dependence on its arguments. It is always true.
inline constexpr std::string_view kGuardMarkerName = "%guards-passed?";

/// Follows loops and calls of local and top-level procedures by name, within one process.
class ExitGuardAnalysis {
 public:
  struct Guards {
    ExitSummary summary;
    std::vector<Variable*> outer_variables;  ///< The local variables in scope that they use.
    bool is_indirect = false;                ///< Whether an exit is in a loop or a callee.
  };

  /// Every other argument must be part of `root`.
  explicit ExitGuardAnalysis(Expression& root);

  bool is_exit(const Expression& expression) const;
  /// Whether the exit `call` may return, because its continuation's receiver has other callers.
  bool may_return(const Expression& call) const {
    return uncertain_continuations_.contains(call.operands[0]->variable);
  }
  /// Returns the guards of the exits that leave `statement`.
  Guards find_guards(Expression& statement) const;
  /// Describes a call of `procedure`, which is the value of `global`.
  ExitSummary summarize_call(Expression& procedure, const GlobalVariable& global) const;

 private:
  class Search;

  /// Returns the lambda that `callee` is or always names, or nullptr.
  Expression* find_procedure(Expression& callee) const;
  void add_parameter_values(const Expression& call);

  NamedReadAnalysis named_reads_;
  VariableSet continuations_;
  VariableSet uncertain_continuations_;
  std::unordered_map<const Variable*, Expression*> procedures_;
  std::unordered_map<const Variable*, std::vector<Expression*>> values_;
};

/// Sets GlobalVariable::call_exits for each definition in `forms`. Needs their `call_reads`.
void summarize_exits(const std::vector<Expression*>& forms);

}  // namespace alate
