#pragma once

#include "compiler/race_checks/read_dependence.h"

namespace alate {

/// The variables from which code computes a read set of node/race_checks/cell_access_log.h.
struct ReadSet {
  /// Two values of the read clock. A null `end` is the clock when the set is computed. Code that
  /// uses `end` increments its reference_count.
  using Interval = std::pair<Variable*, Variable*>;

  bool is_empty() const { return intervals.empty() && shadows.empty(); }
  size_t count_parts() const { return intervals.size() + shadows.size(); }
  /// Whether its meaning changes when a variable is assigned.
  bool is_mutable() const { return std::ranges::any_of(shadows, &Variable::is_assigned); }
  void add_reads(const ReadSet& other);

  /// Returns a test that is true if the set is empty.
  Expression* make_emptiness_test(const ExpressionBuilder& builder) const;
  /// Returns code that allocates nothing if no shared cell was read.
  Expression* make_shadow_value(const ExpressionBuilder& builder) const;
  /// Returns shorter code, for a store to the shared cell `cell`.
  Expression* make_store_argument(const ExpressionBuilder& builder, CellName cell) const;

  std::vector<Interval> intervals;
  /// Each holds the read set of an assigned variable, or of a parameter of a loop.
  std::vector<Variable*> shadows;
  /// Each cell may have been read, perhaps before it was shared, after the clock value beside it:
  /// in the interval that starts there, or else for one of the `shadows`.
  std::vector<std::pair<Variable*, CellName>> named_reads;
};

/// Returns code for the top-level `cell` if it is shared or has been read, and otherwise for #f.
/// Returns nullptr if that code would itself be a read.
Expression* make_global_peek(const ExpressionBuilder& builder, const CellName& cell);
Expression* make_read_clock_load(const ExpressionBuilder& builder);

}  // namespace alate
