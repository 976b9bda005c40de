#include "data/csv/tokenizer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <utility>

#include "data/errors.h"

namespace alate {
namespace {

constexpr size_t kMaxFieldCount = 1'000'000;
constexpr size_t kBlockSize = 64;

/// Returns a bit for each delimiter, quote and line end in the kBlockSize bytes at `block`.
uint64_t find_special_bytes(const char* block, char delimiter) {
  static_assert(std::endian::native == std::endian::little);
  using Lanes [[gnu::vector_size(16)]] = char;
  // Multiplication gathers the high bits of eight bytes in the top byte.
  const auto gather_bits = [](uint64_t word) {
    return (word & 0x8080808080808080) * 0x0002040810204081 >> 56;
  };
  uint64_t bits = 0;
  for (size_t offset = 0; offset < kBlockSize; offset += sizeof(Lanes)) {
    Lanes bytes;
    std::memcpy(&bytes, block + offset, sizeof(bytes));
    const auto words = std::bit_cast<std::array<uint64_t, 2>>(
        (bytes == delimiter) | (bytes == '"') | (bytes == '\n') | (bytes == '\r'));
    bits |= (gather_bits(words[0]) | gather_bits(words[1]) << 8) << offset;
  }
  return bits;
}

std::string_view trim_spaces(const char* start, const char* end) {
  while (start != end && *start == ' ') ++start;
  while (start != end && end[-1] == ' ') --end;
  return {start, end};
}

}  // namespace

std::string_view CsvField::unescape_text(std::string& buffer) const {
  if (!has_doubled_quotes) return text;
  buffer.clear();
  for (size_t index = 0; index < text.size(); ++index) {
    buffer += text[index];
    if (text[index] == '"') ++index;
  }
  return buffer;
}

void CsvTokenizer::load_block(size_t offset) {
  block_offset_ = offset;
  if (offset + kBlockSize <= text_.size()) {
    __builtin_prefetch(text_.data() + std::min(offset + 16 * kBlockSize, text_.size()));
    special_bits_ = find_special_bytes(text_.data() + offset, delimiter_);
    return;
  }
  char block[kBlockSize] = {};
  block[text_.copy(block, kBlockSize, offset)] = '\n';
  special_bits_ = find_special_bytes(block, delimiter_);
}

inline size_t CsvTokenizer::take_special_offset() {
  while (special_bits_ == 0) load_block(block_offset_ + kBlockSize);
  return block_offset_ +
         std::countr_zero(std::exchange(special_bits_, special_bits_ & (special_bits_ - 1)));
}

size_t CsvTokenizer::read_field_with_quote(size_t start, size_t quote, size_t column_number,
                                           CsvField& field) {
  const char* const data = text_.data();
  size_t end = take_special_offset();
  if (!trim_spaces(data + start, data + quote).empty()) {
    // A quote in the middle of a field is an ordinary character.
    while (get_byte(end) == '"') end = take_special_offset();
    field.text = trim_spaces(data + start, data + end);
    return end;
  }
  field.is_quoted = true;
  for (; end != text_.size(); end = take_special_offset()) {
    if (data[end] != '"') continue;
    const size_t closing_quote = std::exchange(end, take_special_offset());
    if (end == closing_quote + 1 && get_byte(end) == '"') {
      field.has_doubled_quotes = true;
    } else if (get_byte(end) != '"' && trim_spaces(data + closing_quote + 1, data + end).empty()) {
      field.text = {data + quote + 1, data + closing_quote};
      return end;
    } else {
      throw_error(
          "row {}, column {}: text follows the closing quote; a quote is unclosed, or is not "
          "doubled inside a quoted field",
          cursor_.row_number, column_number);
    }
  }
  throw_error("row {}, column {}: the opening quote is never closed", cursor_.row_number,
              column_number);
}

bool CsvTokenizer::read_row(std::vector<CsvField>& fields) {
  fields.clear();
  if (cursor_.offset >= text_.size()) return false;
  size_t start = cursor_.offset;
  size_t end = 0;
  do {
    if (fields.size() == kMaxFieldCount) {
      throw SchemeError(ErrorKind::kLimit, fmt::format("row {} has more than {} columns",
                                                       cursor_.row_number, kMaxFieldCount));
    }
    end = take_special_offset();
    CsvField& field = fields.emplace_back();
    if (get_byte(end) == '"') {
      end = read_field_with_quote(start, end, fields.size(), field);
    } else {
      field.text = trim_spaces(text_.data() + start, text_.data() + end);
    }
    start = end + 1;
  } while (get_byte(end) == delimiter_);
  if (get_byte(end) == '\r' && get_byte(end + 1) == '\n') end = take_special_offset();
  if (delimiter_ == ' ') {
    std::erase_if(fields,
                  [](const CsvField& field) { return field.text.empty() && !field.is_quoted; });
    if (fields.empty()) fields.emplace_back();
  }
  cursor_ = {std::min(end + 1, text_.size()), cursor_.row_number + 1};
  return true;
}

bool is_blank_row(const std::vector<CsvField>& fields) {
  size_t quoted_count = 0;
  for (const CsvField& field : fields) {
    if (!field.text.empty() && (field.is_quoted || field.text != kNoBreakSpace)) return false;
    quoted_count += field.is_quoted;
  }
  return quoted_count == 0 || (quoted_count > 1 && quoted_count == fields.size());
}

}  // namespace alate
