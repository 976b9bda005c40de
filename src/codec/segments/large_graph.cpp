// A structure of 1 MB is moved at its first send, one of 64 KB at its second send or store, and one
// of 1 KB once a loop of spawns or a map has repeated it. A move waits until sends have copied a
// sixteenth of the heap, and longer if earlier moves were not used again. Each structure of 2 KB
// that tasks capture also crosses to a node once.
//
// Writes of up to 512 words cost those words, plus one copy per worker thread for all writers
// together. A structure that contains literal constants costs one more copy on the sender's node.

#include "codec/segments/large_graph.h"

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "bytecode/closure.h"
#include "codec/concurrent_pass.h"
#include "codec/flatten.h"
#include "codec/page_prefault.h"
#include "codec/path_limits.h"
#include "codec/segments/cell_sharing.h"
#include "codec/segments/closed_segment.h"
#include "codec/segments/receipts.h"
#include "codec/segments/snapshot.h"
#include "codec/segments/source_identities.h"

namespace alate {
namespace {

constexpr size_t kImmediateMoveSize = size_t{1} << 20;
constexpr size_t kMinRepeatedPartSize = 1024;
/// A heap is collected for a move once this fraction of its size has been copied or is to be moved.
constexpr size_t kHeapSizeDivisor = 16;
/// Two sends whose sizes differ by less than this are taken to contain the same graph.
constexpr size_t kSimilarSizeDifference = 4096;
constexpr size_t kMaxExpandedContainerCount = 24;
constexpr size_t kMaxExpandedContainerLength = 16;
/// Bounds the rounds of one send, each of which may merge or split segments.
constexpr uint32_t kMaxConsecutiveMoveCount = 6;

bool was_last_move_unprofitable(const SegmentUse& use) {
  return use.last_moved_bytes != 0 && use.reference_count_since_move < 2;
}

/// The least size of a graph whose move is paid for by the copying since the last move.
size_t get_amortized_move_size(Heap& heap) {
  const SegmentUse& use = heap.get_segment_use();
  size_t cost = heap.get_size() / kHeapSizeDivisor;
  if (use.unprofitable_move_count >= 2 && was_last_move_unprofitable(use)) {
    cost += std::min(2 * use.unprofitable_moved_bytes, 32 * use.last_moved_bytes);
  }
  return cost - std::min(cost, use.copied_bytes_since_move);
}

void record_move(SegmentUse& use, size_t size) {
  if (use.reference_count_since_move == 0 && use.consecutive_move_count > 1) {
    use.last_moved_bytes += size;  // A further round of the same send.
    return;
  }
  const bool is_unprofitable = was_last_move_unprofitable(use);
  use.unprofitable_move_count = is_unprofitable ? use.unprofitable_move_count + 1 : 0;
  use.unprofitable_moved_bytes =
      is_unprofitable ? use.unprofitable_moved_bytes + use.last_moved_bytes : 0;
  use.last_moved_bytes = size;
  use.copied_bytes_since_move = use.reference_count_since_move = 0;
}

bool reaches_size(Value object, size_t size, CopyPolicy policy = {}) {
  GraphCopy copy(policy);
  copy.set_size_limit(size);
  copy.add_root(object);
  return copy.has_exceeded_limit();
}

bool is_small_container(Value object) {
  return object.is_pair() || ((VectorRef::matches(object) || RecordRef::matches(object)) &&
                              get_header(object).get_length() <= kMaxExpandedContainerLength);
}

/// Descends from `value` through closures, environments and a bounded number of small containers,
/// and returns the objects below them that each reach at least `min_size` private bytes.
std::vector<Value> find_large_parts(Value value, size_t min_size, CopyPolicy policy = {}) {
  std::vector<Value> parts;
  boost::unordered_flat_set<Value> visited;
  size_t expanded_count = 0;
  for (std::deque<Value> queue = {value}; !queue.empty(); queue.pop_front()) {
    const Value object = queue.front();
    if (!object.is_pointer() || is_in_shared_space(object) || !visited.insert(object).second) {
      continue;
    }
    if (policy.keeps_private_state && EnvironmentRef::matches(object)) continue;
    if (!object.is_closure() && !EnvironmentRef::matches(object)) {
      if (!reaches_size(object, min_size, policy)) continue;
      if (!is_small_container(object) || ++expanded_count > kMaxExpandedContainerCount) {
        parts.push_back(object);
        continue;
      }
    }
    const std::span<const Value> slots = get_sent_slots(object);
    queue.insert(queue.end(), slots.begin(), slots.end());
  }
  return parts;
}

bool refers_to_stub(std::span<const Value> flat_words) {
  bool is_found = false;
  scan_slots(flat_words, [&](Value slot) {
    const SegmentInstance* segment = is_found ? nullptr : SegmentInstance::find_containing(slot);
    is_found |= segment != nullptr && segment->get_reach().has_stub;
  });
  return is_found;
}

/// Whether the objects in `copy` can live in a copy-on-write segment. May throw a request that
/// removes an obstacle.
bool check_movable(Heap& heap, GraphCopy& copy, Value root) {
  using enum SegmentKind;
  if (std::vector<Value> cells = copy.get_findings().unshared_cells; !cells.empty()) {
    copy.clear();
    share_cells(heap, cells, root);
  }
  // A receiver gets mutable copies of what these objects reach in other segments. A ClosedSegment
  // would duplicate a large one, which a send otherwise shares.
  if (copy.get_referenced_kinds().contains(kDataset) || copy.refers_to_large_content())
    return false;
  // It would also keep the definitions that a stub calls now.
  if (copy.get_referenced_kinds().contains(kCellContent) && refers_to_stub(copy.get_words()))
    return false;
  // A switch to the copies of captured receipts redirects only the pointers in the heap.
  if (copy.get_referenced_kinds().contains(kCapturedReceipt) ||
      (has_captured_receipts(heap) && copy.get_referenced_kinds().contains(kTaskCapture)))
    return false;
  // A write redirects only the pointers in the writer's heap, so no segment may point into a
  // copy-on-write one. Such a segment is merged with these objects, unless it is far larger.
  for (const SegmentInstance* segment : copy.get_findings().large_segments) {
    if (segment->get_size() > 256 * copy.get_size()) return false;
  }
  if (copy.has_findings()) request_private_copy(heap, *copy.get_findings().large_segments.front());
  return true;
}

/// Moves all that `parts` reach into one segment. Returns its size, or zero if they cannot move.
size_t move_into_segment(Heap& heap, std::span<const Value> parts) {
  // The copy is made at its final address, because touching fresh pages is much of its cost.
  auto& segment = SegmentInstance::create_incomplete(heap.get_size() / (2 * sizeof(Value)) * 2,
                                                     SegmentKind::kCopyOnWrite);
  GraphCopy copy({}, segment.get_incomplete_words().data());
  copy.set_size_limit(segment.get_size());
  for (const std::jthread prefaulter = start_prefaulting(segment.get_words());
       const Value part : parts) {
    copy.add_root(part);
  }
  if (copy.has_exceeded_limit() || !check_movable(heap, copy, parts.front())) return 0;
  segment.has_identity = true;  // It may also become a frozen value or the content of a cell.
  segment.truncate(copy.get_words().size());
  auto resolution = start_concurrent_pass(segment.get_size(), [&] { segment.resolve_offsets(); });
  heap.get_segment_use().held_segments.insert(&segment);
  record_segment_creator(heap, segment);
  if (!copy.get_referenced_kinds().intersects(
          {SegmentKind::kLiteral, SegmentKind::kTaskCapture, SegmentKind::kCellContent}))
    segment.set_closed_segment(nullptr);
  // A moved environment loses the entry through which `define` invalidates snapshots.
  if (copy.has_copied_environment()) ++snapshot_epoch;

  constexpr size_t kPrefetchDistance = 16;
  const std::span<const GraphCopy::CopiedObject> objects = copy.release_copied_objects();
  const Value* destination = segment.get_base();
  for (size_t index = 0; index < objects.size(); ++index) {
    __builtin_prefetch(objects[std::min(index + kPrefetchDistance, objects.size() - 1)].source, 1);
    const uint8_t tag = get_pointer_tag(objects[index].first_word);
    heap.forward_object(Value::from_address(objects[index].source, tag),
                        Value::from_address(destination, tag));
    destination += get_object_word_count(objects[index].first_word);
  }
  resolution.get();
  segment.large_part_root = segment.get_first_object();
  return segment.get_size();
}

/// Throws CollectionRequest unless none of `parts` can move.
void move_parts(Heap& heap, const std::vector<Value>& parts, bool are_disjoint = false) {
  size_t moved_size = 0;
  const auto is_pointer_free = [](Value part) {
    return !part.is_pair() && !get_header(part).has_slots();
  };
  if (are_disjoint || std::ranges::all_of(parts, is_pointer_free)) {
    for (const Value& part : parts) moved_size += move_into_segment(heap, {&part, 1});
  } else {
    moved_size = move_into_segment(heap, parts);
  }
  if (moved_size == 0) return;
  record_move(heap.get_segment_use(), moved_size);
  throw CollectionRequest{};
}

using RepetitionCounts = boost::unordered_flat_map<Value, size_t>;

/// Counts each private object that `first` and `second` have at the same position, below a bounded
/// number of small containers.
void count_common_objects(Value first, Value second, RepetitionCounts& counts) {
  boost::container::static_vector<std::pair<Value, Value>, kMaxExpandedContainerCount> queue;
  const auto compare_slots = [&](Value left, Value right) {
    if (!left.is_pointer() || !right.is_pointer() || left.is_closure() || is_in_shared_space(left))
      return;
    if (left == right) {
      ++counts[left];
    } else if (queue.size() < queue.capacity() && is_small_container(left) &&
               is_small_container(right)) {
      queue.emplace_back(left, right);
    }
  };
  compare_slots(first, second);
  for (size_t queue_index = 0; queue_index < queue.size(); ++queue_index) {
    const std::span<const Value> left = get_sent_slots(queue[queue_index].first);
    const std::span<const Value> right = get_sent_slots(queue[queue_index].second);
    for (size_t index = 0; index < std::min(left.size(), right.size()); ++index)
      compare_slots(left[index], right[index]);
  }
}

/// Returns the private bytes that `parts` reach, or nothing if they reach a cell, an environment or
/// a copy-on-write segment.
std::optional<size_t> measure_movable_size(std::span<const Value> parts) {
  GraphCopy copy({});
  for (const Value part : parts) copy.add_root(part);
  if (copy.has_findings() || copy.has_copied_environment()) return std::nullopt;
  return copy.get_size();
}

/// Records the middle and the last object of `copy`, and returns whether an earlier call or a
/// capture has recorded one of them.
bool record_sample_objects(Heap& heap, const GraphCopy& copy) {
  const std::span<const GraphCopy::CopiedObject> objects = copy.get_copied_objects();
  const auto after_middle = std::ranges::partition_point(objects, [&](const auto& object) {
    return GraphCopy::get_copy_offset(object.source) < copy.get_size() / 2;
  });
  const auto get_source = [](const GraphCopy::CopiedObject& object) {
    return Value::from_address(object.source, get_pointer_tag(object.first_word));
  };
  const Value samples[] = {get_source(*(after_middle - 1)), get_source(objects.back())};
  const bool is_known = std::ranges::any_of(
      samples, [&](Value sample) { return get_identities(heap, sample).has_hash(sample); });
  for (const Value sample : samples) get_identities(heap, sample).obtain_hash(sample);
  return is_known;
}

}  // namespace

size_t get_immediate_move_size(Heap& heap) {
  return select_path_limit(std::max(kImmediateMoveSize, get_amortized_move_size(heap)));
}

bool is_worth_moving(Heap& heap, size_t size) {
  const auto is_similar = [size](size_t earlier_size) {
    return std::max(size, earlier_size) - std::min(size, earlier_size) < kSimilarSizeDifference;
  };
  return size >= get_amortized_move_size(heap) &&
         std::ranges::any_of(heap.get_segment_use().recent_copy_sizes, is_similar);
}

void record_send(Heap& heap, const GraphCopy& copy) {
  const bool has_reference = copy.get_referenced_kinds().contains(SegmentKind::kCopyOnWrite);
  if (!has_reference && copy.get_size() < kMinMovedSize) return;
  SegmentUse& use = heap.get_segment_use();
  use.consecutive_move_count = 0;
  use.reference_count_since_move += has_reference;
  if (copy.get_size() < kMinMovedSize) return;
  use.copied_bytes_since_move += copy.get_size();
  std::shift_right(use.recent_copy_sizes.begin(), use.recent_copy_sizes.end(), 1);
  use.recent_copy_sizes.front() = copy.get_size();
}

void request_private_copy(Heap& heap, const SegmentInstance& segment) {
  heap.get_segment_use().segments_to_copy.insert(&segment);
  throw CollectionRequest{};
}

void record_conflict(Heap& heap, const SegmentInstance& referenced,
                     const SegmentInstance& excluded) {
  constexpr SegmentKind kMergeableKind = SegmentKind::kCopyOnWrite;
  if (referenced.get_kind() != kMergeableKind || excluded.get_kind() != kMergeableKind) return;
  SegmentUse& use = heap.get_segment_use();
  use.conflict_copy_bytes += excluded.get_size();
  if (use.conflict_copy_bytes <= referenced.get_size()) return;
  use.conflict_copy_bytes = 0;
  use.segments_to_copy.insert(&excluded);
  request_private_copy(heap, referenced);
}

void move_plain_parts(Heap& heap, Value value) {
  constexpr CopyPolicy kPolicy{.keeps_private_state = true};
  if (++heap.get_segment_use().consecutive_move_count > kMaxConsecutiveMoveCount) return;
  std::vector<Value> parts = find_large_parts(value, kMinMovedSize / 2, kPolicy);
  std::erase_if(parts, [&](Value part) {
    GraphCopy copy(kPolicy);
    copy.add_root(part);
    return copy.has_findings();
  });
  move_parts(heap, parts);
}

void move_large_parts(Heap& heap, Value value) {
  SegmentUse& use = heap.get_segment_use();
  if (++use.consecutive_move_count > kMaxConsecutiveMoveCount) return;
  move_parts(heap, find_large_parts(value, std::clamp(heap.get_size() / 512, kMinMovedSize / 2,
                                                      kImmediateMoveSize / 4)));
}

void move_repeated_graph(Heap& heap, Value value) {
  if (!value.is_pointer() || is_node_object(value)) return;
  GraphCopy copy({});
  copy.add_root(value);
  // A moved content is not split, so one that only has the size of an earlier one stays private.
  if (copy.get_size() >= kMinMovedSize && record_sample_objects(heap, copy) &&
      is_worth_moving(heap, copy.get_size())) {
    copy.clear();
    move_large_parts(heap, value);
    copy.add_root(value);
  }
  record_send(heap, copy);
}

void move_common_parts(Heap& heap, std::span<const Value> values) {
  RepetitionCounts counts;
  for (size_t index = 1; index < values.size(); ++index)
    count_common_objects(values[index - 1], values[index], counts);
  std::vector<Value> parts;
  size_t total_size = 0;
  size_t saved_size = 0;
  for (const auto& [part, repetition_count] : counts) {
    const std::optional<size_t> size = measure_movable_size({&part, 1});
    // Returning here keeps the time linear when many parts reach one large graph.
    if (!size || total_size > heap.get_size()) return;
    if (*size < kMinRepeatedPartSize || *size * repetition_count < kMinMovedSize) continue;
    parts.push_back(part);
    total_size += *size;
    saved_size += *size * repetition_count;
  }
  if (!parts.empty() && saved_size >= get_amortized_move_size(heap) &&
      measure_movable_size(parts) == total_size) {
    move_parts(heap, parts, /*are_disjoint=*/true);
  }
}

void move_repeated_parts(Heap& heap, Value value, size_t copied_size) {
  if (copied_size >= get_amortized_move_size(heap))
    move_parts(heap, find_large_parts(value, kMinRepeatedPartSize));
}

}  // namespace alate
