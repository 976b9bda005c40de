#include "process/messaging/watch_map.h"

#include "base/block_allocator.h"
#include "base/mix_bits.h"

namespace alate {
namespace {

constexpr uint32_t kInitialSlotCount = 2;
constexpr uint32_t kMaxRetainedSlotCount = 256;

}  // namespace

inline size_t WatchMap::get_home_index(Value key) const {
  // The size is part of the hash, or else copying one table into a smaller one would form clusters.
  return mix_bits(key.get_bits() + storage_->slot_count) & (storage_->slot_count - 1);
}

inline WatchMap::Slot& WatchMap::find_slot(Value key) const {
  const std::span<Slot> slots = storage_->get_slots();
  size_t index = get_home_index(key);
  while (slots[index].key != key && slots[index].key != kAbsent)
    index = (index + 1) & (slots.size() - 1);
  return slots[index];
}

Watch* WatchMap::find_watch(Value key) const {
  if (is_empty()) return nullptr;
  Slot& slot = find_slot(key);
  return slot.key == key ? &slot.watch : nullptr;
}

void WatchMap::prefetch_watch(Value key) const {
  if (!is_empty()) __builtin_prefetch(&storage_->get_slots()[get_home_index(key)]);
}

bool WatchMap::insert_watch(Value key, Watch watch) {
  if (storage_ == nullptr) {
    resize_storage(kInitialSlotCount);
  } else if (2 * storage_->entry_count >= storage_->slot_count) {
    resize_storage(2 * storage_->slot_count);
  }
  Slot& slot = find_slot(key);
  if (slot.key == key) return false;
  slot = {key, watch};
  ++storage_->entry_count;
  return true;
}

std::optional<Watch> WatchMap::remove_watch(Value key) {
  if (is_empty()) return std::nullopt;
  const std::span<Slot> slots = storage_->get_slots();
  size_t vacant_index = &find_slot(key) - slots.data();
  if (slots[vacant_index].key != key) return std::nullopt;
  const Watch watch = slots[vacant_index].watch;

  // Moves back each later entry whose probe sequence passes through the vacant slot.
  const size_t mask = slots.size() - 1;
  for (size_t index = (vacant_index + 1) & mask; slots[index].key != kAbsent;
       index = (index + 1) & mask) {
    if (((index - get_home_index(slots[index].key)) & mask) < ((index - vacant_index) & mask))
      continue;
    slots[vacant_index] = slots[index];
    vacant_index = index;
  }
  slots[vacant_index].key = kAbsent;
  if (--storage_->entry_count < slots.size() / 16 && slots.size() > kMaxRetainedSlotCount)
    resize_storage(slots.size() / 4);
  return watch;
}

void WatchMap::resize_storage(uint32_t slot_count) {
  void* memory = BlockAllocator::allocate_block(sizeof(Storage) + slot_count * sizeof(Slot));
  Storage* previous = std::exchange(storage_, new (memory) Storage{0, slot_count});
  for (Slot& slot : storage_->get_slots()) slot.key = kAbsent;
  if (previous == nullptr) return;
  for (const Slot& slot : previous->get_slots()) {
    if (slot.key != kAbsent) find_slot(slot.key) = slot;
  }
  storage_->entry_count = previous->entry_count;
  free_storage(previous);
}

void WatchMap::free_storage(Storage* storage) {
  BlockAllocator::free_block(storage, sizeof(Storage) + storage->get_slots().size_bytes());
}

}  // namespace alate
