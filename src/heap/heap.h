#pragma once

#include <algorithm>
#include <initializer_list>
#include <span>
#include <vector>

#include "heap/collector.h"
#include "heap/private_heap.h"
#include "heap/segment.h"
#include "value/object.h"

namespace alate {

class AllocationCounter;
/// Supplies the roots of a collection.
class RootScanner {
 public:
  /// Calls collector.visit once on each root.
  virtual void scan_roots(Collector& collector) = 0;

 protected:
  ~RootScanner() = default;
};

/// Thrown after Heap::forward_object. The VM collects and executes the built-in procedure again.
struct CollectionRequest {
  bool has_shared_cells = false;
};

/// The heap of the process that a worker is running: the worker's nursery, plus the PrivateHeap
/// that is attached to it. Not thread-safe. With nothing attached it is a scratch arena, and
/// `discard` empties it.
///
/// Allocation never collects. The nursery is a large reservation; passing its soft limit only
/// empties the fuel, so that the VM collects at its next safepoint. C++ code may therefore hold
/// Values in local variables until it returns to the VM.
///
/// Invariant: each slot of an old object that points into the nursery is in remembered_slots_, or
/// belongs to one of unscanned_chunks_.
class Heap {
 public:
  /// The state that native code reads and writes directly.
  struct Registers {
    Value* top;  ///< The next free word of the nursery.
    /// The VM subtracts one per call and per loop iteration, and polls when it is negative.
    int64_t fuel;
    Value* nursery_begin;
    Value* soft_limit;
    /// A store to an old object is remembered if its content is less than this far past
    /// `nursery_begin`, modulo 2^64. SIZE_MAX exactly while the process has a ReferrerIndex.
    size_t remembered_range;
    Tape* tape;  ///< Null unless the attached process is inside `gradient`.
  };

#if defined(__SANITIZE_THREAD__)
  static constexpr size_t kNurseryReservation = size_t{4} << 30;
#else
  static constexpr size_t kNurseryReservation = size_t{64} << 30;
#endif
  /// An object of at least this size leaves the nursery for a chunk of its own, and is never copied
  /// again. One that would take an eighth of the nursery starts there.
  static constexpr size_t kLargeObjectWords = 16384;

  Heap();
  Heap(const Heap&) = delete;
  Heap& operator=(const Heap&) = delete;
  ~Heap();

  // Allocation. All but allocate_unchecked throw a limit error past the allocation limit.

  /// Returns `word_count` (an even number) uninitialized nursery words, for pairs and objects.
  Value* allocate_words(size_t word_count) {
    if (static_cast<ptrdiff_t>(word_count) > registers.soft_limit - registers.top) [[unlikely]] {
      handle_soft_limit(word_count);
    }
    return allocate_unchecked(word_count);
  }
  /// For the VM, whose allocation between safepoints is bounded.
  Value* allocate_unchecked(size_t word_count) {
    return std::exchange(registers.top, registers.top + word_count);
  }

  /// Returns an object or closure whose slots or bytes the caller must initialize. `length` is a
  /// slot count or a byte count, depending on `type`.
  Value allocate_object(ObjectType type, size_t length) {
    if (length >= kLargeObjectWords) [[unlikely]]
      return allocate_long_object(type, length);
    const Header header(type, length);
    return initialize_object(allocate_words(header.get_word_count()), header);
  }
  /// Writes the header and the padding of the object at `words`.
  static Value initialize_object(Value* words, Header header) {
    words[header.get_word_count() - 1] = Value{};
    words[0] = header.get_word();
    const bool is_closure = header.get_type() == ObjectType::kClosure;
    return Value::from_address(words, is_closure ? Value::kClosureTag : Value::kObjectTag);
  }
  /// Returns a string or numeric vector of `length` elements; fill get_writable_elements.
  template <typename Array>
  Array allocate_array(size_t length) {
    const size_t byte_count =
        std::min(length, Header::kMaxLength) * sizeof(typename Array::Element);
    return Array(allocate_object(Array::kType, byte_count));
  }

