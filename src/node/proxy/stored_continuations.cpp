#include "node/proxy/stored_continuations.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "bytecode/procedure_stub.h"
#include "codec/flat_graph.h"
#include "codec/segments/freeze.h"
#include "codec/segments/segment_instance.h"
#include "data/lists.h"
#include "value/symbol.h"

namespace alate {
namespace {

// Older records are dropped beyond either limit, except those of the latest two stores.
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
  // The previous store stays, because this one may fail.
  const SegmentInstance* last_segment = nullptr;
  size_t recorded_size = 0;
  for (const Value record : ListElements(get_records(call))) {
    const SegmentInstance* segment = SegmentInstance::find_containing(get_car(record));
    if (segment == nullptr) continue;
    if (segment != last_segment) {
      recorded_size += segment->get_size();
      const bool is_full = records.size() >= kMaxRecordCount || recorded_size > kMaxRecordedSize;
      if (std::exchange(last_segment, segment) != nullptr && is_full) break;
    }
    records.push_back(record);
  }
  call.set_process_local(get_records_key(), heap.make_list(records));
}

Value find_original_continuation(CallContext& call, Value continuation) {
  if (!is_shared_pointer(continuation)) return kFalse;
  for (const Value record : ListElements(get_records(call))) {
    if (get_car(record) == continuation) return get_cdr(record);
  }
  return kFalse;
}

}  // namespace alate
