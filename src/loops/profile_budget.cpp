#include "loops/profile_budget.h"

#include "loops/settings.h"

namespace alate::loops {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

constexpr int64_t kNanosecondsPerProfiledInstruction = 6;
constexpr int64_t kNativeInstructionsPerNanosecond = 2;
/// Of allocating or copying the profile.
constexpr int64_t kFixedInstructionCount = 1'000;
constexpr int64_t kElapsedTimeDivisor = 20;
constexpr int64_t kSavedTimeDivisor = 3;
constexpr int64_t kRepeatedTimeDivisor = 2;

}  // namespace

void ProfileBudget::record_time(int64_t elapsed_time, int64_t saved_time) {
  scalar_time_.store(get_scalar_time() + elapsed_time + saved_time, kRelaxed);
  add_time(is_repeated_.load(kRelaxed) && !has_profile_.load(kRelaxed)
               ? (elapsed_time + saved_time) / kRepeatedTimeDivisor
               : elapsed_time / kElapsedTimeDivisor + saved_time / kSavedTimeDivisor);
}

void ProfileBudget::record_entry() {
  if (get_scalar_time() == 0 || has_profile_ || is_repeated_.exchange(true)) return;
  add_time(get_scalar_time() / kRepeatedTimeDivisor);
}

void ProfileBudget::add_time(int64_t nanoseconds) {
  const int64_t balance = balance_.load(kRelaxed);
  const int64_t capacity = is_awaited_.load(kRelaxed) ? kMaxProfiledInstructionCount : kGrant;
  if (balance >= capacity) return;
  balance_.store(std::min(balance + nanoseconds / kNanosecondsPerProfiledInstruction, capacity),
                 kRelaxed);
}

void ProfileBudget::expect_iteration_time(int64_t nanoseconds) {
  const int64_t count = expected_count_.load(kRelaxed);
  if (count < kGrant) return;
  expected_count_.store(std::max(count, nanoseconds * kNativeInstructionsPerNanosecond), kRelaxed);
}

void ProfileBudget::renew_grant() {
  balance_.store(kGrant, kRelaxed);
  expected_count_.store(0, kRelaxed);
}

bool ProfileBudget::request_profile(int64_t max_count) {
  const int64_t required_count = std::min(expected_count_.load(kRelaxed), max_count);
  if (get_settings().is_eager || balance_.load(kRelaxed) >= required_count) return true;
  if (!is_awaited_.load(kRelaxed)) is_awaited_.store(true, kRelaxed);
  return false;
}

std::optional<ProfileResult> ProfileBudget::run_profile(
    int64_t max_count, const std::function<ProfileResult(int64_t)>& profile) {
  if (get_settings().is_eager) return profile(max_count);
  if (!request_profile(max_count)) return std::nullopt;
  // Truncation wastes all of the work, so an iteration may overdraw the balance.
  const int64_t balance = balance_.load(kRelaxed);
  const int64_t limit = std::min(std::max(balance + balance / 2, kGrant), max_count);
  ProfileResult result = profile(limit);
  balance_.fetch_sub(result.instruction_count + kFixedInstructionCount, kRelaxed);
  const bool is_deferred =
      result.is_truncated && result.instruction_count >= limit && limit < max_count;
  if (result.is_truncated) {
    expected_count_.store(std::max(expected_count_.load(kRelaxed), 2 * result.instruction_count),
                          kRelaxed);
  } else if (result.is_complete) {
    expected_count_.store(result.instruction_count, kRelaxed);
    has_profile_.store(true, kRelaxed);
  }
  is_awaited_.store(is_deferred, kRelaxed);
  return is_deferred ? std::nullopt : std::optional(std::move(result));
}

}  // namespace alate::loops
