#include "builtins/sharing/view_transfer.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/mix_bits.h"
#include "builtins/sharing/cell_search.h"
#include "codec/segments/content_marks.h"
#include "codec/segments/freeze.h"
#include "codec/segments/segment_instance.h"
#include "codec/segments/snapshot.h"
#include "codec/segments/stub_insertion.h"
#include "compiler/top_level/relinking.h"
#include "data/lists.h"
#include "heap/unlimited_allocation.h"
#include "objects/shared_cell.h"
#include "process/carrier.h"
#include "value/identity.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

/// For the definitions that a send carries because a cell on another node may need them.
constexpr size_t kMaxSpeculativeBytes = size_t{64} << 10;

/// The keys of this file in KnownDefinitions::obtain_cache are negative.
enum class CacheKind : uint8_t {
  kFrozenChanges,  ///< A read-only copy of the changes of the process's own view.
  /// The SharedCell::get_link_store_count at which a large segment needed no definition.
  kUnaffectedSegment,
  kSearchedContent,  ///< The latest content of a cell for which apply_message_views has finished.
  kCount,
};

Value make_cache_key(CacheKind kind, uint64_t number = 0) {
  const uint64_t key = number * static_cast<uint64_t>(CacheKind::kCount) + static_cast<int>(kind);
  return Value::from_fixnum(-1 - static_cast<int64_t>(key & Value::kMaxFixnum));
}

/// Returns the bytes that sending `definition` takes. Returns nothing if they exceed `max_bytes`,
/// or if the send would have an effect: sharing a cell, or forbidding the `set!` of a new variable.
std::optional<size_t> measure_definition(Value definition, size_t max_bytes) {
  size_t byte_count = 0;
  boost::unordered_flat_set<Value> visited;
  for (std::vector<Value> pending = {definition}; !pending.empty() && byte_count <= max_bytes;) {
    const Value object = pending.back();
    pending.pop_back();
    if (!object.is_pointer() || !visited.insert(object).second) continue;
    if (is_private_bound_value(object) || BoundObject::matches(object)) return std::nullopt;
    if (is_in_shared_space(object) && !is_active_stub(object)) {
      const SegmentInstance* segment = SegmentInstance::find_containing(object);
      if (segment == nullptr) continue;
      if (stays_read_only_when_sent(segment->get_kind())) {
        if (segment->get_reach().has_shared_cell) return std::nullopt;
        if (segment->get_kind() == SegmentKind::kFrozen) byte_count += segment->get_size();
        continue;
      }
    }
    if (is_active_stub(object)) {
      pending.push_back(resolve_stub(object));
      continue;
    }
    if (EnvironmentRef::matches(object) &&
        std::ranges::any_of(EnvironmentRef(object).get_bindings(), [](Value element) {
          const BindingRef binding(element);
          return !binding.was_ever_sent() && !binding.get_content().is_closure();
        }))
      return std::nullopt;
    byte_count += get_object_word_count(*object.get_address()) * sizeof(Value);
    if (byte_count <= max_bytes)
      std::ranges::copy(get_sent_slots(object), std::back_inserter(pending));
  }
  return byte_count <= max_bytes ? std::optional(byte_count) : std::nullopt;
}

/// Selects what one send carries. An exported view is a ViewRef.
class ViewExporter {
 public:
  ViewExporter(Heap& heap, KnownDefinitions known, ViewReceiver receiver)
      : heap_(heap), known_(known), receiver_(receiver) {}

  /// Returns whether `value` reaches a shared cell.
  bool search_value(Value value) {
    // A send that shares the first cell is executed again.
    if ((!BoundObject::has_had_shared_cell && !has_had_content_marks()) ||
        is_small_without_cells(value))
      return false;
    store_count_ = Value::from_fixnum(SharedCell::get_link_store_count());
    cell_search_.add_value(value);
    cell_search_.run_search(heap_);
    if (!has_unknown_content_ && !has_change_ && message_views_.is_null()) {
      for (const Value key : segment_keys_)
        known_.obtain_cache(heap_).store_value(heap_, key, store_count_);
    }
    return has_cell_;
  }

