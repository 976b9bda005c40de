#include "codec/segments/cell_sharing.h"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "bytecode/closure.h"
#include "codec/graph_copy.h"
#include "codec/segments/large_graph.h"
#include "codec/variable_names.h"
#include "objects/private_port.h"
#include "objects/private_weak_table.h"
#include "objects/shared_cell.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr size_t kMaxNamedCellCount = 4;
constexpr size_t kMaxNameSearchSlotCount = 4096;

RedefinitionTest may_be_redefined = [](Heap&, std::span<const Value>) { return true; };
BoundCopyRecorder record_bound_copies = [](Heap&, std::span<const std::pair<Value, Value>>) {};

/// What becomes read-only when `cell` is shared.
std::vector<Value> list_contents(Value cell) {
  if (PrivateWeakTable::matches(cell)) return PrivateWeakTable(cell).list_values();
  if (PrivatePort::matches(cell)) return {};
  return {load_slot(cell, 0)};
}

BoundObject& create_shared_object(Heap& heap, Value cell, std::string_view box_name) {
  heap.get_segment_use().has_shared_cell |= is_private_cell(cell);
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

/// Whether the owner's other references to `object` are redirected to its read-only copy. Closures
/// that read top-level variables are only if list_final_definitions allows it.
bool is_redirected(Value object, bool redirects_closures) {
  if (object.is_closure() && redirects_closures) return true;
  const Value environment = object.is_closure() ? ClosureRef(object).get_environment() : object;
  return is_in_shared_space(environment) || !EnvironmentRef::matches(environment);
}

std::vector<Value> list_source_objects(const GraphCopy& copy) {
  std::vector<Value> objects;
  for (const auto& [source, first_word] : copy.get_copied_objects())
    objects.push_back(Value::from_address(source, get_pointer_tag(first_word)));
  return objects;
}

void mark_bindings(Heap& heap, std::span<const Value> objects, std::string_view subject) {
  for (const Value object : objects) {
    if (!EnvironmentRef::matches(object)) continue;
    for (const Value binding : EnvironmentRef(object).get_bindings())
      heap.store_slot(binding, EnvironmentRef::kBindingSentSlot, intern_symbol(subject));
  }
}

/// Returns the private environments and closures without free variables that `contents` reach,
/// unless the RedefinitionTest holds or they reach too much.
std::vector<Value> list_final_definitions(Heap& heap, std::span<const Value> contents,
                                          const GraphCopy::CellMap& shared_cells) {
  GraphCopy copy({});
  copy.set_cell_map(shared_cells);
  for (const Value content : contents) copy.add_root(content);
  if (!copy.has_copied_environment()) return {};
  std::vector<Value> objects = list_source_objects(copy);
  copy.restore_source();
  std::erase_if(objects, [](Value object) {
    return object.is_closure() ? ClosureRef(object).get_free_count() != 0
                               : !EnvironmentRef::matches(object);
  });
  // A later send of one procedure could carry all of a larger segment, with the cells of others.
  copy.clear();
  copy.set_size_limit(kMinReferencedSize - 1);
  for (const Value object : objects) copy.add_root(object);
  copy.restore_source();
  return may_be_redefined(heap, objects) || copy.has_exceeded_limit() ? std::vector<Value>()
                                                                      : objects;
}

/// A flat graph in two segments. The prefix does not point to the rest, so the owner's top-level
/// procedures, which are in the prefix, do not keep the rest alive.
class ContentSegments {
 public:
  ContentSegments(std::span<const Value> words, size_t prefix_word_count, std::string_view subject)
      : prefix_size_(prefix_word_count * sizeof(Value)),
        prefix_base_(create_segment(words.first(prefix_word_count), subject)) {
    std::vector<Value> rest;
    if (prefix_word_count != 0) {
      rest.assign(words.begin() + static_cast<ptrdiff_t>(prefix_word_count), words.end());
      scan_slots(rest, [&](Value& slot) { slot = resolve_prefix_offset(slot); });
      words = rest;
    }
    rest_base_ = create_segment(words, subject);
  }

  Value resolve_value(Value value) const {
    return resolve_offset(resolve_prefix_offset(value), rest_base_);
  }

 private:
  static const Value* create_segment(std::span<const Value> words, std::string_view subject) {
    if (words.empty()) return nullptr;
    auto& segment = SegmentInstance::create(words, SegmentKind::kCellContent, subject);
    segment.has_identity = true;
    segment.content_origin = std::make_unique<ContentOrigin>();
    segment.content_origin->owner_pid = SharedCell::running_pid;
    return segment.get_base();
  }

  /// An offset into the prefix becomes a pointer, and any other one an offset into the rest.
  Value resolve_prefix_offset(Value value) const {
    if (!is_offset(value)) return value;
    return value.get_bits() < prefix_size_ ? resolve_offset(value, prefix_base_)
                                           : Value::from_bits(value.get_bits() - prefix_size_);
  }

  size_t prefix_size_;
  const Value* prefix_base_;
  const Value* rest_base_ = nullptr;
};

}  // namespace

