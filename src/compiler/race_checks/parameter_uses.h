#pragma once

#include <unordered_map>
#include <unordered_set>

#include "compiler/passes/expression.h"

// If a procedure that is called by name stores or sends an argument, the caller passes the reads
// that the argument depends on, through builtins/race_checks/argument_reads.cpp. A *setter* is a
// procedure that stores an argument. A callee that is not defined yet counts as a setter of all its
// arguments, and so does every unknown callee once the program uses a setter as a value.
//
// If the callee overwrites a cell, the reads of the tests around the call, its *guard reads*, are
// passed like those of a further argument.

namespace alate {

/// The process-local key of the reads that are being passed.
inline constexpr std::string_view kArgumentReadsName = "%argument-reads";

/// The ArgumentReadKey::parameter_index of the guard reads.
inline constexpr size_t kGuardParameterIndex = size_t{1} << 20;

/// The same for the reads behind the bindings of an enclosing `parameterize`.
inline constexpr size_t kParameterizationIndex = kGuardParameterIndex + 1;

enum class ArgumentReadKind : uint8_t {
  kForStore,    ///< Read sets of node/race_checks/cell_access_log.h.
  kForMessage,  ///< Sources of builtins/race_checks/read_attachment.cpp.
};

/// Identifies the reads of one argument to the caller and the callee.
struct ArgumentReadKey {
  /// Returns a call that passes the reads that are appended to it. It must directly precede the
  /// callee's.
  Expression* make_put(const ExpressionBuilder& builder) const;
  /// The same for kForStore, if the parameters are those of the procedure `callee`. If `is_spread`,
  /// the argument is the list of an `apply`.
  Expression* make_callee_put(const ExpressionBuilder& builder, Variable* callee,
                              bool is_spread) const;
  /// Returns code for the entry of the callee. Its value is a vector of the passed reads, or #f.
  Expression* make_take(const ExpressionBuilder& builder) const;

  std::string_view procedure_name;
  size_t parameter_index;
  ArgumentReadKind kind;
};

/// A flow-insensitive analysis of one top-level form.
class ParameterUseAnalysis {
 public:
  /// Finds no use.
  ParameterUseAnalysis() = default;
  /// Every other argument must be part of `root`.
  explicit ParameterUseAnalysis(Expression& root, bool has_setter_values = false);

  /// Whether callers may pass reads for `parameter`.
  bool accepts_reads(const Variable* parameter) const { return parameters_.contains(parameter); }
  ParameterUse get_use(const Variable* variable) const {
    return uses_.contains(variable) ? uses_.at(variable) : ParameterUse();
  }
  /// Whether the binding of the local variable that names `cell` creates it.
  bool is_created_by_binding(const CellName& cell) const;
  /// Returns the uses of the arguments of `call`, which may be any expression.
  ParameterSummary summarize_call(const Expression& call) const;
  /// For any expression whose value is called.
  ParameterSummary summarize_procedure(Expression& procedure) const;
  /// For a lambda. The result has no local variables, except free ones of `lambda`.
  ParameterSummary summarize_lambda(Expression& lambda) const;
  /// Adds the procedures that `expression` uses other than by calling or binding them.
  /// `is_escaping` says that its own value is used in such a way.
  void add_setter_values(Expression& expression, bool is_escaping, SetterValues& values) const;
  /// Returns the cells that a procedure value may overwrite, including the variables of `root`.
  std::set<CellName> list_pinned_cells(Expression& root, const SetterValues& values) const;
  /// Returns the variables that `expression` depends on, and that accept reads.
  std::unordered_set<const Variable*> find_parameters(Expression& expression) const;

 private:
  ParameterSummary summarize_case_lambda(Expression& procedure) const;
  /// Adds the cells that the arguments of `call` name, for a callee that does not name its cell.
  void add_argument_cells(const Expression& call, ParameterSummary& summary) const;
  const std::set<CellName>& list_overwritten_cells(Expression& lambda) const;
  void add_bindings(Expression& expression);
  void add_procedure(const Expression* lambda);
  void add_flows(Expression& expression);
  void add_uses(Expression& expression);
  void propagate_use(Expression& value, const ParameterUse& use);

  bool has_setter_values_ = false;
  std::unordered_map<const Variable*, Expression*> procedures_;
  std::unordered_map<const Variable*, Expression*> aliases_;  ///< Also of a `case-lambda`.
  std::unordered_set<const Variable*> parameters_;
  std::unordered_set<const Variable*> new_boxes_;
  std::set<CellName> read_boxes_;  ///< Those that `root` passes to `unbox`.
  std::unordered_map<const Variable*, std::vector<Expression*>> values_;
  std::unordered_map<const Variable*, ParameterUse> uses_;
  mutable std::unordered_map<const Expression*, std::set<CellName>> overwritten_cells_;
};

/// Whether `expression` is a store, other than an atomic form, whose value does not name its cell.
bool is_overwriting_store(const Expression& expression);

/// Returns ParameterSummary::task_parameter_objects for `lambda`.
std::set<const GlobalVariable*> list_task_parameter_objects(Expression& lambda);

/// Returns the index of the operand of `call` that is the called procedure: 1 for `apply`, else 0.
size_t find_callee_index(const Expression& call);

/// Sets GlobalVariable::parameter_uses for each definition in `forms`. Needs their `call_reads`.
/// Adds their procedure values to `setter_values`.
void summarize_parameter_uses(const std::vector<Expression*>& forms, SetterValues& setter_values);

}  // namespace alate
