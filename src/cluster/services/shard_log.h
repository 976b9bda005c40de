#pragma once

#include <optional>
#include <string>
#include <vector>

namespace alate {

/// Has each state that the commits `first_number` to `last_number` changed, as of the last of them.
struct ShardFile {
  uint64_t first_number = 0;
  uint64_t last_number = 0;
  uint64_t size = 0;

  /// The end of its key.
  std::string format_name() const;
  static std::optional<ShardFile> parse_name(std::string_view name);
};

/// The files of a shard. Their names alone define its content.
class ShardLog {
 public:
  ShardLog() = default;
  /// Selects the files that cover the commits from the first on, and makes the others obsolete.
  explicit ShardLog(std::vector<ShardFile> files);

  /// Whether a file follows a commit that no file covers.
  bool has_gap() const { return has_gap_; }
  uint64_t get_last_number() const { return files_.empty() ? 0 : files_.back().last_number; }
  /// In the order in which they apply.
  const std::vector<ShardFile>& get_files() const { return files_; }

  /// Adds the file of the next commit, or a merged one, which makes those that it covers obsolete.
  void add_file(const ShardFile& file);
  std::vector<ShardFile> take_obsolete_files(size_t max_count);
  /// If the files are too many or too large, returns the first commit of a file that should
  /// replace the latest ones. A state is rewritten a logarithmic number of times.
  std::optional<uint64_t> select_merge_start(size_t max_file_count) const;

 private:
  std::vector<ShardFile> files_;
  std::vector<ShardFile> obsolete_files_;
  bool has_gap_ = false;
};

}  // namespace alate
