#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace alate::loops {

/// The records of the passes of a batch's inner loops; see derivative_plan.h. Each thread has one.
/// The rows follow the lanes' private memory, so that the body writes them with private stores.
class PassLog {
 public:
  struct Record {
    uint32_t block;
    uint32_t first_row;
    uint32_t first_word;
  };

  static PassLog& get_instance();
  PassLog(const PassLog&) = delete;
  PassLog& operator=(const PassLog&) = delete;
  ~PassLog();

  /// Empties the log. Returns the private memory for a body with `private_word_count` words of its
  /// own in each of `lane_count` lanes.
  uint64_t* begin_batch(size_t private_word_count, size_t lane_count);
  /// Before the body runs again from its first lane.
  void clear_records();
  /// If so, records have been lost, and the batch must be abandoned.
  bool has_overflowed() const { return has_overflowed_; }

  // The callbacks of the body.

  static constexpr int64_t encode_header(uint32_t block, size_t row_count) {
    return static_cast<int64_t>(row_count << 32 | block);
  }
  /// Starts a record with two words. Returns the private index of its first row.
  static uint64_t add_record(void* context, uint64_t header, uint64_t first, uint64_t second);
  /// Returns `first_row`, because a call whose result is unused would be removed.
  static uint64_t add_words(void* context, uint64_t first_row, uint64_t first, uint64_t second);

  /// Adds the record of the batch itself. The rows have `width` words, as all earlier ones must.
  Record add_last_record(size_t row_count, size_t width);

  uint64_t* get_rows() const { return memory_; }
  size_t get_first_row() const { return first_row_; }
  size_t get_end_row() const { return end_row_; }
  std::vector<Record> records;
  std::vector<uint64_t> words;

 private:
  PassLog();

  uint64_t* const memory_;
  size_t first_row_ = 0;
  size_t end_row_ = 0;
  size_t max_row_count_ = 0;
  size_t lane_count_ = 0;
  bool has_overflowed_ = false;
};

}  // namespace alate::loops
