#include "loops/derivatives/pass_log.h"

#include <sys/mman.h>

#include "value/shared_space.h"

namespace alate::loops {
namespace {

/// In bytes. The passes may fill half of it. A Graph has too few nodes to fill the rest.
constexpr size_t kReservedSize = size_t{512} << 20;
constexpr size_t kRetainedSize = size_t{32} << 20;

thread_local constinit PassLog* current_log = nullptr;

}  // namespace

PassLog::PassLog() : memory_(static_cast<uint64_t*>(reserve_address_space(kReservedSize))) {}

PassLog::~PassLog() { munmap(memory_, kReservedSize); }

PassLog& PassLog::get_instance() {
  thread_local PassLog log;
  return log;
}

uint64_t* PassLog::begin_batch(size_t private_word_count, size_t lane_count) {
  if (end_row_ * lane_count_ * sizeof(uint64_t) > kRetainedSize)
    madvise(memory_ + kRetainedSize / sizeof(uint64_t), kReservedSize - kRetainedSize,
            MADV_DONTNEED);
  current_log = this;
  first_row_ = private_word_count;
  lane_count_ = lane_count;
  max_row_count_ = kReservedSize / 2 / sizeof(uint64_t) / lane_count;
  clear_records();
  return memory_;
}

void PassLog::clear_records() {
  records.clear();
  words.clear();
  end_row_ = first_row_;
  has_overflowed_ = false;
}

uint64_t PassLog::add_record(void* /*context*/, uint64_t header, uint64_t first, uint64_t second) {
  PassLog& log = *current_log;
  if (log.end_row_ > log.max_row_count_) [[unlikely]] {
    log.clear_records();
    log.has_overflowed_ = true;
  }
  const size_t first_row = log.end_row_;
  log.end_row_ += header >> 32;
  log.records.push_back({static_cast<uint32_t>(header), static_cast<uint32_t>(first_row),
                         static_cast<uint32_t>(log.words.size())});
  log.words.push_back(first);
  log.words.push_back(second);
  return first_row;
}

uint64_t PassLog::add_words(void* /*context*/, uint64_t first_row, uint64_t first,
                            uint64_t second) {
  for (const uint64_t word : {first, second}) current_log->words.push_back(word);
  return first_row;
}

PassLog::Record PassLog::add_last_record(size_t row_count, size_t width) {
  // The commit has yet to read the private memory, whose rows may be wider.
  if (records.empty()) first_row_ = end_row_ = (first_row_ * lane_count_ + width - 1) / width;
  const Record record{0, static_cast<uint32_t>(end_row_), static_cast<uint32_t>(words.size())};
  end_row_ += row_count;
  lane_count_ = width;
  return record;
}

}  // namespace alate::loops
