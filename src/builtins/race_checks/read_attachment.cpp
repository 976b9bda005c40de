// The built-ins that make a message, a procedure or a result carry reads of shared cells; see
// compiler/race_checks/message_reads.h. A *source* is #f, a result of %encode-reads, a cell, which
// stands for its last read, #t for the reads that the process has inherited, or a vector of those.
// A cell in a vector stands for a read from before its first send.

#include "bytecode/closure.h"
#include "codec/flatten.h"
#include "codec/path_limits.h"
#include "codec/segments/freeze.h"
#include "data/lists.h"
#include "node/race_checks/carried_reads.h"
#include "node/race_checks/cell_access_log.h"
#include "objects/shared_cell.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

/// The reads of sources with a larger encoding are exported once for a series of sends.
constexpr size_t kMaxSmallSourceBytes = 1024;

Value encode_interval_reads(CallContext& call, Value start, Value end) {
  return encode_reads(call.get_heap(), CellAccessLog::list_last_reads(call, start, end));
}

Value encode_reads_since(CallContext& call, Value start) {
  return encode_reads(call.get_heap(), CellAccessLog::list_first_reads(call, start));
}

Value omit_reads(Heap& heap, BytevectorRef encoded_reads, RestArguments cells) {
  TaskReads reads = decode_reads(encoded_reads);
  for (const Value cell : cells) {
    if (is_shared_cell(cell)) reads.erase(hash_cell(BoundObject::from_value(cell)));
  }
  return encode_reads(heap, reads);
}

Value encode_unshared_read(Heap& heap, Value shared_cell) {
  return encode_reads(heap, {{hash_cell(BoundObject::from_value(shared_cell)), 0}});
}

Value find_unshared_read(CallContext& call, Value cell, Value end) {
  if (!is_shared_cell(cell)) return cell;
  return CellAccessLog::has_only_unshared_reads(call, BoundObject::from_value(cell), end)
             ? encode_unshared_read(call.get_heap(), cell)
             : kFalse;
}

Value find_earlier_read(CallContext& call, Value cell, Value end) {
  const Value source = find_unshared_read(call, cell, end);
  return source.is_false() ? cell : source;
}

/// Returns a vector of the results of find_unshared_read for the boxes of `sequence`, or #f.
Value find_element_reads(CallContext& call, Value sequence, Value end) {
  std::vector<Value> sources;
  const auto add_element = [&](Value element) {
    if (!is_shared_cell(element) && !has_read_flag(element)) return;
    const Value source = find_unshared_read(call, element, end);
    if (!source.is_false()) sources.push_back(source);
  };
  if (VectorRef::matches(sequence))
    std::ranges::for_each(VectorRef(sequence).get_slots(), add_element);
  for (CycleDetector detector; sequence.is_pair() && !detector.detect_cycle(sequence);
       sequence = get_cdr(sequence))
    add_element(get_car(sequence));
  return sources.empty() ? kFalse : call.get_heap().make_object(ObjectType::kVector, sources);
}

Value filter_cell(Value value) {
  return is_shared_cell(value) || has_read_flag(value) ? value : kFalse;
}

Value peek_global(ClosureRef thunk) {
  const auto environment = convert_argument<EnvironmentRef>(thunk.get_environment());
  return filter_cell(environment.load_slot(EnvironmentRef::kFirstGlobalSlot));
}

/// Shares the cells that `value` reaches, as the send that follows would, and then retries.
void share_reached_cells(Heap& heap, Value value) {
  if (!value.is_pointer() || is_private_cell(value)) return;
  GraphCopy copy(make_send_policy({}));
  flatten_value(heap, copy, value, /*moves_large_graphs=*/false);
}

/// Appends the sources other than #f in `parts` and in their vectors.
void flatten_sources(Heap& heap, std::span<const Value> parts, std::vector<Value>& sources,
                     bool is_vector = false) {
  for (const Value part : parts) {
    if (VectorRef::matches(part)) {
      flatten_sources(heap, VectorRef(part).get_slots(), sources, /*is_vector=*/true);
    } else if (!part.is_false()) {
      sources.push_back(is_vector && is_shared_cell(part) ? encode_unshared_read(heap, part)
                                                          : part);
    }
  }
}

