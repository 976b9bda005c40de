#include "node/proxy/stored_continuations.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <ranges>

#include "base/mix_bits.h"
#include "bytecode/procedure_stub.h"
#include "codec/flat_graph.h"
#include "codec/segments/excerpt.h"
#include "codec/segments/freeze.h"
#include "codec/segments/source_identities.h"
#include "codec/wire/segment_blob.h"
#include "data/lists.h"
#include "objects/shared_cell.h"
#include "value/error.h"
#include "value/symbol.h"

namespace alate {
namespace {

// Older records are dropped beyond either limit, except those of the latest two stores and those
// that one of the latest cells holds. Calling a copy whose record has been dropped raises.
constexpr size_t kMaxRecordCount = 256;
constexpr size_t kMaxRecordedSize = size_t{8} << 20;
constexpr size_t kMaxRecentCellCount = 8;

using SegmentSet = boost::unordered_flat_set<const SegmentInstance*>;

/// The records are a process-local list of (copy . original), newest first.
Value get_records_key() {
  static const Value key = intern_permanent_symbol("%stored-continuations");
  return key;
}

/// The cells in which the process has stored continuations are a process-local list of
/// (cell . the latest content that it has seen there), newest first.
Value get_cells_key() {
  static const Value key = intern_permanent_symbol("%stored-continuation-cells");
  return key;
}

/// What the process may record before it next drops records: (record count . bytes).
Value get_budget_key() {
  static const Value key = intern_permanent_symbol("%stored-continuation-budget");
  return key;
}

Value get_local_list(CallContext& call, Value key) {
  const Value list = call.get_process_local(key);
  return list.is_pair() ? list : kNull;
}

Value get_records(CallContext& call) { return get_local_list(call, get_records_key()); }

/// The segments with recorded copies have consecutive ids, so that the process recognizes them
/// without a record. The process-local value is (first id . count).
Value get_ids_key() {
  static const Value key = intern_permanent_symbol("%stored-continuation-ids");
  return key;
}

/// Gives `segment` the next id of the process, unless another process may know the present one.
void assign_next_id(CallContext& call, const SegmentInstance& segment) {
  if (&segment.get_primary() != &segment || segment.get_attached_blob() != nullptr ||
      segment.registration != SegmentInstance::Registration::kNone)
    return;
  const Value ids = call.ensure_process_local(get_ids_key(), [&] {
    const uint64_t first_id = mix_bits(SegmentInstance::generate_id()) & Value::kMaxFixnum;
    return call.get_heap().make_pair(Value::from_fixnum(first_id), Value::from_fixnum(0));
  });
  const int64_t count = get_cdr(ids).get_fixnum();
  assign_source_identity(const_cast<SegmentInstance&>(segment), get_car(ids).get_fixnum() + count);
  call.set_process_local(get_ids_key(),
                         call.get_heap().make_pair(get_car(ids), Value::from_fixnum(count + 1)));
}

bool has_own_id(CallContext& call, Value copy) {
  const Value ids = call.get_process_local(get_ids_key());
  const SegmentInstance* segment = SegmentInstance::find_containing(copy);
  if (!ids.is_pair() || segment == nullptr ||
      (!is_divisible(*segment) && segment->get_kind() != SegmentKind::kTaskCapture))
    return false;
  const uint64_t id = is_divisible(*segment) ? get_object_name(*segment, copy).segment_id
                                             : obtain_origin_id(*segment);
  return id - get_car(ids).get_fixnum() < static_cast<uint64_t>(get_cdr(ids).get_fixnum());
}

bool is_continuation(Value object) {
  const auto is_frames = [](Value slot) { return has_type(slot, ObjectType::kFrames); };
  return object.is_closure() && std::ranges::any_of(get_sent_slots(object), is_frames);
}

/// Traverses both graphs in step, and returns a record for each continuation outside the others.
std::vector<Value> match_continuations(Heap& heap, Value original_root, Value frozen_root) {
  std::vector<Value> records;
  boost::unordered_flat_set<Value> visited;
  for (std::vector pending = {std::pair(original_root, frozen_root)}; !pending.empty();) {
    const Value original = skip_stub(pending.back().first);
    const Value copy = skip_stub(pending.back().second);
    pending.pop_back();
    if (original == copy || !copy.is_pointer() || original.get_tag() != copy.get_tag() ||
        is_node_object(copy) || is_node_object(original) || !visited.insert(copy).second) {
      continue;
    }
    if (is_continuation(copy)) {
      records.push_back(heap.make_pair(copy, original));
      continue;
    }
    const std::span<const Value> originals = get_sent_slots(original);
    const std::span<const Value> copies = get_sent_slots(copy);
    for (size_t index = 0; index < std::min(originals.size(), copies.size()); ++index)
      pending.emplace_back(originals[index], copies[index]);
  }
  return records;
}

/// Returns the entry of `cell` among the recent cells, or #f.
Value find_cell_entry(CallContext& call, BoundObject& cell) {
  for (const Value entry : ListElements(get_local_list(call, get_cells_key()))) {
    if (get_car(entry) == cell.get_value()) return entry;
  }
  return kFalse;
}

/// Returns the segments of the continuations that the recent cells hold, as far as is known without
/// a request.
SegmentSet list_held_segments(CallContext& call) {
  std::vector<Value> pending;
  for (const Value entry : ListElements(get_local_list(call, get_cells_key()))) {
    BoundObject& cell = BoundObject::from_value(get_car(entry)).resolve_moves();
    pending.push_back(cell.is_proxy() ? get_cdr(entry)
                                      : static_cast<SharedCell&>(cell).get_content());
  }
  SegmentSet segments;
  for (boost::unordered_flat_set<Value> visited; !pending.empty();) {
    const Value object = pending.back();
    pending.pop_back();
    const SegmentInstance* segment = SegmentInstance::find_containing(object);
    // A dataset's Reach always has a closure, and a dataset refers to no other data.
    const auto may_reach_closure = [&] {
      return segment->get_kind() == SegmentKind::kDataset ? segment->has_closure()
                                                          : segment->get_reach().has_closure;
    };
    if (segment == nullptr || (!object.is_closure() && !may_reach_closure()) ||
        !visited.insert(object).second)
      continue;
    if (is_continuation(object)) segments.insert(segment);
    std::ranges::copy_if(get_sent_slots(object), std::back_inserter(pending), &Value::is_pointer);
  }
  return segments;
}

void set_budget(CallContext& call, int64_t record_count, int64_t size) {
  call.set_process_local(
      get_budget_key(),
      call.get_heap().make_pair(Value::from_fixnum(record_count), Value::from_fixnum(size)));
}

/// Returns false if the budget does not cover `record_count` records with `size` bytes.
bool try_charge_budget(CallContext& call, int64_t record_count, int64_t size) {
  if (!call.get_process_local(get_budget_key()).is_pair())
    set_budget(call, kMaxRecordCount, kMaxRecordedSize);
  const Value budget = call.get_process_local(get_budget_key());
  record_count = get_car(budget).get_fixnum() - record_count;
  size = get_cdr(budget).get_fixnum() - size;
  set_budget(call, record_count, size);
  return record_count >= 0 && size >= 0;
}

/// Returns the earlier records that stay. The new budget is at least what the cells hold, so the
/// search costs amortized constant time per record.
Value drop_old_records(CallContext& call) {
  const SegmentSet held_segments = list_held_segments(call);
  std::vector<Value> records;
  // The previous store stays, because the present one may fail.
  const SegmentInstance* last_segment = nullptr;
  size_t recorded_size = 0;
  size_t kept_size = 0;
  bool is_dropped = false;
  for (const Value record : ListElements(get_records(call))) {
    const SegmentInstance* segment = SegmentInstance::find_containing(get_car(record));
    if (segment == nullptr) continue;
    if (segment != last_segment) {
      recorded_size += segment->get_size();
      is_dropped = std::exchange(last_segment, segment) != nullptr &&
                   !held_segments.contains(segment) &&
                   (records.size() >= kMaxRecordCount || recorded_size > kMaxRecordedSize);
      kept_size += held_segments.contains(segment) ? segment->get_size() : 0;
    }
    if (!is_dropped || !has_own_id(call, get_car(record))) records.push_back(record);
  }
  set_budget(call, std::max(kMaxRecordCount, held_segments.size()),
             std::max(kMaxRecordedSize / 2, kept_size));
  return call.get_heap().make_list(records);
}

}  // namespace

bool is_continuation_cell(CallContext& call, BoundObject& cell) {
  return !find_cell_entry(call, cell).is_false();
}

void record_cell_content(CallContext& call, BoundObject& cell, Value content) {
  Heap& heap = call.get_heap();
  std::vector<Value> entries = {heap.make_pair(cell.get_value(), content)};
  for (const Value entry : ListElements(get_local_list(call, get_cells_key()))) {
    if (get_car(entry) != cell.get_value() && entries.size() < kMaxRecentCellCount)
      entries.push_back(entry);
  }
  call.set_process_local(get_cells_key(), heap.make_list(entries));
}

void record_stored_continuations(CallContext& call, BoundObject& cell, Value original,
                                 Value frozen) {
  if (original == frozen || !contains_frames(frozen)) return;
  Heap& heap = call.get_heap();
  std::vector<Value> records = match_continuations(heap, original, frozen);
  const SegmentInstance& stored = *SegmentInstance::find_containing(frozen);
  const auto is_in_stored = [&](Value record) {
    return SegmentInstance::find_containing(get_car(record)) == &stored;
  };
  // Only a private original shows that `stored` is new.
  if (!is_shared_pointer(original) && std::ranges::any_of(records, is_in_stored))
    assign_next_id(call, stored);
  Value all_records = try_charge_budget(call, records.size(), stored.get_size())
                          ? get_records(call)
                          : drop_old_records(call);
  for (const Value record : records | std::views::reverse)
    all_records = heap.make_pair(record, all_records);
  call.set_process_local(get_records_key(), all_records);
  // The request of a remote update is not the content, which only its result shows.
  const Value entry =
      stored.get_kind() == SegmentKind::kTaskCapture ? find_cell_entry(call, cell) : kFalse;
  record_cell_content(call, cell, entry.is_false() ? frozen : get_cdr(entry));
}

Value find_original_continuation(CallContext& call, Value continuation) {
  if (!is_shared_pointer(continuation)) return kFalse;
  const SegmentInstance* segment = SegmentInstance::find_containing(continuation);
  bool is_store_recorded = false;
  for (const Value record : ListElements(get_records(call))) {
    if (get_car(record) == continuation) return get_cdr(record);
    is_store_recorded |= SegmentInstance::find_containing(get_car(record)) == segment;
  }
  if (is_store_recorded || !has_own_id(call, continuation)) return kFalse;
  throw SchemeError(ErrorKind::kLimit,
                    "cannot resume this continuation: since the process stored it in a shared "
                    "cell, it has stored 256 others, or 8 MB with them, while none of the last 8 "
                    "cells that it used for them held this one");
}

}  // namespace alate
