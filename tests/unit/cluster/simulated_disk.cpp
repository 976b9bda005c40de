#include "unit/cluster/simulated_disk.h"

#include <algorithm>

#include "cluster/storage/files/file_record.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using enum DiskFailure::Kind;

constexpr Duration kMaxDelay = 2ms;

DiskResult make_failure(DiskFailure::Kind kind) {
  return {.failure = DiskFailure{kind, kind == kNoSpace ? "the disk is full" : "the disk failed"}};
}

void damage_content(SimulatedNetwork& network, Bytes& content) {
  if (content.empty()) return;
  const size_t index = network.draw_integer(content.size());
  if (network.draw_boolean(0.5)) return content.resize(index);
  content[index] ^= 1;
}

}  // namespace

void SimulatedDrive::lose_power(SimulatedNetwork& network) {
  const auto is_lost = [&](const auto& /*file*/) { return network.draw_boolean(0.5); };
  std::erase_if(partial_files, is_lost);
  for (auto& [path, content] : partial_files) {
    if (network.draw_boolean(0.5)) damage_content(network, content);
  }
  std::erase_if(removed_files, is_lost);
  files.merge(std::exchange(removed_files, {}));
}

void SimulatedDrive::corrupt_files(SimulatedNetwork& network) {
  for (auto& [path, content] : files) {
    if (network.draw_boolean(0.5)) damage_content(network, content);
  }
}

uint64_t SimulatedDrive::get_free_bytes() const {
  uint64_t used_bytes = 0;
  for (const FileMap* map : {&files, &partial_files}) {
    for (const auto& [path, content] : *map) used_bytes += content.size();
  }
  return capacity_bytes - std::min(capacity_bytes, used_bytes);
}

void SimulatedDisk::write_chunk(std::string path, uint64_t offset, SharedBytes content,
                                Callback callback) {
  const auto write = [=, this] {
    if (content->size() > drive_.get_free_bytes()) return make_failure(kNoSpace);
    Bytes& file = drive_.partial_files[path];
    file.resize(std::max(file.size(), offset + content->size()));
    file.replace(offset, content->size(), *content);
    return DiskResult();
  };
  queue_operation(write, std::move(callback));
}

void SimulatedDisk::commit_file(std::string path, const ContentHash& hash, Callback callback) {
  const auto commit = [=, this] {
    const auto file = drive_.partial_files.find(path);
    if (file == drive_.partial_files.end()) return make_failure(kNotFound);
    if (compute_content_hash(file->second) != hash) return make_failure(kHashMismatch);
    drive_.files[path] = std::move(drive_.partial_files.extract(file).mapped());
    if (path.starts_with(kReplicaDirectory)) ++drive_.replica_commit_count;
    return DiskResult();
  };
  queue_operation(commit, std::move(callback));
}

void SimulatedDisk::read_file(std::string path, const ContentHash& hash, Callback callback) {
  read_chunk(std::move(path), 0, SIZE_MAX, [=](const DiskResult& result) {
    const bool is_corrupt = !result.failure && compute_content_hash(*result.content) != hash;
    callback(is_corrupt ? make_failure(kHashMismatch) : result);
  });
}

void SimulatedDisk::hash_file(std::string path, Callback callback) {
  read_chunk(std::move(path), 0, SIZE_MAX, [=](const DiskResult& result) {
    callback(result.failure ? result : DiskResult{.hash = compute_content_hash(*result.content)});
  });
}

void SimulatedDisk::read_chunk(std::string path, uint64_t offset, size_t size, Callback callback) {
  const auto read = [=, this] {
    const auto file = drive_.files.find(path);
    if (file == drive_.files.end()) return make_failure(kNotFound);
    const Bytes& content = file->second;
    return DiskResult{.content =
                          share_bytes(content.substr(std::min(offset, content.size()), size))};
  };
  queue_operation(read, std::move(callback));
}

void SimulatedDisk::remove_file(std::string path, Callback callback) {
  const auto remove = [=, this] {
    drive_.partial_files.erase(path);
    drive_.removed_files.insert(drive_.files.extract(path));
    return DiskResult();
  };
  queue_operation(remove, std::move(callback));
}

void SimulatedDisk::list_files(std::string directory, Callback callback) {
  const auto list = [this, prefix = directory + '/'] {
    DiskResult result{.free_bytes = drive_.get_free_bytes()};
    for (const bool is_partial : {false, true}) {
      for (const auto& [path, content] : is_partial ? drive_.partial_files : drive_.files) {
        if (path.starts_with(prefix)) result.entries.push_back({path, content.size(), is_partial});
      }
    }
    std::ranges::stable_sort(result.entries, {}, &DiskEntry::path);
    return result;
  };
  if (drive_.listing_delay == Duration()) return queue_operation(list, std::move(callback));
  queue_operation(list, [this, callback = std::move(callback)](const DiskResult& result) {
    network_.schedule_event(drive_.listing_delay,
                            [=, this] { network_.run_on_node(node_, [=] { callback(result); }); });
  });
}

void SimulatedDisk::compute_hash(SharedBytes content, Callback callback) {
  complete_operation({.hash = compute_content_hash(*content)}, callback);
}

void SimulatedDisk::queue_operation(std::function<DiskResult()> apply, Callback callback) {
  const Instant now = network_.get_now();
  last_operation_time_ =
      std::max(last_operation_time_, now + network_.draw_duration({}, kMaxDelay));
  network_.schedule_event(
      last_operation_time_ - now, [this, apply = std::move(apply), callback = std::move(callback)] {
        if (node_.is_crashed) return;
        complete_operation(drive_.is_failing ? make_failure(kIoError) : apply(), callback);
      });
}

void SimulatedDisk::complete_operation(const DiskResult& result, const Callback& callback) {
  network_.schedule_event(network_.draw_duration({}, kMaxDelay),
                          [=, this] { network_.run_on_node(node_, [=] { callback(result); }); });
}

}  // namespace alate
