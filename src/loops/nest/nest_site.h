#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <string_view>

#include "loops/compiler_thread.h"
#include "loops/nest/nest_trial.h"
#include "loops/profile_budget.h"

namespace alate {
class Machine;
}

namespace alate::loops {

class CompiledLoop;
class CompiledNest;
struct Exit;

enum class Progress : uint8_t {
  kNone,         ///< The frame is unchanged.
  kPaused,       ///< The fuel is exhausted: poll, and come back to the loop head.
  kNeedsScalar,  ///< The interpreter must continue from the stack's position.
};

/// The part of a LoopSite that decides when the loop runs as a nest. Thread-safe; its counters are
/// approximate.
///
/// It becomes *active* once the loop has run for a while, whether in batches or not. It stops being
/// active, for a growing time, if the nest cannot be compiled, if batches or the native tier are
/// faster, or if exits cost more than the nest saves. It is not active while a nest is being
/// compiled.
class NestSite {
 public:
  /// `on_compiled` is called, on any thread, after each compilation.
  NestSite(const void* loop_site, int head, ProfileBudget& budget,
           std::function<void(std::string_view)> log_decision, std::function<void()> on_compiled);

  bool is_active() const {
    return remaining_delay_.load(std::memory_order_relaxed) <= 0 && !is_compiling_;
  }
  bool is_compiled() const { return nest_.load(std::memory_order_relaxed) != nullptr; }
  /// Whether it has a nest that is no CompiledNest::is_fallback.
  bool replaces_batches() const;
  /// Cancels the backoff, because a new variant has a profile of a long iteration.
  void reset_delay();
  /// Records time that the loop has run for. Returns whether that has made the site active.
  bool record_time(int64_t nanoseconds);

  /// The machine's current frame must be at the loop head. `variant` is the latest vectorized form
  /// of the loop, if any, and `uses_batches` says whether batches are armed.
  Progress run_nest(Machine& machine, const CompiledLoop* variant, bool uses_batches);

  /// For the node collector.
  void mark_nest() const;

 private:
  /// Calls `make_profile`, unless another thread is profiling, and submits its result for
  /// compilation. It may throw Unsupported. For `is_vectorized`, see CompiledNest::create.
  void update_nest(Machine& machine, const Code& owner, bool is_vectorized,
                   const std::function<std::optional<Profile>()>& make_profile);
  void finish_compilation(const CompilationResult& result);
  /// As ProfileBudget::run_profile, but also makes the site inactive for a moment if it must wait.
  std::optional<ProfileResult> run_profile(int64_t max_count,
                                           const std::function<ProfileResult(int64_t)>& profile);
  std::optional<Profile> profile_first_nest(Machine& machine, const CompiledLoop* variant,
                                            bool is_vectorized);
  /// Profiles the code after a failed check. Returns a profile if compiling it avoids the failure.
  std::optional<Profile> profile_failure(Machine& machine, const CompiledNest& nest,
                                         const Value* frame, const Exit& exit,
                                         std::span<const Profile::Position> positions);
  void deactivate_site(std::string_view reason);

  std::atomic<int64_t> remaining_delay_;    ///< In nanoseconds, as is the next.
  std::atomic<int64_t> credit_ = 0;         ///< What the nest has recently saved.
  std::atomic<int64_t> failure_count_ = 0;  ///< Since the last compilation.
  std::atomic<const CompiledNest*> nest_ = nullptr;
  std::atomic<bool> is_compiling_ = false;
  NestTrials trials_;
  const int head_;
  ProfileBudget& budget_;
  const std::function<void(std::string_view)> log_decision_;
  const std::function<void()> on_compiled_;

  std::mutex mutex_;  ///< Serializes profiling, and protects the following.
  int64_t delay_;
  int64_t compilation_time_ = 0;  ///< Since the site became active, as is the next.
  int compilation_count_ = 0;
  bool has_passed_probe_ = false;  ///< The start of a long iteration has shown no obstacle.
};

}  // namespace alate::loops
