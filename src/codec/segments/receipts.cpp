#include "codec/segments/receipts.h"

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "base/bytes.h"
#include "base/mix_bits.h"
#include "codec/flatten.h"
#include "codec/segments/object_directory.h"
#include "codec/segments/segment_rebinding.h"
#include "codec/wire/receipt_copy.h"
#include "codec/wire/segment_blob.h"
#include "value/symbol.h"

namespace alate {
namespace {

using enum SegmentKind;

/// The receipt id of a segment that the process has created. Every id fits in a fixnum.
constexpr uint64_t kOriginalId = 1;

uint64_t& obtain_id_entry(SegmentUse& use, const SegmentInstance& segment) {
  constexpr size_t kMinPrunedCount = 16;
  if (use.receipt_ids.size() > kMinPrunedCount + 2 * use.held_segments.size()) {
    boost::unordered::erase_if(use.receipt_ids, [&](const auto& entry) {
      return !use.held_segments.contains(entry.first);
    });
  }
  return use.receipt_ids[&segment];
}

/// The last object of a capture: a vector with an object and the id of each receipt, whether
/// has_inherited_capture holds, the number of receipts, and a tag.
class ReceiptTable {
 public:
  /// Empty if `capture` has no table.
  explicit ReceiptTable(const SegmentInstance& capture) {
    const std::span<const Value> words = capture.get_words();
    if (words.back() != get_tag() || !words[words.size() - 2].is_fixnum()) return;
    const uint64_t count = words[words.size() - 2].get_fixnum();
    if (count >= words.size() / 2 - 1) return;
    const std::span<const Value> table = words.last(get_word_count(count));
    if (table.front() != Header(ObjectType::kVector, table.size() - 1).get_word()) return;
    inherits_capture = !table[table.size() - 3].is_false();
    for (size_t index = 1; index < 2 * count; index += 2) {
      const SegmentInstance* receipt = SegmentInstance::find_containing(table[index]);
      if (receipt != nullptr && receipt->get_kind() == kCapturedReceipt)
        ids.emplace(receipt, table[index + 1].get_fixnum());
    }
  }
  ReceiptTable() = default;

  void append_words(std::vector<Value>& words) const {
    words.push_back(Header(ObjectType::kVector, get_word_count(ids.size()) - 1).get_word());
    // The order of addresses would give equal captures different hashes.
    std::map<uint64_t, Value> objects;
    for (const auto& [receipt, id] : ids) objects.emplace(id, receipt->get_first_object());
    for (const auto& [id, object] : objects)
      words.insert(words.end(), {object, Value::from_fixnum(id)});
    mark_if_collecting(get_tag());
    words.insert(words.end(),
                 {inherits_capture ? kTrue : kFalse, Value::from_fixnum(ids.size()), get_tag()});
  }

  boost::container::flat_map<const SegmentInstance*, uint64_t> ids;
  bool inherits_capture = false;

