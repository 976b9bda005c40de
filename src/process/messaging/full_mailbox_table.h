#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <mutex>

#include "base/time.h"
#include "value/allocation_count.h"
#include "value/value.h"

namespace alate {

/// The processes, on any node, that have told a sender on this node that their mailbox is full.
/// That sender's payer must then ask before it sends again, so it cannot continue a flood by
/// catching the error or by starting new senders. Thread-safe.
class FullMailboxTable {
 public:
  /// One load. If it is false, `may_send` is true.
  bool may_contain(Value target) const {
    return (target_mask_.load(std::memory_order_relaxed) & get_mask(target.get_bits())) != 0;
  }
  /// `payer` is kNoPayer if `sender` has exited. Unless an earlier call had its payer, every payer
  /// may then send only a few messages.
  void add_target(Value target, Value sender, PayerId payer, bool is_call, Instant now);
  void remove_target(Value target);
  /// If this returns false, the sender must send kQueryMailbox and try again later.
  bool may_send(Value target, PayerId payer, bool is_call, Instant now);
  /// A call that has been answered has left the mailbox, so it does not count.
  void record_reply(Value target, PayerId payer);

 private:
  struct PayerState {
    bool is_limited = false;  // To a few messages.
    bool is_blocked = false;  // Those must be calls.
    uint32_t message_count = 0;
  };
  struct Target {
    Instant expiry_time;
    boost::unordered_flat_set<uint64_t> known_senders;
    bool has_unknown_sender = false;
    std::map<PayerId, PayerState> payers;
  };

  static uint64_t get_mask(uint64_t pid_bits) { return uint64_t{1} << (pid_bits >> 32) % 64; }
  void remove_expired_targets(Instant now);

  std::atomic<uint64_t> target_mask_ = 0;
  alignas(64) std::mutex mutex_;
  boost::unordered_flat_map<uint64_t, Target> targets_;  // By the bits of the pid.
};

}  // namespace alate
