#include "node/proxy/stored_continuations.h"

#include "codec/flat_graph.h"
#include "codec/segments/segment_instance.h"
#include "data/lists.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr size_t kMaxRecordCount = 64;

/// The slots of a record, which is a vector in a process-local list, newest first.
enum Slot : uint8_t { kCellSerial, kOriginal, kFrozen };

Value get_records_key() {
  static const Value key = intern_permanent_symbol("%stored-continuations");
  return key;
}

Value get_records(CallContext& call) {
  const Value records = call.get_process_local(get_records_key());
  return records.is_pair() ? records : kNull;
}

bool contains_frames(Value frozen) {
  const SegmentInstance* segment = SegmentInstance::find_containing(frozen);
  if (segment == nullptr || !segment->has_closure()) return false;
  const std::span<const Value> words = segment->get_words();
  for (size_t index = 0; index < words.size(); index += get_object_word_count(words[index])) {
    if (words[index].is_header() && Header(words[index]).get_type() == ObjectType::kFrames)
      return true;
  }
  return false;
}

}  // namespace

void record_stored_continuation(CallContext& call, const BoundObject& cell, Value original,
                                Value frozen) {
  if (original == frozen || !contains_frames(frozen)) return;
  Heap& heap = call.get_heap();
  const Value serial = Value::from_fixnum(static_cast<int64_t>(cell.get_id().serial));
  std::vector<Value> records = {heap.make_object(ObjectType::kVector, {serial, original, frozen})};
  // The previous record of `cell` stays, because this store may fail.
  bool has_previous_record = false;
  for (const Value record : ListElements(get_records(call))) {
    if (load_slot(record, kCellSerial) == serial && std::exchange(has_previous_record, true))
      continue;
    if (records.size() < kMaxRecordCount) records.push_back(record);
  }
  call.set_process_local(get_records_key(), heap.make_list(records));
}

Value resolve_stored_continuation(CallContext& call, Value content) {
  if (!content.is_pointer()) return content;
  for (const Value record : ListElements(get_records(call))) {
    if (load_slot(record, kFrozen) == content) return load_slot(record, kOriginal);
  }
  return content;
}

}  // namespace alate
