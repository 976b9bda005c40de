#include "node/idle_graph_builder.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "objects/bound_object.h"

namespace alate {
namespace {

struct Entry {
  const NodeObject* object;
  std::vector<uint32_t> targets;
  std::vector<uint32_t> sources;
};

const BoundObject* find_bound_object(const NodeObject& object) {
  return BoundObject::is_bound_type(object.get_type()) ? static_cast<const BoundObject*>(&object)
                                                       : nullptr;
}

bool is_tracked_proxy(const NodeObject& object) {
  const BoundObject* bound = find_bound_object(object);
  return bound != nullptr && bound->is_proxy() && bound->get_id().serial < kFirstPermanentSerial;
}

std::vector<Entry> list_unmarked_objects(std::span<const NodeObject* const> roots) {
  std::vector<Entry> entries;
  boost::unordered_flat_map<const NodeObject*, uint32_t> indexes;
  const auto add_entry = [&](const NodeObject* object) {
    const auto [position, is_new] = indexes.try_emplace(object, entries.size());
    if (is_new) entries.push_back({object});
    return position->second;
  };
  for (const NodeObject* root : roots) {
    if (!root->is_marked()) add_entry(root);
  }
  for (uint32_t index = 0; index < entries.size(); ++index) {
    for (const NodeObject* target : entries[index].object->list_references()) {
      if (target->is_marked()) continue;
      const uint32_t target_index = add_entry(target);
      std::vector<uint32_t>& sources = entries[target_index].sources;
      if (!sources.empty() && sources.back() == index) continue;
      sources.push_back(index);
      entries[index].targets.push_back(target_index);
    }
  }
  return entries;
}

/// Per entry, whether a path along `edges` leads to it from an object for which `is_start` holds.
std::vector<bool> find_reachable(const std::vector<Entry>& entries,
                                 std::vector<uint32_t> Entry::*edges,
                                 const std::function<bool(const NodeObject&)>& is_start) {
  std::vector<bool> is_reached(entries.size());
  std::vector<uint32_t> pending;
  for (uint32_t index = 0; index < entries.size(); ++index) {
    if (is_start(*entries[index].object)) pending.push_back(index);
  }
  while (!pending.empty()) {
    const uint32_t index = pending.back();
    pending.pop_back();
    if (is_reached[index]) continue;
    is_reached[index] = true;
    std::ranges::copy(entries[index].*edges, std::back_inserter(pending));
  }
  return is_reached;
}

}  // namespace

IdleGraph build_idle_graph(CollectionCycle& cycle, std::span<const NodeObject* const> exports,
                           std::span<const Value> unmarked_roots) {
  boost::unordered_flat_set<const NodeObject*> used_objects;
  if (!exports.empty()) {
    for (const Value root : unmarked_roots) used_objects.insert(&find_owner(root));
  }
  std::vector<const NodeObject*> roots(exports.begin(), exports.end());
  roots.insert(roots.end(), used_objects.begin(), used_objects.end());
  const std::vector<Entry> entries = list_unmarked_objects(roots);
  // A request that arrived meanwhile has marked its object, and any content that it replaced.
  cycle.trace_objects(SIZE_MAX);
  const std::vector<bool> is_in_use =
      find_reachable(entries, &Entry::targets, [&](const NodeObject& object) {
        return object.is_marked() || used_objects.contains(&object);
      });
  const std::vector<bool> leads_to_proxy =
      find_reachable(entries, &Entry::sources, is_tracked_proxy);

  IdleGraph graph{.collection_mark = NodeObject::get_current_mark()};
  std::vector<std::optional<uint32_t>> vertex_indexes(entries.size());
  for (size_t index = 0; index < entries.size(); ++index) {
    if (is_in_use[index] || !leads_to_proxy[index]) continue;
    const BoundObject* bound = find_bound_object(*entries[index].object);
    vertex_indexes[index] = graph.vertices.size();
    graph.vertices.push_back({.id = bound != nullptr ? bound->get_id() : GlobalId{}});
  }
  for (size_t index = 0; index < entries.size(); ++index) {
    const std::optional<uint32_t> source = vertex_indexes[index];
    if (!source) continue;
    for (const uint32_t target_index : entries[index].targets) {
      if (const auto target = vertex_indexes[target_index])
        graph.vertices[*source].targets.push_back(*target);
    }
  }
  return graph;
}

}  // namespace alate
