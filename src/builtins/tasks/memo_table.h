#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <mutex>

#include "base/payload.h"
#include "base/time.h"
#include "value/value.h"

namespace alate {

/// The results of memoized calls that the tasks of this node share. It is bounded, and forgets an
/// unused entry. Thread-safe.
class MemoTable {
 public:
  struct Entry {
    std::shared_ptr<const Payload> result;
    Value producer = kFalse;  ///< The pid of the process that is making the call, or #f.
    Instant last_use_time;
    uint64_t observed_revision = 0;  ///< Of the newest dataset that the result may depend on.
  };

  static MemoTable& get_instance();

  /// Returns the entry for `key`. A new one has `pid` as its producer.
  Entry ensure_entry(const Bytes& key, Value pid);
  /// Ends the call for `key`. `result` is null if it cannot be shared.
  void complete_entry(const Bytes& key, std::shared_ptr<const Payload> result,
                      uint64_t observed_revision);

 private:
  void schedule_expiry();
  /// Needs the mutex.
  void erase_entries(Instant min_use_time);

  std::mutex mutex_;
  boost::unordered_flat_map<Bytes, Entry> entries_;
  size_t byte_count_ = 0;
  bool is_expiry_scheduled_ = false;
};

}  // namespace alate
