#include "codec/segments/distinct_copies.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "base/bytes.h"
#include "base/mix_bits.h"
#include "codec/flatten.h"

namespace alate {
namespace {

/// For all copies that this node has made for its processes.
constexpr size_t kMaxTotalSize = size_t{64} << 20;
/// For the speculative ones. Each node that runs tasks may get those of every other node.
constexpr size_t kMaxSpeculativeTotalSize = size_t{8} << 20;
constexpr size_t kMaxSpeculativeCopySize = size_t{2} << 20;
/// The receipt id of a segment that the process created before it migrated.
constexpr uint64_t kOriginalId = 1;

/// Holds the copies weakly, by id.
struct CopyTable {
  struct Entry {
    const SegmentInstance* copy;
    size_t speculative_size;
  };

  std::mutex mutex;
  boost::unordered_flat_map<uint64_t, Entry> copies;
  size_t total_size = 0;
  size_t speculative_size = 0;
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

/// Returns 0 if `segment` has needed no id.
uint64_t find_receipt_id(const SegmentUse& use, const SegmentInstance& segment) {
  if (use.creator_id != 0 && segment.obtain_extension().creator_id == use.creator_id)
    return kOriginalId;
  const auto entry = use.receipt_ids.find(&segment);
  return entry != use.receipt_ids.end() ? entry->second : 0;
}

}  // namespace

void record_segment_creator(Heap& heap, SegmentInstance& segment) {
  uint64_t& creator_id = heap.get_segment_use().creator_id;
  if (creator_id == 0) creator_id = segment.id;
  segment.obtain_extension().creator_id = creator_id;
}

const SegmentInstance* obtain_receipt_copy(Heap& heap, const SegmentInstance& segment,
                                           SegmentKind kind, bool is_speculative) {
  SegmentUse& use = heap.get_segment_use();
  const size_t size = segment.get_size();
  const size_t speculative_size = is_speculative ? size : 0;
  if (size > SegmentInstance::kMaxCopySize || speculative_size > kMaxSpeculativeCopySize ||
      find_receipt_id(use, segment) == kOriginalId)
    return nullptr;
  const uint64_t id = mix_bits(obtain_receipt_id(use, segment)) + static_cast<uint64_t>(kind);
  CopyTable& table = get_copy_table();
  std::unique_lock lock(table.mutex);
  const auto entry = table.copies.find(id);
  if (entry != table.copies.end() && entry->second.copy->try_retain()) return entry->second.copy;
  if (entry == table.copies.end() &&
      (table.total_size + size > kMaxTotalSize ||
       table.speculative_size + speculative_size > kMaxSpeculativeTotalSize)) {
    return nullptr;
  }
  lock.unlock();
  SegmentInstance& copy = segment.create_copy(kind);
  copy.has_identity = true;
  copy.id = id;
  lock.lock();
  CopyTable::Entry& stored = table.copies[id];
  if (stored.copy == nullptr) table.total_size += size;
  table.speculative_size = table.speculative_size - stored.speculative_size + speculative_size;
  stored = {&copy, speculative_size};
  return &copy;
}

Value export_receipt_ids(Heap& heap, std::span<const Value> roots) {
  const SegmentUse& use = heap.get_segment_use();
  if (use.held_segments.empty() || (use.receipt_ids.empty() && use.creator_id == 0)) return kFalse;
  // SegmentUse also names segments that are unreachable or freed.
  GraphCopy copy(make_send_policy(kMigrationOptions));
  for (const Value root : roots) copy.add_root(root);
  copy.restore_source();
  std::vector<Value> entries;
  for (const SegmentInstance* segment : copy.get_findings().large_segments) {
    if (const uint64_t id = find_receipt_id(use, *segment); id != 0)
      entries.insert(entries.end(),
                     {segment->get_first_object(), heap.make_bytevector(view_as_bytes(&id))});
  }
  return heap.make_object(ObjectType::kVector, entries);
}

void import_receipt_ids(Heap& heap, Value entries) {
  if (!VectorRef::matches(entries)) return;
  const std::span<const Value> slots = VectorRef(entries).get_slots();
  for (size_t index = 0; index + 1 < slots.size(); index += 2) {
    const SegmentInstance* segment = SegmentInstance::find_containing(slots[index]);
    if (segment == nullptr || !BytevectorRef::matches(slots[index + 1]))
      throw DecodeError("a receipt id of a migrated process is malformed");
    heap.get_segment_use().receipt_ids[segment] =
        ByteReader(get_bytes(BytevectorRef(slots[index + 1]))).read_fixed<uint64_t>();
  }
}

void unregister_receipt_copy(const SegmentInstance& copy) {
  CopyTable& table = get_copy_table();
  const std::lock_guard lock(table.mutex);
  const auto entry = table.copies.find(copy.id);
  if (entry == table.copies.end() || entry->second.copy != &copy) return;
  table.speculative_size -= entry->second.speculative_size;
  table.copies.erase(entry);
  table.total_size -= copy.get_size();
}

}  // namespace alate
