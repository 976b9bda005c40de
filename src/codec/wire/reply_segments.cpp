#include "codec/wire/reply_segments.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "codec/path_limits.h"
#include "codec/wire/segment_blob.h"

namespace alate {
namespace {

/// A segment that more cells share is recorded for kAnyCell.
constexpr size_t kMaxCellCount = 16;
constexpr GlobalId kAnyCell;
constexpr size_t kMaxSmallLeafSize = 1024;

std::mutex recording_mutex;
std::atomic<uint64_t> recorded_reply_count = 0;

/// Returns false if `blob` has been recorded for `cell_id`. Requires recording_mutex.
bool try_add_first_reply(const NodeBlob& blob, GlobalId cell_id) {
  std::vector<NodeBlob::FirstReply>& replies = blob.first_replies;
  const bool is_new = std::ranges::none_of(replies, [&](const auto& reply) {
    return reply.cell_id == cell_id || reply.cell_id == kAnyCell;
  });
  if (is_new)
    replies.push_back({replies.size() < select_path_limit(kMaxCellCount) ? cell_id : kAnyCell,
                       recorded_reply_count});
  return is_new;
}

std::vector<NodeBlob::FirstReply> copy_first_replies(const NodeBlob& blob) {
  const std::lock_guard lock(recording_mutex);
  return blob.first_replies;
}

/// Whether a reference to the segment of `blob` costs about as much as a copy of a part.
bool is_small_leaf(const NodeBlob& blob) {
  return blob.find_segment()->get_size() <= select_path_limit(kMaxSmallLeafSize) &&
         std::ranges::none_of(blob.get_dependencies().blobs, [](const BlobPtr& dependency) {
           return NodeBlob::from_pointer(dependency).find_segment() != nullptr;
         });
}

}  // namespace

void record_reply_segments(GlobalId cell_id, const Dependencies& dependencies) {
  if (dependencies.blobs.empty()) return;
  const std::lock_guard lock(recording_mutex);
  for (std::vector<BlobPtr> pending = dependencies.blobs; !pending.empty();) {
    const NodeBlob& blob = NodeBlob::from_pointer(pending.back());
    pending.pop_back();
    if (blob.find_segment() == nullptr || !try_add_first_reply(blob, cell_id)) continue;
    std::ranges::move(blob.get_dependencies().blobs, std::back_inserter(pending));
    if (!has_format(blob.get_manifest(), BlobFormat::kSegmentBundle)) continue;
    scan_slots(blob.find_segment()->get_words(), [&](Value slot) {
      if (const SegmentInstance* member = SegmentInstance::find_containing(slot))
        pending.emplace_back(&obtain_blob(*member));
    });
  }
  ++recorded_reply_count;
}

SegmentFilter make_reply_segment_filter(CellFilter is_target) {
  // The cache also keeps a result constant if that of `is_target` changes.
  return [is_target = std::move(is_target), reply_count = recorded_reply_count.load(),
          results = boost::unordered_flat_map<const NodeBlob*, bool>()](
             const SegmentInstance& segment) mutable {
    const SegmentBlob* blob = segment.get_primary().get_attached_blob();
    if (segment.get_kind() >= SegmentKind::kCopyOnWrite || blob == nullptr) return false;
    const auto [entry, is_new] = results.try_emplace(blob);
    if (is_new) {
      entry->second = std::ranges::any_of(copy_first_replies(*blob), [&](const auto& reply) {
        return reply.index < reply_count &&
               (reply.cell_id == kAnyCell || is_small_leaf(*blob) || is_target(reply.cell_id));
      });
    }
    return entry->second;
  };
}

}  // namespace alate
