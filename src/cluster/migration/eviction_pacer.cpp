#include "cluster/migration/eviction_pacer.h"

#include <algorithm>

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinRetryDelay = 250ms;
constexpr int kMaxDelayFactor = 8;
/// A round ends once no process has taken its turn for this long. The others may have exited.
constexpr Duration kRoundTimeout = 750ms;

}  // namespace

std::optional<EvictionPacer::Attempt> EvictionPacer::start_attempt(GlobalId pid, NodeId destination,
                                                                   Instant now) {
  const auto entry = waiting_processes_.find({destination, pid});
  if (entry == waiting_processes_.end()) return Attempt{pid, destination};
  auto& [share_id, last_round] = entry->second;
  Share& state = shares_.at({destination, share_id});
  if (now < state.next_retry_time || state.retry_count >= state.max_retry_count)
    return std::nullopt;
  if (last_round == state.round) {
    if (now < state.next_retry_time + kRoundTimeout) return std::nullopt;
    ++state.round;
  }
  last_round = state.round;
  state.next_retry_time = now;
  ++state.retry_count;
  return Attempt{pid, destination, /*is_retry=*/true, share_id};
}

bool EvictionPacer::admit_encoding(Attempt& attempt, uint64_t share_id, size_t byte_count,
                                   Instant now) {
  attempt.byte_count = byte_count;
  attempt.start_time = now;
  if (attempt.is_retry) return true;
  attempt.share_id = share_id;
  const auto entry = shares_.find({attempt.destination, share_id});
  if (entry == shares_.end() || byte_count < entry->second.min_refused_byte_count) return true;
  waiting_processes_[{attempt.destination, attempt.pid}] = {share_id, entry->second.round - 1};
  return false;
}

void EvictionPacer::finish_attempt(const Attempt& attempt, Outcome outcome, Instant now) {
  const std::pair share_key(attempt.destination, attempt.share_id);
  if (outcome != Outcome::kTooLarge && !shares_.contains(share_key)) return;
  Share& state = shares_[share_key];
  if (attempt.is_retry && state.retry_count > 0) --state.retry_count;
  if (outcome == Outcome::kMoved) {
    waiting_processes_.erase({attempt.destination, attempt.pid});
    if (!attempt.is_retry) return;
    ++state.max_retry_count;
    state.delay_factor = 1;
    if (attempt.byte_count >= state.min_refused_byte_count) state.min_refused_byte_count = SIZE_MAX;
  } else if (outcome == Outcome::kTooLarge) {
    waiting_processes_[{attempt.destination, attempt.pid}] = {attempt.share_id, state.round};
    state.min_refused_byte_count = std::min(state.min_refused_byte_count, attempt.byte_count);
    state.max_retry_count = 1;
    if (attempt.is_retry) state.delay_factor = std::min(2 * state.delay_factor, kMaxDelayFactor);
    const Duration delay =
        std::max(kMinRetryDelay, state.delay_factor * (now - attempt.start_time));
    state.next_retry_time = std::max(state.next_retry_time, now + delay);
  }
}

}  // namespace alate
