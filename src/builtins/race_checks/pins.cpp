// The built-ins for the reads that a call pins or a closure carries. Their sources are those of
// CellAccessLog::get_pins, and for a closure also unshared cells that have been read.

#include "data/lists.h"
#include "node/race_checks/carried_reads.h"
#include "node/race_checks/cell_access_log.h"
#include "objects/shared_cell.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

Value make_pin(Heap& heap, std::span<const Value> sources, Value outer_pins) {
  return heap.make_pair(heap.make_pair(kFalse, heap.make_list(sources)), outer_pins);
}

Value get_pins(CallContext& call) { return CellAccessLog::get_pins(call); }

Value export_pins(CallContext& call, RestArguments sources) {
  const Value pins = make_pin(call.get_heap(), sources, CellAccessLog::get_pins(call));
  return encode_reads(call.get_heap(), CellAccessLog::list_pinned_reads(call, pins));
}

void inherit_pins(CallContext& call, Value reads) {
  CellAccessLog::set_pins(call, make_pin(call.get_heap(), {&reads, 1}, kNull));
}

Value get_adopted_reads_key() {
  static const Value key = intern_permanent_symbol("%adopted-reads");
  return key;
}

/// Returns a pair of the encoded reads and a list of the unshared cells.
Value capture_reads(CallContext& call, RestArguments sources) {
  TaskReads reads;
  Value cells = kNull;
  for (const Value source : sources) {
    if (is_private_cell(source)) cells = call.get_heap().make_pair(source, cells);
    for (const auto& [hash, count] : decode_reads(source.is_pair() ? get_cdr(source) : source))
      reads[hash] = std::min(reads.try_emplace(hash, count).first->second, count);
  }
  CellAccessLog::add_own_writes(call, reads);
  return call.get_heap().make_pair(encode_reads(call.get_heap(), reads), cells);
}

void adopt_reads(CallContext& call, PairRef captured_reads) {
  const Value previous = call.get_process_local(get_adopted_reads_key());
  const Value encoded_reads = captured_reads.get_car();
  // A loop that calls one closure decodes its reads once.
  TaskReads reads = decode_reads(previous == encoded_reads ? kFalse : encoded_reads);
  for (const Value cell : ListElements(captured_reads.get_cdr())) {
    if (is_shared_cell(cell)) reads[hash_cell(BoundObject::from_value(cell))] = 0;
  }
  if (reads.empty()) return;
  CellAccessLog::adopt_reads(call, reads);
  call.set_process_local(get_adopted_reads_key(), encoded_reads);
}

constexpr Builtin kPinBuiltins[] = {
    {"(%get-pins)", "Returns the pinned reads.", invoke_builtin<get_pins>},
    {"(%set-pins pins)", "Replaces them.", invoke_builtin<CellAccessLog::set_pins>},
    {"(%export-pins source ...)",
     "Encodes the reads of each `source` and the pinned ones, or returns #f.",
     invoke_builtin<export_pins>},
    {"(%inherit-guard-reads! reads)", "Pins a result of `%export-pins` for the rest of this task.",
     invoke_builtin<inherit_pins>},
    {"(%capture-reads source ...)", "Returns the argument of `%adopt-reads` for a new closure.",
     invoke_builtin<capture_reads>},
    {"(%adopt-reads reads)", "Makes `reads` the last reads of the cells that are not used yet.",
     invoke_builtin<adopt_reads>},
};

const BuiltinTopic kTopic("Boxes", kPinBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
