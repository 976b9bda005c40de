#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "codec/segments/segment_kind.h"
#include "heap/segment.h"

namespace alate {

struct ClosedSegment;
class SegmentBlob;

/// The one implementation of Segment. Thread-safe.
///
/// A node may have several instances of the content that one hash names:
/// one per kind in use, and one per mutable receipt that a single process keeps. The first is the
/// primary, which the others keep alive and which owns the blob.
class alignas(16) SegmentInstance final : public Segment {
 public:
  /// `flat_words` are those of a FlatGraph. The caller has called mark_if_collecting on each.
  static SegmentInstance& create(std::span<const Value> flat_words, SegmentKind kind,
                                 std::string_view subject = {});
  /// The caller must fill get_incomplete_words with valid objects before its next safepoint.
  static SegmentInstance& allocate(size_t word_count, SegmentKind kind);
  /// Creates a segment whose words are not traced, so it may be abandoned. To complete it, fill
  /// get_incomplete_words and call attach_blob, or write the words of a FlatGraph and call truncate
  /// and resolve_offsets.
  static SegmentInstance& create_incomplete(size_t word_count, SegmentKind kind);
  void truncate(size_t word_count);
  void resolve_offsets();
  /// Creates a kFrozen segment that holds one bytevector.
  static const SegmentInstance& create_bytevector(std::string_view bytes);
  /// Returns null unless `value` points to an object inside a segment.
  static const SegmentInstance* find_containing(Value value) {
    if (!is_shared_pointer(value)) return nullptr;
    const NodeObject& owner = find_owner(value);
    return owner.get_type() == ObjectType::kSegment ? static_cast<const SegmentInstance*>(&owner)
                                                    : nullptr;
  }

  ~SegmentInstance() override;
  void trace() const override;
  size_t get_memory_size() const override;
  std::span<const Value> get_words() const override { return {get_base(), word_count_}; }
  void check_write(Value object) const override;
  const Segment& acquire_writable_instance() const override;
  void release_writable_instance() const override {
    is_acquired_.store(false, std::memory_order_release);
  }
  /// Whether this instance is for overlays. A pointer into one never leaves its process.
  bool is_writable() const { return is_writable_; }

  const Value* get_base() const { return reinterpret_cast<const Value*>(this + 1); }
  /// Only until another thread may read the segment.
  std::span<Value> get_incomplete_words() {
    return {reinterpret_cast<Value*>(this + 1), word_count_};
  }
  size_t get_size() const { return word_count_ * sizeof(Value); }
  /// The tagged byte offset of `pointer`, which is at least get_size() if it points elsewhere.
  uint64_t get_offset(Value pointer) const {
    return pointer.get_bits() - reinterpret_cast<uint64_t>(get_base());
  }
  Value get_object(uint64_t tagged_offset) const {
    return Value::from_address(get_base(), tagged_offset);
  }
  Value get_first_object() const;

  /// Whether the segment holds a closure or points to one. The first call scans it.
  bool has_closure() const;
  struct alignas(8) Reach {
    bool is_known = false;
    bool has_stub = false;
    bool has_shared_cell = false;  ///< Or a weak table.
    bool has_closure = false;
    bool has_port_or_ref = false;  ///< Each parameter has a ref.
  };
  /// What it may reach, also through other segments. The first call scans them.
  Reach get_reach() const;
  bool may_reach_stub_or_cell() const override {
    const Reach reach = get_reach();
    return reach.has_stub || reach.has_shared_cell;
  }
  /// The shared cells and weak tables that it points to, and the objects of other segments that may
  /// reach one. The first call scans it. Not for a writable instance.
  const std::vector<Value>& get_cell_exits() const;
  /// Likewise, the objects of other segments that may reach a closure.
  const std::vector<Value>& get_closure_exits() const;

  SegmentKind get_kind() const { return kind_.load(std::memory_order_relaxed); }
  /// For the primary: whether any instance of this content has had the kind kCellContent.
  bool has_been_cell_content() const {
    return has_cell_instance_ || get_kind() == SegmentKind::kCellContent;
  }
  /// What the error message of a write calls the content; may be empty.
  std::string_view get_subject() const;
  void set_subject(std::string_view subject) const;

  const SegmentInstance& get_primary() const { return *primary_; }
  /// Returns an instance of this content that has `kind` and is not excluded. It copies the
  /// content if there is none.
  const SegmentInstance& obtain_instance(
      SegmentKind kind, const std::function<bool(const SegmentInstance&)>& is_excluded) const;
  const SegmentInstance& obtain_instance(SegmentKind kind) const {
    return obtain_instance(kind, [](const SegmentInstance&) { return false; });
  }

  /// Creates the ClosedSegment of this content if it needs one, unless is_examined().
  void examine() const;
  bool is_examined() const { return primary_->is_examined_.load(std::memory_order_acquire); }
  /// For the primary. Records the result of an examination, unless another thread has.
  void set_closed_segment(std::unique_ptr<ClosedSegment> closed) const;
  const ClosedSegment* find_closed_segment() const { return primary_->closed_.load(); }

