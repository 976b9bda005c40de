#pragma once

#include <deque>
#include <functional>
#include <utility>

#include "cluster/storage/callback_guard.h"
#include "cluster/storage/files/file_record.h"
#include "cluster/storage/storage_context.h"

namespace alate {

/// Bounds the memory of loads that no quota covers: the files that are being read and decoded, and
/// the evicted values that the node collector has yet to free. Loads start in the order of their
/// calls.
class LoadLimiter {
 public:
  /// Call it when the file's content is no longer in memory. Later calls have no effect.
  using ReleaseFunction = std::function<void()>;
  using StartFunction = std::function<void(const ReleaseFunction&)>;

  explicit LoadLimiter(const StorageContext& context) : context_(context) {}

  /// `start_load` runs during this call if the limits allow. Inline content never waits.
  void acquire_buffer(const FileRecord& file, StartFunction start_load);
  /// Call after a value of `byte_count` bytes has been evicted.
  void add_garbage(int64_t byte_count);
  int64_t get_garbage_bytes() const { return garbage_bytes_; }
  /// Requests a collection if the garbage delays loads, or soon will.
  void collect_excess_garbage();

 private:
  int64_t compute_garbage_limit() const;
  void start_loads();

  StorageContext context_;
  std::deque<std::pair<int64_t, StartFunction>> waiting_loads_;  // With the sizes of their files.
  int64_t buffer_bytes_ = 0;
  int64_t garbage_bytes_ = 0;
  bool is_starting_ = false;
  bool is_collecting_ = false;
  CallbackGuard guard_;
};

}  // namespace alate
