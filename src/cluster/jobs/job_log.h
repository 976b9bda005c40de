#pragma once

#include <functional>
#include <string>
#include <utility>

#include "cluster/storage/files/storage_quota.h"

namespace alate {

/// The output of one run of a job so far, charged to its user.
class JobLog {
 public:
  /// Returns the text that was written since its last call.
  using Source = std::function<Bytes()>;

  JobLog(StorageQuota& quota, std::string user) : quota_(quota), user_(std::move(user)) {}

  void set_source(Source take_text) { take_text_ = std::move(take_text); }
  /// Appends the source's new text, and returns its size. At kMaxJobLogSize or the user's limit, a
  /// notice ends the log.
  size_t collect_text();
  /// Collects for the last time, and ends the charge, which passes to the log's file.
  void close_log();
  const Bytes& get_text() const { return text_; }
  /// Whether further output is dropped.
  bool is_closed() const { return !take_text_; }
  /// Continues the log of an earlier run. Call it after set_source(), and before any output.
  void restore_text(Bytes text, bool is_closed);

 private:
  StorageQuota& quota_;
  std::string user_;
  Source take_text_;
  Bytes text_;
  StorageQuota::Charge charge_;
};

}  // namespace alate