Value encode_source_reads(CallContext& call, Value value, std::span<const Value> sources) {
  if (std::ranges::any_of(sources, has_read_flag)) share_reached_cells(call.get_heap(), value);
  TaskReads reads;
  for (const Value source : sources) reads = decode_reads(source, {}, std::move(reads));
  for (const Value source : sources) {
    if (is_shared_cell(source))
      CellAccessLog::export_last_read(call, BoundObject::from_value(source), reads);
  }
  if (std::ranges::count(sources, kTrue) > 0)
    reads.merge(CellAccessLog::list_inherited_reads(call));
  CellAccessLog::add_own_writes(call, reads);
  return encode_reads(call.get_heap(), reads);
}

/// Returns the encoded reads of `parts`, which `value` depends on. Repeated exports of many reads
/// return one snapshot; see CellAccessLog::import_encoded_reads.
Value export_source_reads(CallContext& call, Value value, RestArguments parts) {
  Heap& heap = call.get_heap();
  std::vector<Value> sources;
  flatten_sources(heap, parts, sources);
  if (!std::ranges::all_of(sources, BytevectorRef::matches) ||
      std::ranges::none_of(sources, [](Value source) {
        return get_raw_bytes(source).size() > select_path_limit(kMaxSmallSourceBytes);
      }))
    return encode_source_reads(call, value, sources);
  // The latest export: a list of the reads, the count of writes and the sources.
  static const Value key = intern_permanent_symbol("%exported-reads");
  const Value previous = call.get_process_local(key);
  sources.insert(sources.begin(), Value::from_fixnum(CellAccessLog::count_own_writes(call)));
  const bool is_repeated = previous.is_pair() && get_list_elements(get_cdr(previous)) == sources;
  if (is_repeated && is_frozen(get_car(previous))) return get_car(previous);
  const Value reads = is_repeated ? freeze_value(heap, get_car(previous), SegmentKind::kFrozen)
                                  : encode_source_reads(call, value, sources);
  call.set_process_local(key, heap.make_pair(reads, heap.make_list(sources)));
  return reads;
}

Value attach_last_reads(CallContext& call, Value message, RestArguments sources) {
  // For a reply, stored code may pass its `from` first.
  const size_t first_index = !sources.empty() && sources[0].is_pair() ? 1 : 0;
  const Value reads = export_source_reads(call, message, sources.subspan(first_index));
  return reads.is_false() ? message : make_carrier(call.get_heap(), reads, message);
}

void inherit_reads(CallContext& call, BytevectorRef reads) {
  CellAccessLog::inherit_reads(call, reads);
}

Value make_pin(Heap& heap, std::span<const Value> sources, Value outer_pins) {
  return heap.make_pair(heap.make_pair(kFalse, heap.make_list(sources)), outer_pins);
}

Value get_pins(CallContext& call) { return CellAccessLog::get_pins(call); }

/// `pins` is a list of pins, or any part of one.
bool has_unshared_read(Value pins) {
  if (VectorRef::matches(pins))
    return std::ranges::any_of(VectorRef(pins).get_slots(), has_unshared_read);
  for (; pins.is_pair(); pins = get_cdr(pins)) {
    if (has_unshared_read(get_car(pins))) return true;
  }
  return has_read_flag(pins) || (VectorRef::matches(pins) && has_unshared_read(pins));
}

void share_pinned_cells(CallContext& call, Value thunk, Value sources) {
  if (has_unshared_read(sources) || has_unshared_read(CellAccessLog::get_pins(call)))
    share_reached_cells(call.get_heap(), thunk);
}

Value export_pins(CallContext& call, RestArguments sources) {
  const Value pins = make_pin(call.get_heap(), sources, CellAccessLog::get_pins(call));
  return encode_reads(call.get_heap(), CellAccessLog::list_pinned_reads(call, pins));
}

void inherit_pins(CallContext& call, Value reads) {
  CellAccessLog::set_pins(call, make_pin(call.get_heap(), {&reads, 1}, kNull));
}

/// `parts` are the sources of a pin or a message. Returns a pair of the encoded reads and a list
/// of the unshared cells.
Value capture_reads(CallContext& call, RestArguments parts) {
  std::vector<Value> sources;
  flatten_sources(call.get_heap(), parts, sources);
  TaskReads reads;
  Value cells = kNull;
  for (const Value source : sources) {
    if (is_private_cell(source)) cells = call.get_heap().make_pair(source, cells);
    reads = decode_reads(source.is_pair() ? get_cdr(source) : source, {}, std::move(reads));
  }
  CellAccessLog::add_own_writes(call, reads);
  return call.get_heap().make_pair(encode_reads(call.get_heap(), reads), cells);
}

