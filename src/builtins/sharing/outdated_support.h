#pragma once

#include <fmt/format.h>

#include "base/mix_bits.h"
#include "bytecode/closure.h"
#include "codec/segments/segment_instance.h"
#include "data/hash_table.h"
#include "objects/bound_object.h"
#include "value/error.h"
#include "value/symbol.h"

// What the implementations of the checks for outdated procedures have in common.

namespace alate {

inline Value make_hash_key(uint64_t first, uint64_t second) {
  return Value::from_fixnum(static_cast<int64_t>(mix_bits(mix_bits(first) + second) >> 12));
}

/// Identifies `object`, which is in a segment, without keeping that alive.
inline Value make_content_key(Value object) {
  return make_hash_key(SegmentInstance::find_containing(object)->id, object.get_bits());
}

inline bool may_reach_cell(Value object) {
  if (!is_in_shared_space(object)) return true;
  const SegmentInstance* segment = SegmentInstance::find_containing(object);
  return segment != nullptr && segment->get_reach().has_shared_cell;
}

/// Frames, datasets and the results of `freeze` keep their definitions.
inline bool may_reach_outdated_procedure(Value object) {
  const SegmentInstance* segment = SegmentInstance::find_containing(object);
  return segment != nullptr && segment->get_kind() != SegmentKind::kFrozen &&
         segment->get_kind() != SegmentKind::kDataset &&
         (EnvironmentRef::matches(object) || segment->get_reach().has_environment) &&
         !has_type(object, ObjectType::kFrames);
}

inline void store_cache_entry(Heap& heap, HashTableRef cache, Value key, Value entry) {
  constexpr size_t kMaxCachedCellCount = 4096;
  if (cache.get_size() >= kMaxCachedCellCount) cache.delete_all(heap);
  cache.store_value(heap, key, entry);
}

inline Value make_cell_key(BoundObject& cell) {
  const GlobalId id = cell.resolve_moves().get_id();
  return make_hash_key(id.node, id.serial);
}

[[noreturn]] inline void throw_outdated_error(const BoundObject& cell, Value name,
                                              std::optional<Value> content = std::nullopt) {
  const std::string message = fmt::format(
      "{} is shared, so a procedure in it keeps the previous definition of {}; "
      "replace the content with one that has new procedures",
      cell.get_subject(), get_symbol_name(name));
  if (!content) throw SchemeError(message);
  throw SchemeError(message + ". It is now", {*content});
}

}  // namespace alate
