#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/memory_budget.h"
#include "cluster/channel/endpoint.h"
#include "cluster/storage/files/disk.h"
#include "process/workers/background_pool.h"

namespace alate {

/// The Disk of a node without a data directory. Its files count against `budget`, and are not
/// verified.
class MemoryDisk final : public Disk {
 public:
  MemoryDisk(Endpoint& endpoint, BackgroundPool& pool, std::shared_ptr<MemoryBudget> budget)
      : endpoint_(endpoint), pool_(pool), budget_(std::move(budget)) {}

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
  struct File {
    std::shared_ptr<Bytes> content = std::make_shared<Bytes>();
    bool is_committed = false;
  };

  DiskResult find_content(const std::string& path) const;
  uint64_t get_free_bytes() const;
  void add_used_bytes(int64_t byte_count);
  void defer_callback(Callback callback, DiskResult result = {});

  Endpoint& endpoint_;
  BackgroundPool& pool_;
  std::shared_ptr<MemoryBudget> budget_;
  std::map<std::string, File> files_;
  int64_t used_bytes_ = 0;
};

}  // namespace alate
