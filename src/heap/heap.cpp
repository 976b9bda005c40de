#include "heap/heap.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <random>

#include "base/allocation_counter.h"
#include "heap/unlimited_allocation.h"
#include "value/call_limits.h"
#include "value/error.h"
#include "value/utf8.h"

namespace alate {
namespace {

constexpr size_t kMaxNurseryCapacity = size_t{32} << 20;
/// No payer is charged for a nursery, so it grows to at most this fraction of the allocation limit.
constexpr size_t kLimitPerNursery = 256;
/// A smaller heap is copied even on a full node.
constexpr size_t kMinReservedCopySize = size_t{1} << 20;

}  // namespace

Heap::Heap() {
  auto* nursery = static_cast<Value*>(reserve_address_space(kNurseryReservation));
  registers = {.top = nursery, .fuel = 0, .nursery_begin = nursery};
  attach_scratch();
  std::random_device device;
  last_epoch_ = std::uniform_int_distribution<int64_t>(1, Value::kMaxFixnum / 2)(device);
  reset_nursery();
}

Heap::~Heap() { munmap(registers.nursery_begin, kNurseryReservation); }

void Heap::check_allocation_limit(size_t word_count) const {
  const size_t size = std::min(word_count, Header::kMaxLength) * sizeof(Value);
  const size_t total_size = get_nursery_size() + direct_size_ + size;
  if (total_size <= get_retained_nursery_size() || allocation_limit_ == SIZE_MAX) return;
  check_cancellation();
  if (!charged_counter_ && allocation_counter_ != nullptr) charged_counter_ = *allocation_counter_;
  const size_t added_size = total_size - std::min(total_size, counted_size_);
  if (charged_counter_ && total_size <= allocation_limit_) {
    if (!charged_counter_->try_add_bytes(added_size, allocation_limit_)) {
      throw SchemeError(
          ErrorKind::kLimit,
          fmt::format("allocating {} bytes while other processes allocate exceeds the "
                      "available memory",
                      total_size));
    }
    counted_size_ += added_size;
  }
  if (total_size > allocation_limit_) {
    throw SchemeError(ErrorKind::kLimit,
                      fmt::format("allocating {} bytes exceeds the available memory of {} bytes",
                                  total_size, allocation_limit_));
  }
}

void Heap::handle_soft_limit(size_t word_count) {
  check_allocation_limit(word_count);
  registers.fuel = -1;
}

/// Brings the next collection closer, for memory that was allocated outside the nursery.
void Heap::lower_soft_limit(size_t word_count) {
  registers.soft_limit -=
      std::min<size_t>(word_count, registers.soft_limit - registers.nursery_begin + 1);
  if (needs_collection()) registers.fuel = -1;
}

Chunk::Pointer Heap::create_full_chunk(size_t word_count) {
  check_allocation_limit(word_count);
  Chunk::Pointer chunk = Chunk::create(word_count);
  chunk->set_end(chunk->get_limit());
  return chunk;
}

void Heap::add_live_chunk(Chunk::Pointer chunk, size_t live_size) {
  direct_size_ += chunk->get_size();
  lower_soft_limit(chunk->get_size() / sizeof(Value));
  // The first chunk keeps receiving survivors.
  old_->insert_chunk(old_->chunks_ == nullptr ? old_->chunks_ : old_->chunks_->next,
                     std::move(chunk));
  old_->live_size_ = std::max(old_->live_size_, live_size);
}

Value Heap::allocate_long_object(ObjectType type, size_t length) {
  const Header header(type, std::min(length, Header::kMaxLength));
  const size_t word_count = header.get_word_count();
  // A chunk is freed only by a major collection, and most long arrays are temporary.
  if (word_count * sizeof(Value) < nursery_capacity_ / 8)
    return initialize_object(allocate_words(word_count), header);

  Chunk* chunk = old_->insert_chunk(old_->large_objects_, create_full_chunk(word_count));
  direct_size_ += chunk->get_size();
  lower_soft_limit(word_count);
  if (header.has_slots()) {
    // The chunk is scanned even if the caller throws before it has initialized every slot. A mapped
    // one has zeros already.
    if (chunk->get_size() < Chunk::kMappedSize)
      std::fill_n(chunk->get_begin(), word_count, Value{});
    unscanned_chunks_.push_back(chunk);
  }
  return initialize_object(chunk->get_begin(), Header(header.add_flags(Header::kLargeFlag)));
}

Value Heap::make_boxed_float(double number) {
  const Value box = initialize_object(allocate_unchecked(2), {ObjectType::kFloat, sizeof(double)});
  initialize_slot(box, 0, std::bit_cast<Value>(number));
  return box;
}

VectorRef Heap::make_vector(size_t length, Value fill) {
  const Value vector = allocate_object(ObjectType::kVector, length);
  std::fill_n(vector.get_address() + 1, length, fill);
  return VectorRef(vector);
}

Value Heap::make_list(std::span<const Value> elements, Value tail) {
  Value* words = allocate_words(2 * elements.size());
  for (size_t index = elements.size(); index-- > 0;) {
    words[2 * index] = elements[index];
    words[2 * index + 1] = tail;
    tail = Value::from_address(words + 2 * index, Value::kPairTag);
  }
  return tail;
}

StringRef Heap::make_string(std::u32string_view text) {
  const auto string = allocate_array<StringRef>(text.size());
  std::ranges::copy(text, get_writable_elements(string).begin());
  return string;
}

StringRef Heap::make_string(std::string_view utf8) {
  if (!is_ascii(utf8)) return make_string(decode_utf8(utf8));
  const auto string = allocate_array<StringRef>(utf8.size());
  std::ranges::copy(utf8, get_writable_elements(string).begin());
  return string;
}

BytevectorRef Heap::make_bytevector(std::string_view bytes) {
  const auto bytevector = allocate_array<BytevectorRef>(bytes.size());
  bytes.copy(reinterpret_cast<char*>(get_writable_elements(bytevector).data()), bytes.size());
  return bytevector;
}

void Heap::throw_for_shared_write(Value pointer) {
  const NodeObject& owner = find_owner(pointer);
  if (owner.get_type() != ObjectType::kSegment) {
    throw SchemeError(ErrorKind::kReadOnly, "a built-in procedure is read-only");
  }
  const auto& segment = static_cast<const Segment&>(owner);
  segment.check_write(pointer);
  throw CopyOnWriteRequest{&segment};
}

void Heap::remember_slot(Value* slot) {
  remembered_slots_.push_back(slot);
  lower_soft_limit(1);
}

void Heap::map_shared_pointers(RootScanner& roots) {
  SegmentUse& use = *old_->segment_use_;
  const auto map_value = [map = std::exchange(use.shared_pointer_map, nullptr)](Value value) {
    return is_shared_pointer(value) ? map(value) : value;
  };
  // This puts every value of the process in the old generation or in a root.
  if (overlay_ != nullptr) use.segments_to_copy.insert(&overlay_->get_instance());
  collect(CollectionKind::kMajor, roots);
  for (Chunk* chunk : {old_->chunks_, old_->large_objects_}) {
    for (; chunk != nullptr; chunk = chunk->next)
      scan_slots(chunk->get_begin(), chunk->get_end(),
                 [&](Value& slot) { slot = map_value(slot); });
  }
  collector_.replace_roots(roots, map_value);
  // A copying collection makes the `eq?` tables rebuild their indexes.
  has_forwarded_old_object_ = true;
  collect(CollectionKind::kMajor, roots);
}

void Heap::collect(CollectionKind kind, RootScanner& roots) {
  SegmentUse* use = old_->segment_use_.get();
  if (use != nullptr && use->shared_pointer_map) [[unlikely]]
    return map_shared_pointers(roots);
  if (use == nullptr || use->segments_to_copy.empty()) return collect_generations(kind, roots);
  auto segments = std::exchange(use->segments_to_copy, {});
  // The instance of an overlay that has overflowed holds pointers that no collection would update.
  if (overlay_ != nullptr && segments.erase(&overlay_->get_instance()) != 0) {
    copy_segment(overlay_->get_instance(), roots);
  }
  for (const Segment* segment : segments) copy_segment(*segment, roots);
}

void Heap::collect_generations(CollectionKind kind, RootScanner& roots) {
  // A small heap may also grow by what was just allocated, so that a busy process does not copy its
  // old generation at every collection. An idle one stays within twice its live size.
  constexpr size_t kMinGrowth = 256;
  const size_t growth = std::max(old_->live_size_, needs_collection() ? get_nursery_size() : 0);
  if (has_forwarded_old_object_ || old_->size_ > old_->live_size_ + growth + kMinGrowth) {
    kind = CollectionKind::kMajor;
  }
  // A dead old object, such as the former head of a queue or a stream, keeps everything after it
  // alive in a minor collection. A major one is then cheaper, if little is really live.
  const bool is_nursery_full = needs_collection();
  if (is_nursery_full && 4 * old_->live_size_ < promoted_size_) kind = CollectionKind::kMajor;
  const size_t initial_size = old_->size_;
  if (has_referrer_index() && kind == CollectionKind::kMajor) remove_referrer_index();
  if (kind == CollectionKind::kMinor || initial_size < kMinReservedCopySize ||
      allocation_counter_ == nullptr) {
    collector_.collect(kind, roots);
  } else if ((*allocation_counter_)->has_copy_space(initial_size) || has_forwarded_old_object_ ||
             collector_.relocation_copy_ != nullptr) {
    const auto copy_space = (*allocation_counter_)->reserve_copy_space(initial_size);
    collector_.collect(kind, roots);
  } else {
    collector_.compact_heap(roots);
  }
  if (has_referrer_index()) update_referrer_index(roots);
  if (is_nursery_full) {
    promoted_size_ = kind == CollectionKind::kMinor ? old_->size_ - initial_size
                                                    : promoted_size_ - promoted_size_ / 32;
    adapt_nursery_capacity(kind == CollectionKind::kMinor ? promoted_size_ + direct_size_
                                                          : old_->size_);
  }
  reset_nursery();
}

/// Doubles the capacity if much has survived two collections in a few activations, and
/// halves it if little has survived this one.
void Heap::adapt_nursery_capacity(size_t survivor_size) {
  constexpr int64_t kMaxEpochDistance = 16;
  if (survivor_size < nursery_capacity_ / 32) {
    nursery_capacity_ /= 2;
  } else if (survivor_size > nursery_capacity_ / 5 &&
             young_epoch_ - std::exchange(crowded_epoch_, last_epoch_ + 1) < kMaxEpochDistance) {
    nursery_capacity_ *= 2;
  }
  const size_t max_capacity = std::clamp(std::bit_floor(allocation_limit_ / kLimitPerNursery),
                                         kMinNurseryCapacity, kMaxNurseryCapacity);
  nursery_capacity_ = std::clamp(nursery_capacity_, kMinNurseryCapacity, max_capacity);
  peak_nursery_capacity_ = std::max(peak_nursery_capacity_, nursery_capacity_);
}

void Heap::discard() {
  if (overlay_ != nullptr) remove_overlay();
  old_->clear();
  if (has_referrer_index()) redirections_.clear();
  attach_scratch();
  reset_nursery();
}

void Heap::release_nursery_pages() {
  madvise(registers.nursery_begin, get_retained_nursery_size(), MADV_DONTNEED);
  nursery_capacity_ = peak_nursery_capacity_ = kMinNurseryCapacity;
  reset_nursery();
}

void Heap::reset_nursery() {
  if (const size_t retained_size = get_retained_nursery_size(); get_nursery_size() > retained_size)
      [[unlikely]] {
    madvise(registers.nursery_begin + retained_size / sizeof(Value),
            get_nursery_size() - retained_size, MADV_DONTNEED);
  }
  if (charged_counter_) [[unlikely]] {
    std::exchange(charged_counter_, nullptr)->remove_bytes(std::exchange(counted_size_, 0));
  }
  registers.top = registers.nursery_begin;
  registers.soft_limit = registers.nursery_begin + nursery_capacity_ / sizeof(Value);
  remembered_slots_.clear();
  unscanned_chunks_.clear();
  direct_size_ = 0;
  has_forwarded_old_object_ = false;
  young_epoch_ = ++last_epoch_;
}

}  // namespace alate
