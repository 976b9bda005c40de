#include "node/race_checks/carried_reads.h"

#include "node/race_checks/cell_access_log.h"

namespace alate {

Value replace_carried_value(Heap& heap, Value carrier, Value value) {
  return make_carrier(heap, get_carried_reads(carrier), value);
}

Value attach_reply_reads(Heap& heap, Value reply, TaskReads reads) {
  if (!is_carrier(reply)) return attach_reads(heap, reply, reads);
  std::erase_if(reads, [&](const auto& read) {
    const TaskReads carried_reads = decode_reads(get_carried_reads(reply), read.first);
    return !carried_reads.empty() && carried_reads.begin()->second <= read.second;
  });
  return replace_carried_value(heap, reply, attach_reads(heap, get_carried_value(reply), reads));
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
