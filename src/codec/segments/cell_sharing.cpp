// The costs of a shared cell:
// - First send of a cell: One scan of the heap, which later cells reuse until the next major
//   collection. A content of over 4,096 objects takes a major collection.
// - A content reuses a part of an earlier one, or of a task's capture: It can keep all of that
//   alive; `thaw` the part to avoid that. Small parts near the root, the tail of a history and
//   groups of large elements have segments of their own.
// - A read from another node: The stores that the node lacks. Beyond about 2,000 stores or 8 MB, or
//   if most of them is garbage, all that the content reaches, after each change.
// - A remote `box-update!` captures a read-only object, or a task a part of a content or dataset:
//   That object, if it is a small part of a content or dataset. Otherwise its segment, once per
//   node.
// - A segment arrives at a node that holds a part of it: One more copy of the rest.

#include "codec/segments/cell_sharing.h"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "bytecode/procedure_stub.h"
#include "codec/graph_copy.h"
#include "codec/segments/content_marks.h"
#include "codec/segments/large_graph.h"
#include "codec/segments/receipts.h"
#include "codec/segments/snapshot.h"
#include "codec/segments/stub_insertion.h"
#include "codec/variable_names.h"
#include "objects/private_port.h"
#include "objects/private_weak_table.h"
#include "objects/shared_cell.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr size_t kMaxNamedCellCount = 4;
constexpr size_t kMaxNameSearchSlotCount = 4096;

/// What becomes read-only when `cell` is shared.
std::vector<Value> list_contents(Value cell) {
  if (PrivateWeakTable::matches(cell)) return PrivateWeakTable(cell).list_values();
  if (PrivatePort::matches(cell)) return {};
  return {load_slot(cell, 0)};
}

BoundObject& create_shared_object(Heap& heap, Value cell, std::string_view box_name) {
  if (is_private_cell(cell)) return SharedCell::create_from(cell, box_name);
  if (PrivatePort::matches(cell)) return PrivatePort(cell).obtain_port(heap);
  return *new WeakTable(PrivateWeakTable(cell).get_creator_pid());
}

/// `replacements` has the shared form of each cell and content.
void initialize_shared_object(Value cell, const GraphCopy::CellMap& replacements) {
  const auto share = [&](Value value) {
    const auto entry = replacements.find(value);
    return entry == replacements.end() ? value : entry->second;
  };
  BoundObject& object = BoundObject::from_value(share(cell));
  if (is_private_cell(cell)) {
    static_cast<SharedCell&>(object).initialize(share(load_slot(cell, 0)));
  } else if (PrivateWeakTable::matches(cell)) {
    PrivateWeakTable(cell).copy_entries(static_cast<WeakTable&>(object), share);
  }
}

GraphCopy::CellMap create_shared_cells(Heap& heap, std::span<const Value> cells, Value root) {
  boost::unordered_flat_map<Value, std::string_view> box_names;
  size_t visited_slot_count = 0;
  visit_with_variable_names(root, [&](Value object, Value name) {
    if (is_in_shared_space(object)) return false;
    if (is_private_cell(object) && !name.is_false()) box_names[object] = get_symbol_name(name);
    visited_slot_count += get_sent_slots(object).size();
    return visited_slot_count <= kMaxNameSearchSlotCount;
  });
  GraphCopy::CellMap shared_cells;
  for (const Value cell : cells) {
    shared_cells[cell] = create_shared_object(heap, cell, box_names[cell]).get_value();
  }
  return shared_cells;
}

/// Names the cells whose content is about to become read-only.
std::string describe_cells(std::span<const Value> cells, const GraphCopy::CellMap& shared_cells) {
  std::vector<std::string> names;
  for (const Value cell : cells) {
    const auto is_private = [](Value value) {
      return value.is_pointer() && !is_in_shared_space(value);
    };
    if (std::ranges::none_of(list_contents(cell), is_private)) continue;
    const std::string name = BoundObject::from_value(shared_cells.at(cell)).get_subject();
    if (std::ranges::find(names, name) == names.end()) names.push_back(name);
    if (names.size() == kMaxNamedCellCount) break;
  }
  return fmt::format("{}", fmt::join(names, " or "));
}

