#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <mutex>
#include <string>
#include <vector>

#include "loops/compiled_loop.h"
#include "loops/nest/nest_site.h"

namespace alate {
class Machine;
}

namespace alate::loops {

inline constexpr std::chrono::nanoseconds kSampleInterval(50'000);

/// Decides when one loop of a Code is compiled and run in batches. All processes of the node share
/// it; see site_table.h. Thread-safe; its counters are approximate.
///
/// A loop is *armed* once polls have found it on the stack. Native code then calls run_batches at
/// its head. It is disarmed, for an exponentially growing time, if it cannot be compiled or if its
/// batches cost more than they save, by the cost model or in trials (scalar_trial.h).
class LoopSite {
 public:
  LoopSite(const Code& code, int head);

  bool is_armed() const { return uses_batches() || nest_site_.is_active(); }

  /// The machine's current frame must be at this loop head.
  Progress run_batches(Machine& machine);

  bool contains_instruction(size_t index) const { return members_[index]; }
  /// Records that a poll found the loop running. Returns whether the loops inside it should wait
  /// for it to be compiled, which they then pass as `is_waiting`.
  bool record_sample(bool is_waiting, void (*on_armed)(const LoopSite&));

  /// For the node collector.
  void mark_variants() const;

  int get_head() const { return head_; }
  /// Completes "the loop stayed scalar because it ...". Empty unless it is hot and did.
  std::string get_obstacle() const;

 private:
  static constexpr size_t kMaxVariantCount = 16;

  bool uses_batches() const { return is_armed_.load(std::memory_order_relaxed); }
  CompiledLoop::Batch run_variant(Machine& machine, const CompiledLoop& variant);
  /// Returns false until the running scalar trial has ended.
  bool finish_trial(Machine& machine);
  void record_slow_batch();
  bool is_warming_up();
  /// Profiles the next iteration, and compiles again if it shows something new. `failed_variant` is
  /// null if none matched. Returns whether it compiled.
  bool adapt_variants(Machine& machine, const CompiledLoop* failed_variant, int64_t offered_count);
  bool compile_variant(Machine& machine, const CompiledLoop* base, bool is_mismatch);
  void add_debt(int64_t amount);
  void record_gain(double gain, CompiledLoop::Outcome outcome);
  void disarm_loop(std::string obstacle, bool is_profitable = false);
  void log_decision(std::string_view text) const;

  std::atomic<bool> is_armed_;
  /// Keeps a nest from replacing the batches while the debt delays their next compilation.
  std::atomic<bool> is_profitable_ = false;
  std::atomic<int64_t> sample_count_ = 0;
  std::atomic<int64_t> arming_sample_count_ = 1;
  std::atomic<int64_t> backoff_sample_count_ = 0;
  std::atomic<int64_t> warm_up_count_ = 0;
  /// Of consecutive batches. Each batch is timed unless it is 0.
  std::atomic<int64_t> slow_count_ = 0;
  std::atomic<int64_t> trial_delay_ = 0;    ///< In timed batches.
  std::atomic<int64_t> failure_count_ = 0;  ///< Since the last compilation.
  /// In nanoseconds: what batches have recently saved, and what compilation has yet to earn back.
  std::atomic<int64_t> credit_ = 0;
  std::atomic<int64_t> debt_ = 0;
  /// The newest is first.
  std::array<std::atomic<const CompiledLoop*>, kMaxVariantCount> variants_ = {};

  const std::string description_;  ///< For the log.
  const int head_;
  const std::vector<bool> members_;
  NestSite nest_site_{head_, [this](std::string_view text) { log_decision(text); }};

  mutable std::mutex mutex_;  ///< Serializes compilation, and protects the following.
  int64_t compilation_count_ = 0;
  bool is_short_ = false;  ///< At the last batch that failed.
  bool has_lost_ = false;  ///< Batches have been measured to be no faster.
  std::string obstacle_;
};

}  // namespace alate::loops
