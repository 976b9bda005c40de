#pragma once

#include <boost/align/aligned_allocator.hpp>
#include <cstdint>
#include <vector>

// The words that the runner and the programs of a compiled loop share. After the fixed ones come
// the frame's registers, the invariant values, and the columns, which have one word per iteration.
namespace alate::loops::workspace {

inline constexpr size_t kZero = 0;
inline constexpr size_t kAddress = 1;  ///< Of the workspace itself.
inline constexpr size_t kMaxIterationCount = 2;
/// The input and the output of the head and the tail.
inline constexpr size_t kIterationCount = 3;
inline constexpr size_t kCompletedCount = 4;
/// For each existing generator, the assumed number of draws per iteration.
inline constexpr size_t kFirstDrawCount = 5;
inline constexpr size_t kMaxGeneratorCount = 3;
inline constexpr size_t kFirstRegister = kFirstDrawCount + kMaxGeneratorCount;

/// The most iterations in a batch that uses columns.
inline constexpr size_t kColumnCapacity = 512;
inline constexpr size_t kColumnWords = kColumnCapacity + 8;

using Words = std::vector<uint64_t, boost::alignment::aligned_allocator<uint64_t, 64>>;

/// New words are 0.
inline uint64_t* reserve_words(Words& words, size_t count) {
  if (words.size() < count) words = Words(count);
  return words.data();
}

}  // namespace alate::loops::workspace
