#include "heap/tape.h"

#include <algorithm>
#include <cstring>
#include <mutex>

#include "value/call_limits.h"
#include "value/error.h"

namespace alate {
namespace {

constexpr size_t kWordsPerEdge = sizeof(TapeEdge) / sizeof(Value);
constexpr size_t kFullBlockWords = (Chunk::kMappedSize - sizeof(Chunk)) / sizeof(Value);
/// The small blocks grow by this factor, and stay below the allocator's mmap threshold.
constexpr size_t kGrowthFactor = 7;
constexpr size_t kSmallBlockCount = 3;

/// Full blocks that finished tapes have left. A fresh page costs more than recording and sweeping
/// its edges does.
class BlockPool {
 public:
  static BlockPool& get_instance() {
    static auto* const pool = new BlockPool;  // Workers may run until the process exits.
    return *pool;
  }

  Chunk::Pointer take_block() {
    std::unique_lock lock(mutex_);
    if (blocks_.empty()) {
      lock.unlock();
      return Chunk::create(kFullBlockWords);
    }
    Chunk::Pointer block = std::move(blocks_.back());
    blocks_.pop_back();
    return block;
  }

  /// Leaves `block` to the caller if the pool is full.
  void offer_block(Chunk::Pointer& block) {
    constexpr size_t kMaxBlockCount = 32;
    const std::lock_guard lock(mutex_);
    if (blocks_.size() < kMaxBlockCount) blocks_.push_back(std::move(block));
  }

 private:
  std::mutex mutex_;
  std::vector<Chunk::Pointer> blocks_;
};

}  // namespace

Adjoints::Adjoints(TapeNode first, TapeNode end)
    : offset_(first - 1),
      memory_(Chunk::create((end - offset_ + 1) & ~size_t{1})),
      words_(reinterpret_cast<double*>(memory_->get_begin())) {
  // A mapped chunk has fresh pages.
  if (memory_->get_size() < Chunk::kMappedSize) std::fill_n(words_, end - offset_, 0.0);
}

Tape::~Tape() {
  for (size_t index = kSmallBlockCount; index < blocks_.size(); ++index)
    BlockPool::get_instance().offer_block(blocks_[index].memory);
  for (Chunk::Pointer& chunk : storage_) {
    if (chunk->get_size() == Chunk::kMappedSize) BlockPool::get_instance().offer_block(chunk);
  }
}

void* Tape::allocate_storage(size_t size) {
  constexpr size_t kAlignment = 64;
  while (!std::align(kAlignment, size, free_storage_, free_storage_size_)) {
    const size_t word_count = (size + 2 * kAlignment) / sizeof(TapeEdge) * kWordsPerEdge;
    Chunk& chunk = *storage_.emplace_back(word_count > kFullBlockWords
                                              ? Chunk::create(word_count)
                                              : BlockPool::get_instance().take_block());
    free_storage_ = chunk.get_begin();
    free_storage_size_ = (chunk.get_limit() - chunk.get_begin()) * sizeof(Value);
    add_size(chunk.get_size());
  }
  free_storage_size_ -= size;
  return std::exchange(free_storage_, static_cast<char*>(free_storage_) + size);
}

void Tape::add_block() {
  size_t word_count = kMaxReservedCount * kWordsPerEdge;
  for (size_t index = 0; index < std::min(blocks_.size(), kSmallBlockCount); ++index)
    word_count *= kGrowthFactor;
  const size_t position = get_length();
  blocks_.push_back({blocks_.size() < kSmallBlockCount ? Chunk::create(word_count)
                                                       : BlockPool::get_instance().take_block(),
                     position});
  Chunk& memory = *blocks_.back().memory;
  registers.top = blocks_.back().get_edges();
  registers.limit = reinterpret_cast<TapeEdge*>(memory.get_limit());
  add_size(memory.get_size());
}

void Tape::add_step(std::unique_ptr<TapeStep> step) {
  add_size(step->get_memory_size());
  steps_.emplace_back(get_length(), std::move(step));
  append_edge(kPlainNode, kPlainNode, 0);
}

size_t Tape::get_length() const {
  if (blocks_.empty()) return 0;
  return blocks_.back().position + (registers.top - blocks_.back().get_edges());
}

size_t Tape::find_position(const TapeNumber* number) const {
  const auto* const address = reinterpret_cast<const Value*>(number);
  const auto block = std::find_if(blocks_.rbegin(), blocks_.rend(), [&](const Block& candidate) {
    return std::less_equal()(candidate.memory->get_begin(), address) &&
           std::less()(address, candidate.memory->get_limit());
  });
  return block->position + (address - block->memory->get_begin()) / kWordsPerEdge;
}

Adjoints Tape::make_adjoints(TapeNode first) const {
  if (registers.next_node > UINT32_MAX)
    throw SchemeError(ErrorKind::kLimit, "a gradient is limited to 2^32 differentiated numbers");
  check_temporary_size((registers.next_node - first) * sizeof(double), "the derivatives");
  return {first, registers.next_node};
}

void Tape::propagate_edges(size_t begin, size_t end, Adjoints& adjoints) const {
  auto block = std::ranges::lower_bound(blocks_, end, {}, &Block::position);
  while (begin < end) {
    --block;
    const size_t first = std::max(begin, block->position);
    const TapeEdge* const stop = block->get_edges() + (first - block->position);
    const auto apply_edges = [&](auto&& get_adjoint) {
      for (const TapeEdge* edge = stop + (end - first); edge-- != stop;) {
        get_adjoint(edge->source) += multiply_derivatives(get_adjoint(edge->target), edge->partial);
      }
    };
    if (adjoints.offset_ == 0) {
      apply_edges([words = adjoints.words_](TapeNode node) -> double& { return words[node]; });
    } else {
      apply_edges([&](TapeNode node) -> double& { return adjoints[node]; });
    }
    end = first;
  }
}

size_t Tape::propagate_slice(size_t max_length, size_t end, Adjoints& adjoints) const {
  const size_t begin = end - std::min(end, max_length);
  auto step =
      std::ranges::lower_bound(steps_, end, {}, [](const auto& entry) { return entry.first; });
  if (step == steps_.begin() || (--step)->first < begin) {
    propagate_edges(begin, end, adjoints);
    return begin;
  }
  propagate_edges(step->first + 1, end, adjoints);
  step->second->propagate_adjoints(adjoints);
  return step->first;
}

void Tape::propagate_adjoints(size_t begin, size_t end, Adjoints& adjoints) const {
  for (; end > begin; check_cancellation()) end = propagate_slice(end - begin, end, adjoints);
}

}  // namespace alate
