#include "process/messaging/full_mailbox_table.h"

namespace alate {
namespace {

constexpr std::chrono::minutes kUnusedLifetime{10};
/// A target that leaves a query unanswered for this long has exited or is unreachable.
constexpr std::chrono::seconds kQueryTimeout{2};
constexpr uint32_t kMaxMessageCount = 8;
constexpr size_t kMaxKnownSenderCount = 1024;

}  // namespace

void FullMailboxTable::add_target(Value target, Value sender, PayerId payer, bool is_call,
                                  Instant now) {
  const std::lock_guard guard(mutex_);
  const auto [entry, is_new] = targets_.try_emplace(target.get_bits());
  entry->second.expiry_time = now + kUnusedLifetime;
  auto& known_senders = entry->second.known_senders;
  if (payer == kNoPayer) {
    entry->second.has_unknown_sender |= !known_senders.contains(sender.get_bits());
  } else {
    PayerState& state = entry->second.payers[payer];
    state.is_limited = true;
    state.is_blocked |= !is_call;
    if (known_senders.size() < kMaxKnownSenderCount) known_senders.insert(sender.get_bits());
  }
  if (is_new) remove_expired_targets(now);
}

void FullMailboxTable::remove_target(Value target) {
  const std::lock_guard guard(mutex_);
  if (targets_.erase(target.get_bits()) != 0) remove_expired_targets(Instant::min());
}

bool FullMailboxTable::may_send(Value target, PayerId payer, bool is_call, Instant now) {
  const std::lock_guard guard(mutex_);
  const auto entry = targets_.find(target.get_bits());
  if (entry == targets_.end()) return true;
  Target& state = entry->second;
  if (state.expiry_time <= now) {
    remove_expired_targets(now);
    return true;
  }
  PayerState& sender = state.payers[payer];
  if (!sender.is_limited && !state.has_unknown_sender) return true;
  if ((is_call || !sender.is_blocked) && sender.message_count < kMaxMessageCount) {
    ++sender.message_count;
    return true;
  }
  state.expiry_time = std::min(state.expiry_time, now + kQueryTimeout);
  return false;
}

void FullMailboxTable::record_reply(Value target, PayerId payer) {
  const std::lock_guard guard(mutex_);
  const auto entry = targets_.find(target.get_bits());
  if (entry == targets_.end()) return;
  uint32_t& message_count = entry->second.payers[payer].message_count;
  if (message_count > 0) --message_count;
}

void FullMailboxTable::remove_expired_targets(Instant now) {
  erase_if(targets_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  uint64_t mask = 0;
  for (const auto& entry : targets_) mask |= get_mask(entry.first);
  target_mask_ = mask;
}

}  // namespace alate
