#include "codec/segments/distinct_copies.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "base/mix_bits.h"

namespace alate {
namespace {

/// For all copies that this node has made for its processes.
constexpr size_t kMaxTotalSize = size_t{64} << 20;

/// Holds the copies weakly, by id.
struct CopyTable {
  std::mutex mutex;
  boost::unordered_flat_map<uint64_t, const SegmentInstance*> copies;
  size_t total_size = 0;
};

CopyTable& get_copy_table() {
  static auto* table = new CopyTable;
  return *table;
}

uint64_t obtain_receipt_id(SegmentUse& use, const SegmentInstance& segment) {
  constexpr size_t kMinPrunedCount = 16;
  if (use.receipt_ids.size() > kMinPrunedCount + 2 * use.held_segments.size()) {
    boost::unordered::erase_if(use.receipt_ids, [&](const auto& entry) {
      return !use.held_segments.contains(entry.first);
    });
  }
  uint64_t& id = use.receipt_ids[&segment];
  if (id == 0) id = SegmentInstance::generate_id();
  return id;
}

}  // namespace

void record_segment_creator(Heap& heap, SegmentInstance& segment) {
  uint64_t& creator_id = heap.get_segment_use().creator_id;
  if (creator_id == 0) creator_id = segment.id;
  segment.obtain_extension().creator_id = creator_id;
}

const SegmentInstance* obtain_receipt_copy(Heap& heap, const SegmentInstance& segment,
                                           SegmentKind kind) {
  SegmentUse& use = heap.get_segment_use();
  const size_t size = segment.get_size();
  if (size > SegmentInstance::kMaxCopySize ||
      (use.creator_id != 0 && segment.obtain_extension().creator_id == use.creator_id))
    return nullptr;
  const uint64_t id = mix_bits(obtain_receipt_id(use, segment)) + static_cast<uint64_t>(kind);
  CopyTable& table = get_copy_table();
  std::unique_lock lock(table.mutex);
  const auto entry = table.copies.find(id);
  if (entry != table.copies.end() && entry->second->try_retain()) return entry->second;
  if (entry == table.copies.end() && table.total_size + size > kMaxTotalSize) return nullptr;
  lock.unlock();
  SegmentInstance& copy = segment.create_copy(kind);
  copy.has_identity = true;
  copy.id = id;
  lock.lock();
  if (table.copies.insert_or_assign(id, &copy).second) table.total_size += size;
  return &copy;
}

void unregister_receipt_copy(const SegmentInstance& copy) {
  CopyTable& table = get_copy_table();
  const std::lock_guard lock(table.mutex);
  const auto entry = table.copies.find(copy.id);
  if (entry == table.copies.end() || entry->second != &copy) return;
  table.copies.erase(entry);
  table.total_size -= copy.get_size();
}

}  // namespace alate
