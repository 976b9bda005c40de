#pragma once

#include <boost/unordered/unordered_flat_map_fwd.hpp>
#include <initializer_list>
#include <span>
#include <vector>

#include "codec/flat_graph.h"
#include "codec/segments/segment_instance.h"

namespace alate {

class SegmentPlan;

using SegmentFilter = std::function<bool(const SegmentInstance&)>;

class SegmentKindSet {
 public:
  constexpr SegmentKindSet(std::initializer_list<SegmentKind> kinds = {}) {
    for (const SegmentKind kind : kinds) insert(kind);
  }
  static constexpr SegmentKindSet all_except(SegmentKindSet kinds) {
    kinds.bits_ = ~kinds.bits_;
    return kinds;
  }
  constexpr void insert(SegmentKind kind) { bits_ |= 1 << static_cast<int>(kind); }
  constexpr bool contains(SegmentKind kind) const { return intersects({kind}); }
  constexpr bool intersects(SegmentKindSet other) const { return (bits_ & other.bits_) != 0; }

 private:
  uint16_t bits_ = 0;
};

/// The kinds of the segments whose objects have names; see segments/excerpt.h.
inline constexpr SegmentKindSet kDivisibleKinds = {SegmentKind::kDataset,
                                                   SegmentKind::kCellContent};

/// Each atomic `cons` onto a shared cell adds a segment, so a list may span very many. At most this
/// number travel separately.
inline constexpr uint32_t kMaxCellSegmentCount = 32;

/// Whether `segment` is the content of a cell, or a capture that points to one.
inline bool is_in_cell_chain(const SegmentInstance& segment) {
  return segment.get_kind() == SegmentKind::kCellContent ||
         (segment.get_kind() == SegmentKind::kTaskCapture &&
          segment.reached_cell_segment_count != 0);
}

/// Adds `segment` and the kCellContent segments that it reaches to `count`. Saturates.
inline uint32_t add_cell_segment_count(uint32_t count, const SegmentInstance& segment) {
  return std::min(count + 1 + segment.reached_cell_segment_count, UINT32_MAX / 4);
}

/// A send that gives a mutable copy of part of a smaller read-only segment never carries all of it.
inline constexpr size_t kMinReferencedSize = size_t{32} << 10;

/// The cost of copying part of a segment is its bytes, plus this per object for the hash table.
inline constexpr size_t kCostPerObject = 256;

struct alignas(8) CopyPolicy {
  /// Objects in segments of these kinds are never copied.
  SegmentKindSet referenced_kinds = SegmentKindSet::all_except({});
  /// Whether any other segment is referenced, not copied, when a large part of it is reachable.
  bool references_large_parts = true;
  /// Whether an environment, or a closure without free variables, is replaced by its snapshot.
  bool uses_snapshots = false;
  /// Whether the bindings and unshared cells are copied, as for migration.
  bool copies_process_state = false;
  /// Whether each unshared cell and bound environment is replaced by a Marker with its index in
  /// Findings::kept_objects, for a copy that stays in the same heap.
  bool keeps_private_state = false;
  /// Whether the copy of a read-only promise has the value that the running process computed, and
  /// that of a stub is the procedure that it calls in that process.
  bool resolves_promises = false;
  /// Whether captured objects other than numbers, procedures and environments are never copied.
  bool references_captured_data = false;
};

/// The one traversal of value graphs: Cheney's algorithm into a FlatGraph, without recursion. It
/// serves local sends, wire encoding, freezing and migration.
///
/// A private object that has been copied has a Marker in its first word, until restore_source,
/// `clear` or the destructor; nothing else may read the source heap meanwhile. Objects in segments
/// are tracked in a hash table instead. All instances on a thread use the same buffers, so after
/// another one has been constructed, only `clear` and the destructor may be called.
class GraphCopy {
 public:
  struct CopiedObject {
    Value* source;
    Value first_word;
  };
  /// What the caller may have to deal with before it can use the copy.
  struct Findings {
    std::vector<Value> unshared_cells;      ///< Each satisfies is_private_bound_value.
    std::vector<Value> stale_environments;  ///< Those whose snapshot entry is out of date.
    /// Copy-on-write segments that the copy refers to, and those of which it reaches a large part.
    std::vector<const SegmentInstance*> large_segments;
    /// Each ClosedSegment among those, with the segment that it stands for.
    std::vector<std::pair<const SegmentInstance*, const SegmentInstance*>> closed_segments;
    std::vector<Value> kept_objects;
  };
  /// The address of each private object that was copied, and its byte offset in the copy.
  using SourceLog = std::vector<std::pair<const Value*, uint64_t>>;
  using CellMap = boost::unordered_flat_map<Value, Value>;

  /// The words go to `destination` if there is one; set a size limit that fits it.
  explicit GraphCopy(CopyPolicy policy, Value* destination = nullptr);
  GraphCopy(const GraphCopy&) = delete;
  GraphCopy& operator=(const GraphCopy&) = delete;
  ~GraphCopy() {
    source_log_ = nullptr;
    restore_source();
    if (has_findings_ || has_used_tables_ || get_size() > kRetainedSize) release_buffers();
  }

