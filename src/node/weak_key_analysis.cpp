#include "node/weak_key_analysis.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "objects/private_weak_table.h"
#include "value/error.h"
#include "vm/fiber.h"

namespace alate {

void WeakKeyAnalysis::mark_fiber(const Fiber& fiber, Value mailbox_root) {
  const size_t root_index = vertices_.size();
  vertices_.push_back({kFalse});
  boost::unordered_flat_map<uint64_t, size_t> vertex_indexes;
  boost::unordered_flat_map<uint64_t, ByteView> entry_keys;
  const auto ensure_vertex = [&](Value value) {
    const auto [entry, is_new] = vertex_indexes.try_emplace(value.get_bits(), vertices_.size());
    if (is_new) vertices_.push_back({value});
    return entry->second;
  };
  size_t index = root_index;
  const auto add_edge = [&](Value value) {
    if (!value.is_pointer()) return;
    const size_t successor = ensure_vertex(value);
    vertices_[index].successors.push_back(successor);
  };
  fiber.visit_roots(add_edge);
  add_edge(mailbox_root);
  while (++index < vertices_.size()) {
    const Value object = vertices_[index].value;
    if (!object.is_pointer() || is_in_shared_space(object)) continue;
    if (const auto key = entry_keys.find(object.get_bits()); key != entry_keys.end()) {
      entries_.push_back({Bytes(key->second), ensure_vertex(get_cdr(object))});
      continue;
    }
    try {
      if (PrivateWeakTable::matches(object)) {
        PrivateWeakTable(object).visit_tracked_entries([&](BytevectorRef key, PairRef entry) {
          entry_keys[entry.get_value().get_bits()] = get_bytes(key);
        });
      }
    } catch (const SchemeError&) {  // NOLINT(bugprone-empty-catch): a malformed table is strong.
    }
    const size_t word_count = object.is_pair() ? 2 : get_header(object).get_word_count();
    scan_slots(std::span(object.get_address(), word_count), add_edge);
  }
  mark_vertices(root_index);
  fiber.visit_shared_pointers([&](Value pointer) { shared_pointers_.push_back(pointer); });
}

void WeakKeyAnalysis::mark_vertices(size_t start_index) {
  for (std::vector<size_t> pending{start_index}; !pending.empty();) {
    const Vertex vertex = std::exchange(vertices_[pending.back()], {kFalse});
    pending.pop_back();
    mark_if_collecting(vertex.value);
    pending.insert(pending.end(), vertex.successors.begin(), vertex.successors.end());
  }
}

void WeakKeyAnalysis::finish_analysis(CollectionCycle& cycle) {
  cycle.mark_deferred_pins();
  const auto mark_if_reachable = [&](const Entry& entry) {
    while (!cycle.trace_objects(SIZE_MAX)) continue;
    const NodeObject* key = peek_tracked_key(entry.encoded_key);
    const bool is_reachable =
        (key != nullptr && key->is_marked()) || retain_returning_key(entry.encoded_key);
    if (is_reachable) mark_vertices(entry.value_index);
    return is_reachable;
  };
  // Alternating the direction follows a chain of entries in either order of insertion.
  while (std::erase_if(entries_, mark_if_reachable) != 0) std::ranges::reverse(entries_);
  std::set<Bytes, std::less<>> unreachable_keys;
  for (Entry& entry : entries_) unreachable_keys.insert(std::move(entry.encoded_key));
  set_unreachable_weak_keys(std::move(unreachable_keys));
  std::ranges::for_each(shared_pointers_, mark_if_collecting);
}

}  // namespace alate
