#include "node/storage/directory_disk.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

#include "cluster/storage/files/marker_log.h"
#include "net/file_descriptor.h"
#include "node/storage/background_call.h"

namespace alate {
namespace {

namespace fs = std::filesystem;

constexpr char kPartialExtension[] = ".partial";
constexpr size_t kVerificationBlockSize = 1 << 20;

/// Left free, so that replicas never keep the catalog from recording a drop.
constexpr uint64_t kCatalogReserveBytes = 512 << 20;
constexpr uint64_t kCatalogReserveInodeCount = 4096;

/// Commit markers may use all but this fraction of the reserve, because values that the catalog
/// stores are unreadable without them once it has stopped.
constexpr uint64_t kMarkerReserveDivisor = 4;

fs::path get_partial_path(const fs::path& path) { return path.string() + kPartialExtension; }

template <typename Result>
Result check_result(Result result, const fs::path& path) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), path.string());
  return result;
}

uint64_t get_usable_bytes(const fs::path& directory) {
  struct statvfs disk {};
  check_result(::statvfs(directory.c_str(), &disk), directory);
  const auto get_reserve = [&](uint64_t max_reserve, uint64_t capacity) {
    return std::min(max_reserve, capacity / 4) /
           (directory.filename() == kMarkerDirectory ? kMarkerReserveDivisor : 1);
  };
  // A file system that allocates inodes on demand reports a capacity of 0.
  if (disk.f_favail < get_reserve(kCatalogReserveInodeCount, disk.f_files)) return 0;
  const uint64_t available_bytes = disk.f_bavail * disk.f_frsize;
  return available_bytes - std::min(available_bytes, get_reserve(kCatalogReserveBytes,
                                                                 disk.f_blocks * disk.f_frsize));
}

FileDescriptor open_file(const fs::path& path, int flags) {
  return FileDescriptor(check_result(::open(path.c_str(), flags | O_CLOEXEC, 0600), path));
}

void sync_directory(const fs::path& path) {
  check_result(::fsync(open_file(path, O_DIRECTORY).get()), path);
}

Bytes read_range(const FileDescriptor& file, const fs::path& path, uint64_t offset, size_t size) {
  Bytes bytes(size, '\0');
  for (size_t position = 0; position < bytes.size();) {
    const size_t count =
        check_result(TEMP_FAILURE_RETRY(
                         ::pread(file.get(), &bytes[position], size - position, offset + position)),
                     path);
    if (count == 0) bytes.resize(position);
    position += count;
  }
  return bytes;
}

ContentHash compute_file_hash(const FileDescriptor& file, const fs::path& path) {
  uint64_t offset = 0;
  return compute_stream_hash([&, size = fs::file_size(path)] {
    Bytes block = read_range(file, path, offset, std::min(kVerificationBlockSize, size - offset));
    offset += block.size();
    return block;
  });
}

DiskResult make_mismatch_result(const fs::path& path) {
  return {
      DiskFailure{DiskFailure::Kind::kHashMismatch, path.string() + " does not match its hash"}};
}

}  // namespace

void DirectoryDisk::run_operation(const std::string& path, Operation operation, Callback callback) {
  const auto run = [path = root_ / path, operation = std::move(operation)]() -> DiskResult {
    using enum DiskFailure::Kind;
    try {
      return operation(path);
    } catch (const std::system_error& error) {
      const int code = error.code().value();
      return {DiskFailure{code == ENOENT                     ? kNotFound
                          : code == ENOSPC || code == EDQUOT ? kNoSpace
                                                             : kIoError,
                          error.what()}};
    } catch (const std::bad_alloc&) {
      return {DiskFailure{kIoError, "too little memory to read " + path.string()}};
    }
  };
  call_in_background(pool_, run, std::move(callback),
                     &order_keys_[std::hash<std::string>()(path) % order_keys_.size()]);
}