  Value export_views() {
    ListBuilder exported_views(heap_);
    std::vector<Value> views =
        get_list_elements(merge_views(heap_, known_.get_start_views(), message_views_));
    if (const auto bindings = known_.find_own_bindings();
        bindings && bindings->get_view().get_generation() != 0)
      views.push_back(bindings->get_view());
    for (const Value element : views) {
      const ViewRef view(element);
      if (has_unknown_content_) add_speculative_definitions(view);
      exported_views.append_element(ViewRef::create(heap_, view.get_namespace_id(),
                                                    view.get_generation(), export_changes(view),
                                                    obtain_definitions(view)));
    }
    return exported_views.finish_list();
  }

 private:
  void visit_cell(Value cell) {
    has_cell_ = true;
    const Value views = known_.find_message_views(heap_, cell);
    message_views_ = merge_views(heap_, message_views_, views);
    BoundObject& target = BoundObject::from_value(cell).resolve_moves();
    const bool is_visible = !target.is_proxy() && is_shared_cell(cell);
    has_unknown_content_ |= !is_visible;
    if (is_visible) cell_search_.add_value(static_cast<SharedCell&>(target).get_content());
  }

  void visit_stub(StubRef stub) {
    message_views_ = merge_views(heap_, message_views_, known_.find_message_views(heap_, stub));
    definition_search_.search_closure(stub.get_target(), message_views_);
  }

  bool enter_segment(const SegmentInstance& segment) {
    const Value key =
        make_cache_key(CacheKind::kUnaffectedSegment, segment.id + mix_bits(get_local_node_id()));
    if (known_.obtain_cache(heap_).find_value(heap_, key) == store_count_) {
      has_cell_ |= segment.get_reach().has_shared_cell;
      return false;
    }
    segment_keys_.push_back(key);
    return true;
  }

  void visit_change(ViewRef view, DefinitionKey key, Value definition) {
    has_change_ = true;
    if (definition == kAbsent) return;
    needed_definitions_.push_back({view, key, definition});
    cell_search_.add_value(definition);
  }

  /// `table` is that of the exported form of `view`.
  void add_definition(HashTableRef table, ViewRef view, DefinitionKey key, Value definition) {
    table.store_value(heap_, key.get_value(), definition);
    if (key.is_binding() && known_.is_own_namespace(view.get_namespace_id()))
      known_.find_own_bindings().value().get_binding(heap_, key.get_index()).mark_sent();
  }

  /// Returns the table of the exported form of `view`.
  HashTableRef obtain_definitions(ViewRef view) {
    const auto [entry, is_new] = definition_tables_.try_emplace(view.get_value());
    if (!is_new) return HashTableRef(entry->second);
    const HashTableRef table = HashTableRef::create(heap_, KeyEquivalence::kEqv);
    for (const auto& [source, key, definition] : needed_definitions_) {
      if (source.get_namespace_id() == view.get_namespace_id() &&
          source.get_generation() == view.get_generation())
        add_definition(table, view, key, definition);
    }
    entry->second = table;
    return table;
  }

  /// An earlier sender has already selected the definitions in another namespace's view.
  void add_speculative_definitions(ViewRef view) {
    const bool is_own = known_.is_own_namespace(view.get_namespace_id());
    std::vector<Value> keys;
    const auto add_key = [&](Value key, Value) { keys.push_back(key); };
    view.get_definitions().visit_entries(add_key);
    if (is_own) view.get_changes().visit_entries(add_key);
    const HashTableRef table = obtain_definitions(view);
    size_t remaining_bytes = kMaxSpeculativeBytes;
    for (; !keys.empty(); keys.pop_back()) {
      const Value definition = known_.find_definition(heap_, view, DefinitionKey(keys.back()));
      if (definition == kAbsent || table.find_value(heap_, keys.back()) != kAbsent) continue;
      if (is_own || receiver_ == ViewReceiver::kDetachedProcess) {
        const std::optional<size_t> byte_count = measure_definition(definition, remaining_bytes);
        if (!byte_count) continue;
        remaining_bytes -= *byte_count;
      }
      add_definition(table, view, DefinitionKey(keys.back()), definition);
    }
  }

