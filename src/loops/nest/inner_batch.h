#pragma once

#include "loops/lowering/exports.h"
#include "loops/nest/translator.h"

namespace alate::loops {

/// Vectorizes one loop of a nest. Its setup becomes part of the nest's graph, where it shares the
/// nest's checks and is hoisted. Its other stages are a CompiledLoop that the nest calls.
class InnerBatch {
 public:
  static constexpr double kMinCost = 9;  ///< In nanoseconds, as are all costs.

  /// `state` is that of `nest` at `head`. Returns nullptr if the loop cannot be vectorized.
  static std::unique_ptr<InnerBatch> create(const Profile& profile, Profile::Position head,
                                            Nest& nest, const State& state);
  explicit InnerBatch(Nest& nest) : nest_(nest) {}

  bool has_memory_recurrence() const { return loop_.has_memory_recurrence; }
  bool has_inner_loops() const { return loop_.has_inner_loops; }
  double estimate_cost(double iteration_count) const;
  /// The most iterations that run faster at `scalar_cost` each.
  int64_t find_break_even_size(double scalar_cost) const;
  /// Whether it depends on the adaptation of batch sizes and draw counts that only a LoopSite does.
  bool needs_own_site(double iteration_count) const;

  // These add nodes to the nest, and must be called in order.

  struct Setup {
    NodeId is_valid;
    NodeId iteration_limit;
  };
  void compile_stages(const State& state);
  /// The number of iterations before the last consecutive store is aligned for a SIMD register.
  NodeId add_misalignment();
  Setup add_setup();
  /// Returns the number of iterations that have run.
  NodeId add_call(State& state, NodeId iteration_limit, double expected_count);
  /// Advances the variables of `state` by `iteration_count`, which is positive.
  void load_results(State& state, NodeId iteration_count);

 private:
  void translate_stages(const Profile& profile, Profile::Position head, const State& state);
  /// Converts a term of the nest to one of the batch.
  Term export_term(const State& source, Term term, State& destination);
  /// Converts an invariant node of the batch to one of the nest.
  NodeId import_node(NodeId id);
  NodeId import_result(NodeId id, NodeId iteration);
  void separate_results();

  Nest& nest_;
  Translation translation_;
  Schedule schedule_;
  std::unique_ptr<Exports> exports_;
  LoweredLoop loop_;
  std::vector<NodeId> arguments_;        ///< The nest's nodes, from workspace::kFirstRegister on.
  std::map<int, int> exported_objects_;  ///< The batch's virtual objects, by the nest's.
  /// The variables of the nest that the batch changes.
  std::vector<CarriedVariable> results_;
  std::map<NodeId, std::optional<AffineForm>> result_forms_;
  std::optional<Address> first_store_;  ///< Of the last consecutive store, in the first iteration.
  std::map<NodeId, NodeId> imported_nodes_;
  std::map<NodeId, NodeId> load_versions_;
};

}  // namespace alate::loops
