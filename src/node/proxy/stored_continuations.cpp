#include "node/proxy/stored_continuations.h"

#include "bytecode/closure.h"
#include "codec/flat_graph.h"
#include "codec/segments/freeze.h"
#include "codec/segments/segment_instance.h"
#include "codec/variable_names.h"
#include "data/lists.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr size_t kMaxRecordCount = 64;

/// The slots of a record, which is a vector in a process-local list, newest first.
enum Slot : uint8_t { kCellSerial, kOriginal, kFrozen, kObjectCopies };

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

bool is_continuation(Value object) {
  const auto is_frames = [](Value slot) { return has_type(slot, ObjectType::kFrames); };
  return is_frames(object) ||
         (object.is_closure() && std::ranges::any_of(get_sent_slots(object), is_frames));
}

bool has_slots(Value object) { return object.is_pair() || get_header(object).has_slots(); }

/// Returns a list of (object . shallow copy) for the mutable data of `value` outside continuations.
Value copy_mutable_objects(Heap& heap, Value value) {
  ListBuilder copies(heap);
  visit_with_variable_names(value, [&](Value object, Value) {
    if (is_frozen(object) || is_node_object(object) || EnvironmentRef::matches(object) ||
        is_continuation(object)) {
      return false;
    }
    if (object.is_closure()) return true;
    const Value copy = has_slots(object)
                           ? heap.make_object(ObjectType::kVector, get_sent_slots(object))
                           : heap.make_bytevector(get_raw_bytes(object)).get_value();
    copies.append_element(heap.make_pair(object, copy));
    return true;
  });
  return copies.finish_list();
}

bool is_unmodified(Value object_copies) {
  for (const Value entry : ListElements(object_copies)) {
    const Value object = get_car(entry);
    const Value copy = get_cdr(entry);
    if (has_slots(object) ? !std::ranges::equal(get_sent_slots(object), get_sent_slots(copy))
                          : get_raw_bytes(object) != get_raw_bytes(copy)) {
      return false;
    }
  }
  return true;
}

}  // namespace

void record_stored_continuation(CallContext& call, const BoundObject& cell, Value original,
                                Value frozen) {
  if (original == frozen || !contains_frames(frozen)) return;
  Heap& heap = call.get_heap();
  const Value serial = Value::from_fixnum(static_cast<int64_t>(cell.get_id().serial));
  std::vector<Value> records = {heap.make_object(
      ObjectType::kVector, {serial, original, frozen, copy_mutable_objects(heap, original)})};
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
    if (load_slot(record, kFrozen) == content && is_unmodified(load_slot(record, kObjectCopies)))
      return load_slot(record, kOriginal);
  }
  return content;
}

}  // namespace alate
