#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace alate {

/// Decides whether a node's copy of a remote cell may be used, and when to compare it with the
/// home. Its times bound only how soon a write is seen; see node/proxy/cell_reads.h.
class ReplicaPolicy {
 public:
  /// Returns whether the content for `version` replaces the copy.
  bool record_version(int64_t version, bool is_from_task, Instant now) {
    if (version < version_) return false;
    if (version > version_) version_time_ = is_from_task ? now - kTaskVersionAge : now;
    if (version > version_ || is_idle(now) || !is_from_task) validation_time_ = now;
    version_ = version;
    use_time_ = now;
    return true;
  }

  bool try_use(int64_t version, Instant now) {
    if (version != version_ || is_idle(now)) return false;
    use_time_ = now;
    return true;
  }

  /// If it returns true, the caller reads the cell at its home, and then calls end_validation. A
  /// version that has lasted long is validated less often.
  bool try_begin_validation(Instant now) {
    const Duration interval = std::min<Duration>((now - version_time_) / 4, kMaxValidationInterval);
    if (is_validating_ || now - validation_time_ < interval) return false;
    return is_validating_ = true;
  }

  /// `home_version` is negative if the read has failed.
  void end_validation(int64_t home_version, Instant now) {
    is_validating_ = false;
    validation_time_ = now;
    if (home_version > version_) version_time_ = now;
    if (home_version > version_ || home_version < 0) use_time_ = Instant::min();
    version_ = std::max(version_, home_version);
  }

  /// An idle copy is not used again until the next record_version.
  bool is_idle(Instant now) const { return now - kIdleTimeout > use_time_; }

 private:
  static constexpr Duration kIdleTimeout = std::chrono::milliseconds(50);
  static constexpr Duration kMaxValidationInterval = std::chrono::milliseconds(250);
  /// Lets a map of up to a third of this duration end without a validation.
  static constexpr Duration kTaskVersionAge = std::chrono::milliseconds(300);

  int64_t version_ = -1;
  Instant version_time_;
  Instant validation_time_;
  Instant use_time_ = Instant::min();
  bool is_validating_ = false;
};

}  // namespace alate