  Value make_pair(Value car, Value cdr) {
    Value* words = allocate_words(2);
    words[0] = car;
    words[1] = cdr;
    return Value::from_address(words, Value::kPairTag);
  }
  Value make_float(double number) {
    const Value value = Value::encode_float(number);
    return value.is_immediate_float() ? value : make_boxed_float(number);
  }
  Value make_object(ObjectType type, std::span<const Value> slots) {
    const Value object = allocate_object(type, slots.size());
    std::ranges::copy(slots, object.get_address() + 1);
    return object;
  }
  Value make_object(ObjectType type, std::initializer_list<Value> slots) {
    return make_object(type, std::span(slots));
  }
  VectorRef make_vector(size_t length, Value fill);
  Value make_list(std::span<const Value> elements, Value tail = kNull);
  Value make_list(std::initializer_list<Value> elements) { return make_list(std::span(elements)); }
  StringRef make_string(std::u32string_view text);
  /// Each invalid byte of `utf8` becomes U+FFFD.
  StringRef make_string(std::string_view utf8);
  BytevectorRef make_bytevector(std::string_view bytes);

  /// Returns a chunk for add_live_chunk, whose `word_count` words the caller must fill.
  Chunk::Pointer create_full_chunk(size_t word_count);
  /// Adds objects that are known to survive to the old generation, which saves the collections that
  /// would copy them. They must point to no other private object.
  /// `live_size` is a lower bound of the heap's reachable bytes. Requires can_add_live_chunk.
  void add_live_chunk(Chunk::Pointer chunk, size_t live_size);
  bool can_add_live_chunk() const { return !has_referrer_index(); }

  // The write barrier. Each function may throw a read-only error or a CopyOnWriteRequest, after
  // which the built-in procedure is executed again, so call ensure_writable before other effects.

  static void ensure_writable(Value pointer) {
    if (is_in_shared_space(pointer)) [[unlikely]]
      throw_for_shared_write(pointer);
  }
  void store_slot(Value object, size_t index, Value content) {
    store_word(object, object.get_address() + 1 + index, content);
  }
  void store_car(Value pair, Value content) { store_word(pair, pair.get_address(), content); }
  void store_cdr(Value pair, Value content) { store_word(pair, pair.get_address() + 1, content); }
  template <ObjectType kType, typename T>
  static std::span<T> get_writable_elements(ArrayRef<kType, T> array) {
    ensure_writable(array);
    return {const_cast<T*>(array.get_elements().data()), array.get_length()};
  }
  /// Unlike get_writable_elements, this does not need a private copy of a large segment.
  template <ObjectType kType, typename T>
  void store_element(ArrayRef<kType, T> array, size_t index, std::type_identity_t<T> element) {
    if (is_in_shared_space(array)) [[unlikely]] {
      const T elements[] = {element};
      return store_shared_bytes(array, index * sizeof(T), std::as_bytes(std::span(elements)));
    }
    const_cast<T&>(array.get_elements()[index]) = element;
  }

  /// As store_slot, and faster, for a `content` that is no pointer.
  void store_immediate(Value object, size_t index, Value content) {
    if (is_in_shared_space(object)) [[unlikely]] {
      return store_shared_word(object, object.get_address() + 1 + index, content);
    }
    initialize_slot(object, index, content);
  }

  /// As ensure_writable, for a caller that writes to `object` only with the store functions.
  void ensure_storable(Value object) {
    if (is_in_shared_space(object)) [[unlikely]] {
      require_overlay(object);
    }
  }

  /// Records that `slot`, in an old object, is about to point into the nursery.
  void remember_slot(Value* slot);

  // Addresses as hash codes.

  /// Whether `pointer`, which must satisfy Value::is_pointer, points into the nursery.
  bool is_young(Value pointer) const { return get_young_range().contains(pointer); }
  /// Keeps the operands of is_young in registers, in a loop that stores Values.
  struct YoungRange {
    bool contains(Value pointer) const { return pointer.get_bits() - begin < kNurseryReservation; }
    uint64_t begin;
  };
  YoungRange get_young_range() const {
    return {reinterpret_cast<uint64_t>(registers.nursery_begin)};
  }
  /// Positive fixnums that are unique across processes and, with high probability, across nodes.
  /// Young objects keep their addresses while the first is unchanged, and all other objects while
  /// the second is. A copy within one process sees the same epochs, so a table must also record its
  /// own address.
  int64_t get_young_epoch() const { return young_epoch_; }
  int64_t get_old_epoch() {
    if (old_->move_epoch_ == 0) old_->move_epoch_ = ++last_epoch_;
    return old_->move_epoch_;
  }

