#pragma once

#include <array>
#include <boost/container/flat_set.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "heap/object_identities.h"
#include "heap/referrer_index.h"
#include "heap/segment_overlay.h"

namespace alate {

class Tape;

/// What one process records about copy-on-write segments, and the tape of its `gradient`. Most
/// processes never have one.
struct SegmentUse {
  size_t tape_size = 0;  ///< In bytes.
  std::shared_ptr<Tape> tape;

  /// A superset of the copy-on-write segments that the process refers to. src/codec adds to it, and
  /// a major collection makes it exact. An element may have been freed, so only compare it.
  boost::container::flat_set<const NodeObject*> held_segments;
  /// Whether nothing has been added or received since the last major collection.
  bool is_freshly_collected = false;
  /// The next collection also replaces each of these with a private copy.
  boost::container::flat_set<const Segment*> segments_to_copy;
  std::optional<SegmentOverlay> overlay;
  std::unique_ptr<ReferrerIndex> referrer_index;
  /// Of the objects in large task captures.
  ObjectIdentities young_identities;
  ObjectIdentities old_identities;
  /// For the held segments that have needed one; see codec/segments/receipts.h.
  boost::unordered_flat_map<const NodeObject*, uint64_t> receipt_ids;
  /// An object of the task's capture, until the task switches to the copies of its receipts.
  Pinned capture;
  uint64_t checked_copy_count = 0;  ///< get_receipt_copy_count at the task's last read of a cell.
  /// Unless empty, the next collection replaces each shared pointer of the process with its result.
  std::function<Value(Value)> shared_pointer_map;

  // The history from which src/codec decides whether to move a large graph into a segment.
  std::array<size_t, 8> recent_copy_sizes{};
  size_t copied_bytes_since_move = 0;
  size_t reference_count_since_move = 0;
  size_t conflict_copy_bytes = 0;
  size_t last_moved_bytes = 0;
  size_t unprofitable_moved_bytes = 0;
  uint32_t unprofitable_move_count = 0;
  uint32_t consecutive_move_count = 0;  ///< Within the current send.
};

}  // namespace alate
