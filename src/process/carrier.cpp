#include "process/carrier.h"

#include "base/trailer.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// The slots of a vector, of which the last is optional. Stored job results have this layout.
enum CarrierSlot : uint8_t { kTag, kReads, kValue, kViews, kSlotCount };

Value get_carrier_tag() {
  static const Value tag = intern_permanent_symbol("%carried-reads");
  return tag;
}

}  // namespace

bool is_carrier(Value value) {
  return VectorRef::matches(value) && VectorRef(value).get_length() >= kViews &&
         VectorRef(value).get_length() <= kSlotCount &&
         load_slot(value, kTag) == get_carrier_tag() &&
         BytevectorRef::matches(load_slot(value, kReads));
}

Value make_carrier(Heap& heap, Value reads, Value value) {
  return heap.make_object(ObjectType::kVector, {get_carrier_tag(), reads, value});
}

Value get_carried_reads(Value carrier) { return load_slot(carrier, kReads); }

Value get_carried_value(Value carrier) { return load_slot(carrier, kValue); }

Value add_carried_views(Heap& heap, Value message, Value views) {
  Bytes no_reads;
  append_trailer(no_reads, {});
  const Value reads =
      is_carrier(message) ? get_carried_reads(message) : heap.make_bytevector(no_reads);
  return heap.make_object(ObjectType::kVector,
                          {get_carrier_tag(), reads, remove_carrier(message), views});
}

Value get_carried_views(Value carrier) {
  return VectorRef(carrier).get_length() == kSlotCount ? load_slot(carrier, kViews) : kNull;
}

}  // namespace alate
