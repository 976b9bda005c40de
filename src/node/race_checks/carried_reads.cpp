#include "node/race_checks/carried_reads.h"

#include "node/race_checks/cell_access_log.h"

namespace alate {

Value replace_carried_value(Heap& heap, Value carrier, Value value) {
  return make_carrier(heap, get_carried_reads(carrier), value);
}

Value attach_reply_reads(CallContext& call, Value reply) {
  Heap& heap = call.get_heap();
  Value value = remove_carrier(reply);
  const auto [reads, snapshot] = CellAccessLog::export_reply_reads(
      call, value, is_carrier(reply) ? get_carried_reads(reply) : kFalse);
  if (!snapshot.is_false()) value = make_carrier(heap, snapshot, value);
  value = attach_reads(heap, value, reads);
  return is_carrier(reply) ? replace_carried_value(heap, reply, value) : value;
}

Value encode_reads(Heap& heap, const TaskReads& reads) {
  if (reads.empty()) return kFalse;
  Bytes trailer;
  append_read_trailer(trailer, reads, /*is_indexed=*/true);
  return heap.make_bytevector(trailer);
}

TaskReads decode_reads(Value encoded_reads, CellFilter filter, TaskReads reads) {
  if (BytevectorRef::matches(encoded_reads))
    parse_read_trailer(get_raw_bytes(encoded_reads), reads, filter);
  if (!VectorRef::matches(encoded_reads)) return reads;
  for (const Value part : VectorRef(encoded_reads).get_slots())
    reads = decode_reads(part, filter, std::move(reads));
  return reads;
}

Value attach_reads(Heap& heap, Value value, const TaskReads& reads) {
  if (reads.empty()) return value;
  return make_carrier(heap, encode_reads(heap, reads), value);
}

Value detach_reads(CallContext& call, Value carrier) {
  if (!is_carrier(carrier)) return carrier;
  CellAccessLog::import_encoded_reads(call, get_carried_reads(carrier));
  return get_carried_value(carrier);
}

}  // namespace alate
