#include "codec/segments/snapshot.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "codec/graph_copy.h"
#include "codec/wire/code_blob.h"
#include "data/arithmetic.h"
#include "value/record_type.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr size_t kSnapshotSlot = EnvironmentRef::kSnapshotSlot;

bool is_private_pointer(Value value) { return value.is_pointer() && !is_in_shared_space(value); }

/// Whether `value` is a private closure that its code and environment determine completely.
bool is_plain_closure(Value value) {
  return value.is_closure() && !is_in_shared_space(value) &&
         ClosureRef(value).get_free_count() == 0 &&
         !is_shared_pointer(ClosureRef(value).get_environment());
}

/// The private environment that `slot` is, or is a plain closure of, or else #f.
Value find_named_environment(Value slot) {
  if (is_plain_closure(slot)) return ClosureRef(slot).get_environment();
  return is_private_pointer(slot) && EnvironmentRef::matches(slot) ? slot : kFalse;
}

/// Whether every receiver may share `slot`, which names no private environment.
bool is_constant(Value slot) {
  if (!slot.is_pointer() || is_plain_closure(slot)) return true;
  if (is_number(slot) || is_symbol(slot) || has_type(slot, ObjectType::kRecordType)) return true;
  if (const SegmentInstance* segment = SegmentInstance::find_containing(slot)) {
    return stays_read_only_when_sent(segment->get_kind());
  }
  return slot.is_closure() && is_in_shared_space(slot);
}

std::span<const Value> get_variable_slots(Value environment) {
  return EnvironmentRef(environment).get_slots().subspan(EnvironmentRef::kFirstGlobalSlot);
}

class SnapshotBuilder {
 public:
  SnapshotBuilder(Heap& heap, Value epoch) : heap_(heap), epoch_(epoch) {}

  size_t add_environment(Value environment) {
    const auto [position, is_new] = indexes_.try_emplace(environment, entries_.size());
    if (is_new) entries_.push_back({.environment = environment});
    return position->second;
  }

  /// Finds the stale environments that the added ones name, and which of them must be copied.
  void classify_environments() {
    std::vector<size_t> variable_indexes;
    for (size_t index = 0; index < entries_.size(); ++index) {
      for (const Value slot : get_variable_slots(entries_[index].environment)) {
        const Value named = find_named_environment(slot);
        if (named.is_false() ? !is_constant(slot) : load_slot(named, kSnapshotSlot) == epoch_) {
          variable_indexes.push_back(index);
        } else if (!named.is_false() && !has_snapshot(named)) {
          const size_t named_index = add_environment(named);
          entries_[named_index].referrers.push_back(index);
        }
      }
    }
    while (!variable_indexes.empty()) {
      Entry& entry = entries_[variable_indexes.back()];
      variable_indexes.pop_back();
      if (!std::exchange(entry.is_constant, false)) continue;
      variable_indexes.insert(variable_indexes.end(), entry.referrers.begin(),
                              entry.referrers.end());
    }
  }

  /// Builds the constant environments' snapshots in the heap, as a graph that reaches nothing else.
  void build_drafts() {
    for (Entry& entry : entries_) {
      if (!entry.is_constant) continue;
      const EnvironmentRef environment(entry.environment);
      entry.draft = heap_.make_object(ObjectType::kEnvironment, environment.get_slots());
      if (environment.get_code().get_definition().free_count == 0) {
        entry.draft = heap_.make_object(ObjectType::kClosure,
                                        {environment.get_code().get_value(), entry.draft});
      }
    }
    for (const Entry& entry : entries_) {
      if (!entry.is_constant) continue;
      size_t slot_index = EnvironmentRef::kFirstGlobalSlot;
      for (const Value slot : get_variable_slots(entry.environment)) {
        initialize_slot(get_environment(entry.draft), slot_index++, translate_slot(slot));
      }
    }
  }

  /// Freezes the drafts together, and stores the entry of each environment.
  void store_entries() {
    GraphCopy copy({.referenced_kinds = {SegmentKind::kFrozen, SegmentKind::kSnapshot},
                    .references_large_parts = false});
    for (Entry& entry : entries_) entry.draft = copy.add_root(entry.draft);
    copy.restore_source();
    const Value* base =
        copy.get_words().empty()
            ? nullptr
            : SegmentInstance::create(copy.get_words(), SegmentKind::kSnapshot).get_base();
    for (const Entry& entry : entries_) {
      EnvironmentRef(entry.environment).mark_bindings_sent();
      heap_.store_slot(
          entry.environment, kSnapshotSlot,
          entry.is_constant ? heap_.make_pair(epoch_, resolve_offset(entry.draft, base)) : epoch_);
    }
  }

 private:
  struct Entry {
    Value environment;
    std::vector<size_t> referrers;
    bool is_constant = true;
    Value draft = kFalse;
  };

  static Value get_environment(Value snapshot) {
    return snapshot.is_closure() ? ClosureRef(snapshot).get_environment() : snapshot;
  }

  bool has_snapshot(Value environment) const {
    const Value entry = load_slot(environment, kSnapshotSlot);
    return entry.is_pair() && get_car(entry) == epoch_;
  }

  Value translate_slot(Value slot) const {
    const Value named = find_named_environment(slot);
    if (named.is_false()) {
      return is_plain_closure(slot) ? get_shared_closure(ClosureRef(slot).get_code()) : slot;
    }
    const Value snapshot = has_snapshot(named) ? get_cdr(load_slot(named, kSnapshotSlot))
                                               : entries_[indexes_.at(named)].draft;
    return slot.is_closure() ? snapshot : get_environment(snapshot);
  }

  Heap& heap_;
  Value epoch_;
  std::vector<Entry> entries_;
  boost::unordered_flat_map<Value, size_t> indexes_;
};

}  // namespace

void refresh_snapshots(Heap& heap, std::span<const Value> environments, Value epoch) {
  SnapshotBuilder builder(heap, epoch);
  for (const Value environment : environments) builder.add_environment(environment);
  builder.classify_environments();
  builder.build_drafts();
  builder.store_entries();
}

}  // namespace alate
