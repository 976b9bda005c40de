#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "loops/profile.h"

namespace alate::loops {

/// The nanoseconds that compiled loops have saved on this thread since its last sample.
inline thread_local constinit int64_t unsampled_saved_time = 0;

/// Bounds the time that workers spend in profiling one loop, which is about 15 times as slow as
/// running it. After a small grant, a loop earns a share of the time that it runs for, and of the
/// time that the compiled loops inside it save. It earns more than the grant only while a profile
/// waits for it, so a redefinition finds no large balance. The share is small until the loop has
/// been entered again, which shows that it is more than a single call. See
/// journal/background-compilation.md.
///
/// The unit is a profiled instruction. Thread-safe; its counters are approximate.
class ProfileBudget {
 public:
  /// In nanoseconds. `saved_time` is by the cost model.
  void record_time(int64_t elapsed_time, int64_t saved_time);
  /// Raises the share until the first complete profile, if the loop has run before.
  void record_entry();
  /// The time that the loop would have taken so far in the native tier, in nanoseconds.
  int64_t get_scalar_time() const { return scalar_time_.load(std::memory_order_relaxed); }
  /// Raises the estimate for an iteration that exceeds the grant, from its native time.
  void expect_iteration_time(int64_t nanoseconds);

  /// Lets the next profile start at once, within the grant. A compilation has justified it.
  void renew_grant();

  /// Whether it covers an iteration, or `max_count` instructions. If not, it starts to accumulate.
  bool request_profile(int64_t max_count = kMaxProfiledInstructionCount);
  /// Calls `profile` with an instruction limit of at most `max_count`. Returns nothing if the
  /// budget has prevented or truncated it; the caller then discards the profile and tries later.
  std::optional<ProfileResult> run_profile(int64_t max_count,
                                           const std::function<ProfileResult(int64_t)>& profile);

 private:
  static constexpr int64_t kGrant = 20'000;

  void add_time(int64_t nanoseconds);

  std::atomic<int64_t> balance_ = kGrant;
  std::atomic<int64_t> expected_count_ = 0;  ///< Of an iteration.
  std::atomic<int64_t> scalar_time_ = 0;
  std::atomic<bool> is_awaited_ = true;
  std::atomic<bool> is_repeated_ = false;
  std::atomic<bool> has_profile_ = false;
};

}  // namespace alate::loops