 private:
  static size_t get_word_count(size_t receipt_count) { return 4 + 2 * receipt_count; }
  static Value get_tag() {
    static const Value tag = intern_permanent_symbol("%captured-receipts");
    return tag;
  }
};

const SegmentInstance& get_adopted_capture(Heap& heap) {
  return *SegmentInstance::find_containing(heap.get_segment_use().capture.get_value());
}

uint64_t get_copy_id(uint64_t receipt_id, SegmentKind kind) {
  return mix_bits(receipt_id) + static_cast<uint64_t>(kind);
}

bool is_in_captured_receipt(Value value) {
  const SegmentInstance* segment = SegmentInstance::find_containing(value);
  return segment != nullptr && segment->get_kind() == kCapturedReceipt;
}

/// Per unit of `capture`, whether the object that starts there reaches a captured receipt.
std::vector<bool> compute_receipt_referrers(const SegmentInstance& capture) {
  const std::span<const Value> words = capture.get_words();
  std::vector<std::pair<size_t, size_t>> edges;  // The unit indexes of a target and a referrer.
  std::vector<size_t> pending;
  for (size_t index = 0; index < words.size(); index += get_object_word_count(words[index])) {
    scan_slots(words.subspan(index, get_object_word_count(words[index])), [&](Value slot) {
      if (!slot.is_pointer()) return;
      if (capture.get_offset(slot) < capture.get_size()) {
        edges.emplace_back(capture.get_offset(slot) / kUnitSize, index / 2);
      } else if (is_in_captured_receipt(slot)) {
        pending.push_back(index / 2);
      }
    });
  }
  std::ranges::sort(edges);
  std::vector<bool> referrers(words.size() / 2);
  while (!pending.empty()) {
    const size_t unit_index = pending.back();
    pending.pop_back();
    if (referrers[unit_index]) continue;
    referrers[unit_index] = true;
    for (const auto& edge :
         std::ranges::equal_range(edges, unit_index, {}, &std::pair<size_t, size_t>::first))
      pending.push_back(edge.second);
  }
  return referrers;
}

/// Whether `value` is an object of `capture` that reaches a captured receipt.
bool is_receipt_referrer(const SegmentInstance& capture, Value value) {
  if (!value.is_pointer() || capture.get_offset(value) >= capture.get_size()) return false;
  SegmentInstance::Extension& extension = capture.obtain_extension();
  std::call_once(extension.receipt_referrers_flag,
                 [&] { extension.receipt_referrers = compute_receipt_referrers(capture); });
  return extension.receipt_referrers[capture.get_offset(value) / kUnitSize];
}

/// Returns a segment with the objects of `capture` at the same offsets, in which those that reach a
/// receipt refer to its copy. The others keep their identity in `capture`, since a cell may already
/// hold them. Every task of the capture gets the same result, on any node.
const SegmentInstance& obtain_switched_capture(const SegmentInstance& capture,
                                               const SegmentRebinding& copies) {
  auto& switched = SegmentInstance::allocate(capture.get_words().size(), kTaskCapture);
  const std::span<Value> words = switched.get_incomplete_words();
  std::ranges::copy(capture.get_words(), words.begin());
  scan_slots(words, [&](Value& slot) {
    if (is_receipt_referrer(capture, slot)) slot = switched.get_object(capture.get_offset(slot));
    mark_if_collecting(slot);
  });
  copies.rebind_graph(kFalse, words);
  words.back() = capture.get_first_object();  // In place of the tag: the hash covers `capture`.
  capture.mark();
  switched.is_in_traversal_order = false;
  switched.reached_cell_segment_count = capture.reached_cell_segment_count;
  return intern_segment(switched);
}

void schedule_switch(Heap& heap) {
  const SegmentInstance& capture = get_adopted_capture(heap);
  SegmentRebinding copies;
  for (const auto& [receipt, id] : ReceiptTable(capture).ids) {
    copies.add_replacement(
        *receipt, obtain_receipt_copy(*receipt, get_copy_id(id, kTaskCapture), kTaskCapture));
  }
  // The switched capture keeps the original and the copies alive.
  const Pinned switched(obtain_switched_capture(capture, copies));
  SegmentUse& use = heap.get_segment_use();
  use.capture = {};
  use.shared_pointer_map = [&capture, switched, copies](Value pointer) {
    return is_receipt_referrer(capture, pointer)
               ? switched.get_object<SegmentInstance>().get_object(capture.get_offset(pointer))
               : copies.rebind_graph(pointer, {});
  };
}

/// The large segments of `copy`, and the captured receipts that `graph` points to.
std::vector<const SegmentInstance*> list_possible_receipts(const GraphCopy& copy,
                                                           const FlatGraph& graph) {
  std::vector<const SegmentInstance*> segments = copy.get_findings().large_segments;
  if (!copy.get_referenced_kinds().contains(kCapturedReceipt)) return segments;
  const auto add_receipt = [&](Value slot) {
    const SegmentInstance* segment = SegmentInstance::find_containing(slot);
    if (is_in_captured_receipt(slot) && std::ranges::count(segments, segment) == 0)
      segments.push_back(segment);
  };
  add_receipt(graph.root);
  scan_slots(graph.words, add_receipt);
  return segments;
}

}  // namespace

uint64_t obtain_receipt_id(Heap& heap, const SegmentInstance& receipt) {
  if (receipt.get_kind() == kCapturedReceipt && has_captured_receipts(heap)) {
    const ReceiptTable table(get_adopted_capture(heap));
    if (const auto entry = table.ids.find(&receipt); entry != table.ids.end()) return entry->second;
  }
  uint64_t& id = obtain_id_entry(heap.get_segment_use(), receipt);
  if (id == 0) id = SegmentInstance::generate_id() & Value::kMaxFixnum;
  return id;
}

void record_segment_creator(Heap& heap, const SegmentInstance& segment) {
  obtain_id_entry(heap.get_segment_use(), segment) = kOriginalId;
}

std::vector<const SegmentInstance*> separate_receipts(Heap& heap, const GraphCopy& copy,
                                                      SegmentKind kind, bool inherits_capture,
                                                      FlatGraph& graph,
                                                      std::vector<Value>& storage) {
  std::vector<const SegmentInstance*> segments = list_possible_receipts(copy, graph);
  SegmentRebinding rebinding;
  ReceiptTable table;
  table.inherits_capture = inherits_capture;
  bool needs_resolution = false;
  std::erase_if(segments, [&](const SegmentInstance* segment) {
    const SegmentInstance& held = copy.get_held_segment(*segment);
    if (!is_receipt(held)) return false;
    const uint64_t id = obtain_receipt_id(heap, held);
    if (id == kOriginalId && kind == kTaskCapture) return false;
    const SegmentInstance* replacement = nullptr;
    if (id == kOriginalId) {
      try_obtain_blob(*segment);  // Its hash names the objects.
      replacement = &segment->obtain_instance(kind);
    } else if (kind == kTaskCapture && !graph.words.empty()) {
      // A second receipt of one segment needs another address, so it is copied at once.
      const SegmentInstance& instance = segment->obtain_instance(kCapturedReceipt);
      if (table.ids.emplace(&instance, id).second) replacement = &instance;
    }
    if (replacement == nullptr)
      replacement = &obtain_receipt_copy(*segment, get_copy_id(id, kind), kind);
    needs_resolution |= is_divisible(*replacement) && !try_register_segment(*replacement);
    rebinding.add_replacement(*segment, *replacement);
    return true;
  });
  const std::span<Value> words(const_cast<Value*>(graph.words.data()), graph.words.size());
  graph.root = rebinding.rebind_graph(graph.root, words);
  if (needs_resolution) graph.root = resolve_graph_objects(graph.root, words, {kCellContent});
  if (!table.ids.empty() || inherits_capture) {
    if (graph.words.data() != storage.data())
      storage.assign(graph.words.begin(), graph.words.end());
    table.append_words(storage);
    graph.words = storage;
  }
  return segments;
}

bool has_inherited_capture(const SegmentInstance& request) {
  return ReceiptTable(request).inherits_capture;
}

void adopt_capture(Heap& heap, Value object) {
  const SegmentInstance* capture = SegmentInstance::find_containing(object);
  if (capture == nullptr || ReceiptTable(*capture).ids.empty()) return;
  SegmentUse& use = heap.get_segment_use();
  use.capture = Pinned(object);
  use.checked_copy_count = 0;
}

void switch_receipts_for_store(Heap& heap, const FlatGraph& graph, SegmentKind kind) {
  if (!has_captured_receipts(heap)) return;
  const SegmentInstance& capture = get_adopted_capture(heap);
  bool is_reached = false;
  const auto check_slot = [&](Value slot) {
    is_reached = is_reached || is_receipt_referrer(capture, slot) ||
                 (kind != kTaskCapture && is_in_captured_receipt(slot));
  };
  check_slot(graph.root);
  scan_slots(graph.words, check_slot);
  if (!is_reached) return;
  schedule_switch(heap);
  throw CollectionRequest{};
}

void switch_receipts_for_send(Heap& heap, Value value) {
  if (!has_captured_receipts(heap)) return;
  GraphCopy copy({});
  const Value root = copy.add_root(value);
  copy.restore_source();
  switch_receipts_for_store(heap, {root, copy.get_words()}, kCellContent);
}

bool may_switch_for_read(const Heap& heap) {
  return has_captured_receipts(heap) &&
         heap.find_segment_use()->checked_copy_count != get_receipt_copy_count();
}

bool schedule_switch_for_read(Heap& heap, Value content) {
  if (!content.is_pointer() || !may_switch_for_read(heap)) return false;
  heap.get_segment_use().checked_copy_count = get_receipt_copy_count();
  const bool has_copy =
      std::ranges::any_of(ReceiptTable(get_adopted_capture(heap)).ids, [](const auto& entry) {
        return has_receipt_copy(*entry.first, get_copy_id(entry.second, kTaskCapture));
      });
  if (has_copy) schedule_switch(heap);
  return has_copy;
}

Value export_receipt_ids(Heap& heap, std::span<const Value> roots) {
  const SegmentUse& use = heap.get_segment_use();
  std::vector<Value> entries = {use.capture.get_value()};
  if (!use.held_segments.empty() && !use.receipt_ids.empty()) {
    // SegmentUse also names segments that are unreachable or freed.
    GraphCopy copy(make_send_policy(kMigrationOptions));
    for (const Value root : roots) copy.add_root(root);
    copy.restore_source();
    for (const SegmentInstance* segment : copy.get_findings().large_segments) {
      if (const auto entry = use.receipt_ids.find(segment); entry != use.receipt_ids.end())
        entries.insert(entries.end(),
                       {segment->get_first_object(), Value::from_fixnum(entry->second)});
    }
  }
  return entries.size() == 1 && entries.front().is_false()
             ? kFalse
             : heap.make_object(ObjectType::kVector, entries);
}

void import_receipt_ids(Heap& heap, Value entries) {
  if (!VectorRef::matches(entries) || VectorRef(entries).get_length() == 0) return;
  const std::span<const Value> slots = VectorRef(entries).get_slots();
  adopt_capture(heap, slots.front());
  for (size_t index = 1; index + 1 < slots.size(); index += 2) {
    const SegmentInstance* segment = SegmentInstance::find_containing(slots[index]);
    if (segment == nullptr || !slots[index + 1].is_fixnum())
      throw DecodeError("a receipt id of a migrated process is malformed");
    heap.get_segment_use().receipt_ids[segment] = slots[index + 1].get_fixnum();
  }
}

}  // namespace alate
