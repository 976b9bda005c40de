#include "codec/segments/object_directory.h"

#include <map>
#include <mutex>

#include "codec/path_limits.h"
#include "codec/wire/segment_blob.h"

namespace alate {
namespace {

using Registration = SegmentInstance::Registration;

/// The representatives of `unit_count` consecutive names.
struct Range {
  const SegmentInstance* segment;
  uint64_t unit_index;
  uint64_t unit_count;
};

/// Calls `visit(first name, Range)` for each range of `segment`, until it returns false. Uses no
/// other NodeObject, so a destructor may call it.
bool visit_ranges(const SegmentInstance& segment, Registration registration, const auto& visit) {
  if (registration == Registration::kWhole) {
    return visit(ObjectName{segment.registered_id, 0},
                 Range{&segment, 0, segment.get_size() / kUnitSize});
  }
  return std::ranges::all_of(get_name_runs(segment), [&](const NameRun& run) {
    return visit(ObjectName{run.segment_id, run.original_unit_index},
                 Range{&segment, run.unit_index, count_run_units(segment, run)});
  });
}

bool is_registered(const SegmentInstance& segment) {
  return segment.registration.load(std::memory_order_acquire) != Registration::kNone;
}

/// Needs Directory::mutex.
bool is_object_start(const SegmentInstance& segment, uint64_t unit_index) {
  constexpr uint64_t kMaxSearchedUnitCount = 64;
  if (const SegmentBlob* blob = segment.get_primary().get_attached_blob())
    return blob->is_object_start(unit_index);
  if (unit_index <= kMaxSearchedUnitCount) {
    size_t index = 0;
    while (index < 2 * unit_index) index += get_object_word_count(segment.get_words()[index]);
    return index == 2 * unit_index;
  }
  std::vector<bool>& starts = segment.obtain_extension().object_starts;
  if (starts.empty()) starts = SegmentLayout::compute(segment.get_words()).object_starts;
  return starts[unit_index];
}

/// Every method needs `mutex`.
class Directory {
 public:
  bool try_add_segment(const SegmentInstance& segment) {
    if (is_registered(segment)) return true;
    const bool is_excerpt = segment.get_primary().naming == SegmentInstance::Naming::kExcerpt;
    const Registration registration = is_excerpt ? Registration::kExcerpt : Registration::kWhole;
    if (!is_excerpt)
      segment.registered_id = get_object_name(segment, segment.get_first_object()).segment_id;
    const auto is_unused = [this](ObjectName name, const Range& range) {
      return find_overlap(name, range.unit_count) == ranges_.end();
    };
    if (!visit_ranges(segment, registration, is_unused)) return false;
    visit_ranges(segment, registration, [this](ObjectName name, const Range& range) {
      ranges_.emplace(name, range);
      return true;
    });
    segment.registration.store(registration, std::memory_order_release);
    return true;
  }

  void remove_segment(const SegmentInstance& segment) {
    visit_ranges(segment, segment.registration, [&](ObjectName name, const Range&) {
      const auto entry = ranges_.find(name);
      if (entry != ranges_.end() && entry->second.segment == &segment) ranges_.erase(entry);
      return true;
    });
  }

  /// `copy` is in the unregistered `segment`.
  std::optional<Value> find_representative(const SegmentInstance& segment, Value copy) {
    const ObjectName name = get_object_name(segment, copy);
    const auto entry = find_overlap(name, 1);
    if (entry == ranges_.end()) return std::nullopt;
    const Range& range = entry->second;
    const uint64_t unit_index = range.unit_index + (name.unit_index - entry->first.unit_index);
    if (!is_object_start(*range.segment, unit_index))
      throw DecodeError("the name of an object points inside another object");
    check_same_type(copy, range.segment->get_words()[2 * unit_index]);
    return range.segment->get_object(unit_index * kUnitSize + copy.get_tag());
  }

  std::mutex mutex;
  /// Each is held during a long copy, so that no two threads make the same one. Lock before
  /// `mutex`.
  std::mutex dataset_copy_mutex;
  std::mutex content_copy_mutex;

 private:
  using Ranges = std::map<ObjectName, Range>;