/// Whether the owner's other references to the private `object` are redirected to its read-only
/// copy. A stamped closure must follow later definitions, so it stays unless it has a stub.
bool is_redirected(Value object) {
  return !EnvironmentRef::matches(object) && !is_stamped_closure(object);
}

std::vector<Value> list_source_objects(const GraphCopy& copy) {
  std::vector<Value> objects;
  for (const auto& [source, first_word] : copy.get_copied_objects())
    objects.push_back(Value::from_address(source, get_pointer_tag(first_word)));
  return objects;
}

/// The roots of the segments that precede the rest of a content.
struct Definitions {
  std::vector<Value> data;        ///< Reaches no closure. Empty unless the definitions are large.
  std::vector<Value> procedures;  ///< Private environments, and closures without free variables.
};

/// Returns the values of the variables in the environments among `procedures` that reach no
/// private closure.
std::vector<Value> list_plain_data(std::span<const Value> procedures,
                                   const GraphCopy::CellMap& shared_cells) {
  std::vector<Value> values;
  for (const Value object : procedures) {
    if (!EnvironmentRef::matches(object)) continue;
    std::ranges::copy_if(get_sent_slots(object), std::back_inserter(values), [](Value slot) {
      return slot.is_pointer() && !slot.is_closure() && !EnvironmentRef::matches(slot);
    });
  }
  GraphCopy copy({});
  copy.set_cell_map(shared_cells);
  std::vector<Value> data;
  std::map<uint64_t, bool> is_plain_by_end;  // By the offset at which the copy of a value ends.
  for (const Value value : values) {
    const size_t first_index = copy.get_words().size();
    copy.add_root(value);
    if (copy.get_words().size() == first_index) continue;
    bool is_plain = true;
    scan_slots(copy.get_words().subspan(first_index), [&](Value slot) {
      if (!is_offset(slot)) return;
      const auto earlier = is_plain_by_end.upper_bound(slot.get_bits());
      is_plain &= !slot.is_closure() && (earlier == is_plain_by_end.end() || earlier->second);
    });
    is_plain_by_end[copy.get_size()] = is_plain;
    if (is_plain) data.push_back(value);
  }
  return data;
}

/// Returns the definitions that `contents` reach.
Definitions list_definitions(Heap& heap, std::span<const Value> contents,
                             const GraphCopy::CellMap& shared_cells) {
  GraphCopy copy({});
  copy.set_cell_map(shared_cells);
  for (const Value content : contents) copy.add_root(content);
  Definitions definitions{.procedures = list_source_objects(copy)};
  copy.restore_source();
  if (copy.has_findings()) request_private_copy(heap, *copy.get_findings().large_segments.front());
  if (!copy.has_copied_environment()) return {};
  const bool is_large = copy.get_size() >= kMinReferencedSize;
  copy.clear();
  std::erase_if(definitions.procedures, [](Value object) {
    const Value target = skip_stub(object);
    return target.is_closure() ? ClosureRef(target).get_free_count() != 0
                               : !EnvironmentRef::matches(object);
  });
  if (is_large) definitions.data = list_plain_data(definitions.procedures, shared_cells);
  return definitions;
}

/// A flat graph in consecutive segments. None points to a later one, so the owner's top-level
/// procedures do not keep the rest of the content alive.
class ContentSegments {
 public:
  /// `end_indexes` has the index in `words` at which each segment ends.
  ContentSegments(std::span<const Value> words, std::span<const size_t> end_indexes,
                  std::string_view subject) {
    size_t first_index = 0;
    for (const size_t end_index : end_indexes) {
      if (end_index == first_index) continue;
      std::span<const Value> part = words.subspan(first_index, end_index - first_index);
      std::vector<Value> relocated;
      if (first_index != 0) {
        relocated.assign(part.begin(), part.end());
        scan_slots(relocated, [&](Value& slot) { slot = resolve_value(slot); });
        part = relocated;
      }
      segments_.push_back(&create_segment(part, subject));
      first_index = end_index;
    }
  }