  // Accounting.

  /// Accounts for long work, so that the process is preempted on time. A unit is about 2 ns.
  void charge_fuel(size_t units) { registers.fuel -= static_cast<int64_t>(units); }
  /// Limits the bytes that may be allocated between two collections, and so by one built-in call.
  /// SIZE_MAX disables the check, for allocation that is known to be small.
  void set_allocation_limit(size_t size) {
    allocation_limit_ = size == SIZE_MAX ? size : std::min(size, kNurseryReservation / 2);
  }
  /// Makes that limit apply to the sum over all heaps with the same counter, so that it does not
  /// multiply by the number of workers. `counter` must be valid while this heap allocates.
  void share_allocation_limit(const std::shared_ptr<AllocationCounter>& counter) {
    allocation_counter_ = &counter;
  }
  size_t get_allocation_limit() const { return allocation_limit_; }
  /// The bytes in use in both generations, including garbage.
  size_t get_size() const { return old_->get_size() + get_nursery_size(); }

  /// Creates the record on first use.
  SegmentUse& get_segment_use() {
    if (!old_->segment_use_) old_->segment_use_ = std::make_unique<SegmentUse>();
    return *old_->segment_use_;
  }
  const SegmentUse* find_segment_use() const { return old_->segment_use_.get(); }

  // For `gradient`; see differentiated.h.

  /// Makes `tape` that of the attached process, which must have none.
  void install_tape(std::shared_ptr<Tape> tape);
  /// Replaces each differentiated value with its plain value, and frees the tape. Collects.
  void remove_tape(RootScanner& roots);

  // For the VM.

  /// The nursery must be empty.
  void attach(PrivateHeap& old) { old_ = &old; }
  /// Follows `attach`, once the roots are in place and before any object is read. May collect.
  void resume_segment_use(RootScanner& roots) {
    if (old_->segment_use_) [[unlikely]] {
      if (old_->segment_use_->referrer_index) registers.remembered_range = SIZE_MAX;
      registers.tape = old_->segment_use_->tape.get();
      activate_overlay(roots);
    }
  }
  /// Moves the survivors of the nursery to the attached PrivateHeap, and detaches it.
  void detach(RootScanner& roots) {
    // With a ReferrerIndex, stores are remembered even if the nursery is empty.
    if (registers.top != registers.nursery_begin || direct_size_ != 0 || needs_collection() ||
        !remembered_slots_.empty()) {
      collect(CollectionKind::kMinor, roots);
    }
    if (overlay_ != nullptr) [[unlikely]] {
      std::exchange(overlay_, nullptr)->deactivate();
    }
    attach_scratch();
  }
  /// As detach, given that no root points into the nursery. Returns false, with no effect, if an
  /// old object may.
  bool try_detach_without_survivors() {
    if (!remembered_slots_.empty() || direct_size_ != 0 || has_forwarded_old_object_ ||
        needs_collection() || overlay_ != nullptr)
      return false;
    registers.top = registers.nursery_begin;
    young_epoch_ = ++last_epoch_;
    attach_scratch();
    return true;
  }
  /// Frees every object in both generations, and detaches.
  void discard();

  /// The size of the segment that the SegmentOverlay of the attached process covers, or zero.
  size_t get_overlay_size() const {
    return overlay_ != nullptr ? overlay_->get_instance().get_words().size_bytes() : 0;
  }

  /// Returns the pages of the nursery, which must be empty, to the OS.
  void release_nursery_pages();
  /// Whether the nursery has grown since it was created or its pages were released.
  bool has_grown_nursery() const { return peak_nursery_capacity_ > kMinNurseryCapacity; }

  bool needs_collection() const { return registers.top > registers.soft_limit; }
  /// A minor collection becomes a major one if the old generation has doubled.
  void collect(CollectionKind kind, RootScanner& roots);
  /// Answers a CopyOnWriteRequest, with a SegmentOverlay or a private copy, by a major collection.
  void make_segment_writable(const Segment& segment, RootScanner& roots);

