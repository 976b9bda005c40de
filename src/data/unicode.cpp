#include "data/unicode.h"

#include <utf8proc.h>

#include <algorithm>
#include <utility>

namespace alate {
namespace {

constexpr char32_t kAsciiLimit = 0x80;

/// The first name of a character is the one that is written.
constexpr std::pair<std::string_view, char32_t> kCharacterNames[] = {
    {"null", 0},    {"alarm", 7},  {"backspace", 8}, {"tab", 9}, {"newline", 10}, {"return", 13},
    {"escape", 27}, {"space", 32}, {"delete", 127},  {"nul", 0}, {"linefeed", 10}};

bool has_category(char32_t character, utf8proc_category_t first, utf8proc_category_t last) {
  const utf8proc_category_t category = utf8proc_category(static_cast<int32_t>(character));
  return category >= first && category <= last;
}

void append_folded(std::u32string& output, char32_t character) {
  int32_t folded[4];
  const auto count = utf8proc_decompose_char(static_cast<int32_t>(character), folded,
                                             std::size(folded), UTF8PROC_CASEFOLD, nullptr);
  for (int index = 0; index < count; ++index) output += static_cast<char32_t>(folded[index]);
}

/// True if the first character in [position, end) that is not a mark or apostrophe has a case.
bool starts_with_cased_letter(auto position, auto end) {
  for (; position != end; ++position) {
    const char32_t character = *position;
    if (is_upper_case(character) || is_lower_case(character)) return true;
    if (character != '\'' && !has_category(character, UTF8PROC_CATEGORY_MN, UTF8PROC_CATEGORY_ME)) {
      break;
    }
  }
  return false;
}

}  // namespace

std::optional<size_t> find_invalid_utf8(std::string_view text) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(text.data());
  int32_t character = 0;
  for (size_t offset = 0; offset < text.size();) {
    const ptrdiff_t size = bytes[offset] < kAsciiLimit
                               ? 1
                               : utf8proc_iterate(bytes + offset, text.size() - offset, &character);
    if (size <= 0) return offset;
    offset += size;
  }
  return std::nullopt;
}

std::optional<char32_t> find_character_by_name(std::string_view name) {
  for (const auto& [candidate, character] : kCharacterNames) {
    if (candidate == name) return character;
  }
  return std::nullopt;
}

std::optional<std::string_view> find_character_name(char32_t character) {
  for (const auto& [name, candidate] : kCharacterNames) {
    if (candidate == character) return name;
  }
  return std::nullopt;
}

bool is_alphabetic(char32_t character) {
  if (character < kAsciiLimit) return (character | 0x20) >= 'a' && (character | 0x20) <= 'z';
  return has_category(character, UTF8PROC_CATEGORY_LU, UTF8PROC_CATEGORY_LO) ||
         has_category(character, UTF8PROC_CATEGORY_NL, UTF8PROC_CATEGORY_NL);
}

bool is_whitespace(char32_t character) {
  if (character < kAsciiLimit) return character == ' ' || (character >= 9 && character <= 13);
  return character == 0x85 || has_category(character, UTF8PROC_CATEGORY_ZS, UTF8PROC_CATEGORY_ZP);
}

bool is_upper_case(char32_t character) {
  return has_category(character, UTF8PROC_CATEGORY_LU, UTF8PROC_CATEGORY_LU);
}

bool is_lower_case(char32_t character) {
  return has_category(character, UTF8PROC_CATEGORY_LL, UTF8PROC_CATEGORY_LL);
}

bool is_graphic(char32_t character) {
  if (character < kAsciiLimit) return character > ' ' && character < 127;
  return has_category(character, UTF8PROC_CATEGORY_LU, UTF8PROC_CATEGORY_SO);
}

std::optional<int> get_digit_value(char32_t character) {
  if (character >= '0' && character <= '9') return character - '0';
  // Unicode assigns decimal digits in runs of ten from zero, and runs can be adjacent.
  int digit_count = 0;
  while (has_category(character - digit_count, UTF8PROC_CATEGORY_ND, UTF8PROC_CATEGORY_ND)) {
    ++digit_count;
  }
  if (digit_count == 0) return std::nullopt;
  return (digit_count - 1) % 10;
}

char32_t upcase_character(char32_t character) {
  if (character < kAsciiLimit) return character - (character >= 'a' && character <= 'z' ? 32 : 0);
  // utf8proc maps "ß" to U+1E9E, but Unicode gives it no single-character upper case.
  return character == U'ß' ? character : utf8proc_toupper(static_cast<int32_t>(character));
}

char32_t downcase_character(char32_t character) {
  if (character < kAsciiLimit) return character + (character >= 'A' && character <= 'Z' ? 32 : 0);
  return utf8proc_tolower(static_cast<int32_t>(character));
}

char32_t foldcase_character(char32_t character) {
  if (character < kAsciiLimit) return downcase_character(character);
  std::u32string folded;
  append_folded(folded, character);
  if (folded.size() == 1) return folded[0];
  return character == U'İ' ? character : downcase_character(character);
}

std::u32string upcase_text(std::u32string_view text) {
  std::u32string output;
  output.reserve(text.size());
  for (const char32_t character : text) {
    // A lower-case letter with no single upper case expands to the same letters as in folding.
    const bool expands = character >= kAsciiLimit && is_lower_case(character) &&
                         upcase_character(character) == character;
    expands ? append_folded(output, character) : output.push_back(character);
  }
  std::ranges::transform(output, output.begin(), upcase_character);
  return output;
}

std::u32string downcase_text(std::u32string_view text) {
  std::u32string output;
  output.reserve(text.size());
  for (size_t index = 0; index < text.size(); ++index) {
    const bool is_final_sigma = text[index] == U'Σ' &&
                                starts_with_cased_letter(text.rend() - index, text.rend()) &&
                                !starts_with_cased_letter(text.begin() + index + 1, text.end());
    output += is_final_sigma ? U'ς' : downcase_character(text[index]);
    if (text[index] == U'İ') output += U'\u0307';
  }
  return output;
}

std::u32string foldcase_text(std::u32string_view text) {
  std::u32string output;
  output.reserve(text.size());
  for (const char32_t character : text) {
    character < kAsciiLimit ? output.push_back(downcase_character(character))
                            : append_folded(output, character);
  }
  return output;
}

}  // namespace alate
