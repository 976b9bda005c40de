#pragma once

#include <array>
#include <filesystem>
#include <mutex>
#include <set>

#include "cluster/storage/files/disk.h"
#include "process/workers/background_pool.h"

namespace alate {

/// The Disk in a data directory. Every system call runs on a thread of `pool`, which a disk that
/// hangs can fill, so compute_hash() uses `hash_pool`.
class DirectoryDisk final : public Disk {
 public:
  DirectoryDisk(BackgroundPool& pool, BackgroundPool& hash_pool, std::filesystem::path root)
      : pool_(pool), hash_pool_(hash_pool), root_(std::move(root)) {}

  void write_chunk(std::string path, uint64_t offset, SharedBytes content,
                   Callback callback) override;
  void commit_file(std::string path, const ContentHash& hash, Callback callback) override;
  void read_file(std::string path, const ContentHash& hash, Callback callback) override;
  void hash_file(std::string path, Callback callback) override;
  void read_chunk(std::string path, uint64_t offset, size_t size, Callback callback) override;
  void remove_file(std::string path, Callback callback) override;
  void list_files(std::string directory, Callback callback) override;
  void compute_hash(SharedBytes content, Callback callback) override;

 private:
  /// Gets the absolute path. May throw std::system_error.
  using Operation = std::function<DiskResult(const std::filesystem::path&)>;

  void run_operation(const std::string& path, Operation operation, Callback callback);

  BackgroundPool& pool_;
  BackgroundPool& hash_pool_;
  std::filesystem::path root_;
  std::array<char, 1024> order_keys_{};  // Only their addresses are used.
  std::mutex mutex_;
  std::set<std::filesystem::path> synced_directories_;
};

}  // namespace alate