  /// The result is read-only, so it crosses to a node once.
  Value export_changes(ViewRef view) {
    if (!known_.is_own_namespace(view.get_namespace_id())) return view.get_changes();
    const HashTableRef cache = known_.obtain_cache(heap_);
    const Value key = make_cache_key(CacheKind::kFrozenChanges);
    Value changes = cache.find_value(heap_, key);
    if (changes != kAbsent) return changes;
    changes = freeze_value(heap_, view.get_changes(), SegmentKind::kFrozen);
    cache.store_value(heap_, key, changes);
    return changes;
  }

  struct NeededDefinition {
    ViewRef view;
    DefinitionKey key;
    Value definition;
  };

  Heap& heap_;
  KnownDefinitions known_;
  ViewReceiver receiver_;
  CellSearch cell_search_{
      {.visit_cell = [this](Value cell) { visit_cell(cell); },
       .visit_stub = [this](Value stub) { visit_stub(StubRef(stub)); },
       .enter_segment = [this](const SegmentInstance& segment) { return enter_segment(segment); }}};
  DefinitionSearch definition_search_{
      heap_,
      known_,
      {.visit_change = [this](ViewRef view, DefinitionKey key,
                              Value definition) { visit_change(view, key, definition); },
       .visit_data = [this](Value data) { cell_search_.add_value(data); }}};
  Value store_count_ = kFalse;
  Value message_views_ = kNull;  ///< Of the cells and stubs that have been found.
  std::vector<Value> segment_keys_;
  std::vector<NeededDefinition> needed_definitions_;
  boost::unordered_flat_map<Value, Value> definition_tables_;
  bool has_cell_ = false;
  bool has_unknown_content_ = false;
  bool has_change_ = false;
};

/// Returns the exported `views` with tables of definitions that the process can extend.
Value import_views(Heap& heap, Value views) {
  ListBuilder imported_views(heap);
  for (const Value element : ListElements(views)) {
    const auto view = convert_argument<ViewRef>(element);
    imported_views.append_element(ViewRef::create(heap, view.get_namespace_id(),
                                                  view.get_generation(), view.get_changes(),
                                                  view.get_definitions().copy_table(heap)));
  }
  return imported_views.finish_list();
}

/// Gives `views` to the cells that `value` reaches, and to its stubs that they change.
void add_reached_views(Heap& heap, KnownDefinitions known, Value value, Value views) {
  CellSearch* cell_search = nullptr;
  const auto visit_stub = [&](Value stub) {
    bool has_change = false;
    DefinitionSearch(heap, known,
                     {.visit_change = [&](ViewRef, DefinitionKey, Value) { has_change = true; },
                      .visit_data = [&](Value data) { cell_search->add_value(data); }})
        .search_closure(StubRef(stub).get_target(), views);
    if (has_change) known.add_message_views(heap, stub, views);
  };
  CellSearch search({.visit_cell = [&](Value cell) { known.add_message_views(heap, cell, views); },
                     .visit_stub = visit_stub});
  cell_search = &search;
  search.add_value(value);
  // A new definition may be all that reaches a cell.
  for (const Value view : ListElements(views)) search.add_value(ViewRef(view).get_definitions());
  search.run_search(heap);
}

Value relink_procedure(CallContext& call, Value procedure) {
  if (!StubRef::matches(procedure)) throw_type_error("a procedure from a shared cell", procedure);
  const StubRef stub(procedure);
  if (!stub.get_target().is_closure()) throw_missing_definition(stub);
  const std::optional<KnownDefinitions> known = find_known_definitions(call);
  if (!known) return stub.get_target();
  const Value cached = find_relinked_stub(call.get_heap(), *known, stub);
  return cached != kAbsent ? cached : resolve_stub(stub);
}

