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

/// Lets a share exceed its limit, until it is destroyed, by the messages in a full mailbox.
class BacklogAllowance {
 public:
  BacklogAllowance(MemoryShare& share, size_t byte_count)
      : share_(share.shared_from_this()), byte_count_(static_cast<int64_t>(byte_count)) {
    share.allowance_bytes += byte_count_;
  }
  BacklogAllowance(const BacklogAllowance&) = delete;
  ~BacklogAllowance() { share_->allowance_bytes -= byte_count_; }

 private:
  MemorySharePtr share_;
  int64_t byte_count_;
};

}  // namespace alate