  /// An offset into an existing segment becomes a pointer, and any other one an offset into the
  /// next segment.
  Value resolve_value(Value value) const {
    if (!is_offset(value)) return value;
    for (const SegmentInstance* segment : segments_) {
      if (value.get_bits() < segment->get_size()) return segment->get_object(value.get_bits());
      value = Value::from_bits(value.get_bits() - segment->get_size());
    }
    return value;
  }

 private:
  static const SegmentInstance& create_segment(std::span<const Value> words,
                                               std::string_view subject) {
    auto& segment = SegmentInstance::create(words, SegmentKind::kCellContent, subject);
    return segment;
  }

  std::vector<const SegmentInstance*> segments_;
};

}  // namespace

void share_cells(Heap& heap, std::span<const Value> cells, Value root) {
  const GraphCopy::CellMap shared_cells = create_shared_cells(heap, cells, root);
  std::vector<Value> contents;
  for (const Value cell : cells) {
    std::ranges::copy_if(list_contents(cell), std::back_inserter(contents), &Value::is_pointer);
  }

  const StubReplacements stubs = Code::has_had_stamped_code()
                                     ? plan_stubs(heap, contents, ContentOrigin::kFirstSend)
                                     : StubReplacements();
  std::vector<Value> roots = contents;
  for (Value& root_object : roots) root_object = apply_replacement(stubs, root_object);

  const Definitions definitions = list_definitions(heap, roots, shared_cells);
  GraphCopy copy({});
  copy.set_cell_map(shared_cells);
  for (const Value object : definitions.data) copy.add_root(object);
  const size_t data_end_index = copy.get_words().size();
  for (const Value object : definitions.procedures) copy.add_root(object);
  const size_t procedure_end_index = copy.get_words().size();
  GraphCopy::CellMap replacements = shared_cells;
  for (const Value content : contents)
    replacements[content] = copy.add_root(apply_replacement(stubs, content));
  // Each private object, and the offset of its counterpart in the content.
  std::vector<std::pair<Value, Value>> moves;
  const auto add_move = [&](Value object, Value source) {
    moves.emplace_back(object, Value::from_bits(GraphCopy::get_copy_offset(source.get_address())));
  };
  for (const Value object : list_source_objects(copy)) {
    if (!stubs.contains(object)) add_move(object, object);
  }
  for (const auto& [object, replacement] : stubs) add_move(object, replacement);
  copy.restore_source();
  for (const Value root_object : roots)
    switch_receipts_for_store(heap, {root_object}, SegmentKind::kCellContent);
  switch_receipts_for_store(heap, {kFalse, copy.get_words()}, SegmentKind::kCellContent);
  std::erase_if(moves, [&](const auto& move) {
    return is_in_shared_space(move.first) || !is_redirected(apply_replacement(stubs, move.first));
  });

  const std::string subject = describe_cells(cells, shared_cells);
  const size_t end_indexes[] = {data_end_index, procedure_end_index, copy.get_words().size()};
  const ContentSegments segments(copy.get_words(), end_indexes, subject);
  for (auto& [original, replacement] : replacements) {
    replacement = segments.resolve_value(replacement);
    add_content_marks(replacement);
  }
  for (const Value cell : cells) initialize_shared_object(cell, replacements);
  // A snapshot may have a closure that now has a stub, and whose definitions no longer invalidate
  // it.
  if (!stubs.empty()) ++snapshot_epoch;
  // A redirection overwrites its object, so none is made until all objects have been examined.
  for (const auto& [cell, shared_cell] : shared_cells) heap.redirect_object(cell, shared_cell);
  for (const auto& [object, offset] : moves)
    heap.redirect_object(object, segments.resolve_value(offset));
  throw CollectionRequest{.has_shared_cells = true};
}

}  // namespace alate
