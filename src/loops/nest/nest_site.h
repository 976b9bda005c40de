#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <string_view>

#include "loops/profile.h"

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
/// active, for a growing time, if the nest cannot be compiled, if batches are faster, or if exits
/// cost more than the nest saves.
class NestSite {
 public:
  NestSite(int head, std::function<void(std::string_view)> log_decision);

  bool is_active() const { return remaining_delay_.load(std::memory_order_relaxed) <= 0; }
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
  /// Calls `compile`, which returns a new nest or nullptr, unless another thread is compiling.
  void update_nest(Machine& machine, const std::function<const CompiledNest*()>& compile);
  const CompiledNest* compile_first_nest(Machine& machine, const CompiledLoop* variant,
                                         bool is_vectorized);
  /// Profiles the code after a failed check, and compiles again if that can avoid the failure.
  const CompiledNest* adapt_nest(Machine& machine, const CompiledNest& nest, const Value* frame,
                                 const Exit& exit, std::span<const Profile::Position> positions);
  void deactivate_site(std::string_view reason);

  std::atomic<int64_t> remaining_delay_;    ///< In nanoseconds, as is the next.
  std::atomic<int64_t> credit_ = 0;         ///< What the nest has recently saved.
  std::atomic<int64_t> failure_count_ = 0;  ///< Since the last compilation.
  std::atomic<const CompiledNest*> nest_ = nullptr;
  const int head_;
  const std::function<void(std::string_view)> log_decision_;

  std::mutex mutex_;  ///< Serializes compilation, and protects the following.
  int64_t delay_;
  int64_t compilation_time_ = 0;  ///< Since the site became active, as is the next.
  int compilation_count_ = 0;
};

}  // namespace alate::loops
