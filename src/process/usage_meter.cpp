#include "process/usage_meter.h"

#include <utility>

namespace alate {

void UsageMeter::switch_account(Account* account, Instant now) {
  flush_usage(now);
  account_ = account != nullptr ? account->shared_from_this() : nullptr;
  if (account_) flush_memory();
}

void UsageMeter::flush_usage(Instant now) {
  const Duration elapsed = now - std::exchange(last_flush_, now);
  if (!account_) return;
  account_->charge_cpu(elapsed);
  account_->count_messages(get_message_count() - flushed_message_count_);
  flushed_message_count_ = get_message_count();
  flush_memory();
}

void UsageMeter::flush_memory() {
  if (pending_bytes_ != 0) account_->charge_memory(std::exchange(pending_bytes_, 0));
  memory_pressure_ = account_->get_memory_pressure();
}

}  // namespace alate
