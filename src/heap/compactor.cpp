#include "heap/compactor.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace alate {
namespace {

constexpr size_t kUnitWords = 2;
constexpr size_t kUnitSize = kUnitWords * sizeof(Value);
constexpr size_t kBlockUnits = 64;

bool is_private_pointer(Value value) { return value.is_pointer() && !is_in_shared_space(value); }

uintptr_t get_address_bits(const Value* words) { return reinterpret_cast<uintptr_t>(words); }

uint64_t get_unit_bit(size_t index) { return uint64_t{1} << index % kBlockUnits; }

/// Returns the distance from `word` to the next word that may be a strong or weak pointer.
size_t get_scan_step(Value word) {
  if (!word.is_header()) return 1;
  const Header header(word);
  return header.has_slots() || header.get_type() == ObjectType::kEphemeron
             ? 1
             : header.get_word_count();
}

}  // namespace

size_t Compactor::ChunkMarks::get_unit_index(Value pointer) const {
  return (get_address_bits(pointer.get_address()) - begin) / kUnitSize;
}

bool Compactor::ChunkMarks::is_unit_marked(size_t index) const {
  return (blocks[index / kBlockUnits].bits & get_unit_bit(index)) != 0;
}

Compactor::Compactor(PrivateHeap& heap) : heap_(heap) {
  for (Chunk* chunk = heap.chunks_; chunk != nullptr; chunk = chunk->next) {
    chunks_.push_back({chunk, get_address_bits(chunk->get_begin()),
                       get_address_bits(chunk->get_end()),
                       std::vector<MarkBlock>(chunk->get_size() / kUnitSize / kBlockUnits + 1)});
  }
  std::ranges::sort(chunks_, {}, &ChunkMarks::begin);
}

void Compactor::compact_heap(const RootMapper& map_roots) {
  map_roots([this](Value root) {
    mark_object(root);
    mark_reachable_objects();
    return root;
  });
  for (const auto& [key, words] : waiting_ephemerons_) words[1] = words[2] = kAbsent;

  heap_.chunks_ = nullptr;
  heap_.size_ = 0;
  heap_.move_epoch_ = 0;
  for (ChunkMarks& marks : chunks_) move_survivors(marks);

  map_roots([this](Value root) { return get_new_pointer(root); });
  for (Chunk* chunk = heap_.chunks_; chunk != nullptr; chunk = chunk->next) update_pointers(*chunk);
  for (Chunk* chunk = heap_.large_objects_; chunk != nullptr; chunk = chunk->next) {
    if (Header(*chunk->get_begin()).has_flag(Header::kMarkedFlag)) update_pointers(*chunk);
  }
}

Compactor::ChunkMarks* Compactor::find_chunk(Value pointer) {
  const uintptr_t address = get_address_bits(pointer.get_address());
  if (last_chunk_ != nullptr && last_chunk_->begin <= address && address < last_chunk_->end)
    return last_chunk_;
  const auto found = std::ranges::upper_bound(chunks_, address, {}, &ChunkMarks::end);
  if (found == chunks_.end() || address < found->begin) return nullptr;
  return last_chunk_ = &*found;
}

bool Compactor::is_live(Value value) {
  if (!is_private_pointer(value)) return true;
  const ChunkMarks* marks = find_chunk(value);
  return marks != nullptr ? marks->is_unit_marked(marks->get_unit_index(value))
                          : get_header(value).has_flag(Header::kMarkedFlag);
}

void Compactor::mark_object(Value value) {
  if (is_live(value)) return;
  Value* words = value.get_address();
  const size_t word_count = value.is_pair() ? kUnitWords : Header(*words).get_word_count();
  if (ChunkMarks* marks = find_chunk(value)) {
    const size_t first_index = marks->get_unit_index(value);
    for (size_t index = first_index; index < first_index + word_count / kUnitWords; ++index)
      marks->blocks[index / kBlockUnits].bits |= get_unit_bit(index);
  } else {
    *words = Header(*words).add_flags(Header::kMarkedFlag);
  }
  if (has_type(value, ObjectType::kEphemeron) && Header(*words).get_length() == 2 &&
      !is_live(words[1])) {
    waiting_ephemerons_.emplace(words[1].get_bits(), words);
  } else {
    unscanned_ranges_.emplace_back(words, word_count);
  }
  if (waiting_ephemerons_.empty()) return;
  while (const auto ephemeron = waiting_ephemerons_.extract(value.get_bits()))
    unscanned_ranges_.emplace_back(ephemeron.mapped() + 2, 1);
}

[[gnu::flatten]] void Compactor::mark_reachable_objects() {
  while (!unscanned_ranges_.empty()) {
    std::span<Value> range = unscanned_ranges_.back();
    unscanned_ranges_.pop_back();
    std::array<Value, 16> pointers;
    size_t pointer_count = 0;
    for (; !range.empty() && pointer_count < pointers.size();
         range = range.subspan(get_scan_step(range[0]))) {
      if (range[0].is_pointer()) pointers[pointer_count++] = range[0];
    }
    if (!range.empty()) unscanned_ranges_.push_back(range);
    // The last slot is scanned last, which keeps the stack short for a list.
    while (pointer_count > 0) mark_object(pointers[--pointer_count]);
  }
}

void Compactor::move_survivors(ChunkMarks& marks) {
  size_t unit_count = 0;
  for (MarkBlock& block : marks.blocks)
    block.preceding_unit_count = std::exchange(unit_count, unit_count + std::popcount(block.bits));
  Chunk::Pointer chunk(std::exchange(marks.chunk, nullptr));
  if (unit_count == 0) return;
  const Value* source = chunk->get_begin();
  Chunk::Pointer sparse_chunk;
  if (unit_count * kUnitSize < chunk->get_size() / 16 * 15)
    sparse_chunk = std::exchange(chunk, Chunk::create(unit_count * kUnitWords));
  Value* top = chunk->get_begin();
  chunk->set_end(top + unit_count * kUnitWords);
  for (size_t index = 0; top < chunk->get_end(); ++index) {
    if (marks.is_unit_marked(index))
      std::memmove(std::exchange(top, top + kUnitWords), source + index * kUnitWords, kUnitSize);
  }
  marks.chunk = heap_.insert_chunk(heap_.chunks_, std::move(chunk));
}

Value Compactor::get_new_pointer(Value value) {
  const ChunkMarks* marks = is_private_pointer(value) ? find_chunk(value) : nullptr;
  if (marks == nullptr) return value;
  const size_t index = marks->get_unit_index(value);
  const MarkBlock& block = marks->blocks[index / kBlockUnits];
  const size_t new_index =
      block.preceding_unit_count + std::popcount(block.bits & (get_unit_bit(index) - 1));
  return Value::from_address(marks->chunk->get_begin() + new_index * kUnitWords, value.get_tag());
}

[[gnu::flatten]] void Compactor::update_pointers(Chunk& chunk) {
  for (Value* word = chunk.get_begin(); word < chunk.get_end(); word += get_scan_step(*word))
    *word = get_new_pointer(*word);
}

}  // namespace alate
