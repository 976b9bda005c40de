#pragma once

#include "loops/lowering/commit.h"
#include "loops/nest/translator.h"

namespace alate::loops {

/// A condition that machine code evaluates into the flags. Its opcode is a comparison, or kCopy for
/// the mask a, or kAnd for whether a & b equals c, for a constant c in the low bits b.
struct Test : simd::Instruction {
  bool is_negated = false;
};

/// A live node, or the last statement of a block: kIf, kEndIf for a jump, or a kCheck without
/// tests, which always exits.
struct Statement : simd::Instruction {
  bool is_call() const {
    return opcode == Operation::kCall || (opcode >= Operation::kExp && opcode <= Operation::kAtan2);
  }

  NodeId result = kNoNode;
  /// Their conjunction replaces the mask of a kLoad, or the condition of kIf, kCheck and kSelect.
  std::vector<Test> tests;
  int exit_index = -1;
  bool is_inverted = false;  ///< The `tests` of this kIf select its second successor.
};

/// How an exit rebuilds the frames of a Snapshot.
struct ExitState {
  std::vector<Profile::Position> positions;
  /// The words that `plan` reads. The first is 0, and the second is the tick count.
  std::vector<NodeId> nodes;
  CommitPlan plan;
};

/// The reachable and live part of a Nest, in the order of its machine code.
struct LinearCode {
  struct Block {
    std::vector<NodeId> phis;
    std::vector<Statement> statements;
  };

  std::vector<PredicateId> order;
  std::vector<Block> blocks;  ///< By PredicateId.
  std::vector<Exit> exits;    ///< Exit::snapshot_index refers to `exit_states`.
  std::vector<ExitState> exit_states;
};

/// Throws Unsupported.
LinearCode linearize_nest(const Nest& nest, const Profile& profile);

std::string print_nest(const FlowGraph& graph, const LinearCode& code);

}  // namespace alate::loops
