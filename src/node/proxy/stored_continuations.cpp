#include "node/proxy/stored_continuations.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/mix_bits.h"
#include "bytecode/procedure_stub.h"
#include "codec/flat_graph.h"
#include "codec/segments/excerpt.h"
#include "codec/segments/freeze.h"
#include "codec/segments/source_identities.h"
#include "codec/wire/segment_blob.h"
#include "data/lists.h"
#include "value/error.h"
#include "value/symbol.h"

namespace alate {
namespace {

// Older records are dropped beyond either limit, except those of the latest two stores. Calling
// a copy whose record has been dropped raises.
constexpr size_t kMaxRecordCount = 256;
constexpr size_t kMaxRecordedSize = size_t{8} << 20;

/// The records are a process-local list of (copy . original), newest first.
Value get_records_key() {
  static const Value key = intern_permanent_symbol("%stored-continuations");
  return key;
}

Value get_records(CallContext& call) {
  const Value records = call.get_process_local(get_records_key());
  return records.is_pair() ? records : kNull;
}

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

}  // namespace

void record_stored_continuations(CallContext& call, Value original, Value frozen) {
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
  // The previous store stays, because this one may fail.
  const SegmentInstance* last_segment = nullptr;
  size_t recorded_size = 0;
  bool is_full = false;
  for (const Value record : ListElements(get_records(call))) {
    const SegmentInstance* segment = SegmentInstance::find_containing(get_car(record));
    if (segment == nullptr) continue;
    if (segment != last_segment) {
      recorded_size += segment->get_size();
      is_full = std::exchange(last_segment, segment) != nullptr &&
                (records.size() >= kMaxRecordCount || recorded_size > kMaxRecordedSize);
    }
    if (!is_full || !has_own_id(call, get_car(record))) records.push_back(record);
  }
  call.set_process_local(get_records_key(), heap.make_list(records));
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
                    "cell, it has stored 256 others, or 8 MB with them");
}

}  // namespace alate
