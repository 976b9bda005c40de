#pragma once

#include "loops/translation/object_model.h"

namespace alate::loops {

/// A register, or a field of a virtual object such as a Promotion, that one iteration passes on.
struct CarriedVariable {
  int object_index;  ///< -1 for a register.
  int index;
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

/// Sets the registers of a State to those at the head of the loop.
using RegisterSource = std::function<void(State&)>;

/// Translates the loop at `head`, inlining its calls. Throws Unsupported if it cannot translate a
/// profiled path, and std::length_error if it is too large.
void translate_loop(const Profile& profile, Profile::Position head,
                    const RegisterSource& make_registers, Translation& translation);

}  // namespace alate::loops
