// ReferrerIndex, and the methods of Heap that use it.
#include "heap/referrer_index.h"

#include <algorithm>

#include "base/mix_bits.h"
#include "heap/heap.h"

namespace alate {
namespace {

constexpr size_t kBlockWordCount = 8192;
/// A smaller heap is cheap enough to collect.
constexpr size_t kMinIndexedHeapSize = size_t{256} << 10;
/// With more objects than this, nearly every filter matches one.
constexpr size_t kMaxRedirectionCount = 4096;

}  // namespace

size_t ReferrerIndex::get_filter_index(Value pointer) {
  // Neighbors share a bit, because most of a block's pointers have neighboring targets.
  constexpr int kRegionShift = 10;
  return (pointer.get_bits() >> kRegionShift) * kGoldenRatio >> (64 - kFilterIndexBitCount);
}

void ReferrerIndex::add_new_objects(Chunk* chunks, Chunk* large_objects) {
  if (last_chunk_ != nullptr) add_objects(last_end_, last_chunk_->get_end());
  for (auto [chunk, last] : {std::pair(chunks, last_chunk_), {large_objects, last_large_object_}}) {
    for (; chunk != last; chunk = chunk->next) add_objects(chunk->get_begin(), chunk->get_end());
  }
  last_chunk_ = chunks;
  last_end_ = chunks == nullptr ? nullptr : chunks->get_end();
  last_large_object_ = large_objects;
}

void ReferrerIndex::add_objects(Value* begin, Value* end) {
  while (begin < end) {
    if (blocks_.empty() || blocks_.back().word_count == kBlockWordCount) blocks_.emplace_back();
    Block& block = blocks_.back();
    Value* word = begin;
    size_t word_count = block.word_count;
    for (; word < end && word_count < kBlockWordCount; ++word_count) {
      if (word->is_pointer() && !is_in_shared_space(*word))
        block.filter[get_filter_index(*word)] = true;
      word += word->is_header() && !Header(*word).has_slots() ? Header(*word).get_word_count() : 1;
    }
    block.word_count = word_count;
    block.ranges.emplace_back(std::exchange(begin, word), word);
  }
}

bool ReferrerIndex::record_activity(std::span<Value* const> written_slots, size_t allocated_size) {
  constexpr size_t kCostPerStore = 16;
  constexpr size_t kAllocatedBytesPerCost = 128;
  cost_since_use_ += kCostPerStore * written_slots.size() + allocated_size / kAllocatedBytesPerCost;
  written_slots_.insert(written_slots.begin(), written_slots.end());
  // Each use visits all written slots.
  return std::max(cost_since_use_, 64 * written_slots_.size()) < blocks_.size() * kBlockWordCount;
}

void ReferrerIndex::redirect_slots(const Redirections& redirections) {
  cost_since_use_ = 0;
  decltype(Block::filter) filter;
  std::vector<size_t> filter_indexes;
  for (const auto& [object, replacement] : redirections) {
    const size_t index = get_filter_index(object);
    if (!filter[index]) filter_indexes.push_back(index);
    filter[index] = true;
  }
  const auto redirect_slot = [&](Value& slot) {
    if (!filter[get_filter_index(slot)]) return;
    if (const auto entry = redirections.find(slot); entry != redirections.end())
      slot = entry->second;
  };
  for (Value* slot : written_slots_) redirect_slot(*slot);
  for (const Block& block : blocks_) {
    if (std::ranges::none_of(filter_indexes, [&](size_t index) { return block.filter[index]; }))
      continue;
    for (const std::span<Value> range : block.ranges) {
      scan_slots(range, redirect_slot);
    }
  }
}

void Heap::redirect_object(Value object, Value replacement) {
  const bool is_large = !object.is_pair() && get_header(object).has_flag(Header::kLargeFlag);
  if (is_young(object) || is_large || overlay_ != nullptr || old_->size_ < kMinIndexedHeapSize ||
      redirections_.size() == kMaxRedirectionCount) {
    return forward_object(object, replacement);
  }
  redirections_.emplace(object, replacement);
  std::unique_ptr<ReferrerIndex>& index = get_segment_use().referrer_index;
  if (!index) index = std::make_unique<ReferrerIndex>();
  registers.remembered_range = SIZE_MAX;
}

void Heap::update_referrer_index(RootScanner& roots) {
  ReferrerIndex& index = *old_->segment_use_->referrer_index;
  const bool is_worthwhile = index.record_activity(remembered_slots_, get_nursery_size());
  if (redirections_.empty()) {
    if (!is_worthwhile) remove_referrer_index();
    return;
  }
  const Redirections redirections = std::exchange(redirections_, {});
  index.add_new_objects(old_->chunks_, old_->large_objects_);
  index.redirect_slots(redirections);
  collector_.replace_roots(roots, [&](Value root) {
    const auto entry = redirections.find(root);
    return entry == redirections.end() ? root : entry->second;
  });
  old_->move_epoch_ = 0;
}

void Heap::remove_referrer_index() {
  for (const auto& [object, replacement] : std::exchange(redirections_, {})) {
    forward_object(object, replacement);
  }
  old_->segment_use_->referrer_index.reset();
  registers.remembered_range = kNurseryReservation;
}

}  // namespace alate
