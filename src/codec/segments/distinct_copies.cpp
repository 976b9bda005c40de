#include "codec/segments/distinct_copies.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "base/bytes.h"
#include "base/mix_bits.h"
#include "codec/flatten.h"
#include "value/call_limits.h"

namespace alate {
namespace {

/// The least limit for all copies that this node has made for its processes.
constexpr size_t kMinTotalLimit = size_t{64} << 20;
/// Likewise for the speculative ones, which are those of tasks.
constexpr size_t kMinSpeculativeLimit = size_t{8} << 20;
/// A node that reads the copies of all nodes makes them without answering its peers.
constexpr size_t kMaxClusterLimit = size_t{1} << 30;
/// A larger copy has a lower limit, so that storing each receipt of one structure keeps memory
/// flat.
constexpr size_t kMaxOrdinaryCopySize = size_t{16} << 20;
constexpr size_t kMaxLargeTotalLimit = size_t{128} << 20;
/// For ReceiptUse::kOtherTaskCapture.
constexpr size_t kMaxOtherCopySize = size_t{2} << 20;
/// The receipt id of a segment that is used without a copy: the process created it before it
/// migrated, or has stored it beyond the limit.
constexpr uint64_t kOriginalId = 1;
/// Set in a receipt id once a copy has been stored.
constexpr uint64_t kStoredFlag = 1;

std::atomic<size_t> node_count = 1;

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

uint64_t& obtain_receipt_id(SegmentUse& use, const SegmentInstance& segment) {
  constexpr size_t kMinPrunedCount = 16;
  if (use.receipt_ids.size() > kMinPrunedCount + 2 * use.held_segments.size()) {
    boost::unordered::erase_if(use.receipt_ids, [&](const auto& entry) {
      return !use.held_segments.contains(entry.first);
    });
  }
  uint64_t& id = use.receipt_ids[&segment];
  if (id == 0) id = SegmentInstance::generate_id() << 1;
  return id;
}

/// Returns 0 if `segment` has needed no id.
uint64_t find_receipt_id(const SegmentUse& use, const SegmentInstance& segment) {
  if (use.creator_id != 0 && segment.obtain_extension().creator_id == use.creator_id)
    return kOriginalId;
  const auto entry = use.receipt_ids.find(&segment);
  return entry != use.receipt_ids.end() ? entry->second : 0;
}

/// This node's part of a quarter of the running process's memory share.
size_t compute_share_limit() {
  const size_t half_share = get_temporary_limit();
  return half_share == SIZE_MAX ? 0 : std::min(half_share / 2, kMaxClusterLimit) / node_count;
}

bool is_speculative(ReceiptUse use) { return use >= ReceiptUse::kStoringTaskCapture; }

bool can_add_copy(const CopyTable& table, size_t size, uint64_t receipt_id, ReceiptUse use) {
  const size_t share_limit = compute_share_limit();
  const size_t total_limit = size > kMaxOrdinaryCopySize
                                 ? std::min(kMaxLargeTotalLimit, share_limit)
                                 : std::max(kMinTotalLimit, share_limit);
  // Unreachable copies count until they are freed, and must not change an earlier decision.
  if (use == ReceiptUse::kStore && (receipt_id & kStoredFlag) != 0)
    return table.total_size <= 2 * total_limit;
  if (table.total_size + size > total_limit) return false;
  const size_t task_limit = use == ReceiptUse::kStoringTaskCapture ? share_limit / 2 : 0;
  return !is_speculative(use) ||
         table.speculative_size + size <= std::max(kMinSpeculativeLimit, task_limit);
}

const SegmentInstance* try_obtain_copy(const SegmentInstance& segment, uint64_t receipt_id,
                                       ReceiptUse use) {
  const size_t size = segment.get_size();
  const bool is_other = use == ReceiptUse::kOtherTaskCapture;
  if (size > (is_other ? kMaxOtherCopySize : SegmentInstance::kMaxCopySize)) return nullptr;
  const SegmentKind kind =
      use == ReceiptUse::kStore ? SegmentKind::kCellContent : SegmentKind::kTaskCapture;
  const uint64_t id = mix_bits(receipt_id & ~kStoredFlag) + static_cast<uint64_t>(kind);
  CopyTable& table = get_copy_table();
  std::unique_lock lock(table.mutex);
  const auto entry = table.copies.find(id);
  if (entry != table.copies.end() && entry->second.copy->try_retain()) return entry->second.copy;
  if (entry == table.copies.end() && !can_add_copy(table, size, receipt_id, use)) return nullptr;
  lock.unlock();
  SegmentInstance& copy = segment.create_copy(kind);
  copy.has_identity = true;
  copy.id = id;
  lock.lock();
  CopyTable::Entry& stored = table.copies[id];
  if (stored.copy == nullptr) table.total_size += size;
  const size_t speculative_size = is_speculative(use) ? size : 0;
  table.speculative_size = table.speculative_size - stored.speculative_size + speculative_size;
  stored = {&copy, speculative_size};
  return &copy;
}

}  // namespace

void record_segment_creator(Heap& heap, SegmentInstance& segment) {
  uint64_t& creator_id = heap.get_segment_use().creator_id;
  if (creator_id == 0) creator_id = segment.id;
  segment.obtain_extension().creator_id = creator_id;
}

void set_receipt_server_count(size_t server_count) { node_count = server_count + 1; }

const SegmentInstance* obtain_receipt_copy(Heap& heap, const SegmentInstance& segment,
                                           ReceiptUse receipt_use) {
  SegmentUse& use = heap.get_segment_use();
  if (find_receipt_id(use, segment) == kOriginalId) return nullptr;
  uint64_t& receipt_id = obtain_receipt_id(use, segment);
  const SegmentInstance* copy = try_obtain_copy(segment, receipt_id, receipt_use);
  // Later stores of this receipt, also on another node, must give the same object.
  if (receipt_use == ReceiptUse::kStore && (receipt_id & kStoredFlag) == 0)
    receipt_id = copy != nullptr ? receipt_id | kStoredFlag : kOriginalId;
  return copy;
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
