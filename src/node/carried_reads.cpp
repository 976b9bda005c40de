#include "node/carried_reads.h"

#include "node/cell_access_log.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// The slots of a vector. Stored job results have this layout.
enum CarrierSlot : uint8_t { kTag, kReads, kValue, kSlotCount };

Value get_carrier_tag() {
  static const Value tag = intern_permanent_symbol("%carried-reads");
  return tag;
}

}  // namespace

bool is_carrier(Value value) {
  return VectorRef::matches(value) && VectorRef(value).get_length() == kSlotCount &&
         load_slot(value, kTag) == get_carrier_tag() &&
         BytevectorRef::matches(load_slot(value, kReads));
}

Value replace_carried_value(Heap& heap, Value carrier, Value value) {
  return heap.make_object(ObjectType::kVector,
                          {get_carrier_tag(), load_slot(carrier, kReads), value});
}

Value get_carried_value(Value carrier) { return load_slot(carrier, kValue); }

void merge_carried_reads(Value carrier, TaskReads& reads) {
  parse_read_trailer(get_raw_bytes(load_slot(carrier, kReads)), reads);
}

Value encode_reads(Heap& heap, const TaskReads& reads) {
  if (reads.empty()) return kFalse;
  Bytes trailer;
  append_read_trailer(trailer, reads);
  return heap.make_bytevector(trailer);
}

Value attach_reads(Heap& heap, Value value, const TaskReads& reads) {
  if (reads.empty()) return value;
  return heap.make_object(ObjectType::kVector,
                          {get_carrier_tag(), encode_reads(heap, reads), value});
}

Value detach_reads(CallContext& call, Value carrier) {
  if (!is_carrier(carrier)) return carrier;
  TaskReads reads;
  merge_carried_reads(carrier, reads);
  CellAccessLog::import_reads(call, reads);
  return get_carried_value(carrier);
}

}  // namespace alate
