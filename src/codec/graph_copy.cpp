#include "codec/graph_copy.h"

#include <sys/mman.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "codec/promise_copies.h"
#include "codec/segments/closed_segment.h"
#include "codec/segments/snapshot.h"
#include "codec/segments/stub_insertion.h"
#include "codec/wire/code_blob.h"
#include "data/arithmetic.h"
#include "objects/private_port.h"
#include "objects/private_weak_table.h"
#include "objects/shared_cell.h"
#include "value/error.h"

namespace alate {
namespace {

constexpr size_t kBufferReservation = Heap::kNurseryReservation;

constexpr size_t kMinLargePartCost = size_t{64} << 10;

/// Address space whose start stays resident, and whose remainder uses huge pages.
class ScratchRegion {
 public:
  static constexpr size_t kSmallPagesSize = size_t{2} << 20;

  ScratchRegion() : begin_(static_cast<char*>(reserve_address_space(kBufferReservation))) {
    madvise(begin_ + kSmallPagesSize, kBufferReservation - kSmallPagesSize, MADV_HUGEPAGE);
  }
  ScratchRegion(const ScratchRegion&) = delete;
  ScratchRegion& operator=(const ScratchRegion&) = delete;
  ~ScratchRegion() { munmap(begin_, kBufferReservation); }

  void* get_begin() const { return begin_; }
  void release_after(size_t size) {
    madvise(begin_ + size, kBufferReservation - size, MADV_DONTNEED);
  }

 private:
  char* begin_;
};

constexpr ptrdiff_t kMaxSmallWordCount = 16;

/// Such an object has no storage flags.
bool is_small_vector_or_record(Header header) {
  return header.get_type() <= ObjectType::kRecord && header.get_length() < kMaxSmallWordCount;
}

/// Zeroes the unused bytes of a raw object's last word, so that they do not affect a hash.
void clear_partial_word(Value* object) {
  const size_t size = Header(*object).get_length();
  if (size % sizeof(Value) == 0) return;
  Value& word = object[1 + size / sizeof(Value)];
  word = Value::from_bits(word.get_bits() & ((uint64_t{1} << size % sizeof(Value) * 8) - 1));
}

/// Makes `copy`, a private node-bound value, independent of this node.
void detach_from_node(Value copy) {
  if (PrivateWeakTable::matches(copy)) initialize_slot(copy, PrivateWeakTable::kTracker, kFalse);
  if (!PrivatePort::matches(copy)) return;
  if (const std::optional<Bytes> state = PrivatePort(copy).encode_state()) {
    initialize_slot(copy, 0, SegmentInstance::create_bytevector(*state).get_first_object());
  }
}

bool is_data_object(Value pointer) {
  return !is_number(pointer) && !pointer.is_closure() && !EnvironmentRef::matches(pointer);
}

template <typename Table>
void clear_table(Table& table) {
  if (table.bucket_count() > 1024) {
    table = Table();
  } else if (!table.empty()) {
    table.clear();
  }
}

}  // namespace

struct GraphCopy::Buffers {
  struct SegmentVisit {
    Value first_pointer;
    size_t cost = 0;
    bool is_referenced = false;
    bool has_forced_promise = false;
  };

