#include "etcd/defragmentation.h"

#include "etcd/etcd_process.h"
#include "net/private_files.h"

namespace alate {
namespace {

namespace fs = std::filesystem;

/// Creates under `copy_path` a synced and defragmented copy of the store's database.
void write_defragmented_copy(const StoreDirectory& directory, const fs::path& copy_path) {
  const fs::path database = get_database_path(copy_path);
  create_private_directory(database.parent_path());
  fs::copy_file(get_database_path(directory.get_etcd_path()), database);
  directory.create_store();
  run_control_program(directory, {"defrag", "--data-dir=" + copy_path.string()});
  sync_path(database);
}

}  // namespace

DefragmentationReport defragment_catalog(const StoreDirectory& directory) {
  const SupervisorState stopped = directory.load_state();
  const std::string data_path = directory.get_data_path().string();
  if (!stopped.member.has_log && !stopped.member.is_damaged)
    throw std::runtime_error(data_path + " has no replica of the catalog");
  if (stopped.member.is_damaged || stopped.member.stop_digest == 0) {
    throw std::runtime_error("the catalog in " + data_path +
                             " is not as a clean stop left it; start this machine, and stop it "
                             "with `alate cluster stop`");
  }
  const fs::path database = get_database_path(directory.get_etcd_path());
  const fs::path copy_path = directory.get_etcd_path() += ".defragmented";
  const uint64_t previous_bytes = fs::file_size(database);
  fs::remove_all(copy_path);
  try {
    write_defragmented_copy(directory, copy_path);
  } catch (const std::exception&) {
    fs::remove_all(copy_path);
    throw;
  }

  // Without a digest, the next start treats either database as it would after a crash.
  SupervisorState unsealed = stopped;
  unsealed.member.stop_digest = 0;
  directory.save_state(unsealed, stopped);
  fs::rename(get_database_path(copy_path), database);
  SupervisorState sealed = stopped;
  sealed.member.stop_digest = directory.seal_etcd_files();
  directory.save_state(sealed, unsealed);
  fs::remove_all(copy_path);
  return {previous_bytes, fs::file_size(database)};
}

}  // namespace alate
