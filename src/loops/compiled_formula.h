#pragma once

#include <atomic>

#include "loops/translation/terms.h"
#include "simd/formula.h"

// A *formula* is a procedure that maps one or two floats to a float with arithmetic, math
// functions, branches, numbers from its variables, and calls of other formulas. A loop whose callee
// has been redefined calls it as a formula, so that further definitions need no compilation of the
// loop. See journal/redefinitions-in-loops.md.
namespace alate::loops {

/// The translation of a closure, for the values that its variables had. Thread-safe. As with any
/// NodeObject, a pointer to it is valid only until the thread's next safepoint.
class CompiledFormula final : public NodeObject {
 public:
  static constexpr size_t kMaxArgumentCount = 2;

  /// A variable that the translation has read, from the closure of an earlier input.
  struct Input {
    size_t closure_index = 0;  ///< 0 for the formula itself, and n for input n - 1.
    bool is_global = false;
    size_t slot_index = 0;
    Value expected_key;  ///< Its number, the Code of its closure, or else #f.
  };

  /// Returns null unless `procedure` is a formula of `argument_count` floats. The result is cached
  /// in the procedure's Code.
  static const CompiledFormula* obtain(Value procedure, size_t argument_count);
  /// What the setup of a loop on this thread has obtained last. The caller resets it.
  static inline thread_local constinit const CompiledFormula* last_called = nullptr;

  /// Adds the call of the invariant `procedure`, and the check that it is a formula.
  static Term add_call(Graph& graph, NodeId procedure, std::span<const NodeId> arguments);
  static bool is_call(const simd::Instruction& instruction);

  double evaluate(double first, double second) const;
  void trace() const override;

  /// Of the batches that have called it since a loop was last specialized for it, in nanoseconds.
  mutable std::atomic<int64_t> run_time = 0;

 private:
  CompiledFormula(std::vector<Input> inputs, std::optional<simd::Formula> formula);
  bool has_inputs_of(Value procedure) const;

  const std::vector<Input> inputs_;
  const std::optional<simd::Formula> formula_;  ///< Empty if the closure is no formula.
};

}  // namespace alate::loops
