#include "compiler/top_level/known_definitions.h"

#include "base/mix_bits.h"
#include "codec/segments/segment_instance.h"
#include "codec/wire/segment_blob.h"
#include "data/lists.h"
#include "objects/shared_cell.h"
#include "value/symbol.h"

namespace alate {
namespace {

std::optional<ViewRef> find_listed_view(Value views, Value namespace_id) {
  for (const Value view : ListElements(views)) {
    if (ViewRef(view).get_namespace_id() == namespace_id) return ViewRef(view);
  }
  return std::nullopt;
}

void copy_definitions(Heap& heap, ViewRef source, ViewRef target) {
  if (source.get_value() == target.get_value()) return;
  source.get_definitions().visit_entries([&](Value key, Value definition) {
    target.get_definitions().store_value(heap, key, definition);
  });
}

/// Identifies a shared cell or an object in a segment, on every node.
Value make_object_key(Value object) {
  const auto make_key = [](uint64_t first, uint64_t second) {
    return Value::from_fixnum(
        static_cast<int64_t>(mix_bits(mix_bits(first) + second) & Value::kMaxFixnum));
  };
  if (const SegmentInstance* segment = SegmentInstance::find_containing(object))
    return make_key(obtain_origin_id(*segment), segment->get_offset(object));
  const GlobalId id = BoundObject::from_value(object).get_id();
  return make_key(id.node, id.serial);
}

}  // namespace

Value merge_views(Heap& heap, Value views, Value added_views) {
  for (const Value element : ListElements(added_views)) {
    const ViewRef added(element);
    const std::optional<ViewRef> view = find_listed_view(views, added.get_namespace_id());
    if (view && view->get_generation() >= added.get_generation()) {
      if (view->get_generation() == added.get_generation()) copy_definitions(heap, added, *view);
      continue;
    }
    std::vector<Value> others = get_list_elements(views);
    if (view) std::erase(others, view->get_value());
    views = heap.make_pair(added, heap.make_list(others));
  }
  return views;
}

Value KnownDefinitions::get_local_key() {
  static const Value key = intern_permanent_symbol("%known-definitions");
  return key;
}

KnownDefinitions KnownDefinitions::create(Heap& heap) {
  const Value zero = Value::from_fixnum(0);
  return KnownDefinitions(heap.make_object(
      ObjectType::kVector,
      {kFalse, kNull, kNull, kFalse, zero, kFalse, zero, heap.make_pair(kFalse, kFalse)}));
}

void KnownDefinitions::set_own_bindings(Heap& heap, BindingTable bindings) const {
  heap.store_slot(value_, kOwnBindings, bindings);
}

std::optional<BindingTable> KnownDefinitions::find_own_bindings() const {
  const Value bindings = load_slot(value_, kOwnBindings);
  return bindings.is_false() ? std::nullopt : std::optional(BindingTable(bindings));
}

bool KnownDefinitions::is_own_namespace(Value namespace_id) const {
  const std::optional<BindingTable> bindings = find_own_bindings();
  return bindings && bindings->get_view().get_namespace_id() == namespace_id;
}

bool KnownDefinitions::has_changes() const { return get_version() != 0; }

int64_t KnownDefinitions::get_version() const {
  const std::optional<BindingTable> bindings = find_own_bindings();
  return load_slot(value_, kAddedViewCount).get_fixnum() +
         (bindings ? bindings->get_view().get_generation() : 0);
}

void KnownDefinitions::count_added_view(Heap& heap) const {
  heap.store_slot(value_, kAddedViewCount,
                  Value::from_fixnum(load_slot(value_, kAddedViewCount).get_fixnum() + 1));
}

Value KnownDefinitions::remove_own_view(Heap& heap, Value views) const {
  std::vector<Value> others = get_list_elements(views);
  std::erase_if(others,
                [this](Value view) { return is_own_namespace(ViewRef(view).get_namespace_id()); });
  return heap.make_list(others);
}

void KnownDefinitions::add_start_views(Heap& heap, Value views) const {
  count_added_view(heap);
  heap.store_slot(value_, kStartViews,
                  merge_views(heap, get_start_views(), remove_own_view(heap, views)));
}

Value KnownDefinitions::intern_message_views(Heap& heap, Value views) const {
  std::vector<Value> interned_views = get_list_elements(remove_own_view(heap, views));
  if (!interned_views.empty()) count_added_view(heap);
  for (Value& view : interned_views) {
    const Value latest_views = merge_views(
        heap, merge_views(heap, get_start_views(), load_slot(value_, kLatestMessageViews)),
        heap.make_pair(view, kNull));
    heap.store_slot(value_, kLatestMessageViews, latest_views);
    const ViewRef latest = find_listed_view(latest_views, ViewRef(view).get_namespace_id()).value();
    if (latest.get_generation() == ViewRef(view).get_generation()) view = latest;
  }
  return heap.make_list(interned_views);
}

void KnownDefinitions::add_message_views(Heap& heap, Value object, Value views) const {
  const Value old_views = find_message_views(heap, object);
  const Value new_views = old_views.is_null() ? views : merge_views(heap, old_views, views);
  if (new_views == old_views) return;
  if (!has_message_views())
    heap.store_slot(value_, kMessageViews, HashTableRef::create(heap, KeyEquivalence::kEqv));
  count_added_view(heap);
  HashTableRef(load_slot(value_, kMessageViews))
      .store_value(heap, make_object_key(object), new_views);
}

Value KnownDefinitions::find_message_views(Heap& heap, Value object) const {
  if (!has_message_views()) return kNull;
  const Value views =
      HashTableRef(load_slot(value_, kMessageViews)).find_value(heap, make_object_key(object));
  return views == kAbsent ? kNull : views;
}

std::optional<ViewRef> KnownDefinitions::find_view(Value namespace_id, Value message_views) const {
  if (is_own_namespace(namespace_id)) return find_own_bindings().value().get_view();
  const std::optional<ViewRef> start_view = find_listed_view(get_start_views(), namespace_id);
  const std::optional<ViewRef> message_view = find_listed_view(message_views, namespace_id);
  if (!start_view || !message_view) return start_view ? start_view : message_view;
  return start_view->get_generation() > message_view->get_generation() ? start_view : message_view;
}

Value KnownDefinitions::find_definition(Heap& heap, ViewRef view, DefinitionKey key) const {
  if (!key.is_binding() || !is_own_namespace(view.get_namespace_id()))
    return view.get_definitions().find_value(heap, key.get_value());
  const std::optional<BindingRef> binding =
      find_own_bindings().value().find_binding(key.get_index());
  return binding ? binding->get_content() : kAbsent;
}

std::optional<HashTableRef> KnownDefinitions::find_cache() const {
  const Value ephemeron = load_slot(value_, kCache);
  if (ephemeron.is_false() || load_slot(ephemeron, 1) == kAbsent ||
      load_slot(value_, kCacheVersion).get_fixnum() != get_version())
    return std::nullopt;
  return HashTableRef(load_slot(ephemeron, 1));
}

HashTableRef KnownDefinitions::obtain_cache(Heap& heap) const {
  if (const std::optional<HashTableRef> cache = find_cache()) return *cache;
  const HashTableRef cache = HashTableRef::create(heap, KeyEquivalence::kEqv);
  Value key = heap.make_pair(kFalse, kFalse);
  if (const Value old_key = load_slot(value_, kNextCacheKey); !heap.is_young(old_key))
    heap.store_slot(value_, kNextCacheKey, std::exchange(key, old_key));
  heap.store_slot(value_, kCache, heap.make_object(ObjectType::kEphemeron, {key, cache}));
  heap.store_slot(value_, kCacheVersion, Value::from_fixnum(get_version()));
  return cache;
}

}  // namespace alate
