#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cluster/catalog/catalog.h"
#include "cluster/storage/callback_guard.h"
#include "cluster/storage/files/disk.h"

namespace alate {

inline constexpr std::string_view kMarkerDirectory = "markers";

/// The commit markers of a store: a log of changes to file records, in immutable segments. A
/// marker proves only that its record was once committed, so losing a segment is harmless.
class MarkerLog {
 public:
  using Visitor = std::function<void(const CatalogChange&, uint64_t cluster_id)>;

  MarkerLog(Disk& disk, uint64_t cluster_id) : disk_(disk), cluster_id_(cluster_id) {}

  /// Passes the markers of every readable segment to `visit`, oldest first. Call it first.
  void load_markers(const Visitor& visit, const std::function<void()>& on_done);

  void append_marker(const CatalogChange& change);
  void flush_markers();
  /// `on_done` runs once the write of every appended marker has ended, perhaps during the call.
  void sync_markers(std::function<void()> on_done);
  bool is_flushed() const { return buffer_.empty() && pending_write_count_ == 0; }

  /// Whether a segment could not be read or written since the last compaction, or there was none.
  bool is_incomplete() const { return is_incomplete_; }
  /// Whether the log is incomplete, or much larger than the `live_bytes` of the current records.
  bool needs_compaction(uint64_t live_bytes) const;
  /// Between these calls, append a marker for every record. The earlier segments are then removed.
  void begin_compaction();
  void end_compaction();

 private:
  void add_listed_segments(const std::vector<DiskEntry>& entries, std::vector<DiskEntry>& target);
  void load_segment(size_t index, const Visitor& visit, const std::function<void()>& on_done);
  void write_segment_after_listing();
  void write_segment();
  void run_sync_callbacks();
  void finish_write(const DiskEntry& segment, bool has_failed);

  Disk& disk_;
  uint64_t cluster_id_;
  std::vector<DiskEntry> segments_;
  std::vector<DiskEntry> obsolete_segments_;
  Bytes buffer_;
  std::vector<std::function<void()>> sync_callbacks_;  // They wait for the pending writes.
  uint64_t last_sequence_number_ = 0;
  size_t pending_write_count_ = 0;
  bool has_listing_failed_ = false;  // The disk may have segments after `last_sequence_number_`.
  bool is_compacting_ = false;
  bool is_incomplete_ = false;
  CallbackGuard guard_;
};

}  // namespace alate