void adopt_reads(CallContext& call, PairRef captured_reads) {
  static const Value key = intern_permanent_symbol("%adopted-reads");
  const Value previous = call.get_process_local(key);
  const Value encoded_reads = captured_reads.get_car();
  // A loop that calls one closure decodes its reads once.
  TaskReads reads = decode_reads(previous == encoded_reads ? kFalse : encoded_reads);
  for (const Value cell : ListElements(captured_reads.get_cdr())) {
    if (is_shared_cell(cell)) reads[hash_cell(BoundObject::from_value(cell))] = 0;
  }
  if (reads.empty()) return;
  CellAccessLog::adopt_reads(call, reads);
  call.set_process_local(key, encoded_reads);
}

Value attach_result_reads(CallContext& call, Value value) {
  share_reached_cells(call.get_heap(), value);
  return attach_reads(call.get_heap(), value, CellAccessLog::export_reads(call, value));
}

constexpr Builtin kReadAttachmentBuiltins[] = {
    {"(%encode-reads start end)", "Returns the reads between two values of the read clock, or #f.",
     invoke_builtin<encode_interval_reads>},
    {"(%encode-reads-since start)", "Returns the first read of each cell after `start`, or #f.",
     invoke_builtin<encode_reads_since>},
    {"(%omit-reads reads cell ...)", "Returns a result of `%encode-reads` without each `cell`.",
     invoke_builtin<omit_reads>},
    {"(%find-earlier-read cell end)",
     "Returns the read before the first send of `cell` if it was the last at `end`, or `cell`.",
     invoke_builtin<find_earlier_read>},
    {"(%find-unshared-read cell end)",
     "As `%find-earlier-read`, but returns #f for a shared `cell` without such a read.",
     invoke_builtin<find_unshared_read>},
    {"(%find-element-reads sequence end)",
     "As `%find-unshared-read`, for the elements of a list or vector.",
     invoke_builtin<find_element_reads>},
    {"(%filter-cell value)", "Returns `value` if it is a cell that may have been read, or else #f.",
     invoke_builtin<filter_cell>},
    {"(%peek-global thunk)", "As `%filter-cell`, for the only top-level variable of `thunk`.",
     invoke_builtin<peek_global>},
    {"(%attach-last-reads message source ...)", "Adds the reads of each `source` to `message`.",
     invoke_builtin<attach_last_reads>},
    {"(%attach-reply-reads reply source ...)", "The same, for stored code.",
     invoke_builtin<attach_last_reads>},
    {"(%encode-captured-reads procedure source ...)",
     "Returns the argument of `%inherit-reads!` for a process that runs `procedure`, or #f.",
     invoke_builtin<export_source_reads>},
    {"(%inherit-reads! reads)", "Makes `reads` the last reads of the cells that are not used yet.",
     invoke_builtin<inherit_reads>},
    {"(%get-pins)", "Returns the pinned reads.", invoke_builtin<get_pins>},
    {"(%set-pins pins)", "Replaces them.", invoke_builtin<CellAccessLog::set_pins>},
    {"(%share-pinned-cells thunk sources)",
     "Shares the cells that `thunk` reaches, if a pin or one of `sources` is an unshared cell.",
     invoke_builtin<share_pinned_cells>},
    {"(%export-pins source ...)",
     "Encodes the reads of each `source` and the pinned ones, or returns #f.",
     invoke_builtin<export_pins>},
    {"(%inherit-guard-reads! reads)", "Pins a result of `%export-pins` for the rest of this task.",
     invoke_builtin<inherit_pins>},
    {"(%capture-reads source ...)", "Returns the argument of `%adopt-reads` for a new closure.",
     invoke_builtin<capture_reads>},
    {"(%adopt-reads reads)", "Makes `reads` the last reads of the cells that are not used yet.",
     invoke_builtin<adopt_reads>},
    {"(%attach-reads value)", "Adds the reads of this process to the result of its job.",
     invoke_builtin<attach_result_reads>},
};

const BuiltinTopic kTopic("Boxes", kReadAttachmentBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