  /// Finds a live range with one of the `unit_count` names from `first`. Removes the ranges of
  /// garbage that it meets, so that no two ever overlap.
  Ranges::iterator find_overlap(ObjectName first, uint64_t unit_count) {
    for (auto next = ranges_.lower_bound({first.segment_id, first.unit_index + unit_count});
         next != ranges_.begin();) {
      const auto entry = std::prev(next);
      const auto& [name, range] = *entry;
      if (name.segment_id != first.segment_id ||
          name.unit_index + range.unit_count <= first.unit_index)
        break;
      if (range.segment->try_retain()) return entry;
      ranges_.erase(entry);
    }
    return ranges_.end();
  }

  Ranges ranges_;
};

Directory& get_directory() {
  static auto* directory = new Directory;
  return *directory;
}

/// Resolves the `values` of `kind`. After `max_locked_lookup_count` lookups, other threads may use
/// the directory between two of them. Returns false, and leaves `values` unchanged, if one of the
/// copied objects then has a representative.
bool try_resolve_objects(std::span<Value> values, SegmentKind kind,
                         size_t max_locked_lookup_count) {
  Directory& directory = get_directory();
  std::unique_lock copy_lock(
      kind == SegmentKind::kDataset ? directory.dataset_copy_mutex : directory.content_copy_mutex,
      std::defer_lock);
  std::unique_lock lock(directory.mutex);
  size_t lookup_count = 0;
  const ExcerptBoundary find_representative = [&](const SegmentInstance& segment,
                                                  Value object) -> std::optional<Value> {
    if (is_registered(segment)) return object;
    if (lookup_count++ == max_locked_lookup_count) {
      lock.unlock();
      copy_lock.lock();
    }
    if (lock.owns_lock()) return directory.find_representative(segment, object);
    const std::lock_guard lookup_lock(directory.mutex);
    return directory.find_representative(segment, object);
  };
  std::vector<Value> results(values.begin(), values.end());
  const SegmentInstance* excerpt = create_excerpt(results, kind, find_representative);
  if (!lock.owns_lock()) lock.lock();
  if (excerpt != nullptr && !directory.try_add_segment(*excerpt)) return false;
  std::ranges::copy(results, values.begin());
  return true;
}

}  // namespace

bool try_register_segment(const SegmentInstance& segment) {
  if (is_registered(segment)) return true;
  if (segment.get_primary().has_unresolved_pointer) return false;
  Directory& directory = get_directory();
  const std::lock_guard lock(directory.mutex);
  return directory.try_add_segment(segment);
}

void resolve_objects(std::span<Value> values, SegmentKindSet kinds) {
  constexpr size_t kMaxLockedLookupCount = 4096;
  constexpr int kMaxConcurrentAttemptCount = 4;
  for (const SegmentKind kind : {SegmentKind::kDataset, SegmentKind::kCellContent}) {
    if (!kinds.contains(kind)) continue;
    bool is_resolved = false;
    for (int attempt = 0; attempt < kMaxConcurrentAttemptCount && !is_resolved; ++attempt)
      is_resolved = try_resolve_objects(values, kind, select_path_limit(kMaxLockedLookupCount));
    if (!is_resolved && !try_resolve_objects(values, kind, SIZE_MAX))
      throw DecodeError("the objects of two excerpts overlap");
  }
}

Value resolve_graph_objects(Value root, std::span<Value> words, SegmentKindSet kinds) {
  const auto visit_shared_slots = [&](const auto& visit) {
    if (is_shared_pointer(root)) visit(root);
    scan_slots(words, [&](Value& slot) {
      if (is_shared_pointer(slot)) visit(slot);
    });
  };
  std::vector<Value> values;
  visit_shared_slots([&](Value slot) { values.push_back(slot); });
  resolve_objects(values, kinds);
  auto resolved = values.begin();
  visit_shared_slots([&](Value& slot) { slot = *resolved++; });
  return root;
}

const SegmentInstance* create_sent_excerpt(std::span<Value> roots, SegmentKind kind,
                                           const SegmentFilter& is_copied) {
  return create_excerpt(roots, kind,
                        [&](const SegmentInstance& segment, Value object) -> std::optional<Value> {
                          if (!is_copied(segment)) return object;
                          try_register_segment(segment);
                          return std::nullopt;
                        });
}

void unregister_segment(const SegmentInstance& segment) {
  Directory& directory = get_directory();
  const std::lock_guard lock(directory.mutex);
  directory.remove_segment(segment);
}

size_t get_directory_size(const SegmentInstance& segment) {
  constexpr size_t kEntrySize = 80;
  return segment.registration == Registration::kExcerpt
             ? kEntrySize * get_name_runs(segment).size()
             : 0;  // NodeObject::kOverheadSize covers a single entry.
}

}  // namespace alate
