#pragma once

#include <map>

#include "loops/translation/translator.h"

// The passes that decide when each node of a Translation runs.
namespace alate::loops {

/// The parts of a batch, in the order in which they run.
enum class Stage : uint8_t {
  kSetup,   ///< Once: the invariant nodes and the number of iterations.
  kHead,    ///< In sequence: the cheap recurrences, such as list cursors.
  kBody,    ///< In parallel.
  kTail,    ///< In sequence: whatever depends on the other recurrences.
  kCommit,  ///< In sequence, in C++: allocation, and the stores that need a write barrier.
};

/// An integer that is base + stride * iteration, for two invariant nodes.
struct AffineForm {
  NodeId base;
  NodeId stride;
};

/// A sum or product that the body updates lane by lane, in place of a tail.
struct Reduction {
  NodeId total;  ///< Invariant, with the initial value. Its word of the workspace is updated.
  Operation reducer;
  NodeId term;
  NodeId update;                                    ///< The node that applies `reducer`.
  std::vector<std::pair<NodeId, bool>> conditions;  ///< The values of masks under which it applies.
};

struct Schedule {
  NodeId iteration_limit = kNoNode;     ///< Invariant.
  std::map<NodeId, NodeId> inductions;  ///< By their next values.
  std::map<NodeId, std::optional<AffineForm>> affine_forms;
  /// The nodes that must be in the tail, whatever their operands are.
  std::vector<NodeId> sequential_nodes;
  /// For each workspace::kFirstDrawCount word, the node that must equal it.
  std::vector<NodeId> draw_counts;
  /// For each of ObjectModel::accesses that is a store.
  std::vector<Stage> store_stages;
  /// Pairs of stores that need the same stage.
  std::vector<std::pair<size_t, size_t>> related_stores;
  /// The stores that a load in the tail may read.
  std::vector<size_t> observed_stores;
  std::map<NodeId, Reduction> reductions;  ///< By the next values of their phis.

  // For each node.
  std::vector<Stage> stages;
  std::vector<bool> is_varying;
};

/// Runs the passes that precede assign_stages.
Schedule schedule_loop(Translation& translation);

// inductions.cpp

/// Replaces each loop-carried phi that grows by an invariant step with a kIteration node whose
/// operands are the initial value and the step.
void find_inductions(Translation& translation, Schedule& schedule);
std::optional<AffineForm> find_affine_form(Graph& graph, Schedule& schedule, NodeId id);

// iteration_limit.cpp

/// Replaces the unconditional checks of affine values, such as the loop's own test and most bounds
/// checks, with a limit on the number of iterations.
void convert_checks_to_limit(Graph& graph, Schedule& schedule);
/// A negative `limit` has no effect.
void lower_limit(Graph& graph, Schedule& schedule, NodeId limit);

// alias_analysis.cpp

/// Makes each load see the stores of earlier iterations, by a check, a limit or the tail.
void resolve_aliases(Translation& translation, Schedule& schedule);

// stages.cpp

/// Also removes the masks of the inner loops that all lanes leave together. `results` are the loop
/// variables that have been taken out of `translation`.
void assign_stages(Translation& translation, Schedule& schedule,
                   std::span<const CarriedVariable> results = {});

// reductions.cpp

/// Returns the form of the carried `phi`, without a Reduction::total, if it has one.
std::optional<Reduction> match_reduction(const Graph& graph, NodeId phi);
/// Replaces the overflow check of each sum of fixnums with bounds on its terms, so that the sum
/// needs no tail.
void bound_integer_sums(Graph& graph, Schedule& schedule);
/// Sets Schedule::reductions, if they are all that the tail would compute. Returns whether they
/// are.
bool try_replace_tail(Translation& translation, Schedule& schedule,
                      std::span<const CarriedVariable> results);

}  // namespace alate::loops
