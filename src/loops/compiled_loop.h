#pragma once

#include "loops/lowering/lowering.h"
#include "simd/kernel.h"

namespace alate::loops {

/// A loop, compiled for one Profile. Thread-safe. As with any NodeObject, a pointer to it is valid
/// only until the thread's next safepoint.
class CompiledLoop final : public NodeObject {
 public:
  enum class Outcome : uint8_t {
    kMismatch,   ///< An invariant value differs from the profile, as after a redefinition.
    kContinues,  ///< The batch was full.
    kStopped,    ///< The next iteration ends the loop, or too few remain.
    kFailed,     ///< The next iteration fails a check.
    kAbandoned,  ///< An inner loop ran for too long.
  };
  struct Batch {
    Outcome outcome;
    int64_t iteration_count = 0;
    double gain = 0;  ///< By the cost model, as is the next.
    double scalar_time = 0;
    int64_t offered_count = 0;  ///< The iteration count if no check had failed.
  };

  /// Throws Unsupported, also if the loop would be no faster than in the scalar tier.
  static const CompiledLoop& create(Profile profile, int head);
  /// A loop without a setup program needs no `profile`, and supports only run_iterations.
  static const CompiledLoop& create(Profile profile, LoweredLoop loop);

  /// Runs iterations from the loop head at which `frame` stands, and leaves it at the same head.
  Batch run_batch(CallContext& call, Value* frame) const;
  /// Runs the stages after the setup, whose results are in `words`. Returns how many of the
  /// `iteration_count` iterations have taken effect. The committed registers follow the workspace.
  int64_t run_iterations(CallContext& call, uint64_t* words, int64_t iteration_count) const;
  int64_t get_max_iteration_count() const {
    return max_iteration_count_.load(std::memory_order_relaxed);
  }

  /// The value of its site's clock when it last matched a frame.
  mutable std::atomic<int64_t> last_use_time = 0;

  const Profile& get_profile() const { return profile_; }
  const LoweredLoop& get_lowered_loop() const { return loop_; }
  void trace() const override;
  size_t get_memory_size() const override;

 private:
  using Kernels = std::array<std::unique_ptr<simd::Kernel>, kProgramCount>;

  CompiledLoop(Profile profile, LoweredLoop loop, Kernels kernels);
  const simd::Kernel* get_kernel(Stage stage) const {
    return kernels_[static_cast<size_t>(stage)].get();
  }
  /// Returns the workspace, or nullptr if a check fails.
  uint64_t* run_setup(CallContext& call, const Value* frame) const;
  Batch run_stages(CallContext& call, uint64_t* words, Batch batch, Value* frame) const;
  /// Scales the profile's costs to the passes that the inner loops have actually made.
  Costs measure_costs(const uint64_t* words, int64_t iteration_count) const;
  void adapt_batch_size(const Costs& costs) const;
  /// Each of these shortens `batch` to the iterations before the first that fails.
  void run_sequence(Stage stage, const simd::Invocation& invocation, Batch& batch) const;
  void run_body(simd::Invocation& invocation, Batch& batch) const;

  const Profile profile_;
  const LoweredLoop loop_;
  const Kernels kernels_;
  int64_t min_iteration_count_ = 1;
  /// It follows the length of the last batch's inner loops.
  mutable std::atomic<int64_t> max_iteration_count_ = 0;
  /// The last that were seen; see workspace::kFirstDrawCount.
  mutable std::atomic<uint64_t> draw_counts_[workspace::kMaxGeneratorCount] = {};
};

}  // namespace alate::loops
