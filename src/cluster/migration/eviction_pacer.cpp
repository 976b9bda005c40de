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
  const auto entry = destinations_.find(destination);
  if (entry == destinations_.end() || !entry->second.last_rounds.contains(pid))
    return Attempt{pid, destination};
  Destination& state = entry->second;
  if (now < state.next_retry_time || state.retry_count >= state.max_retry_count)
    return std::nullopt;
  uint64_t& last_round = state.last_rounds.at(pid);
  if (last_round == state.round) {
    if (now < state.next_retry_time + kRoundTimeout) return std::nullopt;
    ++state.round;
  }
  last_round = state.round;
  state.next_retry_time = now;
  ++state.retry_count;
  return Attempt{pid, destination, /*is_retry=*/true};
}

bool EvictionPacer::admit_encoding(Attempt& attempt, size_t byte_count, Instant now) {
  attempt.byte_count = byte_count;
  attempt.start_time = now;
  const auto entry = destinations_.find(attempt.destination);
  if (attempt.is_retry || entry == destinations_.end() ||
      byte_count < entry->second.min_refused_byte_count)
    return true;
  entry->second.last_rounds[attempt.pid] = entry->second.round - 1;
  return false;
}

void EvictionPacer::finish_attempt(const Attempt& attempt, Outcome outcome, Instant now) {
  if (outcome != Outcome::kTooLarge && !destinations_.contains(attempt.destination)) return;
  Destination& state = destinations_[attempt.destination];
  if (attempt.is_retry && state.retry_count > 0) --state.retry_count;
  if (outcome == Outcome::kMoved) {
    state.last_rounds.erase(attempt.pid);
    if (!attempt.is_retry) return;
    ++state.max_retry_count;
    state.delay_factor = 1;
    if (attempt.byte_count >= state.min_refused_byte_count) state.min_refused_byte_count = SIZE_MAX;
  } else if (outcome == Outcome::kTooLarge) {
    state.last_rounds[attempt.pid] = state.round;
    state.min_refused_byte_count = std::min(state.min_refused_byte_count, attempt.byte_count);
    state.max_retry_count = 1;
    if (attempt.is_retry) state.delay_factor = std::min(2 * state.delay_factor, kMaxDelayFactor);
    const Duration delay =
        std::max(kMinRetryDelay, state.delay_factor * (now - attempt.start_time));
    state.next_retry_time = std::max(state.next_retry_time, now + delay);
  }
}

}  // namespace alate
