#include "cluster/storage/retirement/retirement_record.h"

#include <algorithm>

namespace alate {
namespace {

/// Returns the index of the last character of the token part at `index`. In a string, a quoted
/// symbol or a character, spaces and parentheses are not delimiters.
size_t skip_quoted_text(std::string_view text, size_t index) {
  if (text.substr(index, 2) == "#\\") return index + 2;
  const char quote = text[index];
  if (quote != '"' && quote != '|') return index;
  for (++index; index < text.size() && text[index] != quote; ++index) {
    if (text[index] == '\\') ++index;
  }
  return index;
}

}  // namespace

std::string get_retirement_key(std::string_view prefix) {
  std::string key = kFileKeyPrefix + std::string(kRetirementFilePrefix);
  return prefix.empty() ? key : key.append(prefix) + ')';
}

std::vector<std::string_view> list_name_prefixes(std::string_view name) {
  std::vector<std::string_view> prefixes;
  if (!name.starts_with('(')) return prefixes;
  const size_t end_index = std::min(name.size(), kMaxRetiredPrefixSize + 1);
  size_t depth = 1;
  for (size_t index = 1; index < end_index && depth > 0; ++index) {
    const char character = name[index];
    if (depth == 1 && index > 1 && (character == ' ' || character == ')')) {
      prefixes.push_back(name.substr(0, index));
      if (prefixes.size() == kMaxRetiredElementCount || name.substr(index, 3) == " . ") break;
    }
    if (character == '(') ++depth;
    if (character == ')') --depth;
    index = skip_quoted_text(name, index);
  }
  return prefixes;
}

void add_retirement_conditions(std::vector<CatalogTransaction::Condition>& conditions,
                               std::string_view name) {
  for (const std::string_view prefix : list_name_prefixes(name))
    conditions.push_back({get_retirement_key(prefix)});
}

std::string RetirementRecord::get_key() const { return get_retirement_key(prefix); }

Bytes RetirementRecord::encode() const {
  FileRecord file{.user = user};
  ByteWriter writer(file.metadata);
  writer.write_byte(static_cast<uint8_t>(state));
  writer.write_varint(max_first_revision);
  return file.encode();
}

std::optional<RetirementRecord> RetirementRecord::decode(const CatalogEntry& entry) {
  const std::string key_prefix = get_retirement_key({});
  if (!entry.key.starts_with(key_prefix) || !entry.key.ends_with(')')) return std::nullopt;
  const std::optional<FileRecord> file = FileRecord::decode(entry.value, entry.revision);
  if (!file) return std::nullopt;
  try {
    ByteReader reader(file->metadata);
    const auto state = static_cast<State>(reader.read_byte());
    if (state > State::kSwept) return std::nullopt;
    return RetirementRecord{
        entry.key.substr(key_prefix.size(), entry.key.size() - key_prefix.size() - 1), file->user,
        state, reader.read_varint(), entry.revision};
  } catch (const DecodeError&) {
    return std::nullopt;
  }
}

CatalogTransaction RetirementRecord::make_update(State new_state) const {
  RetirementRecord updated = *this;
  updated.state = new_state;
  return {{{get_key(), revision}}, {{get_key(), updated.encode()}}};
}

bool is_pending_retirement(const CatalogEntry& entry) {
  const std::optional<RetirementRecord> record = RetirementRecord::decode(entry);
  return record && !record->is_final();
}

}  // namespace alate
