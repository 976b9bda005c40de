#include "etcd/store_directory.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/statvfs.h>
#include <unistd.h>
#include <xxhash.h>

#include <fstream>
#include <set>

#include "base/check.h"
#include "base/log.h"
#include "etcd/store_json.h"
#include "net/private_files.h"
#include "net/routed_frame.h"

namespace alate {

namespace fs = std::filesystem;

constexpr size_t kBlockBytes = size_t{256} << 10;
constexpr uint64_t kLogSegmentBytes = 64'000'000;
constexpr char kGatewayPrefix[] = "gateway";

namespace {

/// All ids are zero if `path` is missing or corrupt.
StoreIdentity read_optional_identity(const fs::path& path) {
  try {
    return decode_checked_json<StoreIdentity>(read_private_file(path));
  } catch (const std::exception&) {
    return {};
  }
}

/// Includes temporary files, such as etcd.restored.
bool is_store_entry(const std::string& name) {
  const std::string stem = name.substr(0, name.find('.'));
  return stem == "identity" || stem == "member" || stem == "etcd" || stem == "files";
}

/// Whether `error` is a failed access that says nothing about a file's existence or content.
bool is_access_error(const std::system_error& error) {
  return error.code() != std::errc::no_such_file_or_directory &&
         error.code() != std::errc::not_a_directory;
}

/// Frees the space that etcd has preallocated in `log_path`. The content of the log is unchanged.
void release_preallocated_space(const fs::path& log_path) try {
  Bytes block(kBlockBytes, '\0');
  for (const fs::directory_entry& entry : fs::directory_iterator(log_path)) {
    const FileDescriptor file = open_private_file(entry.path(), O_RDWR);
    const auto file_size = static_cast<off_t>(entry.file_size());
    off_t used_size = file_size;
    while (used_size > 0) {
      const off_t size = std::min<off_t>(used_size, kBlockBytes);
      if (::pread(file.get(), block.data(), size, used_size - size) != size ||
          ByteView(block.data(), size).find_first_not_of('\0') != ByteView::npos)
        break;
      used_size -= size;
    }
    if (used_size < file_size && ::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                             used_size, file_size - used_size) != 0)
      return;
  }
} catch (const std::exception& error) {
  log_error("catalog_files_unreadable", {{"reason", error.what()}});
}

/// Counts the machines of the voters other than the store of `member`.
size_t count_voter_machines(const LocalMemberState& member) {
  std::set<std::string_view> machines;
  for (const CatalogMember& other : member.member_list.members) {
    const auto record = member.records.find(other.store_id);
    if (!other.is_learner && record != member.records.end())
      machines.insert(record->second.machine);
  }
  return machines.size();
}

}  // namespace

uint64_t generate_random_id() {
  uint64_t id = 0;
  while (id == 0) ALATE_CHECK(::getentropy(&id, sizeof(id)) == 0);
  return id;
}

fs::path StoreDirectory::get_gateway_socket_path() const {
  return get_sockets_path() / (kGatewayPrefix + std::to_string(kWireVersion));
}

std::optional<std::string> StoreDirectory::describe_version_conflict() const {
  std::error_code ignored;
  if (fs::exists(get_gateway_socket_path(), ignored)) return std::nullopt;
  for (const fs::directory_entry& entry : fs::directory_iterator(get_sockets_path(), ignored)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(kGatewayPrefix)) continue;
    // Up to 0.2.0, the name had no version.
    const std::string version = name.substr(std::string_view(kGatewayPrefix).size());
    return "the processes in " + root_.string() + " use " +
           (version.empty() ? "an earlier wire version" : "wire version " + version) +
           " and this build uses wire version " + std::to_string(kWireVersion) +
           "; run `alate cluster stop`, and then `alate cluster start`";
  }
  return std::nullopt;
}

void StoreDirectory::create_store() const {
  for (const fs::path& path : {root_, get_sockets_path(), get_data_path(), get_files_path()})
    create_private_directory(path);
  if (has_store()) return;
  replace_file_durably(get_identity_path(),
                       encode_checked_json(StoreIdentity{.store_id = generate_random_id()}));
  sync_directory_and_ancestors(root_);
}

bool StoreDirectory::has_identity() const { return fs::exists(get_identity_path()); }

bool StoreDirectory::has_store() const {
  // Data without an identity is not an empty store: a new catalog would delete the files.
  return has_identity() || fs::exists(get_etcd_path()) ||
         (fs::exists(get_files_path()) && !fs::is_empty(get_files_path()));
}

bool StoreDirectory::has_joined_cluster() const {
  if (!has_store()) return false;
  const StoreIdentity identity = read_identity();
  return identity.cluster_id != 0 || identity.previous_cluster_id != 0;
}

