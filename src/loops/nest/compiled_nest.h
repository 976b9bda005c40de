#pragma once

#include "loops/nest/code_generator.h"

namespace alate {
class Machine;
}

namespace alate::loops {

/// A Nest as machine code. Thread-safe. As with any NodeObject, a pointer to it is valid only until
/// the thread's next safepoint.
class CompiledNest final : public NodeObject {
 public:
  struct Run {
    const Exit& exit;
    std::span<const Profile::Position> positions;  ///< Of the loop's frame and its callees.
    int64_t nanoseconds;                           ///< By the cost model.
    int64_t iteration_count;
  };

  /// Throws Unsupported, also if the loop `is_vectorized` and the nest would be a fallback.
  static const CompiledNest& create(Profile profile, int head, bool is_vectorized);

  /// Whether the stack has room for the frames of the inlined calls.
  bool fits_stack(Machine& machine) const;
  /// Runs the machine's current frame from the loop head, and leaves the stack at an exit.
  Run run_loop(Machine& machine) const;

  /// Whether batches of the loop would be faster, by the cost model.
  bool is_fallback() const { return is_fallback_; }
  const Profile& get_profile() const { return profile_; }
  const std::string& get_description() const { return description_; }
  void trace() const override;
  size_t get_memory_size() const override;

 private:
  /// One of ExitState::nodes.
  struct WordSource {
    bool is_constant;
    int64_t word;  ///< Or else its index in the workspace.
  };

  CompiledNest(Profile profile, const Nest& nest, LinearCode code,
               const RegisterAssignment& assignment, std::unique_ptr<simd::MachineCode> function);

  const Profile profile_;
  std::vector<const CompiledLoop*> batches_;
  std::unique_ptr<simd::MachineCode> code_;
  std::vector<Exit> exits_;
  std::vector<ExitState> exit_states_;
  std::vector<WordSource> sources_;  ///< By NodeId.
  size_t spill_word_count_ = 0;      ///< Below the workspace.
  size_t workspace_size_ = 0;
  int stack_word_count_ = 0;
  const bool is_fallback_;
  std::string description_;
};

}  // namespace alate::loops
