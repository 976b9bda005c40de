#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/content_hash.h"

namespace alate {

using SharedBytes = std::shared_ptr<const Bytes>;

inline SharedBytes share_bytes(Bytes bytes) {
  return std::make_shared<const Bytes>(std::move(bytes));
}

struct DiskFailure {
  enum class Kind : uint8_t { kNotFound, kHashMismatch, kNoSpace, kIoError };
  Kind kind = Kind::kIoError;
  std::string message;  ///< For the user.
};

struct DiskEntry {
  std::string path;
  uint64_t size = 0;
  bool is_partial = false;  ///< Written, but not committed.
};

/// The other fields are meaningful only without `failure`.
struct DiskResult {
  std::optional<DiskFailure> failure;
  SharedBytes content;             ///< read_file() and read_chunk().
  ContentHash hash{};              ///< hash_file() and compute_hash().
  std::vector<DiskEntry> entries;  ///< list_files().
  uint64_t free_bytes = 0;         ///< list_files().
};

/// One node's access to the immutable files of its store, which all its nodes share. A path has
/// the form DIRECTORY/NAME, and has a committed file, a partial file, both or neither.
///
/// 1. A file whose commit_file() has succeeded survives a power loss. Nothing else has to: a
/// partial
///    file may vanish or be torn, and a removed file may return.
/// 2. Readers never see a partial file.
/// 3. One node's operations on one path take effect in the order of their calls.
/// 4. Every callback runs exactly once, like a timer callback, unless the node stops first.
class Disk {
 public:
  using Callback = std::function<void(const DiskResult&)>;

  Disk() = default;
  Disk(const Disk&) = delete;
  Disk& operator=(const Disk&) = delete;
  virtual ~Disk() = default;

  /// Writes `content` at `offset` of the partial file, which it creates or extends as needed.
  virtual void write_chunk(std::string path, uint64_t offset, SharedBytes content,
                           Callback callback) = 0;
  /// Verifies the partial file against `hash`, syncs it, and makes it the committed file.
  virtual void commit_file(std::string path, const ContentHash& hash, Callback callback) = 0;
  /// Reads the whole file, and verifies it against `hash`.
  virtual void read_file(std::string path, const ContentHash& hash, Callback callback) = 0;
  /// Computes the hash of the whole file.
  virtual void hash_file(std::string path, Callback callback) = 0;
  /// Reads `size` unverified bytes, or fewer at the end of the file.
  virtual void read_chunk(std::string path, uint64_t offset, size_t size, Callback callback) = 0;
  /// Removes the committed and the partial file. Succeeds if neither exists.
  virtual void remove_file(std::string path, Callback callback) = 0;
  /// Lists the files in `directory`, sorted by path. A missing directory is empty.
  virtual void list_files(std::string directory, Callback callback) = 0;
  /// Runs compute_content_hash() in the background. Never fails, and never waits for the disk.
  virtual void compute_hash(SharedBytes content, Callback callback) = 0;
};

}  // namespace alate