  /// For the primary. Null until a blob is attached.
  const SegmentBlob* get_attached_blob() const { return blob_.load(std::memory_order_acquire); }
  /// Stores and publishes `blob` unless another thread has stored one; returns the stored one.
  const SegmentBlob& attach_blob(std::unique_ptr<SegmentBlob> blob) const;

  /// Makes this a part of the dataset `name`, distinct from the equal parts of any other.
  void assign_dataset_identity(std::string_view name);

  /// Creates a primary with the same content, and no blob.
  SegmentInstance& create_copy(SegmentKind kind) const;

  /// State that few segments have, kept apart because each store in a cell creates a segment.
  struct Extension {
    /// For a copy of another segment, the primary that supplies the content.
    const SegmentInstance* original = nullptr;
    std::vector<bool> object_starts;  ///< A cache of object_directory.cpp, which has its lock.
    // A cache of receipts.cpp.
    std::once_flag receipt_referrers_flag;
    std::vector<bool> receipt_referrers;
    // A cache of codec/mutation_fingerprint.cpp, which has its lock.
    std::map<uint64_t, std::vector<Value>> part_hashes;
    size_t hashed_size = 0;
    // A cache of codec/mutable_sources.cpp, which has its lock.
    std::map<uint64_t, std::vector<Value>> reached_sources;
    std::atomic<std::optional<bool>> has_ref;
    // A process that receives a graph while it holds the previous receipt alternates between two
    // instances. The primary keeps the second for a while, so that it is not rebuilt each time.
    std::atomic<const SegmentInstance*> spare = nullptr;  // Dangles after the deadline.
    std::atomic<Instant> spare_deadline = Instant();
    std::atomic<const std::vector<Value>*> closure_exits = nullptr;
  };
  Extension& obtain_extension() const;
  const SegmentInstance* get_original() const;

  static uint64_t generate_id();
  /// Differs from that of every other instance in the cluster, unless its creator has replaced it.
  uint64_t id = generate_id();
  const Instant creation_time = Clock::now();
  /// Whether the hash covers `id`, so that no node takes equal segments for one object.
  bool has_identity = false;
  /// Whether split_content on this node has separated it from the root of a cell's content.
  bool is_content_part = false;
  /// Whether the objects are in the order of a FlatGraph, which the compact encoding needs.
  bool is_in_traversal_order = true;
  /// For the primary; see codec/wire/segment_bundle.h.
  mutable std::atomic<bool> exceeds_bundle_limits = false;
  /// GraphCopy::get_cell_segment_count of a segment that was made here or arrived in a bundle.
  uint32_t reached_cell_segment_count = 0;

  /// Where the names of the objects come from; see excerpt.h. Part of the wire format.
  enum class Naming : uint8_t {
    kHash,     ///< The hash of the blob, if there is one, and the offset.
    kId,       ///< The origin id and the offset. Each new kCellContent segment has this.
    kExcerpt,  ///< The table at the end of the segment.
  };
  Naming naming = Naming::kHash;  ///< For the primary.
  /// For a received primary: whether it points to a copy that is no representative.
  bool has_unresolved_pointer = false;
  // The state of object_directory.cpp.
  enum class Registration : uint8_t { kNone, kWhole, kExcerpt };
  mutable std::atomic<Registration> registration = Registration::kNone;
  /// The state of content_marks.cpp. With kTransitive, the segments that it reaches have marks too.
  enum class ContentMark : uint8_t { kNone, kDirect, kTransitive };
  mutable std::atomic<ContentMark> content_mark = ContentMark::kNone;
  mutable uint64_t registered_id = 0;

  // GraphCopy's memory of which parts of this segment are too large to copy.
  mutable std::atomic<Value> large_part_root = kFalse;
  mutable std::atomic<size_t> wasted_copy_cost = 0;

 private:
  SegmentInstance(size_t word_count, SegmentKind kind) : kind_(kind), word_count_(word_count) {}
  bool try_acquire() const {
    return is_writable_ && !is_acquired_.exchange(true, std::memory_order_acquire);
  }
  /// Returns the first other instance for which `accept` holds, or else a new one.
  const SegmentInstance& obtain_secondary(
      SegmentKind kind, bool is_writable,
      const std::function<bool(const SegmentInstance&)>& accept) const;

  mutable std::atomic<SegmentKind> kind_;
  bool is_filled_later_ = false;
  bool is_writable_ = false;
  mutable std::atomic<bool> has_cell_instance_ = false;
  mutable std::atomic<std::optional<bool>> has_closure_;
  mutable std::atomic<bool> is_examined_ = false;
  mutable std::atomic<bool> is_acquired_ = true;  ///< Only a writable instance is ever released.
  mutable std::atomic<Reach> reach_ = Reach{false, false, false, false, false};
  size_t word_count_;
  const SegmentInstance* primary_ = this;
  mutable std::atomic<Extension*> extension_ = nullptr;
  mutable std::atomic<Value> subject_ = kFalse;  ///< A symbol or #f.
  mutable std::atomic<SegmentBlob*> blob_ = nullptr;
  mutable std::atomic<ClosedSegment*> closed_ = nullptr;
  mutable std::atomic<const std::vector<Value>*> cell_exits_ = nullptr;
};

}  // namespace alate
