#include "node/storage/memory_disk.h"

#include "node/storage/background_call.h"

namespace alate {

void MemoryDisk::defer_callback(Callback callback, DiskResult result) {
  endpoint_.start_timer(Duration::zero(), std::bind_front(std::move(callback), std::move(result)));
}

uint64_t MemoryDisk::get_free_bytes() const {
  return std::max<int64_t>(
      0, std::min(budget_->get_free_bytes(), budget_->max_bytes / 2 - used_bytes_));
}

void MemoryDisk::add_used_bytes(int64_t byte_count) {
  used_bytes_ += byte_count;
  budget_->used_bytes += byte_count;
}

DiskResult MemoryDisk::find_content(const std::string& path) const {
  const auto file = files_.find(path);
  if (file != files_.end() && file->second.is_committed) return {.content = file->second.content};
  return {DiskFailure{DiskFailure::Kind::kNotFound, path + " does not exist"}};
}

void MemoryDisk::write_chunk(std::string path, uint64_t offset, SharedBytes content,
                             Callback callback) {
  if (content->size() > get_free_bytes()) {
    return defer_callback(
        std::move(callback),
        {DiskFailure{DiskFailure::Kind::kNoSpace, "stored files fill the node's --max-memory"}});
  }
  // A path always gets the same content.
  if (File& file = files_[path]; !file.is_committed) {
    Bytes& bytes = *file.content;
    add_used_bytes(-std::ssize(bytes));
    bytes.resize(std::max(bytes.size(), offset));
    bytes.replace(offset, content->size(), *content);
    add_used_bytes(std::ssize(bytes));
  }
  defer_callback(std::move(callback));
}

void MemoryDisk::commit_file(std::string path, const ContentHash& /*hash*/, Callback callback) {
  if (const auto file = files_.find(path); file != files_.end()) file->second.is_committed = true;
  defer_callback(std::move(callback), find_content(path));
}

void MemoryDisk::read_file(std::string path, const ContentHash& /*hash*/, Callback callback) {
  defer_callback(std::move(callback), find_content(path));
}

void MemoryDisk::hash_file(std::string path, Callback callback) {
  const DiskResult result = find_content(path);
  result.failure ? defer_callback(std::move(callback), result)
                 : compute_hash(result.content, std::move(callback));
}

void MemoryDisk::read_chunk(std::string path, uint64_t offset, size_t size, Callback callback) {
  DiskResult result = find_content(path);
  if (!result.failure)
    result.content =
        share_bytes(result.content->substr(std::min(offset, result.content->size()), size));
  defer_callback(std::move(callback), std::move(result));
}

void MemoryDisk::remove_file(std::string path, Callback callback) {
  if (const auto file = files_.extract(path)) add_used_bytes(-std::ssize(*file.mapped().content));
  defer_callback(std::move(callback));
}

void MemoryDisk::list_files(std::string directory, Callback callback) {
  DiskResult result{.free_bytes = get_free_bytes()};
  directory += '/';
  for (auto file = files_.lower_bound(directory);
       file != files_.end() && file->first.starts_with(directory); ++file) {
    result.entries.push_back(
        {file->first, file->second.content->size(), !file->second.is_committed});
  }
  defer_callback(std::move(callback), std::move(result));
}

void MemoryDisk::compute_hash(SharedBytes content, Callback callback) {
  call_in_background(
      pool_, [content] { return DiskResult{.hash = compute_content_hash(*content)}; },
      std::move(callback));
}

}  // namespace alate
