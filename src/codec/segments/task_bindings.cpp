#include "codec/segments/task_bindings.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "bytecode/closure.h"
#include "bytecode/named_procedure.h"
#include "codec/flatten.h"
#include "codec/segments/freeze.h"
#include "data/arithmetic.h"
#include "data/lists.h"

namespace alate {
namespace {

/// The key of a parameter that a program has made is a ref.
bool may_share_objects(Value bindings) {
  return std::ranges::any_of(get_list_elements(bindings), [](Value binding) {
    const Value value = get_cdr(binding);
    return get_car(binding).is_ref() && value.is_pointer() && !is_node_object(value) &&
           !is_number(value);
  });
}

/// Returns the segment of `slot` if a capture has a copy or another instance of it.
const SegmentInstance* find_copied_segment(Value slot) {
  const SegmentInstance* segment = SegmentInstance::find_containing(slot);
  return segment != nullptr && (is_captured(segment->get_kind()) ||
                                segment->get_kind() == SegmentKind::kCopyOnWrite)
             ? segment
             : nullptr;
}

/// The end of a flat graph of a procedure and then its bindings, which only the bindings reach.
struct BindingGraph {
  std::vector<Value> words;
  size_t start_offset = 0;
  Value root = kFalse;
  /// The objects at which the bindings enter what the procedure reaches.
  std::vector<Value> common_objects;
  boost::unordered_flat_map<Value, size_t> common_indexes;  ///< By their value in `words`.
  std::vector<Value> parameters;  ///< The private ones that the procedure reaches.
};

BindingGraph copy_bindings(Value procedure, Value bindings) {
  GraphCopy copy({.uses_snapshots = true});
  boost::unordered_flat_set<const SegmentInstance*> segments = {
      find_copied_segment(copy.add_root(procedure))};
  scan_slots(copy.get_words(), [&](Value slot) { segments.insert(find_copied_segment(slot)); });
  segments.erase(nullptr);
  BindingGraph graph{.start_offset = copy.get_size()};
  graph.root = copy.add_root(bindings);
  for (const auto& [source, first_word] : copy.get_copied_objects()) {
    if (GraphCopy::get_copy_offset(source) < graph.start_offset && first_word.is_header() &&
        Header(first_word).get_type() == ObjectType::kParameter)
      graph.parameters.push_back(Value::from_address(source, Value::kObjectTag));
  }
  graph.words.assign(copy.get_words().begin() + graph.start_offset / sizeof(Value),
                     copy.get_words().end());
  const auto find_source = [&](Value offset) {
    const auto object = std::ranges::lower_bound(
        copy.get_copied_objects(), offset.get_bits(), {},
        [](const auto& copied) { return GraphCopy::get_copy_offset(copied.source); });
    return Value::from_address(object->source, offset.get_tag());
  };
  const auto add_slot = [&](Value slot) {
    const bool is_common = is_offset(slot) ? slot.get_bits() < graph.start_offset
                                           : segments.contains(find_copied_segment(slot));
    if (is_common && graph.common_indexes.try_emplace(slot, graph.common_objects.size()).second)
      graph.common_objects.push_back(is_offset(slot) ? find_source(slot) : slot);
  };
  add_slot(graph.root);
  scan_slots(graph.words, add_slot);
  return graph;
}

/// As copy_bindings, but the procedure does not reach the initial value of a bound parameter, which
/// no task can read.
BindingGraph copy_visible_bindings(Value procedure, Value bindings) {
  constexpr size_t kInitialValueSlot = 1;
  BindingGraph graph = copy_bindings(procedure, bindings);
  if (graph.common_objects.empty()) return graph;
  const std::vector<Value> entries = get_list_elements(bindings);
  std::vector<std::pair<Value, Value>> initial_values;
  for (const Value parameter : graph.parameters) {
    const auto is_its_binding = [&](Value entry) {
      return get_car(entry) == load_slot(parameter, 0);
    };
    if (std::ranges::none_of(entries, is_its_binding)) continue;
    initial_values.emplace_back(parameter, load_slot(parameter, kInitialValueSlot));
    initialize_slot(parameter, kInitialValueSlot, kFalse);
  }
  // Nothing allocates or throws before the slots are restored: the first copy has succeeded.
  if (!initial_values.empty()) graph = copy_bindings(procedure, bindings);
  for (const auto& [parameter, value] : initial_values)
    initialize_slot(parameter, kInitialValueSlot, value);
  return graph;
}

/// Allocates `graph` in `heap`, with the elements of `captured` in place of its common objects.
Value place_bindings(Heap& heap, const BindingGraph& graph, VectorRef captured) {
  const std::span<Value> words(heap.allocate_words(graph.words.size()), graph.words.size());
  std::ranges::copy(graph.words, words.begin());
  const auto resolve_slot = [&](Value& slot) {
    if (const auto entry = graph.common_indexes.find(slot); entry != graph.common_indexes.end()) {
      slot = captured.load_slot(entry->second);
    } else if (is_offset(slot)) {
      slot = resolve_offset(Value::from_bits(slot.get_bits() - graph.start_offset), words.data());
    }
  };
  scan_slots(words, resolve_slot);
  Value root = graph.root;
  resolve_slot(root);
  return root;
}

/// The first object of a capture must be a closure. Returns one whose free variable is `contents`.
Value make_capture_root(Heap& heap, Value contents) {
  const ClosureRef maker(find_named_procedure("%make-capture-root").value());
  return heap.make_object(
      ObjectType::kClosure,
      {maker.get_code().get_definition().children.at(0)->get_value(), kFalse, contents});
}

}  // namespace

TaskStart freeze_task_start(Heap& heap, Value procedure, Value bindings) {
  // This also shares the procedure's cells, moves its large parts and refreshes its snapshots.
  const TaskStart separate{freeze_task_procedure(heap, procedure), bindings};
  if (!may_share_objects(bindings)) return separate;
  {
    // The same for the bindings, so that no task start copies a large part of them.
    GraphCopy copy(make_send_policy({.keeps_read_only = true}));
    flatten_value(heap, copy, bindings, /*moves_large_graphs=*/true);
  }
  const BindingGraph graph = copy_visible_bindings(procedure, bindings);
  if (graph.common_objects.empty()) return separate;
  const Value contents =
      heap.make_pair(procedure, heap.make_object(ObjectType::kVector, graph.common_objects));
  const Value frozen = ClosureRef(freeze_task_procedure(heap, make_capture_root(heap, contents)))
                           .get_free_variable(0);
  return {get_car(frozen), place_bindings(heap, graph, VectorRef(get_cdr(frozen)))};
}

}  // namespace alate
