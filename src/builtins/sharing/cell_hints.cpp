#include "builtins/sharing/cell_hints.h"

#include "builtins/sharing/cell_search.h"
#include "codec/segments/segment_instance.h"
#include "data/lists.h"
#include "node/proxy/messages.h"
#include "objects/proxy.h"
#include "value/record_type.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

constexpr size_t kMaxHintCount = 32;
constexpr size_t kMaxCarriedContentBytes = size_t{16} << 10;

/// A hint is a vector of these. It has no kContent if sending that could be costly.
enum HintSlot : uint8_t { kCell, kVersion, kContent };

bool is_plain_atom(Value value) {
  return !value.is_pointer() || is_symbol(value) || RecordType::matches(value);
}

/// Whether `content` is small, and reaches no code, node-bound object or other segment.
bool is_cheap_to_send(Value content) {
  if (is_plain_atom(content)) return content != kUnbound;
  const SegmentInstance* segment = SegmentInstance::find_containing(content);
  if (segment == nullptr || segment->get_kind() != SegmentKind::kCellContent ||
      segment->get_size() > kMaxCarriedContentBytes)
    return false;
  bool is_self_contained = true;
  scan_slots(segment->get_words(), [&](Value slot) {
    is_self_contained &= is_plain_atom(slot) || segment->get_offset(slot) < segment->get_size();
  });
  return is_self_contained;
}

}  // namespace

Value list_cell_hints(Heap& heap, Value value) {
  if (!BoundObject::has_had_shared_cell) return kNull;
  Value hints = kNull;
  size_t hint_count = 0;
  const auto add_hint = [&](Value cell) {
    if (!is_shared_cell(cell) || hint_count == kMaxHintCount) return;
    const std::optional<CellState> state = find_latest_state(BoundObject::from_value(cell));
    if (!state) return;
    const Value slots[] = {cell, Value::from_fixnum(state->version), state->content};
    const size_t slot_count = is_cheap_to_send(state->content) ? kContent + 1 : kContent;
    hints =
        heap.make_pair(heap.make_object(ObjectType::kVector, std::span(slots, slot_count)), hints);
    ++hint_count;
  };
  CellSearch search({.visit_cell = add_hint});
  search.add_value(value);
  search.run_search(heap);
  return hints;
}

void install_cell_hints(Heap& heap, Value hints) {
  for (const Value hint : ListElements(hints)) {
    const std::span<const Value> slots = convert_argument<VectorRef>(hint).get_slots();
    if (slots.size() < kContent || !is_shared_cell(slots[kCell]))
      throw_type_error("the state of a cell", hint);
    BoundObject& cell = BoundObject::from_value(slots[kCell]).resolve_moves();
    if (!cell.is_proxy()) continue;
    CellCache& cache = static_cast<Proxy&>(cell).get_cell_cache();
    const auto version = convert_argument<int64_t>(slots[kVersion]);
    const std::optional<CellState> state = cache.find_state();
    if (version < cache.get_version() || (state && version == state->version)) continue;
    cache.record_hint(
        {slots.size() > kContent ? freeze_content(heap, slots[kContent], cell) : kAbsent, version});
  }
}

}  // namespace alate
