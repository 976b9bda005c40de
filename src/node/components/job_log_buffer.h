#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "cluster/tasks/job_keeper.h"
#include "process/accounting/memory_charge.h"
#include "process/accounting/memory_quota.h"
#include "process/scheduler.h"

namespace alate {

/// The output of a job that its keeper has not taken yet, charged to the account of the process
/// that constructs it. Thread-safe.
class JobLogBuffer {
 public:
  void append_text(std::string_view text) {
    const std::lock_guard guard(mutex_);
    text = text.substr(0, remaining_size_);
    if (text.empty()) return;
    remaining_size_ -= text.size();
    if (text_.size() + text.size() > kUncheckedSize &&
        account_->get_memory_pressure() > kMaxSpawnPressure) {
      text = "\n[further output is dropped: this user's jobs fill their share of --max-memory]\n";
      remaining_size_ = 0;
    }
    const size_t capacity = text_.capacity();
    text_ += text;
    if (text_.capacity() != capacity) charge_.emplace(*account_, text_.capacity());
  }

  std::string take_text() {
    const std::lock_guard guard(mutex_);
    charge_.reset();
    return std::exchange(text_, {});
  }

 private:
  static constexpr size_t kUncheckedSize = 64 << 10;

  const std::shared_ptr<Account> account_ = get_current_owner().get_account().shared_from_this();
  std::mutex mutex_;
  std::string text_;
  size_t remaining_size_ = kMaxJobLogSize;
  std::optional<MemoryCharge> charge_;
};

}  // namespace alate
