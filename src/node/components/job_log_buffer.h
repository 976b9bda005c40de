#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "cluster/jobs/job_record.h"
#include "process/accounting/memory_charge.h"
#include "process/accounting/memory_quota.h"
#include "process/scheduler.h"

namespace alate {

/// The output of a job that its run has not taken yet, charged to the account of the process
/// that constructs it. Thread-safe.
class JobLogBuffer {
 public:
  ~JobLogBuffer() { account_->get_share().unread_log_bytes -= text_.size(); }

  /// Returns whether `text` is the first since take_text().
  bool append_text(std::string_view text) {
    const std::lock_guard guard(mutex_);
    text = text.substr(0, remaining_size_);
    if (text.empty()) return false;
    remaining_size_ -= text.size();
    MemoryShare& share = account_->get_share();
    if (text_.size() + text.size() > kUncheckedSize &&
        (share.unread_log_bytes > kMaxUnreadSize || share.get_pressure() > kMaxSpawnPressure)) {
      text = "\n[further output is dropped: this user's jobs write more than can be stored]\n";
      remaining_size_ = 0;
    }
    const size_t capacity = text_.capacity();
    text_ += text;
    share.unread_log_bytes += text.size();
    if (text_.capacity() != capacity) charge_.emplace(*account_, text_.capacity());
    return text_.size() == text.size();
  }

  std::string take_text() {
    const std::lock_guard guard(mutex_);
    charge_.reset();
    account_->get_share().unread_log_bytes -= text_.size();
    return std::exchange(text_, {});
  }

 private:
  static constexpr size_t kUncheckedSize = 64 << 10;
  static constexpr size_t kMaxUnreadSize = 2 * kMaxJobLogSize;

  const std::shared_ptr<Account> account_ = get_current_owner().get_account().shared_from_this();
  std::mutex mutex_;
  std::string text_;
  size_t remaining_size_ = kMaxJobLogSize + 1;  // JobLog needs one byte more to find a boundary.
  std::optional<MemoryCharge> charge_;
};

}  // namespace alate
