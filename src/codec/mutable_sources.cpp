#include "codec/mutable_sources.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <mutex>

#include "bytecode/closure.h"
#include "codec/segments/freeze.h"
#include "codec/segments/segment_instance.h"
#include "codec/segments/stub_insertion.h"
#include "codec/variable_names.h"
#include "heap/differentiated.h"
#include "objects/shared_cell.h"

namespace alate {
namespace {

bool is_bound_value(Value value) {
  return is_private_bound_value(value) || BoundObject::matches(value);
}

/// The Reach of a dataset is only an upper bound. The first call scans `segment`.
bool has_ref(const SegmentInstance& segment) {
  auto& cached = segment.obtain_extension().has_ref;
  if (const std::optional<bool> result = cached.load()) return *result;
  bool is_found = false;
  scan_slots(segment.get_words(), [&](Value slot) { is_found |= slot.is_ref(); });
  cached = is_found;
  return is_found;
}

bool may_segment_reach_source(Value object) {
  const SegmentInstance* segment = SegmentInstance::find_containing(object);
  if (segment == nullptr) return false;
  if (segment->get_kind() == SegmentKind::kDataset) return has_ref(*segment);
  const SegmentInstance::Reach reach = segment->get_reach();
  return reach.has_shared_cell || reach.has_stub || reach.has_port_or_ref;
}

bool has_opaque_state(Value value) {
  using enum ObjectType;
  if (!has_type(value, kPort))
    return has_type(value, kPrivatePort) || has_type(value, kPrivateWeakTable) ||
           has_type(value, kWeakTable);
  const BoundObject& port = BoundObject::from_value(value);
  return port.has_flag(BoundObject::kInput) || !port.has_flag(BoundObject::kConsole);
}

/// Whether `value`, the content of a top-level variable, has state of its own that can be written.
bool is_mutable_data(Value value) {
  return !is_frozen(value) && !is_bound_value(value) &&
         !(value.is_closure() && ClosureRef(value).get_free_count() == 0);
}

class SourceSearch {
 public:
  std::optional<std::vector<Value>> list_sources(Value root) {
    for (add_object(root); !pending_.empty();) {
      const Value object = pending_.back();
      pending_.pop_back();
      if (has_opaque_state(object)) return std::nullopt;
      visit_object(object);
    }
    std::ranges::for_each(sources_, mark_if_collecting);
    return std::move(sources_);
  }

 private:
  void add_object(Value object) {
    if (object.is_pointer() && visited_.insert(object).second) pending_.push_back(object);
  }

  void visit_object(Value object) {
    if (is_shared_cell(object) || ParameterRef::matches(object) ||
        (is_private_cell(object) && load_slot(object, 0) != kUnbound))
      return sources_.push_back(object);
    if (is_active_stub(object)) return add_object(resolve_stub(object));
    if (is_in_shared_space(object)) {
      if (!may_segment_reach_source(object)) return;
      const SegmentInstance& segment = *SegmentInstance::find_containing(object);
      if (!segment.is_writable()) {
        for (const Value source : list_segment_sources(segment, object)) add_object(source);
        return;
      }
    }
    const size_t global_count =
        EnvironmentRef::matches(object) ? EnvironmentRef(object).get_globals().size() : 0;
    const std::span<const Value> slots = get_sent_slots(object);
    for (const Value global : slots.first(global_count)) {
      is_mutable_data(global) ? sources_.push_back(global) : add_object(global);
    }
    for (const Value slot : slots.subspan(global_count)) add_object(slot);
  }

  boost::unordered_flat_set<Value> visited_;
  std::vector<Value> pending_;
  std::vector<Value> sources_;
};

}  // namespace

std::optional<std::vector<Value>> list_mutable_sources(Value value) {
  return SourceSearch().list_sources(value);
}

bool may_reach_source(Value object) {
  // The ref of a parameter stands for the parameter.
  return object.is_ref() || is_bound_value(object) || EnvironmentRef::matches(object) ||
         may_segment_reach_source(object);
}

bool reaches_differentiated_value(Value value) {
  boost::unordered_flat_set<Value> visited;
  std::vector<Value> pending;
  const auto add_object = [&](Value object) {
    if (object.is_pointer() && visited.insert(object).second) pending.push_back(object);
  };
  for (add_object(value); !pending.empty();) {
    const Value object = pending.back();
    pending.pop_back();
    if (is_differentiated(object)) return true;
    const SegmentInstance* segment = SegmentInstance::find_containing(object);
    if (is_active_stub(object)) {
      add_object(resolve_stub(object));
    } else if (segment != nullptr ? segment->is_writable() : !is_in_shared_space(object)) {
      std::ranges::for_each(get_sent_slots(object), add_object);
    }
  }
  return false;
}

std::vector<Value> list_segment_sources(const SegmentInstance& segment, Value root) {
  constexpr size_t kMinCachedObjectCount = 64;
  static std::mutex mutex;
  auto& cache = segment.obtain_extension().reached_sources;
  {
    const std::lock_guard lock(mutex);
    if (const auto entry = cache.find(root.get_bits()); entry != cache.end()) return entry->second;
  }
  std::vector<Value> sources;
  size_t object_count = 0;
  visit_with_variable_names(root, [&](Value object, Value) {
    ++object_count;
    const bool is_source =
        is_bound_value(object) || ParameterRef::matches(object) || is_active_stub(object);
    if (is_source) sources.push_back(object);
    return !is_source && may_segment_reach_source(object);
  });
  if (object_count >= kMinCachedObjectCount) {
    const std::lock_guard lock(mutex);
    cache.try_emplace(root.get_bits(), sources);
  }
  return sources;
}

}  // namespace alate
