#pragma once

#include <optional>

#include "compiler/top_level/binding_table.h"
#include "compiler/top_level/definition_view.h"

namespace alate {

/// Returns the list `views` with the newest view of each namespace in it or in `added_views`. One
/// of `views` gets the definitions of an added view of the same generation.
Value merge_views(Heap& heap, Value views, Value added_views);

/// The views of one process: that of its own namespace, those that it got at its start, and those
/// that came in a message, which apply only to the cells of that message. It is a process-local.
class KnownDefinitions : public ValueRef {
 public:
  using ValueRef::ValueRef;
  static Value get_local_key();
  static KnownDefinitions create(Heap& heap);

  void set_own_bindings(Heap& heap, BindingTable bindings) const;
  std::optional<BindingTable> find_own_bindings() const;
  bool is_own_namespace(Value namespace_id) const;

  /// Whether any view has a change.
  bool has_changes() const;
  /// Increases whenever a view changes or is added.
  int64_t get_version() const;

  /// A list, without the view of the process's own namespace.
  Value get_start_views() const { return load_slot(value_, kStartViews); }
  void add_start_views(Heap& heap, Value views) const;
  /// Returns the objects that stand for the `views` of a message, to be used in add_message_views.
  Value intern_message_views(Heap& heap, Value views) const;
  /// `object` is a shared cell or an active stub, which this does not keep alive.
  void add_message_views(Heap& heap, Value object, Value views) const;
  /// Returns a list.
  Value find_message_views(Heap& heap, Value object) const;
  bool has_message_views() const { return !load_slot(value_, kMessageViews).is_false(); }

  /// Returns the newest view of a namespace, with the list `message_views` counted in.
  std::optional<ViewRef> find_view(Value namespace_id, Value message_views) const;
  /// Returns the new content of a binding or the new closure of a lambda, or kAbsent.
  Value find_definition(Heap& heap, ViewRef view, DefinitionKey key) const;

  /// Returns an `eqv?` table for results that depend on the views. It is emptied when the version
  /// changes, and by the next collection that could free what it refers to.
  HashTableRef obtain_cache(Heap& heap) const;
  /// As obtain_cache, but it allocates nothing.
  std::optional<HashTableRef> find_cache() const;

 private:
  enum Slot : uint8_t {
    kOwnBindings,
    kStartViews,
    kLatestMessageViews,
    kMessageViews,  ///< #f, or a table from make_object_key to a list.
    kAddedViewCount,
    kCache,  ///< #f, or an ephemeron whose key nothing else refers to.
    kCacheVersion,
    /// The key of the next cache. Once it is old, only a major collection empties that cache.
    kNextCacheKey,
  };

  Value remove_own_view(Heap& heap, Value views) const;
  void count_added_view(Heap& heap) const;
};

}  // namespace alate
