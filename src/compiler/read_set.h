#pragma once

#include "compiler/read_dependence.h"

namespace alate {

/// The variables from which code computes a read set of node/cell_access_log.h.
struct ReadSet {
  /// Two values of the read clock. A null `end` is the clock when the set is computed. Code that
  /// uses `end` increments its reference_count.
  using Interval = std::pair<Variable*, Variable*>;

  bool is_empty() const { return intervals.empty() && shadows.empty(); }
  /// Whether its meaning changes when a variable is assigned.
  bool is_mutable() const { return std::ranges::any_of(shadows, &Variable::is_assigned); }
  void add_reads(const ReadSet& other);

  /// Returns code that allocates nothing if no shared cell was read.
  Expression* make_shadow_value(const ExpressionBuilder& builder) const;
  /// Returns shorter code, for a store to the shared cell `cell`.
  Expression* make_store_argument(const ExpressionBuilder& builder,
                                  std::optional<CellName> cell) const;

  std::vector<Interval> intervals;
  /// Each holds the read set of an assigned variable, or of a parameter of a loop.
  std::vector<Variable*> shadows;
  /// The cells that were certainly read in `intervals`, shared or not.
  std::vector<CellName> read_cells;
};

Expression* make_read_clock_load(const ExpressionBuilder& builder);

}  // namespace alate
