#pragma once

#include <unordered_map>

#include "compiler/passes/expression.h"

// A read of a cell that is not shared yet leaves no record at run time, so the compiler lists the
// cells that an expression may read.

namespace alate {

/// Stands for any box that no variable in scope names.
inline constexpr CellName kUnnamedBox{nullptr, nullptr, true};
/// Stands for the cells that an unknown callee stores to. No read names it.
inline constexpr CellName kAnyCell{nullptr, nullptr, false};

enum class ReadFilter : uint8_t {
  kAll,
  kResultOnly,      ///< Omits each statement that only prints, or computes an unused value.
  kWithoutReports,  ///< Also omits each that only raises or sends, unless the code may observe
                    ///< that.
};

/// Sets each flag of `summary` that describes the code of `other`.
void merge_flags(ReadSummary& summary, const ReadSummary& other);

/// Returns all that the checks of a caller use of the reads of `variable` and its callees.
std::vector<ReadSummary> summarize_for_callers(const GlobalVariable& variable);

/// Whether the library procedure that `call` calls takes a procedure as operand `index`.
bool is_procedure_operand(const Expression& call, size_t index);

/// Whether `builtin` has no effect, apart from that of the procedures that it is given.
bool is_pure_builtin(const BuiltinDefinition& builtin);

/// Whether `expression` is a built-in that calls the thunk of a promise.
bool forces_promise(const Expression& expression);

/// Follows calls of local and top-level procedures by name, within one process.
class NamedReadAnalysis {
 public:
  /// Every other argument must be part of `root`.
  explicit NamedReadAnalysis(Expression& root);

  /// Returns what evaluating `expression` may read, through any number of calls.
  ReadSummary summarize_evaluation(const Expression& expression,
                                   ReadFilter filter = ReadFilter::kAll) const;
  /// The same, without following the calls of top-level procedures.
  ReadSummary summarize_direct_reads(const Expression& expression,
                                     ReadFilter filter = ReadFilter::kAll) const;
  /// Returns what a call of `procedure` may read, without local variables.
  ReadSummary summarize_call(const Expression& procedure,
                             ReadFilter filter = ReadFilter::kAll) const;

 private:
  class Search;

  std::unordered_map<const Variable*, const Expression*> local_procedures_;
  std::unordered_map<const Variable*, std::vector<const Expression*>> variable_uses_;
  bool has_memory_port_ = false;  ///< Whether the root opens a string or bytevector output port.
};

/// Returns the last definition of each variable in `forms`, with callees before their callers.
/// Needs their GlobalVariable::call_reads.
std::vector<Expression*> sort_definitions(const std::vector<Expression*>& forms);

/// What code that uses some top-level variables depends on, by their latest definitions.
struct DefinitionReads {
  /// Those variables, and the ones that their procedures name.
  std::set<const GlobalVariable*> reached_globals;
  /// The top-level cells that may have been read to compute the value of one of them.
  std::set<CellName> cells;
};
DefinitionReads find_definition_reads(const std::set<const GlobalVariable*>& globals);

}  // namespace alate
