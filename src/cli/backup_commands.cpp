#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <future>

#include "base/format_count.h"
#include "base/format_size.h"
#include "cli/client_session.h"
#include "cli/commands.h"
#include "cluster/storage/backup/backup_restorer.h"
#include "cluster/storage/backup/backup_writer.h"
#include "net/private_files.h"
#include "node/storage/directory_disk.h"
#include "node/storage/storage_component.h"

namespace alate {
namespace {

namespace fs = std::filesystem;

/// Marks a directory as a backup's, and is locked during a command.
constexpr char kLockName[] = "alate-backup";

struct BackupOptions {
  ClientOptions client;
  std::string directory;
};

/// The root of a new file system counts as empty.
bool is_unused_directory(const fs::path& directory) {
  return std::ranges::all_of(fs::directory_iterator(directory),
                             [](const fs::path& path) { return path.filename() == "lost+found"; });
}

FileDescriptor lock_directory(const fs::path& directory, bool is_writing) {
  if (is_writing) create_private_directory(directory);
  if (!fs::exists(directory / kLockName) && !(is_writing && is_unused_directory(directory))) {
    throw std::runtime_error(directory.string() +
                             (is_writing ? " is not empty, and has no backup" : " has no backup"));
  }
  FileDescriptor lock =
      open_private_file(directory / kLockName, is_writing ? O_RDWR | O_CREAT : O_RDONLY);
  // Copies by `cp -al` share the file, so each directory locks the byte at its inode number. A lock
  // on the directory itself would not exclude other NFS clients.
  struct stat status {};
  ::stat(directory.c_str(), &status);
  const struct flock range = {.l_type = static_cast<int16_t>(is_writing ? F_WRLCK : F_RDLCK),
                              .l_start = static_cast<off_t>(status.st_ino % INT64_MAX),
                              .l_len = 1};
  if (::fcntl(lock.get(), F_OFD_SETLK, &range) != 0)
    throw std::runtime_error("another backup or restore uses " + directory.string());
  return lock;
}

/// This command may have created `directory`, and a killed one may have left unsynced names in it.
void sync_directories(const fs::path& directory) {
  for (const char* name : {kArchiveFileDirectory, kManifestDirectory}) {
    if (fs::exists(directory / name)) sync_path(directory / name);
  }
  sync_directory_and_ancestors(directory);
}

template <typename Operation>
int run_operation(const BackupOptions& options) {
  constexpr bool kIsBackup = std::same_as<Operation, BackupWriter>;
  if (options.client.connect_addresses.empty()) throw UsageError("--connect is required");
  if (options.directory.empty()) throw UsageError("DIRECTORY is empty");
  const fs::path directory = fs::weakly_canonical(fs::absolute(options.directory));
  const FileDescriptor lock = lock_directory(directory, kIsBackup);
  if (kIsBackup) sync_directories(directory);
  // These outlive the node, which has their callbacks.
  std::optional<Operation> operation;
  std::optional<DirectoryDisk> archive;
  std::promise<std::variant<BackupSummary, Failure>> completion;
  const ClientSession session(options.client);
  BackgroundPool disk_threads(BackgroundPool::WorkKind::kBlocking);
  archive.emplace(disk_threads, disk_threads, directory);
  {
    const NodeLock node_lock;
    StorageService& storage = get_storage_component().get_service();
    operation.emplace(storage.get_context(), storage.get_files(), *archive);
    operation->start_operation([&](const auto& result) { completion.set_value(result); });
  }
  const auto result = completion.get_future().get();
  if (const auto* failure = std::get_if<Failure>(&result))
    throw std::runtime_error(failure->message);
  const auto& summary = std::get<BackupSummary>(result);
  fmt::print("{} {} and {} as of revision {}; copied {} of {}\n",
             kIsBackup ? "backed up" : "restored", format_count(summary.record_count, "record"),
             format_count(summary.file_count, "file"), summary.revision,
             format_count(summary.copied_file_count, "file"), format_size(summary.copied_bytes));
  return 0;
}

template <typename Operation>
void add_operation_command(Command root, const std::string& name, const std::string& description) {
  const auto options = std::make_shared<BackupOptions>();
  Command command = root.add_subcommand(name, description);
  command.add_option("DIRECTORY", options->directory, "The backup's directory").set_required();
  add_client_options(command, options->client);
  command.set_action([options] { return run_operation<Operation>(*options); });
}

}  // namespace

void add_backup_commands(Command root) {
  add_operation_command<BackupWriter>(root, "backup",
                                      "Copy a running cluster's stored data into a directory");
  add_operation_command<BackupRestorer>(root, "restore", "Fill an empty cluster from a backup");
}

}  // namespace alate