  /// Makes the next collection redirect every reference to the private `object` to `replacement`,
  /// which must be a shared pointer. This overwrites `object`, so no Scheme code may run until
  /// then: the built-in procedure returns CallContext::collect_and_retry or collect_and_return.
  void forward_object(Value object, Value replacement) {
    has_forwarded_old_object_ |= !is_young(object);
    object.get_address()[0] = kForwarded;
    object.get_address()[1] = replacement;
  }

  /// As forward_object, but a few old objects of a large heap need only a minor collection.
  void redirect_object(Value object, Value replacement);

  Registers registers;

 private:
  friend class Collector;

  static constexpr size_t kMinNurseryCapacity = size_t{4} << 20;

  void store_word(Value object, Value* slot, Value content) {
    if (!is_young(object)) {
      if (is_in_shared_space(object)) [[unlikely]] {
        return store_shared_word(object, slot, content);
      }
      const bool is_remembered = is_young(*slot) && slot->is_pointer();
      const uint64_t distance =
          content.get_bits() - reinterpret_cast<uint64_t>(registers.nursery_begin);
      if (distance < registers.remembered_range && !is_remembered) remember_slot(slot);
    }
    *slot = content;
  }

  void attach_scratch() {
    old_ = &scratch_;
    registers.remembered_range = kNurseryReservation;
    registers.tape = nullptr;
  }
  bool has_referrer_index() const { return registers.remembered_range == SIZE_MAX; }
  size_t get_nursery_size() const {
    return (registers.top - registers.nursery_begin) * sizeof(Value);
  }
  [[noreturn]] static void throw_for_shared_write(Value pointer);
  void check_allocation_limit(size_t word_count) const;
  void handle_soft_limit(size_t word_count);
  void lower_soft_limit(size_t word_count);
  Value allocate_long_object(ObjectType type, size_t length);
  Value make_boxed_float(double number);
  void collect_generations(CollectionKind kind, RootScanner& roots);
  void map_shared_pointers(RootScanner& roots);
  void adapt_nursery_capacity(size_t survivor_size);
  /// Nursery pages past this offset are returned to the OS after a collection.
  size_t get_retained_nursery_size() const { return peak_nursery_capacity_ + kMinNurseryCapacity; }
  void reset_nursery();

  // referrer_index.cpp
  void update_referrer_index(RootScanner& roots);
  void remove_referrer_index();

  // segment_overlay.cpp
  void require_overlay(Value object);
  void store_shared_word(Value object, Value* slot, Value content, bool is_raw = false);
  void store_shared_bytes(Value object, size_t offset, std::span<const std::byte> bytes);
  bool is_overlay_worthwhile(const Segment& segment) const;
  void activate_overlay(RootScanner& roots);
  void remove_overlay();
  void copy_segment(const Segment& segment, RootScanner& roots);
  void redirect_pointers(const Segment& segment, const Value* copy, RootScanner& roots);

  PrivateHeap scratch_;
  PrivateHeap* old_ = &scratch_;
  SegmentOverlay* overlay_ = nullptr;              ///< That of `old_`, once it is active.
  const NodeObject* overlay_candidate_ = nullptr;  ///< The last that a store_word threw for.
  std::vector<Value*> remembered_slots_;
  std::vector<Chunk*> unscanned_chunks_;
  Redirections redirections_;  ///< For the next collection.
  /// The bytes added directly to the old generation since the last collection.
  size_t direct_size_ = 0;
  /// The bytes that survived the last minor collection of a full nursery; decays while none runs.
  size_t promoted_size_ = 0;
  /// The bytes that may be allocated between two collections, and its maximum so far.
  size_t nursery_capacity_ = kMinNurseryCapacity;
  size_t peak_nursery_capacity_ = kMinNurseryCapacity;
  /// The young epoch after the last collection that found the nursery too small.
  int64_t crowded_epoch_ = 0;
  size_t allocation_limit_ = kNurseryReservation / 2;
  const std::shared_ptr<AllocationCounter>* allocation_counter_ = nullptr;
  /// What this heap has added to a counter since its last collection.
  mutable std::shared_ptr<AllocationCounter> charged_counter_;
  mutable size_t counted_size_ = 0;
  bool has_forwarded_old_object_ = false;
  int64_t last_epoch_;
  int64_t young_epoch_ = 0;
  Collector collector_{*this};
};

}  // namespace alate
