#pragma once

#include "loops/translation/path_translator.h"

namespace alate::loops {

/// Translates a call of a Profile::Scope::folds_recursion as two loops. The first descends, and
/// pushes the registers that survive the recursive call onto a private list. The second pops them,
/// and runs the rest of each frame.
class RecursionTranslator {
 public:
  /// Translates one pass. The paths to instruction 0 are its back edges.
  using Pass = std::function<Edges(State)>;
  /// Translates a loop whose passes are counted at the site, or throws Unsupported.
  using LoopTranslator = std::function<Edges(const Profile::Site&, const State&, const Pass&)>;
  using RegionTranslator = std::function<Edges(const Region&, State)>;

  RecursionTranslator(Graph& graph, ObjectModel& model, const Frame& frame,
                      LoopTranslator translate_loop, RegionTranslator translate_region);

  /// `entry` has the registers of the outermost call. Returns the paths that leave it.
  Edges translate_call(State entry);

 private:
  Edges translate_descent(State header);
  Edges translate_ascent(State header);
  void push_frame(State& state);
  bool precedes_recursion(const Term& term) const;
  const Term& get_stack(const State& state) const { return state.get_fields(holder_)[0]; }

  Graph& graph_;
  ObjectModel& model_;
  const Frame& frame_;
  const LoopTranslator translate_loop_;
  const RegionTranslator translate_region_;
  int call_index_ = 0;  ///< Of the recursive kCall.
  NodeId first_node_ = kNoNode;
  Term holder_;  ///< A virtual box for the stack.
  /// The registers after the call, apart from `pushed_registers_`, are the same in all frames.
  std::vector<Term> common_registers_;
  std::vector<size_t> pushed_registers_;
};

}  // namespace alate::loops
