#include "cluster/services/shard_log.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace alate {

std::string ShardFile::format_name() const {
  return fmt::format("{}-{}", first_number, last_number);
}

std::optional<ShardFile> ShardFile::parse_name(std::string_view name) {
  ShardFile file;
  const char* const end = name.data() + name.size();
  const char* const separator = std::from_chars(name.data(), end, file.first_number).ptr;
  if (separator != end) std::from_chars(separator + 1, end, file.last_number);
  const bool is_valid =
      file.format_name() == name && file.first_number > 0 && file.first_number <= file.last_number;
  return is_valid ? std::optional(file) : std::nullopt;
}

ShardLog::ShardLog(std::vector<ShardFile> files) {
  std::ranges::sort(files, {}, [](const ShardFile& file) {
    return std::pair(file.first_number, ~file.last_number);
  });
  for (const ShardFile& file : files) {
    has_gap_ |= file.first_number > get_last_number() + 1;
    (file.last_number > get_last_number() ? files_ : obsolete_files_).push_back(file);
  }
}

void ShardLog::add_file(const ShardFile& file) {
  const auto first =
      std::ranges::lower_bound(files_, file.first_number, {}, &ShardFile::first_number);
  const auto last = std::ranges::upper_bound(files_, file.last_number, {}, &ShardFile::last_number);
  obsolete_files_.insert(obsolete_files_.end(), first, last);
  files_.insert(files_.erase(first, last), file);
}

std::vector<ShardFile> ShardLog::take_obsolete_files(size_t max_count) {
  const auto first = obsolete_files_.end() - std::min(max_count, obsolete_files_.size());
  std::vector<ShardFile> files(first, obsolete_files_.end());
  obsolete_files_.erase(first, obsolete_files_.end());
  return files;
}

std::optional<uint64_t> ShardLog::select_merge_start(size_t max_file_count) const {
  constexpr uint64_t kMinMergedSize = 1 << 20;
  if (files_.size() < 2) return std::nullopt;
  size_t start_index = files_.size() - 2;
  uint64_t later_size = 0;
  for (size_t index = files_.size() - 1; index > 0; --index) {
    later_size += files_[index].size;
    if (files_[index - 1].size <= later_size) start_index = index - 1;
  }
  if (files_.size() < max_file_count && later_size < 2 * files_.front().size + kMinMergedSize)
    return std::nullopt;
  return files_[start_index].first_number;
}

}  // namespace alate