  ScratchRegion words;
  ScratchRegion log;
  Findings findings;
  boost::unordered_flat_map<Value, Value> segment_object_copies;
  boost::unordered_flat_map<const SegmentInstance*, SegmentVisit> segment_visits;
};

GraphCopy::Buffers& GraphCopy::get_buffers() {
  thread_local Buffers buffers;
  return buffers;
}

GraphCopy::GraphCopy(CopyPolicy policy, Value* destination)
    : policy_(policy),
      epoch_(get_snapshot_epoch()),
      buffers_(get_buffers()),
      begin_(destination != nullptr ? destination
                                    : static_cast<Value*>(buffers_.words.get_begin())),
      top_(begin_),
      limit_(begin_ + kBufferReservation / sizeof(Value)),
      log_begin_(static_cast<CopiedObject*>(buffers_.log.get_begin())),
      log_top_(log_begin_) {}

void GraphCopy::set_size_limit(size_t size) {
  limit_ = begin_ + std::min(size, kBufferReservation) / (2 * sizeof(Value)) * 2;
}

const GraphCopy::Findings& GraphCopy::get_findings() const { return buffers_.findings; }

const SegmentInstance& GraphCopy::get_held_segment(const SegmentInstance& segment) const {
  for (const auto& [closed, held] : buffers_.findings.closed_segments) {
    if (closed == &segment) return *held;
  }
  return segment;
}

const boost::unordered_flat_map<Value, Value>& GraphCopy::get_segment_object_copies() const {
  return buffers_.segment_object_copies;
}

GraphCopy::Findings& GraphCopy::add_finding() {
  has_findings_ = true;
  return buffers_.findings;
}

[[gnu::noinline]] void GraphCopy::append_to_source_log() {
  for (const CopiedObject& object : get_copied_objects())
    source_log_->emplace_back(object.source, get_copy_offset(object.source));
}

[[gnu::noinline]] void GraphCopy::discard_copy() {
  restore_source();
  if (source_log_ != nullptr) source_log_->clear();
  if (get_size() > kRetainedSize) {
    buffers_.words.release_after(kRetainedSize);
    buffers_.log.release_after(kRetainedSize);
  }
  top_ = begin_;
  has_exceeded_limit_ = false;
  buffers_.findings.unshared_cells.clear();
  buffers_.findings.stale_environments.clear();
  buffers_.findings.kept_objects.clear();
  clear_table(buffers_.segment_object_copies);
}

void GraphCopy::release_buffers() {
  discard_copy();
  buffers_.findings.large_segments.clear();
  buffers_.findings.closed_segments.clear();
  clear_table(buffers_.segment_visits);
}

void GraphCopy::clear() {
  release_buffers();
  has_findings_ = has_used_tables_ = has_copied_environment_ = has_copied_literal_ = false;
  refers_to_large_content_ = false;
  referenced_kinds_ = {};
}

inline Value GraphCopy::append_object(Value object, Value first_word) {
  const Value* source = object.get_address();
  const size_t word_count = object.is_pair() ? 2 : Header(first_word).get_word_count();
  if (word_count > static_cast<size_t>(limit_ - top_)) [[unlikely]] {
    has_exceeded_limit_ = true;
    return kFalse;
  }
  Value* destination = std::exchange(top_, top_ + word_count);
  destination[0] =
      object.is_pair() ? first_word : Header(first_word).remove_flags(Header::kStorageFlags);
  destination[1] = source[1];
  if (word_count > 16) {
    std::memcpy(destination + 2, source + 2, (word_count - 2) * sizeof(Value));
  } else {
    for (size_t index = 2; index < word_count; index += 2) {
      std::memcpy(destination + index, source + index, 2 * sizeof(Value));
    }
  }
  if (!object.is_pair() && !Header(first_word).has_slots()) clear_partial_word(destination);
  return Value::from_bits((destination - begin_) * sizeof(Value) + object.get_tag());
}

inline Value GraphCopy::copy_private_object(Value object) {
  Value* source = object.get_address();
  const Value copy = append_object(object, *source);
  if (copy.is_false()) [[unlikely]] {
    return copy;
  }
  *log_top_++ = {source, *source};
  *source = Marker::create(copy.get_bits());
  return copy;
}

[[gnu::flatten, gnu::noinline]] Value GraphCopy::translate(Value value) {
  if (!value.is_pointer()) return value;
  const Value first_word = *value.get_address();
  if (is_in_shared_space(value)) {
    if (!value.is_object() || !Header(first_word).is_node_object()) {
      return translate_shared_pointer(value);
    }
    mark_if_collecting(value);
    return value;
  }
  if (Marker::matches(first_word)) return Value::from_bits(Marker::get_number(first_word));
  const ObjectType type = Header(first_word).get_type();
  if (!value.is_pair() && (type == ObjectType::kClosure || type == ObjectType::kEnvironment ||
                           is_private_bound_type(type) || is_differentiated_type(type))) {
    return copy_special_object(value);
  }
  return copy_private_object(value);
}

Value GraphCopy::keep_object(Value object) {
  std::vector<Value>& kept_objects = add_finding().kept_objects;
  kept_objects.push_back(object);
  return Marker::create(kept_objects.size() - 1);
}

/// Copies a closure, an environment, a private node-bound value or a differentiated value.
[[gnu::noinline]] Value GraphCopy::copy_special_object(Value object) {
  if (keeps_local_state_) return copy_local_object(object);
  if (object.is_closure()) return copy_closure(object);
  if (is_differentiated(object)) {
    throw SchemeError(
        "a differentiated number cannot be sent, frozen, captured by a task, stored in a shared "
        "cell or passed to a memoized procedure until its gradient has returned");
  }
  if (EnvironmentRef::matches(object)) return copy_environment(object);
  if (shared_cells_ != nullptr) return shared_cells_->at(object);
  if (policy_.keeps_private_state) return keep_object(object);
  if (!policy_.copies_process_state) add_finding().unshared_cells.push_back(object);
  const Value copy = copy_private_object(object);
  if (policy_.copies_process_state && !copy.is_false())
    detach_from_node(resolve_offset(copy, begin_));
  return copy;
}

Value GraphCopy::copy_local_object(Value object) {
  const Header header = get_header(object);
  const bool is_read = has_read_flag(object);
  const Value copy = copy_private_object(object);
  if (is_read && !copy.is_false()) *resolve_offset(copy, begin_).get_address() = header.get_word();
  return copy;
}

Value GraphCopy::copy_closure(Value object) {
  const Value snapshot = policy_.uses_snapshots ? find_snapshot(object, epoch_) : kFalse;
  mark_if_collecting(snapshot);
  return snapshot.is_false() ? copy_private_object(object) : snapshot;
}

Value GraphCopy::copy_environment(Value object) {
  const bool is_bound = !load_slot(object, EnvironmentRef::kBindingsSlot).is_false();
  if (policy_.keeps_private_state && is_bound) return keep_object(object);
  if (policy_.uses_snapshots && load_slot(object, EnvironmentRef::kSnapshotSlot) != epoch_) {
    const Value snapshot = find_snapshot(object, epoch_);
    mark_if_collecting(snapshot);
    if (!snapshot.is_false()) return snapshot;
    add_finding().stale_environments.push_back(object);
  }
  const Value copy = copy_private_object(object);
  if (copy.is_false()) return copy;
  initialize_slot(resolve_offset(copy, begin_), EnvironmentRef::kSnapshotSlot, kFalse);
  if (!policy_.copies_process_state) {
    has_copied_environment_ = true;
    if (!policy_.uses_snapshots) EnvironmentRef(object).mark_bindings_sent();
    initialize_slot(resolve_offset(copy, begin_), EnvironmentRef::kBindingsSlot, kFalse);
  }
  if (removes_stamps_) remove_stamp(copy);
  return copy;
}

/// `copy` is the offset of any object.
void GraphCopy::remove_stamp(Value copy) const {
  if (const Value object = resolve_offset(copy, begin_); EnvironmentRef::matches(object))
    initialize_slot(object, EnvironmentRef::kStampSlot, kFalse);
}

[[gnu::noinline]] Value GraphCopy::translate_shared_pointer(Value pointer) {
  const SegmentInstance* segment = SegmentInstance::find_containing(pointer);
  if (segment == nullptr) return pointer;  // A built-in procedure, which is immortal.
  if (plan_ != nullptr && plan_->is_literal_kept(pointer)) {
    mark_if_collecting(pointer);
    return pointer;
  }
  if (const auto replacement = plan_ ? plan_->find_replacement(*segment, pointer) : std::nullopt) {
    const SegmentInstance* held =
        std::exchange(segment, SegmentInstance::find_containing(*replacement));
    const ClosedSegment* closed = held->find_closed_segment();
    if (closed != nullptr && closed->instance == segment && &get_held_segment(*segment) != held)
      add_finding().closed_segments.emplace_back(segment, held);
    if (buffers_.segment_visits.try_emplace(segment).second) {
      add_finding().large_segments.push_back(segment);
    }
    referenced_kinds_.insert(SegmentKind::kCopyOnWrite);
    mark_if_collecting(*replacement);
    return *replacement;
  }
  // A number has no identity, and copying one is cheaper than transferring its segment.
  const bool is_small_number =
      policy_.uses_snapshots && segment->get_size() < kMinReferencedSize &&
      (has_type(pointer, ObjectType::kFloat) || has_type(pointer, ObjectType::kBignum));
  // A migration copies what an overlay reaches, and leaves the overlay in place for an abort.
  const bool is_migrated_overlay = policy_.copies_process_state && segment->is_writable();
  const bool must_copy =
      is_migrated_overlay || (removes_stamps_ && may_reach_stamp(*segment, pointer));
  const bool is_referenced =
      policy_.referenced_kinds.contains(segment->get_kind()) ||
      (policy_.references_captured_data && is_captured(segment->get_kind()) &&
       is_data_object(pointer)) ||
      (reference_filter_ != nullptr && !is_number(pointer) && (*reference_filter_)(*segment));
  if (!is_referenced || is_small_number || must_copy ||
      (copy_filter_ != nullptr && (*copy_filter_)(*segment))) {
    if (pointer.is_closure() && policy_.resolves_promises && is_active_stub(pointer))
      return translate(resolve_stub(pointer));
    has_used_tables_ = true;
    has_copied_literal_ |= segment->get_kind() == SegmentKind::kLiteral && !is_number(pointer);
    auto& copies = buffers_.segment_object_copies;
    if (const auto entry = copies.find(pointer); entry != copies.end()) return entry->second;
    if (must_copy || !should_reference_part(*segment, pointer)) {
      const Value copy = append_object(pointer, *pointer.get_address());
      if (policy_.resolves_promises && has_type(pointer, ObjectType::kPromise) && !copy.is_false())
        initialize_slot(resolve_offset(copy, begin_), 0, resolve_promise_state(pointer));
      if (removes_stamps_) remove_stamp(copy);
      return copies[pointer] = copy;
    }
  } else if (segment->get_kind() == SegmentKind::kCopyOnWrite &&
             buffers_.segment_visits.try_emplace(segment).second) {
    add_finding().large_segments.push_back(segment);
  }
  if (is_in_cell_chain(*segment) && std::exchange(last_cell_segment_, segment) != segment) {
    cell_segment_count_ = add_cell_segment_count(cell_segment_count_, *segment);
  }
  refers_to_large_content_ |=
      segment->get_size() >= kMinReferencedSize &&
      SegmentKindSet{SegmentKind::kTaskCapture, SegmentKind::kCellContent}.contains(
          segment->get_kind());
  referenced_kinds_.insert(segment->get_kind());
  mark_if_collecting(pointer);
  return pointer;
}

/// Charges the copy of one more object to `segment`, and returns whether the copy of that segment
/// has been abandoned. Either all pointers into a segment are followed or none is, or else the
/// result would not preserve sharing.
bool GraphCopy::should_reference_part(const SegmentInstance& segment, Value pointer) {
  const size_t size = segment.get_size();
  if (!policy_.references_large_parts || plan_ != nullptr ||
      (size < kMinReferencedSize && segment.get_kind() != SegmentKind::kCopyOnWrite))
    return false;
  // The first object of a task's capture refers to further segments, which must not stay read-only.
  if (is_captured(segment.get_kind()) && segment.get_first_object().is_closure()) {
    return false;
  }
  // Only a copy has the new definitions in place of the stubs.
  if (policy_.resolves_promises && segment.get_kind() == SegmentKind::kCellContent &&
      Code::has_had_stamped_code() && segment.get_reach().has_stub &&
      get_stub_resolver().has_redefinitions())
    return false;
  auto& visit =
      buffers_.segment_visits.try_emplace(&segment, Buffers::SegmentVisit{pointer}).first->second;
  if (visit.is_referenced || visit.has_forced_promise) return visit.is_referenced;
  // The procedures of a first content share a segment, and one must not bring the cells of another.
  if (visit.first_pointer.is_closure() && segment.get_kind() == SegmentKind::kCellContent &&
      segment.get_reach().has_shared_cell)
    return false;

  const bool has_copied_objects = visit.cost != 0;
  const size_t budget =
      std::max(kMinLargePartCost,
               segment.is_writable() || segment.wasted_copy_cost > 2 * size ? 0 : size / 2);
  visit.cost += kCostPerObject + get_object_word_count(*pointer.get_address()) * sizeof(Value);
  // What other processes saw in a writable instance says nothing about this one's view.
  if (segment.is_writable() || pointer != segment.large_part_root.load(std::memory_order_relaxed)) {
    if (visit.cost <= budget) return false;
    segment.wasted_copy_cost += budget;
    segment.large_part_root.store(visit.first_pointer, std::memory_order_relaxed);
  }
  // A dataset or a cell's content is shared in place, so a copy would lose its identity.
  visit.has_forced_promise =
      policy_.resolves_promises && is_captured(segment.get_kind()) && has_forced_promise(segment);
  if (visit.has_forced_promise) return false;
  visit.is_referenced = true;
  needs_restart_ |= has_copied_objects;
  add_finding().large_segments.push_back(&segment);
  return true;
}

/// Translates the slots from `scan` on. Pairs, small objects and node objects, which make up most
/// of a graph, are handled with the state in registers.
void GraphCopy::scan_objects(Value* scan) {
  constexpr ptrdiff_t kPrefetchDistance = 48;
  const bool is_collecting = NodeObject::is_collecting();
  const uint64_t pair_offset = Value::kPairTag - reinterpret_cast<uint64_t>(begin_);
  Value* top = top_;
  CopiedObject* log_top = log_top_;
  for (; scan < top; ++scan) {
    const Value word = *scan;
    if (top - scan > kPrefetchDistance) {
      // A prefetch of an unmapped address costs a page walk each time.
      const Value later = scan[kPrefetchDistance];
      __builtin_prefetch(later.is_pointer() ? later.get_address() : scan, 1);
    }
    if (!word.is_pointer()) {
      if (word.is_header() && !Header(word).has_slots()) scan += Header(word).get_word_count() - 1;
      continue;
    }
    Value* const source = word.get_address();
    const Value first_word = *source;
    if (is_in_shared_space(word)) {
      if (word.is_object() && Header(first_word).is_node_object() && !is_collecting) continue;
    } else if (Marker::matches(first_word)) {
      *scan = Value::from_bits(Marker::get_number(first_word));
      continue;
    } else if (word.is_pair() && top < limit_) {
      *scan = Value::from_address(top, pair_offset);
      *top++ = first_word;
      *top++ = source[1];
      *log_top++ = {source, first_word};
      *source = Marker::create(Value::from_address(top - 2, pair_offset).get_bits());
      continue;
    } else if (word.is_object() && is_small_vector_or_record(Header(first_word)) &&
               limit_ - top >= kMaxSmallWordCount) {
      *scan = Value::from_address(top, pair_offset - Value::kPairTag + Value::kObjectTag);
      const Value* const end = source + Header(first_word).get_word_count();
      for (const Value* unit = source; unit != end; unit += 2) {
        std::memcpy(top, unit, 2 * sizeof(Value));
        top += 2;
        asm("" : "+r"(top));  // Makes `top` depend on a predicted branch instead of on the header.
      }
      *log_top++ = {source, first_word};
      *source = Marker::create(scan->get_bits());
      continue;
    }
    top_ = top;
    log_top_ = log_top;
    *scan = translate(word);
    top = top_;
    log_top = log_top_;
  }
  top_ = top;
  log_top_ = log_top;
}

Value GraphCopy::add_root(Value root) {
  for (;;) {
    Value* const scan = top_;
    const Value result = translate(root);
    scan_objects(scan);
    // Only a policy that references large parts restarts, and its callers have a single root.
    if (!std::exchange(needs_restart_, false)) [[likely]] {
      return result;
    }
    discard_copy();
  }
}

}  // namespace alate