StoreIdentity StoreDirectory::read_identity() const {
  try {
    return decode_checked_json<StoreIdentity>(read_private_file(get_identity_path()));
  } catch (const std::exception& error) {
    const auto* const file_error = dynamic_cast<const std::system_error*>(&error);
    if (file_error != nullptr && file_error->code() == std::errc::permission_denied) throw;
    throw std::runtime_error(get_identity_path().string() + " is unreadable (" + error.what() +
                             "); restore it from a backup, or run `alate cluster reset`");
  }
}

void StoreDirectory::delete_data() const {
  const fs::path data_path = get_data_path();
  if (!fs::exists(data_path)) return;
  const StoreIdentity identity = read_optional_identity(get_identity_path());
  const bool is_decommissioned = read_optional_member().is_decommissioned;
  // What an interrupted deletion leaves has no identity, so no node starts with it.
  fs::remove(get_identity_path());
  sync_path(data_path);
  // `data_path` may be a mount point or a symbolic link, and have other entries such as lost+found.
  for (const fs::directory_entry& entry : fs::directory_iterator(data_path)) {
    if (is_store_entry(entry.path().filename())) fs::remove_all(entry);
  }
  sync_path(data_path);
  ::rmdir(data_path.c_str());
  if (identity.cluster_id == 0 && identity.previous_cluster_id == 0) return;
  try {
    fs::remove(get_decommissioned_path());
    replace_file_durably(get_former_identity_path(), encode_checked_json(identity));
    if (is_decommissioned) replace_file_durably(get_decommissioned_path(), "");
  } catch (const std::system_error& error) {  // The disk may still be full.
    log_error("catalog_state_not_saved", {{"reason", error.what()}});
  }
}

StoreId StoreDirectory::read_former_store_id() const {
  return read_optional_identity(get_former_identity_path()).store_id;
}

bool StoreDirectory::awaits_recovery() const {
  return !has_joined_cluster() && read_former_store_id() != 0 &&
         !fs::exists(get_decommissioned_path());
}

bool StoreDirectory::record_join_addresses(const std::set<std::string>& addresses) const try {
  const fs::path path = root_ / "join_addresses";
  const std::string content = fmt::format("{}\n", fmt::join(addresses, ","));
  const bool is_unchanged = fs::exists(path) && read_private_file(path) == content;
  if (!has_joined_cluster() && read_former_store_id() != 0) return is_unchanged;
  if (!is_unchanged) replace_file_durably(path, content);
  return false;
} catch (const std::system_error& error) {  // A store also starts on a full disk.
  log_error("catalog_state_not_saved", {{"reason", error.what()}});
  return false;
}

SupervisorState StoreDirectory::load_state() const {
  SupervisorState state{.identity = read_identity()};
  if (state.identity.cluster_id == 0) return state;
  try {
    state.member = decode_checked_json<LocalMemberState>(read_private_file(get_member_path()));
    check_etcd_files(state.member);
  } catch (const std::exception& error) {
    const auto* const file_error = dynamic_cast<const std::system_error*>(&error);
    if (file_error != nullptr && is_access_error(*file_error)) {
      throw std::runtime_error(std::string(error.what()) +
                               "; if the error persists and the other machines have a quorum, "
                               "delete this file");
    }
    log_error("catalog_files_damaged", {{"reason", error.what()}});
    state.member.is_damaged = true;
  }
  return state;
}

LocalMemberState StoreDirectory::read_optional_member() const {
  try {
    return decode_checked_json<LocalMemberState>(read_private_file(get_member_path()));
  } catch (const std::exception&) {
    return {};  // The store is new, or load_state() reports the damage.
  }
}

std::vector<std::string> StoreDirectory::list_peer_addresses() const {
  const PeerRecords records = read_optional_member().records;
  std::vector<std::string> addresses;
  addresses.reserve(records.size());
  for (const auto& [store_id, record] : records) addresses.push_back(record.address);
  return addresses;
}

void StoreDirectory::check_etcd_files(LocalMemberState& member) const {
  try {
    if (!are_etcd_files_intact(member))
      throw std::runtime_error("etcd's files are missing or have changed since it stopped");
  } catch (const std::system_error& error) {
    if (!is_access_error(error)) throw;
    log_error("catalog_files_unreadable", {{"reason", error.what()}});
    member.stop_digest = 0;
  }
}

bool StoreDirectory::are_etcd_files_intact(const LocalMemberState& member) const {
  if (!member.has_log) return true;
  if (member.stop_digest != 0) return member.stop_digest == seal_etcd_files();
  // Without a log, etcd would start again as the same member with no memory of its votes.
  return !list_log_segments().empty();
}

std::vector<fs::path> StoreDirectory::list_log_segments() const {
  std::vector<fs::path> paths = list_etcd_files();
  std::erase_if(paths, [](const fs::path& path) { return path.extension() != ".wal"; });
  return paths;
}

