#include "heap/collector.h"

#include <cstring>

#include "heap/compactor.h"
#include "heap/heap.h"

namespace alate {
namespace {

constexpr size_t kMinChunkWords = 4;
/// Below the allocator's mmap threshold, so that freed chunks are reused without page faults.
constexpr size_t kMaxChunkWords = 15 * 1024;
/// For heaps of many times this size: in a virtual machine, a huge page that the host has to supply
/// takes several milliseconds.
constexpr size_t kMappedChunkWords = (Chunk::kMappedSize - sizeof(Chunk)) / sizeof(Value);

/// Copies the condemned pairs that follow `top[-1]`, which is the cdr of a copied pair, and returns
/// the new `top`. Breadth-first order alone would interleave all lists, so that each `cdr` missed
/// the cache. Each cdr keeps its old address until the scan reaches it. See
/// journal/held-out-kernels-4.md.
[[gnu::always_inline]] inline Value* copy_list_spine(Value* top, const Value* limit,
                                                     uint64_t condemned_begin,
                                                     uint64_t condemned_size) {
  // So that the scan finds the forwarding addresses in the cache.
  constexpr ptrdiff_t kMaxWordCount = 256;
  const Value* const end = top + std::min(limit - top - 1, kMaxWordCount);
  for (Value rest = top[-1];
       rest.is_pair() && rest.get_bits() - condemned_begin < condemned_size && top < end;
       top += 2) {
    Value* const source = rest.get_address();
    if (source[0] == kForwarded) break;
    rest = source[1];
    std::memcpy(top, source, 2 * sizeof(Value));
    source[0] = kForwarded;
    source[1] = Value::from_address(top, Value::kPairTag);
  }
  return top;
}

}  // namespace

void Collector::collect(CollectionKind kind, RootScanner& roots) {
  PrivateHeap& old = *heap_.old_;
  kind_ = kind;
  const int64_t initial_old_epoch = old.move_epoch_;
  Chunk* condemned_chunks = nullptr;
  if (kind == CollectionKind::kMajor) {
    condemned_begin_ = shared_space_base + kSharedSpaceSize;
    condemned_size_ = -kSharedSpaceSize;
    condemned_chunks = std::exchange(old.chunks_, nullptr);
    next_chunk_words_ = old.live_size_ / sizeof(Value) / 2;
    old.size_ = 0;
    old.move_epoch_ = 0;
  } else {
    condemned_begin_ = reinterpret_cast<uint64_t>(heap_.registers.nursery_begin);
    condemned_size_ = heap_.get_nursery_size();
    next_chunk_words_ = old.size_ / sizeof(Value) / 2;
  }
  scan_ = top_ = old.chunks_ == nullptr ? nullptr : old.chunks_->get_end();
  limit_ = old.chunks_ == nullptr ? nullptr : old.chunks_->get_limit();

  if (kind == CollectionKind::kMinor) {
    for (Value* slot : heap_.remembered_slots_) visit(*slot);
    for (Chunk* chunk : heap_.unscanned_chunks_) {
      unscanned_ranges_.emplace_back(chunk->get_begin(), chunk->get_end());
    }
  }
  roots.scan_roots(*this);
  if (heap_.overlay_ != nullptr)
    heap_.overlay_->visit_applied_values([this](Value& slot) { visit(slot); });
  scan_survivors();
  if (!ephemerons_.empty()) process_ephemerons();
  if (old.segment_use_) update_identities(initial_old_epoch);
  if (old.chunks_ != nullptr) old.chunks_->set_end(top_);

  if (kind == CollectionKind::kMajor) {
    PrivateHeap::free_chunks(condemned_chunks);
    finish_major_collection(roots);
  }
}

void Collector::update_identities(int64_t initial_old_epoch) {
  SegmentUse& use = *heap_.old_->segment_use_;
  use.young_identities.set_epoch(heap_.get_young_epoch());
  use.old_identities.set_epoch(initial_old_epoch);
  const auto move_survivors = [&](ObjectIdentities& identities) {
    const auto hashes = identities.take_hashes();
    use.old_identities.set_epoch(heap_.get_old_epoch());
    use.old_identities.reserve_hashes(hashes.size());
    for (const auto& [object, hash] : hashes) {
      if (!is_reachable(object)) continue;
      const Value* words = object.get_address();
      const Value survivor = words[0] == kForwarded ? words[1] : object;
      if (!is_in_shared_space(survivor)) use.old_identities.add_hash(survivor, hash);
    }
  };
  if (kind_ == CollectionKind::kMajor) move_survivors(use.old_identities);
  move_survivors(use.young_identities);
}

void Collector::compact_heap(RootScanner& roots) {
  collect(CollectionKind::kMinor, roots);
  Compactor(*heap_.old_).compact_heap([&](const std::function<Value(Value)>& map_root) {
    replace_roots(roots, map_root);
    if (heap_.overlay_ != nullptr)
      heap_.overlay_->visit_applied_values([&](Value& slot) { slot = map_root(slot); });
  });
  finish_major_collection(roots);
}

void Collector::finish_major_collection(RootScanner& roots) {
  PrivateHeap& old = *heap_.old_;
  sweep_large_objects();
  old.live_size_ = old.size_;
  if (old.segment_use_) update_held_segments(roots);
}

void Collector::replace_roots(RootScanner& roots, const std::function<Value(Value)>& replace_root) {
  replace_root_ = &replace_root;
  condemned_begin_ = 0;
  condemned_size_ = UINT64_MAX;
  roots.scan_roots(*this);
  replace_root_ = nullptr;
}

void Collector::update_held_segments(RootScanner& roots) {
  SegmentUse& use = *heap_.old_->segment_use_;
  use.is_freshly_collected = true;
  if (use.held_segments.empty()) return;
  const auto candidates = std::exchange(use.held_segments, {});
  const auto retain_owner = [&](Value pointer) {
    const NodeObject* owner = &find_owner(pointer);
    if (candidates.contains(owner)) use.held_segments.insert(owner);
  };
  replace_roots(roots, [&](Value root) {
    if (is_in_shared_space(root)) retain_owner(root);
    return root;
  });
  // An object in one of these segments is the process's own, so a key there is weak too.
  std::vector<Value*> weak_keys;
  for (Chunk* chunk : {heap_.old_->chunks_, heap_.old_->large_objects_}) {
    for (; chunk != nullptr; chunk = chunk->next) {
      for (Value* word = chunk->get_begin(); word < chunk->get_end(); ++word) {
        if (is_shared_pointer(*word)) retain_owner(*word);
        if (!word->is_header()) continue;
        const Header header(*word);
        if (!header.has_slots()) {
          word += header.get_word_count() - 1;
        } else if (header.get_type() == ObjectType::kEphemeron && header.get_length() == 2 &&
                   is_shared_pointer(word[1]) && candidates.contains(&find_owner(word[1]))) {
          weak_keys.push_back(++word);
        }
      }
    }
  }
  const bool is_overlay_held =
      heap_.overlay_ != nullptr && use.held_segments.contains(&heap_.overlay_->get_instance());
  if (is_overlay_held) {
    heap_.overlay_->visit_applied_values([&](Value value) {
      if (is_shared_pointer(value)) retain_owner(value);
    });
  }
  for (Value* key : weak_keys) {
    if (!use.held_segments.contains(&find_owner(*key))) key[0] = key[1] = kAbsent;
  }
  if (heap_.overlay_ != nullptr && !is_overlay_held) heap_.remove_overlay();
}

Value Collector::evacuate(Value pointer) {
  if (replace_root_ != nullptr) [[unlikely]] {
    return (*replace_root_)(pointer);
  }
  if (relocation_copy_ != nullptr) [[unlikely]] {
    pointer = relocate_value(pointer, relocation_source_, relocation_copy_);
    if (is_in_shared_space(pointer)) return pointer;
  }
  if (!waiting_ephemerons_.empty()) [[unlikely]] {
    wake_ephemerons(pointer);
  }
  Value* source = pointer.get_address();
  const Value first_word = source[0];
  if (first_word == kForwarded) return source[1];

  const size_t word_count = pointer.is_pair() ? 2 : Header(first_word).get_word_count();
  if (word_count >= Heap::kLargeObjectWords) [[unlikely]] {
    return evacuate_large_object(pointer, Header(first_word));
  }
  if (word_count > static_cast<size_t>(limit_ - top_)) [[unlikely]]
    add_chunk(word_count);
  Value* destination = std::exchange(top_, top_ + word_count);
  size_t index = 0;
  do {
    std::memcpy(destination + index, source + index, 2 * sizeof(Value));
  } while ((index += 2) < word_count);
  source[0] = kForwarded;
  source[1] = Value::from_address(destination, pointer.get_tag());
  if (pointer.is_pair() && relocation_copy_ == nullptr && waiting_ephemerons_.empty())
    top_ = copy_list_spine(top_, limit_, condemned_begin_, condemned_size_);
  return source[1];
}

Value Collector::evacuate_large_object(Value pointer, Header header) {
  if (header.has_flag(Header::kMarkedFlag)) return pointer;
  Value* words = pointer.get_address();
  if (!header.has_flag(Header::kLargeFlag)) {
    PrivateHeap& old = *heap_.old_;
    Chunk* chunk = old.insert_chunk(old.large_objects_, Chunk::create(header.get_word_count()));
    if (kind_ == CollectionKind::kMajor) old.size_ -= chunk->get_size();  // The sweep counts it.
    chunk->set_end(std::copy_n(words, header.get_word_count(), chunk->get_begin()));
    words[0] = kForwarded;
    words[1] = pointer = Value::from_address(chunk->get_begin(), pointer.get_tag());
    words = chunk->get_begin();
  }
  const uint64_t mark = kind_ == CollectionKind::kMajor ? Header::kMarkedFlag : 0;
  words[0] = header.add_flags(Header::kLargeFlag | mark);
  if (header.has_slots()) unscanned_ranges_.emplace_back(words, header.get_word_count());
  return pointer;
}

void Collector::add_chunk(size_t min_word_count) {
  PrivateHeap& old = *heap_.old_;
  if (old.chunks_ != nullptr) old.chunks_->set_end(top_);
  if (scan_ < top_) unscanned_ranges_.emplace_back(scan_, top_);
  const size_t word_count =
      next_chunk_words_ >= 8 * kMappedChunkWords
          ? kMappedChunkWords
          : std::max(min_word_count,
                     std::clamp(next_chunk_words_ & ~size_t{1}, kMinChunkWords, kMaxChunkWords));
  Chunk* chunk = old.insert_chunk(old.chunks_, Chunk::create(word_count));
  next_chunk_words_ = old.size_ / sizeof(Value) / 2;
  scan_ = top_ = chunk->get_begin();
  limit_ = chunk->get_limit();
}

/// Handles the header at `words`, and returns the next word to scan.
Value* Collector::scan_object(Value* words) {
  const Header header(*words);
  if (header.get_type() == ObjectType::kEphemeron) [[unlikely]] {
    if (header.get_length() != 2) return words + 1;
    ephemerons_.push_back(words);
  } else if (header.has_slots()) {
    return words + 1;
  }
  return words + header.get_word_count();
}

/// The common case of scan_survivors, with the state in registers. Stops at the first word that
/// needs more, or when the chunk is nearly full.
void Collector::scan_small_objects() {
  constexpr ptrdiff_t kMaxWordCount = 32;
  constexpr ptrdiff_t kPrefetchDistance = 64;
  if (relocation_copy_ != nullptr || !waiting_ephemerons_.empty()) return;
  const uint64_t condemned_begin = condemned_begin_;
  const uint64_t condemned_size = condemned_size_;
  const Value* const limit = limit_;
  Value* scan = scan_;
  Value* top = top_;
  for (; scan < top && limit - top >= kMaxWordCount; ++scan) {
    if (top - scan > kPrefetchDistance) __builtin_prefetch(scan[kPrefetchDistance].get_address());
    const Value word = *scan;
    if (word.get_bits() - condemned_begin >= condemned_size || !word.is_pointer()) {
      if (word.is_header() && Header(word).get_type() >= ObjectType::kEphemeron) break;
      continue;
    }
    Value* source = word.get_address();
    if (source[0] == kForwarded) {
      *scan = source[1];
      continue;
    }
    const Value copy = Value::from_address(top, word.get_tag());
    const size_t word_count = word.is_pair() ? 2 : Header(source[0]).get_word_count();
    if (word_count > kMaxWordCount) break;
    for (const Value* unit = source; unit != source + word_count; unit += 2) {
      std::memcpy(top, unit, 2 * sizeof(Value));
      top += 2;
      asm("" : "+r"(top));  // Makes `top` depend on a predicted branch instead of on the header.
    }
    source[0] = kForwarded;
    *scan = source[1] = copy;
    if (word.is_pair()) top = copy_list_spine(top, limit, condemned_begin, condemned_size);
  }
  scan_ = scan;
  top_ = top;
}

[[gnu::flatten]] void Collector::scan_survivors() {
  for (;;) {
    // scan_ advances before the visit, which may replace it by starting a new chunk.
    for (scan_small_objects(); scan_ < top_; scan_small_objects()) {
      if (scan_->is_header()) {
        scan_ = scan_object(scan_);
      } else {
        visit(*scan_++);
      }
    }
    if (unscanned_ranges_.empty()) return;
    const std::span<Value> range = unscanned_ranges_.back();
    unscanned_ranges_.pop_back();
    for (Value* word = range.data(); word < range.data() + range.size();) {
      if (word->is_header()) {
        word = scan_object(word);
      } else {
        visit(*word++);
      }
    }
  }
}

bool Collector::is_reachable(Value value) const {
  if (!is_condemned(value)) return true;
  value = relocate_value(value, relocation_source_, relocation_copy_);
  if (is_in_shared_space(value)) return true;
  const Value first_word = *value.get_address();
  return first_word == kForwarded ||
         (first_word.is_header() && Header(first_word).has_flag(Header::kMarkedFlag));
}

[[gnu::noinline]] void Collector::wake_ephemerons(Value key) {
  const auto [begin, end] = waiting_ephemerons_.equal_range(key.get_bits());
  for (auto entry = begin; entry != end; ++entry) ephemerons_.push_back(entry->second);
  waiting_ephemerons_.erase(begin, end);
}

void Collector::process_ephemerons() {
  // A chain of entries takes a round per entry, so later rounds visit only those whose key was
  // found.
  constexpr size_t kFullRoundCount = 4;
  size_t round = 0;
  const auto retain_or_defer = [&](Value* words) {
    if (is_reachable(words[1])) {
      visit(words[1]);
      visit(words[2]);
      return true;
    }
    if (round < kFullRoundCount) return false;
    const Value key = relocate_value(words[1], relocation_source_, relocation_copy_);
    waiting_ephemerons_.emplace(key.get_bits(), words);
    return true;
  };
  for (bool has_progress = true; has_progress; ++round) {
    std::vector<Value*> pending = std::exchange(ephemerons_, {});
    has_progress = std::erase_if(pending, retain_or_defer) != 0;
    ephemerons_.insert(ephemerons_.end(), pending.begin(), pending.end());
    scan_survivors();
  }
  for (const auto& [key, words] : std::exchange(waiting_ephemerons_, {}))
    ephemerons_.push_back(words);
  for (Value* words : std::exchange(ephemerons_, {})) words[1] = words[2] = kAbsent;
}

void Collector::sweep_large_objects() {
  PrivateHeap& old = *heap_.old_;
  for (Chunk* next = std::exchange(old.large_objects_, nullptr); next != nullptr;) {
    Chunk::Pointer chunk(std::exchange(next, next->next));
    Value& first_word = *chunk->get_begin();
    if (first_word == kForwarded || !Header(first_word).has_flag(Header::kMarkedFlag)) continue;
    first_word = Header(first_word).remove_flags(Header::kMarkedFlag);
    old.insert_chunk(old.large_objects_, std::move(chunk));
  }
}

}  // namespace alate