void DirectoryDisk::write_chunk(std::string path, uint64_t offset, SharedBytes content,
                                Callback callback) {
  const auto write = [offset, content](const fs::path& target) {
    if (!fs::exists(target.parent_path())) fs::create_directories(target.parent_path());
    if (get_usable_bytes(target.parent_path()) < content->size()) {
      throw std::system_error(ENOSPC, std::generic_category(), target.parent_path().string());
    }
    const FileDescriptor file = open_file(get_partial_path(target), O_WRONLY | O_CREAT);
    for (size_t position = 0; position < content->size();) {
      position +=
          check_result(TEMP_FAILURE_RETRY(::pwrite(file.get(), content->data() + position,
                                                   content->size() - position, offset + position)),
                       target);
    }
    // Writing back as the file grows keeps the device's queue short, and so the catalog's syncs
    // fast.
    check_result(
        ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE),
        target);
    return DiskResult();
  };
  run_operation(path, write, std::move(callback));
}

void DirectoryDisk::commit_file(std::string path, const ContentHash& hash, Callback callback) {
  const auto commit = [this, hash](const fs::path& target) {
    const fs::path partial = get_partial_path(target);
    const FileDescriptor file = open_file(partial, O_RDWR);
    check_result(::fdatasync(file.get()), partial);
    if (compute_file_hash(file, partial) != hash) return make_mismatch_result(partial);
    fs::rename(partial, target);
    sync_directory(target.parent_path());
    // The directories above the file may be new too.
    if (const std::lock_guard guard(mutex_); !synced_directories_.contains(target.parent_path())) {
      sync_directory(root_);
      if (::access(root_.parent_path().c_str(), R_OK) == 0) sync_directory(root_.parent_path());
      synced_directories_.insert(target.parent_path());
    }
    return DiskResult();
  };
  run_operation(path, commit, std::move(callback));
}

void DirectoryDisk::read_file(std::string path, const ContentHash& hash, Callback callback) {
  const auto read = [hash](const fs::path& source) {
    Bytes content = read_range(open_file(source, O_RDONLY), source, 0, fs::file_size(source));
    if (compute_content_hash(content) != hash) return make_mismatch_result(source);
    return DiskResult{.content = share_bytes(std::move(content))};
  };
  run_operation(path, read, std::move(callback));
}

void DirectoryDisk::hash_file(std::string path, Callback callback) {
  const auto hash = [](const fs::path& source) {
    return DiskResult{.hash = compute_file_hash(open_file(source, O_RDONLY), source)};
  };
  run_operation(path, hash, std::move(callback));
}

void DirectoryDisk::read_chunk(std::string path, uint64_t offset, size_t size, Callback callback) {
  const auto read = [=](const fs::path& source) {
    return DiskResult{
        .content = share_bytes(read_range(open_file(source, O_RDONLY), source, offset, size))};
  };
  run_operation(path, read, std::move(callback));
}

void DirectoryDisk::remove_file(std::string path, Callback callback) {
  const auto remove = [](const fs::path& target) {
    fs::remove(get_partial_path(target));
    fs::remove(target);
    return DiskResult();
  };
  run_operation(path, remove, std::move(callback));
}

void DirectoryDisk::list_files(std::string directory, Callback callback) {
  const auto list = [this, directory](const fs::path& source) {
    fs::create_directories(root_);
    DiskResult result{.free_bytes = get_usable_bytes(root_)};
    if (!fs::exists(source)) return result;
    for (const fs::directory_entry& entry : fs::directory_iterator(source)) {
      std::error_code error;  // The file may be renamed or removed meanwhile.
      const uint64_t size = entry.file_size(error);
      const bool is_partial = entry.path().extension() == kPartialExtension;
      const fs::path name = is_partial ? entry.path().stem() : entry.path().filename();
      // The name of an unreadable marker segment still reserves its sequence number.
      if (!error || error == std::errc::io_error)
        result.entries.push_back({directory / name, error ? 0 : size, is_partial});
    }
    std::ranges::sort(result.entries, {}, &DiskEntry::path);
    return result;
  };
  run_operation(directory, list, std::move(callback));
}

void DirectoryDisk::compute_hash(SharedBytes content, Callback callback) {
  call_in_background(
      hash_pool_, [content] { return DiskResult{.hash = compute_content_hash(*content)}; },
      std::move(callback));
}

}  // namespace alate