ContentOrigin* find_own_origin(Value object) {
  const SegmentInstance* segment = SegmentInstance::find_containing(object);
  ContentOrigin* origin = segment != nullptr ? segment->content_origin.get() : nullptr;
  return origin != nullptr && origin->owner_pid == SharedCell::running_pid ? origin : nullptr;
}

bool is_bound_copy(Value object) {
  const ContentOrigin* origin = EnvironmentRef::matches(object) ? find_own_origin(object) : nullptr;
  return origin != nullptr && origin->bound_copies.contains(object);
}

void set_redefinition_hooks(RedefinitionTest test, BoundCopyRecorder recorder) {
  may_be_redefined = test;
  record_bound_copies = recorder;
}

void mark_stored_bindings(Heap& heap, Value content, std::string_view subject) {
  GraphCopy copy({});
  copy.add_root(content);
  const std::vector<Value> objects = list_source_objects(copy);
  copy.restore_source();
  mark_bindings(heap, objects, subject);
}

void share_cells(Heap& heap, std::span<const Value> cells, Value root) {
  const GraphCopy::CellMap shared_cells = create_shared_cells(heap, cells, root);
  std::vector<Value> contents;
  for (const Value cell : cells) {
    std::ranges::copy_if(list_contents(cell), std::back_inserter(contents), &Value::is_pointer);
  }

  const std::vector<Value> final_definitions = list_final_definitions(heap, contents, shared_cells);
  GraphCopy copy({});
  copy.set_cell_map(shared_cells);
  for (const Value object : final_definitions) copy.add_root(object);
  const size_t prefix_word_count = copy.get_words().size();
  GraphCopy::CellMap replacements = shared_cells;
  for (const Value content : contents) replacements[content] = copy.add_root(content);
  const std::vector<Value> objects = list_source_objects(copy);
  std::vector<Value> offsets;
  offsets.reserve(objects.size());
  for (const Value object : objects) {
    offsets.push_back(Value::from_bits(GraphCopy::get_copy_offset(object.get_address())));
  }
  copy.restore_source();
  if (copy.has_findings()) request_private_copy(heap, *copy.get_findings().large_segments.front());

  const std::string subject = describe_cells(cells, shared_cells);
  const ContentSegments segments(copy.get_words(), prefix_word_count, subject);
  mark_bindings(heap, objects, subject);
  for (auto& [original, replacement] : replacements)
    replacement = segments.resolve_value(replacement);
  for (const Value cell : cells) initialize_shared_object(cell, replacements);
  // A redirection overwrites its object, so none is made until all objects have been examined.
  std::vector<std::pair<Value, Value>> moves(shared_cells.begin(), shared_cells.end());
  std::vector<std::pair<Value, Value>> bound_copies;
  for (size_t index = 0; index < objects.size(); ++index) {
    const Value object = objects[index];
    const Value replacement = segments.resolve_value(offsets[index]);
    if (is_redirected(object, !final_definitions.empty())) moves.emplace_back(object, replacement);
    if (EnvironmentRef::matches(object) && !EnvironmentRef(object).get_bindings().empty())
      bound_copies.emplace_back(object, replacement);
  }
  for (const auto& [object, replacement] : bound_copies)
    find_own_origin(replacement)->bound_copies.insert(replacement);
  if (!bound_copies.empty()) record_bound_copies(heap, bound_copies);
  for (const auto& [object, replacement] : moves) heap.redirect_object(object, replacement);
  throw CollectionRequest{.has_shared_cells = true};
}

}  // namespace alate
