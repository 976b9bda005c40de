#include "data/csv/tokenizer.h"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>

#include "data/errors.h"

namespace alate {
namespace {

constexpr size_t kMaxFieldCount = 1'000'000;
constexpr uint64_t kLowBitOfEachByte = 0x0101010101010101;

/// The lowest set bit of the result is in the first byte of `word` that equals `byte`.
uint64_t match_byte(uint64_t word, char byte) {
  const uint64_t difference = word ^ (kLowBitOfEachByte * static_cast<uint8_t>(byte));
  return (difference - kLowBitOfEachByte) & ~difference & (kLowBitOfEachByte << 7);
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

inline size_t CsvTokenizer::find_field_end(size_t offset) const {
  static_assert(std::endian::native == std::endian::little);
  for (uint64_t word = 0; offset + sizeof(word) <= text_.size(); offset += sizeof(word)) {
    std::memcpy(&word, text_.data() + offset, sizeof(word));
    const uint64_t matches =
        match_byte(word, delimiter_) | match_byte(word, '\n') | match_byte(word, '\r');
    if (matches != 0) return offset + std::countr_zero(matches) / 8;
  }
  const char terminators[] = {delimiter_, '\n', '\r'};
  return std::min(text_.find_first_of(terminators, offset, sizeof(terminators)), text_.size());
}

inline size_t CsvTokenizer::skip_spaces(size_t offset) const {
  while (offset < text_.size() && text_[offset] == ' ') ++offset;
  return offset;
}

size_t CsvTokenizer::read_quoted_field(size_t offset, size_t column_number, CsvField& field) const {
  const size_t start = offset + 1;
  size_t quote = text_.find('"', start);
  while (quote < text_.size() - 1 && text_[quote + 1] == '"') {
    field.has_doubled_quotes = true;
    quote = text_.find('"', quote + 2);
  }
  if (quote == std::string_view::npos) {
    throw_error("row {}, column {}: the opening quote is never closed", cursor_.row_number,
                column_number);
  }
  field.text = text_.substr(start, quote - start);
  field.is_quoted = true;
  const size_t end = find_field_end(quote + 1);
  if (end > skip_spaces(quote + 1)) {
    throw_error(
        "row {}, column {}: text follows the closing quote; a quote is unclosed, or is not "
        "doubled inside a quoted field",
        cursor_.row_number, column_number);
  }
  return end;
}

bool CsvTokenizer::read_row(std::vector<CsvField>& fields) {
  fields.clear();
  size_t offset = cursor_.offset;
  if (offset >= text_.size()) return false;
  while (true) {
    if (fields.size() == kMaxFieldCount) {
      throw SchemeError(ErrorKind::kLimit, fmt::format("row {} has more than {} columns",
                                                       cursor_.row_number, kMaxFieldCount));
    }
    CsvField& field = fields.emplace_back();
    const size_t start = skip_spaces(offset);
    if (start < text_.size() && text_[start] == '"') {
      offset = read_quoted_field(start, fields.size(), field);
    } else {
      offset = find_field_end(start);
      field.text = {text_.data() + start, offset - start};
      while (field.text.ends_with(' ')) field.text.remove_suffix(1);
    }
    if (offset == text_.size() || text_[offset] != delimiter_) break;
    ++offset;
  }
  if (offset < text_.size() && text_[offset] == '\r') ++offset;
  if (offset < text_.size() && text_[offset] == '\n') ++offset;
  cursor_ = {offset, cursor_.row_number + 1};
  return true;
}

bool is_blank_row(const std::vector<CsvField>& fields) {
  size_t quoted_count = 0;
  for (const CsvField& field : fields) {
    if (!field.text.empty()) return false;
    quoted_count += field.is_quoted;
  }
  return quoted_count == 0 || (quoted_count > 1 && quoted_count == fields.size());
}

}  // namespace alate
