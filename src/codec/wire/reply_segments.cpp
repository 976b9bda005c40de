#include "codec/wire/reply_segments.h"

#include <mutex>

#include "codec/wire/segment_blob.h"

namespace alate {
namespace {

std::mutex recording_mutex;
std::atomic<uint64_t> recorded_reply_count = 0;

}  // namespace

void record_reply_segments(const Dependencies& dependencies) {
  if (dependencies.blobs.empty()) return;
  const std::lock_guard lock(recording_mutex);
  for (std::vector<BlobPtr> pending = dependencies.blobs; !pending.empty();) {
    const NodeBlob& blob = NodeBlob::from_pointer(pending.back());
    pending.pop_back();
    if (blob.first_reply_index != UINT64_MAX || blob.find_segment() == nullptr) continue;
    blob.first_reply_index = recorded_reply_count.load();
    std::ranges::move(blob.get_dependencies().blobs, std::back_inserter(pending));
    if (!has_format(blob.get_manifest(), BlobFormat::kSegmentBundle)) continue;
    scan_slots(blob.find_segment()->get_words(), [&](Value slot) {
      if (const SegmentInstance* member = SegmentInstance::find_containing(slot))
        pending.emplace_back(&obtain_blob(*member));
    });
  }
  ++recorded_reply_count;
}

SegmentFilter make_reply_segment_filter() {
  return [reply_count = recorded_reply_count.load()](const SegmentInstance& segment) {
    const SegmentBlob* blob = segment.get_primary().get_attached_blob();
    return segment.get_kind() < SegmentKind::kCopyOnWrite && blob != nullptr &&
           blob->first_reply_index < reply_count;
  };
}

}  // namespace alate
