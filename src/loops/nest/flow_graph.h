#pragma once

#include "loops/translation/object_model.h"

namespace alate::loops {

/// The frames from which the interpreter can continue a nest.
struct Snapshot {
  std::vector<Profile::Position> positions;  ///< Of each frame, from the outermost.
  std::vector<int> caller_objects;  ///< The virtual objects that hold the callers' registers.
  State state;
};

enum class ExitKind : uint8_t {
  kFailed,     ///< A speculation has failed.
  kFinished,   ///< The outermost loop has ended.
  kPaused,     ///< A poll is due, at the head of the outermost loop.
  kAbandoned,  ///< A poll is long overdue, in an inner loop.
};

inline constexpr int kNoSnapshot = -1;

struct Exit {
  int snapshot_index = kNoSnapshot;
  ExitKind kind = ExitKind::kFailed;
  std::optional<Profile::Position> origin;  ///< The instruction that a check was hoisted from.
};

/// A Graph with branches instead of masks: each predicate is a basic block, and its `parent` is the
/// immediate dominator. The nodes of a block run in the order of their numbers.
///
/// Invariants:
/// 1. No effect lies between a snapshot and an exit that uses it, so the interpreter may repeat the
///    instructions in between.
/// 2. A block has at most two predecessors, one for each operand of its phis. If it has two,
/// neither
///    has another successor.
/// 3. The third operand of a kLoad of a mutable word stands for the latest effect that may have
///    changed the word. It only keeps the load from being reused or hoisted past that effect.
class FlowGraph final : public Graph {
 public:
  struct Block {
    std::vector<PredicateId> predecessors;
    /// Of two, the first is selected by its Predicate::condition. With none, the block takes
    /// `exit`.
    std::vector<PredicateId> successors;
    Exit exit;             ///< Its snapshot is valid at the end of the block.
    double call_cost = 0;  ///< In nanoseconds, beyond the cost of its nodes.
  };

  FlowGraph() : blocks_(predicates_.size()) { current = kInvariant; }

  const Block& get_block(PredicateId id) const { return blocks_[id]; }
  Block& get_current_block() { return blocks_[current]; }
  size_t get_block_count() const { return blocks_.size(); }
  const Exit& get_exit(NodeId check) const { return exits_.at(check); }

  /// Hoists the check out of the loops that `condition` is invariant in, if `origin` is set.
  void add_check(NodeId condition) override;
  void exit_unless(NodeId condition, ExitKind kind) { append_check(condition, current, kind); }
  /// Whether a check or a branch shows `condition` to be true before node `end` of `block`.
  bool is_proven(NodeId condition, PredicateId block, NodeId end = INT32_MAX) const;
  bool is_known(NodeId condition) const override { return is_proven(condition, current); }
  /// Adds a call that runs exactly here.
  NodeId add_call(simd::Callback callback, double cost, NodeId a, NodeId b = kNoNode,
                  NodeId c = kNoNode);
  /// Sets word `index` of the workspace.
  void add_output(size_t index, NodeId word);

  void set_snapshot(Snapshot snapshot);
  /// Must follow each effect.
  void invalidate_snapshot() { blocks_[current].exit.snapshot_index = kNoSnapshot; }

  /// Ends `current` with a branch. Returns the block for a true `condition`; the next is the other.
  PredicateId add_branch(NodeId condition, double probability);
  /// Ends `current` with a jump to a new block of `loop`, which becomes current.
  PredicateId add_jump(LoopId loop, double frequency);
  /// Ends `current` with the back edge of `loop`.
  void close_loop(LoopId loop) { link_blocks(current, loops_[loop].body); }
  /// Makes `branch` jump to the block in which its two sides meet, which become unreachable.
  void bypass_branch(PredicateId branch, PredicateId join) {
    blocks_[join].predecessors.clear();
    link_blocks(branch, join);
  }
  /// The time that the open `loop` takes, in nanoseconds per iteration of the nest.
  double estimate_cost(LoopId loop) const;
  /// Multiplies the frequencies of the blocks of the open `loop` by `factor`.
  void scale_frequencies(LoopId loop, double factor);

  PredicateId split_predicate(std::span<const Branch> branches) override;
  NodeId add_relative_condition(PredicateId /*predicate*/, PredicateId /*ancestor*/) override {
    return kNoNode;
  }
  PredicateId unite_predicates(std::vector<PredicateId> predicates) override;
  NodeId add_merge(NodeId condition, NodeId a, NodeId b) override;
  /// A block without successors already exits.
  void fail_predicate(PredicateId /*predicate*/) override {}
  LoopId begin_loop(double frequency) override;

  std::vector<Snapshot> snapshots;
  /// The current instruction, if its checks may be hoisted.
  std::optional<Profile::Position> origin;

 private:
  struct Check {
    NodeId id;
    size_t root_index;  ///< The check has been discarded unless `roots` still has it there.
  };

  PredicateId add_block(PredicateId dominator, LoopId loop, Branch branch);
  void link_blocks(PredicateId source, PredicateId target);
  void append_check(NodeId condition, PredicateId block, ExitKind kind);

  std::vector<Block> blocks_;
  boost::unordered_flat_map<NodeId, std::vector<Check>> checks_;  ///< By condition.
  boost::unordered_flat_map<NodeId, Exit> exits_;                 ///< By check.
};

}  // namespace alate::loops
