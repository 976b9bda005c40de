#pragma once

#include "process/accounting/account.h"

namespace alate {

/// Charges an account, until it is destroyed, for memory that the node keeps outside any process.
class MemoryCharge {
 public:
  MemoryCharge(Account& account, size_t byte_count)
      : account_(account.shared_from_this()), byte_count_(static_cast<int64_t>(byte_count)) {
    account.charge_memory(byte_count_);
  }
  MemoryCharge(MemoryCharge&&) noexcept = default;
  ~MemoryCharge() {
    if (account_) account_->charge_memory(-byte_count_);
  }

 private:
  std::shared_ptr<Account> account_;
  int64_t byte_count_;
};

}  // namespace alate
