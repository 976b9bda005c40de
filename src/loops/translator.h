#pragma once

#include "loops/object_model.h"

namespace alate::loops {

/// A register or a promoted word that one iteration passes to the next.
struct CarriedVariable {
  int promotion_index;  ///< -1 for a register.
  int register_index;
  bool is_opaque = false;
  Term initial;
  Term next;
};

/// One iteration. Each kPhi under Graph::kEachIteration is a loop-carried word.
struct Translation {
  Graph graph;
  ObjectModel model{graph};
  std::vector<CarriedVariable> variables;
  State final_state;
  /// The passes of inner loops in an iteration, and their mean number in the profile.
  NodeId pass_count = Graph::kFalseNode;
  double profiled_pass_count = 0;
};

/// Translates the loop at `head` of the profile's first scope, inlining its calls. Throws
/// Unsupported if it cannot translate a profiled path, and std::length_error if it is too large.
void translate_loop(const Profile& profile, int head, Translation& translation);

}  // namespace alate::loops
