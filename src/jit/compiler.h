#pragma once

#include <functional>
#include <optional>

#include "jit/code_cache.h"
#include "jit/frame_state.h"
#include "jit/samples.h"

namespace alate::jit {

/// Compiles one fragment by lazy basic-block versioning: a straight path through the bytecode, from
/// one Context until it reaches existing code or needs a value that has no sample. Each other
/// branch, and each failed guard, leads to a Stub that compiles another fragment when it first
/// runs.
///
/// An instruction emits all of its guards before it changes a slot or the heap, because a failed
/// guard executes it again from its start.
///
/// This class has the control flow. The functions in operations.h compile the instructions.
class Compiler {
 public:
  /// The Stub::attempt at which an instruction is compiled with no speculation.
  static constexpr int kGeneralAttempt = 4;
  /// The slots after a frame's registers that an instruction may use for intermediate values.
  static constexpr int kTemporaryCount = 2;

  /// The size of Context::slots in `scope`.
  static int count_slots(const Scope& scope) {
    return scope.base + static_cast<int>(scope.get_code().register_count) + kTemporaryCount;
  }

  Compiler(CodeCache& code_cache, const Context& context, Samples initial_samples);

  // Each of the following compiles the fragment, and returns its address.

  /// For an entry from the interpreter.
  const uint8_t* compile_entry();
  /// For the target of a `call`. The address kCallPrologueSize bytes further on is the same entry
  /// for a frame whose return address is already in its link.
  const uint8_t* compile_procedure();
  const uint8_t* compile_stub(const Stub& stub);
  static constexpr size_t kCallPrologueSize = 3;

  // The current position.

  Scope& get_scope() const { return *scope_; }
  int get_index() const { return index_; }
  const Instruction& get_instruction() const { return scope_->get_code().instructions[index_]; }
  /// The slot of register `register_index` of the current frame.
  int get_slot(int64_t register_index) const {
    return scope_->base + static_cast<int>(register_index);
  }
  int get_temporary(int index = 0) const { return count_slots(*scope_) - 1 - index; }
  /// Returns the first of `count` further temporaries, which last until the next instruction.
  int append_slots(int count);
  int get_attempt() const { return attempt_; }
  bool can_speculate() const { return attempt_ < kGeneralAttempt; }
  bool is_finished() const { return is_finished_; }

  // Results.

  /// Sets `slot` to the tagged value in `source`, which is rax or is from FrameState.
  void define_gpr(int slot, const x86::Gp& source, Type type, Value sample = kAbsent);
  void define_xmm(int slot, const x86::Xmm& source, std::optional<double> sample);
  /// `value` must stay alive as long as the current Code does.
  void define_constant(int slot, Value value);
  void define_copy(int destination, int source);
  /// Sets `slot` to whether the flags satisfy `condition`, as the result of this instruction.
  /// `learn_facts` may add, to the slots, the facts that hold if it is true.
  void define_boolean(int slot, Condition condition, std::optional<bool> sample,
                      const std::function<void()>& learn_facts = nullptr);

  // Control flow.

  /// If the flags satisfy `condition`, specializes the instruction again for the actual values.
  void retry_if(Condition condition);
  /// Makes the following guards of this instruction one level of a search tree, whose failure does
  /// not count as an attempt. Returns the level, or nothing if the tree is too deep.
  std::optional<int> add_dispatch_level();
  /// If the flags satisfy `condition`, executes the general case of the instruction.
  void generalize_if(Condition condition);
  /// If the flags satisfy `condition`, leaves native code at the current instruction.
  void exit_if(Condition condition, NativeTier::Exit exit);
  /// Returns whether `slot` has a sample. If not, ends the fragment, so that the instruction is
  /// compiled when it runs.
  bool require_sample(int slot);
  /// Continues at `target` if the flags satisfy `condition`, and otherwise at the next instruction.
  void branch_to(int target, Condition condition, std::optional<bool> sample);
  void continue_at(int index);
  /// Continues at instruction `index` of `scope`, whose registers must be in their slots.
  void continue_in(Scope& scope, int index);
  /// Lets the path join an existing one at the current instruction.
  void request_merge() { needs_merge_ = true; }
  /// Treats the current instruction as the head of a loop: merges, and consumes fuel.
  void compile_loop_head();
  /// Frees the slots that are dead after this instruction, which must not fail afterwards.
  void release_operands();
  /// Whether `slot` is in an XMM register that no slot needs once this instruction sets `result`.
  bool is_last_xmm_use(int slot, int result);
  /// Stores every frame, and the position, where C++ code expects them.
  void publish_frames();
  /// Leaves native code at the current instruction, and ends the fragment.
  void exit_native_code(NativeTier::Exit exit);
  /// Ends the fragment, after an unconditional transfer of control.
  void finish_fragment() { is_finished_ = true; }

  CodeCache& cache;
  Assembler& code;
  FrameState state;
  Samples samples;

 private:
  const uint8_t* compile_path();
  bool is_slot_live(int slot, int index) const;
  void release_dead_slots(int index);
  bool is_trivial_instruction();
  void merge_paths(Block& block, bool is_loop_head);
  Stub& emit_poll(Condition condition, loops::LoopSite* loop = nullptr);
  Stub& emit_stub(Stub::Kind kind, std::optional<Condition> condition, int index, int attempt = 0);

  Scope* scope_;
  int index_;
  int attempt_ = 0;
  int dispatch_depth_ = 0;
  bool has_actual_samples_ = true;  ///< The fragment has started at this instruction.
  bool has_advanced_ = false;       ///< The previous instruction has a lower index than this one.
  bool needs_merge_ = false;
  bool is_finished_ = false;
  const uint8_t* start_;
};

}  // namespace alate::jit