constexpr Builtin kViewBuiltins[] = {
    {"(%relink-procedure stub)", "Returns the procedure that `stub` calls in this process.",
     invoke_builtin<relink_procedure>},
    {"(%install-views! views)", "Adds the views of the process that started this one.",
     invoke_builtin<install_start_views>},
};

const BuiltinTopic kTopic("Sharing and memory", kViewBuiltins, BuiltinEffect::kComputes);

}  // namespace

std::optional<KnownDefinitions> find_known_definitions(const CallContext& call) {
  const Value known = call.get_process_local(KnownDefinitions::get_local_key());
  return known.is_false() ? std::nullopt : std::optional(KnownDefinitions(known));
}

KnownDefinitions obtain_known_definitions(CallContext& call) {
  return KnownDefinitions(call.ensure_process_local(KnownDefinitions::get_local_key(), [&] {
    return KnownDefinitions::create(call.get_heap());
  }));
}

bool has_definition_changes(const CallContext& call) {
  const std::optional<KnownDefinitions> known = find_known_definitions(call);
  return known && known->has_changes();
}

Value export_start_views(CallContext& call, Value value, ViewReceiver receiver) {
  if (!has_definition_changes(call)) return kNull;
  ViewExporter exporter(call.get_heap(), obtain_known_definitions(call), receiver);
  exporter.search_value(value);
  return exporter.export_views();
}

Value export_cell_views(CallContext& call, Value value) {
  if (!has_definition_changes(call) || is_small_without_cells(value)) return kNull;
  ViewExporter exporter(call.get_heap(), obtain_known_definitions(call), ViewReceiver::kProcess);
  return exporter.search_value(value) ? exporter.export_views() : kNull;
}

Value freeze_views(Heap& heap, Value views) {
  const bool has_definition = std::ranges::any_of(get_list_elements(views), [](Value view) {
    return ViewRef(view).get_definitions().get_size() != 0;
  });
  return has_definition ? freeze_value(heap, views, SegmentKind::kTaskCapture) : views;
}

void install_start_views(CallContext& call, Value views) {
  const UnlimitedAllocation allocation(call.get_heap());
  obtain_known_definitions(call).add_start_views(call.get_heap(),
                                                 import_views(call.get_heap(), views));
}

Value attach_views(CallContext& call, Value message) {
  if (!message.is_pointer() || !has_definition_changes(call)) return message;
  const Value views = export_cell_views(call, remove_carrier(message));
  return views.is_null() ? message : add_carried_views(call.get_heap(), message, views);
}

void install_message_views(CallContext& call, Value message) {
  if (!is_carrier(message) || get_carried_views(message).is_null()) return;
  Heap& heap = call.get_heap();
  const UnlimitedAllocation allocation(heap);
  const KnownDefinitions known = obtain_known_definitions(call);
  const Value views =
      known.intern_message_views(heap, import_views(heap, get_carried_views(message)));
  if (views.is_null()) return;
  add_reached_views(heap, known, get_carried_value(message), views);
}

Value apply_message_views(CallContext& call, Value cell, Value content) {
  if (!content.is_pointer()) return content;
  const std::optional<KnownDefinitions> known = find_known_definitions(call);
  if (!known || !known->has_message_views()) return content;
  Heap& heap = call.get_heap();
  const UnlimitedAllocation allocation(heap);  // A retry would repeat the operation on the cell.
  const Value views = known->find_message_views(heap, cell);
  const Value key = make_cache_key(CacheKind::kSearchedContent, cell.get_bits());
  if (views.is_null()) return content;
  if (const Value entry = known->obtain_cache(heap).find_value(heap, key);
      entry != kAbsent && get_car(entry) == cell && get_cdr(entry) == content)
    return content;
  add_reached_views(heap, *known, content, views);
  known->obtain_cache(heap).store_value(heap, key, heap.make_pair(cell, content));
  return content;
}

}  // namespace alate
