#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <mutex>
#include <string>
#include <vector>

#include "loops/compiled_loop.h"
#include "loops/compiler_thread.h"
#include "loops/nest/nest_site.h"
#include "loops/profile_budget.h"

namespace alate {
class Machine;
}

namespace alate::loops {

class CompiledFormula;

inline constexpr std::chrono::nanoseconds kSampleInterval(50'000);

/// What a thread has done since its previous sample, in nanoseconds.
struct Sample {
  int64_t elapsed_time;
  int64_t saved_time;  ///< By compiled loops, according to the cost model.
};

/// Call at each sample. The thread then tries the variants of volatile loops again.
void forget_unserved_loops();

/// Decides when one loop of a Code is compiled and run in batches. All processes of the node share
/// it; see site_table.h. Thread-safe; its counters are approximate.
///
/// A loop is *armed* once polls have found it on the stack. Native code then calls run_batches at
/// its head. It is disarmed, for an exponentially growing time, if it cannot be compiled or if its
/// batches cost more than they save, by the cost model or in trials (scalar_trial.h). It is not
/// armed while its first variant is being compiled (compiler_thread.h).
///
/// A profitable loop whose callees have been redefined is *volatile*: each user may have a
/// definition of their own. An iteration that no variant serves then costs it no credit. It is
/// compiled again once such iterations have run for a good part of the time that this takes.
/// If the redefined callee is a formula (compiled_formula.h), that variant is *generic*: it serves
/// all later definitions, until one has run long enough to repay a variant of its own.
class LoopSite {
 public:
  /// `plain_site` is only for the site that serves the same loop inside `gradient`.
  LoopSite(const Code& code, int head, const LoopSite* plain_site = nullptr);

  /// Inside `gradient` a loop has other types and costs, and so a site of its own, without a nest.
  LoopSite& select_site(bool has_tape) { return has_tape ? *differentiated_site_ : *this; }

  /// `listener` is called, on any thread, after a site has become armed. Not thread-safe.
  static void set_arming_listener(void (*listener)(const LoopSite&));

  bool is_armed() const { return can_run_batches() || has_active_nest(); }
  /// Sets the entry flags of a plain site and its differentiated site to is_armed. Returns whether
  /// either is set. The caller serializes the calls.
  bool update_entry_flags() const;
  /// Native code calls run_batches only while this is set.
  const std::atomic<bool>& get_entry_flag() const { return entry_flag_; }

  /// The machine's current frame must be at this loop head.
  Progress run_batches(Machine& machine);

  bool contains_instruction(size_t index) const { return members_[index]; }
  /// Records that a poll found the loop running. Returns whether the loops inside it should wait
  /// for it to be compiled, which they then pass as `is_waiting`.
  bool record_sample(Sample sample, bool is_waiting);
  /// Records that the native tier is compiling a path that enters the loop, and is about to run.
  void record_entry() { budget_.record_entry(); }

  /// For the node collector.
  void mark_variants() const;

  /// Whether batches have been measured to be no faster than the native tier.
  bool has_lost_trials() const { return has_lost_; }
  int get_head() const { return head_; }
  /// Completes "the loop stayed scalar because it ...". Empty unless it is hot and did.
  std::string get_obstacle() const;

 private:
  static constexpr size_t kMaxVariantCount = 16;

  enum class Adaptation : uint8_t {
    kNone,      ///< The iteration shows nothing new, or cannot be compiled.
    kDeferred,  ///< The profile must wait for its budget.
    kSubmitted,
  };

  bool uses_batches() const { return is_armed_.load(std::memory_order_relaxed); }
  bool can_run_batches() const {
    return uses_batches() && (variants_[0] != nullptr || !is_compiling_);
  }
  bool has_active_nest() const { return plain_site_ == this && nest_site_.is_active(); }
  void notify_if_armed() const;
  /// After a batch has failed and lost `lost_time` nanoseconds, while its successor is pending.
  void delay_batches(double lost_time);
  /// Sets `variant` unless the result is a mismatch.
  CompiledLoop::Batch run_matching_variant(Machine& machine, const CompiledLoop*& variant);
  CompiledLoop::Batch run_variant(Machine& machine, const CompiledLoop& variant);
  /// Returns false until the running scalar trial has ended.
  bool finish_trial(Machine& machine);
  void record_slow_batch();
  bool is_warming_up();
  /// For a volatile loop that has run an iteration without a variant since the previous sample.
  void record_unserved_time(int64_t nanoseconds);
  bool is_recompilation_due() const;
  /// Profiles the next iteration, and submits a compilation if it shows something new.
  /// `failed_variant` is null if none matched. With `is_due`, unserved time has paid for it.
  Adaptation adapt_variants(Machine& machine, const CompiledLoop* failed_variant,
                            int64_t offered_count, bool is_due);
  /// Sets `profile` to that of `base`, if any, extended by the next iteration. Throws Unsupported.
  Adaptation extend_profile(Machine& machine, const CompiledLoop* base, bool is_mismatch,
                            Profile& profile, ProfileResult& result);
  void record_generic_batch(const CompiledFormula& formula, const CompiledLoop::Batch& batch);
  /// Submits a variant that inlines the formulas that `generic_variant` would call now.
  void specialize_variant(Machine& machine, const CompiledLoop& generic_variant);
  /// Releases `lock`.
  void submit_profile(Machine& machine, std::unique_lock<std::mutex>& lock, Profile profile,
                      const CompiledLoop* base, bool is_paid, bool is_synchronous);
  /// `base` is the variant that the result supersedes, if any. It may have been deleted.
  void finish_compilation(CompilationResult result, const CompiledLoop* base, bool is_paid);
  void confirm_variant(const CompiledLoop* variant);
  void remove_variant(const CompiledLoop* variant);
  void reject_profile(std::string obstacle);
  void charge_attempt(int64_t nanoseconds);
  void add_debt(int64_t amount);
  void record_gain(double gain, CompiledLoop::Outcome outcome);
  void disarm_loop(std::string obstacle, bool is_profitable = false);
  void log_decision(std::string_view text) const;

  std::atomic<bool> is_armed_;
  mutable std::atomic<bool> entry_flag_ = false;
  std::atomic<bool> is_compiling_ = false;
  /// Keeps a nest from replacing the batches while the debt delays their next compilation.
  std::atomic<bool> is_profitable_ = false;
  std::atomic<bool> is_volatile_ = false;
  std::atomic<bool> has_lost_ = false;
  std::atomic<bool> has_unserved_iteration_ = false;  ///< Since the previous sample.
  std::atomic<int64_t> unserved_time_ = 0;            ///< In nanoseconds, as is the next.
  std::atomic<int64_t> last_compilation_time_ = 0;
  std::atomic<std::chrono::steady_clock::time_point> last_unserved_sample_time_ = {};
  std::atomic<int64_t> sample_count_ = 0;
  std::atomic<int64_t> arming_sample_count_ = 1;
  std::atomic<int64_t> resuming_sample_count_ = 0;  ///< No batch runs before it.
  std::atomic<int64_t> backoff_sample_count_ = 0;
  std::atomic<int64_t> warm_up_count_ = 0;
  std::atomic<int64_t> warm_up_start_ = 0;  ///< See ProfileBudget::get_scalar_time.
  /// Of consecutive batches. Each batch is timed unless it is 0.
  std::atomic<int64_t> slow_count_ = 0;
  std::atomic<int64_t> trial_delay_ = 0;    ///< In iterations of timed batches.
  std::atomic<int64_t> failure_count_ = 0;  ///< Since the last compilation.
  /// In nanoseconds: what batches have recently saved, and what compilation has yet to earn back.
  std::atomic<int64_t> credit_ = 0;
  std::atomic<int64_t> debt_ = 0;
  /// The newest is first.
  std::array<std::atomic<const CompiledLoop*>, kMaxVariantCount> variants_ = {};
  /// The variant to try first, or kMaxVariantCount.
  std::atomic<size_t> last_matched_index_ = kMaxVariantCount;
  /// The latest formula for which only a generic variant has matched. It is only compared.
  std::atomic<const CompiledFormula*> unspecialized_formula_ = nullptr;
  std::atomic<const CompiledFormula*> specialized_formula_ = nullptr;  ///< It is only compared.
  std::atomic<int64_t> repeated_specialization_count_ = 0;
  std::atomic<bool> is_specialization_due_ = false;
  /// The newest variant, until it has matched a frame. It is only compared.
  std::atomic<const CompiledLoop*> unconfirmed_variant_ = nullptr;
  ProfileBudget budget_;

  const std::string description_;  ///< For the log.
  const int head_;
  const std::vector<bool> members_;
  const LoopSite* const plain_site_;
  const std::unique_ptr<LoopSite> differentiated_site_;
  NestSite nest_site_{this, head_, budget_, [this](std::string_view text) { log_decision(text); },
                      [this] { notify_if_armed(); }};

  mutable std::mutex mutex_;  ///< Serializes profiling, and protects the following.
  /// What `unconfirmed_variant_` replaces once it is confirmed, if anything. It is only compared.
  const CompiledLoop* superseded_variant_ = nullptr;
  int64_t compilation_count_ = 0;
  bool may_abbreviate_ = true;  ///< See ProfileOptions.
  bool is_short_ = false;       ///< At the last batch that failed.
  std::string obstacle_;
};

}  // namespace alate::loops
