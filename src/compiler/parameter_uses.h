#pragma once

#include <unordered_map>
#include <unordered_set>

#include "compiler/expression.h"

// If a procedure that is called by name stores or sends an argument, the caller passes the reads
// that the argument depends on, through builtins/sharing/argument_reads.cpp.

namespace alate {

/// The process-local key of the reads that are being passed.
inline constexpr std::string_view kArgumentReadsName = "%argument-reads";

enum class ArgumentReadKind : uint8_t {
  kForStore,    ///< Read sets of node/cell_access_log.h.
  kForMessage,  ///< Sources of builtins/sharing/read_attachment.cpp.
};

/// Identifies the reads of one argument to the caller and the callee.
struct ArgumentReadKey {
  /// Returns code that passes `reads`. It must directly precede the call.
  Expression* make_put(const ExpressionBuilder& builder, std::vector<Expression*> reads) const;
  /// Returns code for the entry of the callee. Its value is a vector of the passed reads, or #f.
  Expression* make_take(const ExpressionBuilder& builder) const;

  std::string_view procedure_name;
  size_t parameter_index;
  ArgumentReadKind kind;
};

/// A flow-insensitive analysis of one top-level form. It does not follow a parameter that is
/// assigned, a rest parameter, or one of a `case-lambda`.
class ParameterUseAnalysis {
 public:
  /// Finds no use.
  ParameterUseAnalysis() = default;
  /// Every other argument must be part of `root`.
  explicit ParameterUseAnalysis(Expression& root);

  /// Whether callers may pass reads for `parameter`.
  bool accepts_reads(const Variable* parameter) const { return parameters_.contains(parameter); }
  /// Whether the binding of the local variable that names `cell` creates it.
  bool is_created_by_binding(const CellName& cell) const;
  /// Returns the uses of the arguments of `call`, which may be any expression.
  ParameterSummary summarize_call(const Expression& call) const;
  /// For a lambda. The result has no local variables, except free ones of `lambda`.
  ParameterSummary summarize_lambda(Expression& lambda) const;
  /// Returns the variables that `expression` depends on, and that accept reads.
  std::unordered_set<const Variable*> find_parameters(Expression& expression) const;

 private:
  void add_bindings(Expression& expression);
  void add_procedure(const Expression* lambda);
  void add_flows(Expression& expression);
  void add_uses(Expression& expression);
  void propagate_use(Expression& value, const ParameterUse& use);

  std::unordered_map<const Variable*, Expression*> procedures_;
  std::unordered_set<const Variable*> parameters_;
  std::unordered_set<const Variable*> new_boxes_;
  std::unordered_map<const Variable*, std::vector<Expression*>> values_;
  std::unordered_map<const Variable*, ParameterUse> uses_;
};

/// Whether `expression` is a store, other than an atomic form, whose value does not name its cell.
bool is_overwriting_store(const Expression& expression);

/// Sets GlobalVariable::parameter_uses for each definition in `forms`. Needs their `call_reads`.
void summarize_parameter_uses(const std::vector<Expression*>& forms);

}  // namespace alate