void StoreDirectory::save_state(const SupervisorState& state,
                                const SupervisorState& saved_state) const {
  const bool has_new_identity = state.identity != saved_state.identity;
  std::error_code ignored;
  // A crash may have interrupted the deletion below.
  if (saved_state.member.has_log) fs::remove_all(get_former_etcd_path(), ignored);
  // load_state() ignores the member file until the identity has a cluster id.
  if (has_new_identity || state.member != saved_state.member)
    replace_file_durably(get_member_path(), encode_checked_json(state.member));
  if (has_new_identity)
    replace_file_durably(get_identity_path(), encode_checked_json(state.identity));
  if (state.member.has_log) fs::remove_all(get_former_etcd_path(), ignored);
}

void StoreDirectory::retire_etcd_files(const LocalMemberState& member) const {
  const fs::path former_path = get_former_etcd_path();
  const bool has_failed_attempt = fs::exists(former_path);
  const bool was_disk_full = has_failed_attempt && is_disk_full();
  // If both exist, the files at etcd's path are of a member that never caught up.
  if (fs::exists(get_etcd_path()) && !has_failed_attempt) fs::rename(get_etcd_path(), former_path);
  fs::remove_all(get_etcd_path());
  std::error_code error;
  const uint64_t database_bytes = fs::file_size(former_path / "member/snap/db", error);
  // The new member allocates two log segments, and the database may have grown.
  constexpr uint64_t kMarginBytes = 16'000'000;
  const uint64_t required_bytes =
      (error ? 0 : 2 * database_bytes) + 2 * kLogSegmentBytes + kMarginBytes;
  if (!error) release_preallocated_space(former_path / "member/wal");
  const bool lacks_space = fs::space(get_data_path()).available < required_bytes || is_disk_full();
  if (error == std::errc::no_such_file_or_directory ||
      (count_voter_machines(member) > 1 && (was_disk_full || lacks_space))) {
    fs::remove_all(former_path);
  }
}

void StoreDirectory::restore_former_etcd_files() const {
  if (!fs::exists(get_former_etcd_path()) || read_optional_member().has_log) return;
  fs::remove_all(get_etcd_path());
  fs::rename(get_former_etcd_path(), get_etcd_path());
}

void StoreDirectory::delete_etcd_files() const {
  std::error_code ignored;
  for (const fs::path& path : {get_etcd_path(), get_former_etcd_path()})
    fs::remove_all(path, ignored);
}

void StoreDirectory::sync_etcd_directories() const {
  for (const char* name : {"member/wal", "member/snap", "member", "."})
    sync_path(get_etcd_path() / name);
}

void StoreDirectory::rewrite_etcd_files() const {
  // load_state() may have been unable to list the files.
  if (list_log_segments().empty()) throw std::runtime_error("etcd's log is missing");
  Bytes block(kBlockBytes, '\0');
  for (const fs::path& path : list_etcd_files()) {
    // A database refers to new pages only after their sync, from the first two pages.
    const bool is_database = path.filename().string().ends_with("db");
    const FileDescriptor file = open_private_file(path, O_RDWR);
    for (off_t offset = 0; offset == 0 || !is_database; offset += kBlockBytes) {
      const ssize_t size = ::pread(file.get(), block.data(), block.size(), offset);
      if (size == 0) break;
      on_progress_();
      const bool is_unused = size > 0 && block.find_first_not_of('\0') == Bytes::npos;
      if (size < 0 || (!is_unused && ::pwrite(file.get(), block.data(), size, offset) != size))
        throw std::system_error(errno, std::generic_category(), "cannot rewrite " + path.string());
    }
    sync_path(path);
  }
}

std::vector<fs::path> StoreDirectory::list_etcd_files() const {
  std::vector<fs::path> paths;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(get_etcd_path())) {
    if (entry.is_regular_file() && entry.path().extension() != ".tmp") paths.push_back(entry);
  }
  std::ranges::sort(paths);
  return paths;
}

bool StoreDirectory::is_disk_full() const {
  constexpr uint64_t kMinInodeCount = 8;  // For its sockets and its temporary files.
  struct statvfs disk {};
  if (::statvfs(get_data_path().c_str(), &disk) != 0) return false;
  // A file system that allocates inodes on demand reports a capacity of 0.
  return disk.f_bavail * disk.f_frsize < kLogSegmentBytes ||
         (disk.f_files != 0 && disk.f_favail < kMinInodeCount);
}

uint64_t StoreDirectory::seal_etcd_files() const {
  uint64_t digest = 0;
  std::vector<char> buffer(kBlockBytes);
  for (const fs::path& path : list_etcd_files()) {
    sync_path(path);
    std::ifstream file(path, std::ios::binary);
    while (file.read(buffer.data(), std::ssize(buffer)).gcount() > 0) {
      digest = XXH3_64bits_withSeed(buffer.data(), file.gcount(), digest);
      on_progress_();
    }
    if (file.bad() || !file.eof())
      throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
  }
  sync_etcd_directories();
  return digest | 1;
}

}  // namespace alate
