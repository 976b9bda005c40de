#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <span>

#include "base/time.h"

namespace alate {

/// Adds `cpu_time` to the leaky bucket of the account with `account_hash` in `buckets`, which the
/// nodes of a machine share. Returns its level, at most 4 s. A bucket drains at a quarter of a
/// core, and counts as empty while another account occupies it.
inline Duration record_machine_usage(std::span<std::atomic<uint64_t>> buckets,
                                     uint64_t account_hash, Duration cpu_time, Instant now) {
  // A bucket is the Instant at which it will be empty, with a tag in its low bits.
  constexpr uint64_t kTagMask = 0xFFFF;
  constexpr int kDrainFactor = 4;
  constexpr Duration kCapacity = kDrainFactor * std::chrono::seconds(4);
  if (buckets.empty()) return {};
  std::atomic<uint64_t>& bucket = buckets[(account_hash >> 16) % buckets.size()];
  for (uint64_t word = bucket.load();;) {
    Instant empty_time{Duration(word & ~kTagMask)};
    if (empty_time <= now || empty_time > now + 2 * kCapacity) {
      empty_time = now;
    } else if (((word ^ account_hash) & kTagMask) != 0) {
      return {};
    }
    empty_time = std::min(empty_time + kDrainFactor * cpu_time, now + kCapacity);
    const uint64_t desired =
        (empty_time.time_since_epoch().count() & ~kTagMask) | (account_hash & kTagMask);
    if (cpu_time == Duration::zero() || bucket.compare_exchange_weak(word, desired)) {
      return (empty_time - now) / kDrainFactor;
    }
  }
}

}  // namespace alate