  /// Copying stops, with an unusable result, once the copy would exceed `size` bytes.
  void set_size_limit(size_t size);
  /// While `plan` is not null, it alone decides which large parts are referenced.
  void set_segment_plan(const SegmentPlan* plan) { plan_ = plan; }
  /// Objects in a segment that satisfies `filter` are copied even if the policy references its
  /// kind. `filter` must outlive the copy.
  void set_copy_filter(const SegmentFilter* filter) { copy_filter_ = filter; }
  /// The converse: they are referenced even if the policy copies their kind, except for numbers.
  void set_reference_filter(const SegmentFilter* filter) { reference_filter_ = filter; }
  const SegmentFilter* get_reference_filter() const { return reference_filter_; }
  /// Makes restore_source append to `log`, unless that is null.
  void set_source_log(SourceLog* log) { source_log_ = log; }
  /// For a copy that replaces its heap on this node: closures, environments and private node-bound
  /// values are copied as they are.
  void keep_local_state() { keeps_local_state_ = true; }
  /// No environment of the copy has a stamp, so each segment that may reach one is copied.
  void remove_stamps() { removes_stamps_ = true; }
  /// Each unshared cell is replaced by its value in `shared_cells`.
  void set_cell_map(const CellMap& shared_cells) { shared_cells_ = &shared_cells; }

  /// Copies what `root` reaches and earlier roots did not. Returns its value in the flat graph.
  Value add_root(Value root);
  void restore_source() {
    if (source_log_ != nullptr) [[unlikely]] {
      append_to_source_log();
    }
    for (const CopiedObject& object : get_copied_objects()) *object.source = object.first_word;
    log_top_ = log_begin_;
  }
  /// Restores the source and starts again.
  void clear();

  std::span<const Value> get_words() const { return {begin_, top_}; }
  size_t get_size() const { return get_words().size_bytes(); }
  bool has_exceeded_limit() const { return has_exceeded_limit_; }
  bool has_findings() const { return has_findings_; }
  const Findings& get_findings() const;
  /// The segment that the source graph points to where the copy points to `segment`.
  const SegmentInstance& get_held_segment(const SegmentInstance& segment) const;
  CopyPolicy get_policy() const { return policy_; }
  /// The value in the flat graph of each object that was copied from a segment.
  const boost::unordered_flat_map<Value, Value>& get_segment_object_copies() const;
  SegmentKindSet get_referenced_kinds() const { return referenced_kinds_; }
  /// Whether the copy points into a large task capture or cell content.
  bool refers_to_large_content() const { return refers_to_large_content_; }
  bool has_copied_literal() const { return has_copied_literal_; }
  bool has_copied_environment() const { return has_copied_environment_; }
  /// An estimate from above of how many kCellContent segments the copy reaches. Saturates.
  uint32_t get_cell_segment_count() const { return cell_segment_count_; }
  Value get_epoch() const { return epoch_; }

  // Until restore_source.
  std::span<const CopiedObject> get_copied_objects() const { return {log_begin_, log_top_}; }
  /// The caller must overwrite the first word of each, which is no longer restored.
  std::span<const CopiedObject> release_copied_objects() {
    return {log_begin_, std::exchange(log_top_, log_begin_)};
  }
  static uint64_t get_copy_offset(const Value* source) { return Marker::get_number(*source); }

 private:
  struct Buffers;
  /// A copy up to this size causes no system call.
  static constexpr size_t kRetainedSize = size_t{1} << 20;

  static Buffers& get_buffers();
  void append_to_source_log();
  void discard_copy();
  void release_buffers();
  Findings& add_finding();

  void scan_objects(Value* scan);
  Value translate(Value value);
  Value append_object(Value object, Value first_word);
  Value copy_private_object(Value object);
  Value copy_special_object(Value object);
  Value copy_local_object(Value object);
  Value copy_closure(Value object);
  Value copy_environment(Value object);
  void remove_stamp(Value copy) const;
  Value keep_object(Value object);
  Value translate_shared_pointer(Value pointer);
  bool should_reference_part(const SegmentInstance& segment, Value pointer);

  CopyPolicy policy_;
  bool has_exceeded_limit_ = false;
  bool has_findings_ = false;
  bool has_used_tables_ = false;
  bool has_copied_environment_ = false;
  bool has_copied_literal_ = false;
  bool refers_to_large_content_ = false;
  bool needs_restart_ = false;
  bool keeps_local_state_ = false;
  bool removes_stamps_ = false;
  SegmentKindSet referenced_kinds_;
  uint32_t cell_segment_count_ = 0;
  const SegmentInstance* last_cell_segment_ = nullptr;
  const Value epoch_;
  const CellMap* shared_cells_ = nullptr;
  const SegmentPlan* plan_ = nullptr;
  const SegmentFilter* copy_filter_ = nullptr;
  const SegmentFilter* reference_filter_ = nullptr;
  SourceLog* source_log_ = nullptr;
  Buffers& buffers_;
  Value* const begin_;
  Value* top_;
  Value* limit_;
  CopiedObject* const log_begin_;
  CopiedObject* log_top_;
};

}  // namespace alate
