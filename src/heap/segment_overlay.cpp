// SegmentOverlay, and the methods of Heap that decide what a write to a segment does.

#include "heap/segment_overlay.h"

#include "heap/heap.h"

namespace alate {
namespace {

/// A smaller segment is cheap enough to copy.
constexpr size_t kMinOverlaidSize = size_t{256} << 10;
/// A change of instance takes a major collection, so the heap must be this much smaller.
constexpr size_t kMinSegmentToHeapRatio = 16;
/// A write through the overlay takes the VM's slow path, and costs as much as copying these words.
constexpr size_t kCopiedWordsPerWrite = 8;

}  // namespace

void SegmentOverlay::swap_values() {
  for (auto& [index, word] : other_values_) std::swap(get_slot(index), word.value);
}

void SegmentOverlay::activate() {
  instance_ = &instance_->acquire_writable_instance();
  swap_values();
}

void SegmentOverlay::deactivate() {
  if (has_overflowed_) return;  // The instance cannot be restored, so it is never used again.
  swap_values();
  instance_->release_writable_instance();
}

bool SegmentOverlay::store_word(Value* slot, Value content, bool is_raw) {
  const std::span<const Value> words = instance_->get_words();
  has_overflowed_ |= other_values_.size() == kMaxSlotCount;
  if (!has_overflowed_) other_values_.try_emplace(slot - words.data(), Word{*slot, is_raw});
  *slot = content;
  return !has_overflowed_ && ++write_count_ < words.size() / kCopiedWordsPerWrite;
}

void Heap::require_overlay(Value object) {
  const NodeObject& owner = find_owner(object);
  if (overlay_ != nullptr && &owner == &overlay_->get_instance()) return;
  overlay_candidate_ = &owner;
  throw_for_shared_write(object);
}

/// `bytes` must lie within one word.
void Heap::store_shared_bytes(Value object, size_t offset, std::span<const std::byte> bytes) {
  Value* word = object.get_address() + 1 + offset / sizeof(Value);
  Value content = *word;
  std::ranges::copy(bytes, reinterpret_cast<std::byte*>(&content) + offset % sizeof(Value));
  store_shared_word(object, word, content, true);
}

void Heap::store_shared_word(Value object, Value* slot, Value content, bool is_raw) {
  require_overlay(object);
  if (!overlay_->store_word(slot, content, is_raw)) {
    old_->segment_use_->segments_to_copy.insert(&overlay_->get_instance());
    lower_soft_limit(SIZE_MAX);
  }
}

bool Heap::is_overlay_worthwhile(const Segment& segment) const {
  return segment.get_words().size_bytes() >=
         std::max(kMinOverlaidSize, kMinSegmentToHeapRatio * old_->get_size());
}

void Heap::make_segment_writable(const Segment& segment, RootScanner& roots) {
  if (std::exchange(overlay_candidate_, nullptr) != &segment || overlay_ != nullptr ||
      !is_overlay_worthwhile(segment)) {
    get_segment_use().segments_to_copy.insert(&segment);
    return collect(CollectionKind::kMajor, roots);
  }
  get_segment_use().overlay.emplace(segment);
  activate_overlay(roots);
}

void Heap::activate_overlay(RootScanner& roots) {
  SegmentUse& use = *old_->segment_use_;
  if (!use.overlay) return;
  const Segment& previous = use.overlay->get_instance();
  use.overlay->activate();
  overlay_ = &*use.overlay;
  const Segment& instance = overlay_->get_instance();
  if (&instance == &previous) return;
  use.held_segments.insert(&instance);
  redirect_pointers(previous, instance.get_words().data(), roots);
  if (overlay_ != nullptr && !is_overlay_worthwhile(instance)) copy_segment(instance, roots);
}

void Heap::remove_overlay() {
  std::exchange(overlay_, nullptr)->deactivate();
  old_->segment_use_->overlay.reset();
}

void Heap::copy_segment(const Segment& segment, RootScanner& roots) {
  const Chunk::Pointer copy = Chunk::create(segment.get_words().size());
  relocate_objects(segment.get_words(), copy->get_begin());
  if (overlay_ != nullptr && &overlay_->get_instance() == &segment) remove_overlay();
  redirect_pointers(segment, copy->get_begin(), roots);
}

void Heap::redirect_pointers(const Segment& segment, const Value* copy, RootScanner& roots) {
  collector_.set_relocation(segment.get_words(), copy);
  collect_generations(CollectionKind::kMajor, roots);
  collector_.set_relocation({}, nullptr);
}

}  // namespace alate
