#pragma once

#include <map>
#include <memory>
#include <utility>

#include "loops/translation/instruction_translator.h"
#include "loops/translation/private_lists.h"

namespace alate::loops {

/// The target of a return. The only register of its state is the result. The targets below it stand
/// for Frame::escape_target.
constexpr int kReturnTarget = -1;
/// The target of a path that has reached a Profile::Site::is_recursive_call.
constexpr int kRecursionTarget = INT32_MIN;

/// The paths that are waiting at each instruction.
using Edges = std::map<int, std::vector<State>>;

struct Frame {
  int scope_index;
  const Profile::Scope& scope;
  const Code& code;
  /// In the outermost frame, the instructions of the loop.
  const std::vector<bool>* allowed = nullptr;
  /// The target of a return from this inlined call through a continuation, in any callee.
  int escape_target = kReturnTarget;
  bool translates_exits = false;  ///< The branches that leave `allowed` are no checks.
};

/// A whole frame, or one pass of the loop that has `members`.
struct Region {
  int start = 0;
  const std::vector<bool>* members = nullptr;
};

/// Assigns `variable` for the life of the result.
template <typename T>
auto assign_temporarily(T& variable, T content) {
  auto restore = [previous = std::exchange(variable, std::move(content))](T* address) {
    *address = previous;
  };
  return std::unique_ptr<T, decltype(restore)>(&variable, restore);
}

/// Abstract interpretation of bytecode. It translates both sides of a branch and inlines calls. A
/// subclass translates the loops.
class PathTranslator {
 protected:
  /// Frequencies are relative to `iteration_count`.
  PathTranslator(const Profile& profile, uint64_t iteration_count, Graph& graph, ObjectModel& model)
      : profile_(profile),
        graph_(graph),
        model_(model),
        merger_(graph, model),
        instructions_(profile, graph, model),
        iteration_count_(iteration_count) {}
  ~PathTranslator() = default;

  /// Returns the paths that leave the loop.
  virtual Edges translate_inner_loop(const Frame& frame, int head, const State& entry) = 0;
  /// Returns the paths that leave the outermost call of a Profile::Scope::folds_recursion.
  virtual Edges translate_recursion(const Frame& /*frame*/, const State& /*entry*/) {
    throw Unsupported{"recurses too deeply"};
  }
  virtual State merge_states(std::vector<State> states) {
    return merger_.merge_states(std::move(states));
  }
  /// As merge_states, for paths that have reached instruction `index`.
  virtual State merge_paths(const Frame& /*frame*/, int /*index*/, std::vector<State> states) {
    return merge_states(std::move(states));
  }
  virtual bool supports_continuations() const { return true; }
  /// Precedes the translation of instruction `index`.
  virtual void begin_instruction(const Frame& /*frame*/, int /*index*/, const State& /*state*/) {}
  /// For the kCall at `index`. `operands` are the procedure and its arguments.
  virtual Term translate_call(const Frame& frame, int index, State& state,
                              const std::vector<Term>& operands) {
    return call_procedure(frame.scope.sites[index], state, operands);
  }

  Frame make_frame(int scope_index) const {
    const Profile::Scope& scope = profile_.scopes[scope_index];
    return {scope_index, scope, *scope.code};
  }
  /// Returns the paths that leave `region`, including its back edges.
  Edges translate_region(const Frame& frame, const Region& region, State entry);
  double get_frequency(const Frame& frame, int index) const;
  /// Throws Unsupported unless the translation covers every profiled path exactly.
  void require_complete_translation() const;

  const Profile& profile_;
  Graph& graph_;
  ObjectModel& model_;
  Merger merger_;
  InstructionTranslator instructions_;
  Unsupported obstacle_;  ///< Why a profiled path cannot be translated, if one cannot.

 private:
  void translate_or_fail(PredicateId predicate, const auto& translate);
  Edges translate_branch(const Frame& frame, State state, NodeId condition, int if_true,
                         int if_false);
  Edges translate_block(const Frame& frame, int index, int end, State state);
  Edges translate_tail_call(const Profile::Site& site, Instruction instruction, State state);
  Edges inline_callee(const Profile::Site& site, const Profile::Callee& callee, State state,
                      std::vector<Term> operands);
  Edges translate_escape(Instruction instruction, State state);
  Term select_procedure(const State& state, const Term& procedure, const Profile::Callee& callee);
  Term call_procedure(const Profile::Site& site, State& state, const std::vector<Term>& operands);
  Term inline_callees(const Profile::Site& site, State& state, const std::vector<Term>& operands);
  Term untag_if_monomorphic(const Term& term);

  const uint64_t iteration_count_;
  int last_escape_target_ = kReturnTarget;
  std::vector<int> escape_targets_;  ///< Of the inlined calls in progress.
  Edges* escapes_ = nullptr;         ///< The paths that leave the callees of the current block.
};

void clear_dead_registers(const Frame& frame, int index, State& state);
void append_edges(Edges& edges, Edges&& added);
/// The registers that are live at the head of the loop `region`, and that the profile wrote in it.
std::vector<int> list_written_registers(const Frame& frame, const Region& region);

}  // namespace alate::loops
