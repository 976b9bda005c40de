#include "cli/store_commands.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "base/format_size.h"
#include "cluster/catalog/store_registry.h"
#include "etcd/defragmentation.h"
#include "etcd/gateway_status.h"
#include "etcd/recovery.h"
#include "etcd/resume_request.h"
#include "net/private_files.h"

namespace alate {
namespace {

namespace fs = std::filesystem;
using nlohmann::ordered_json;

constexpr std::array kRoleNames = {"learner", "voter", "leader"};

std::string describe_catalog(const CatalogStatus& catalog, ordered_json& fields) {
  constexpr auto kRowFormat = "{:<16} {:<24} {:>8}  {}\n";
  fields = {{"cluster_id", format_id(catalog.cluster_id)},
            {"quorum", catalog.has_quorum},
            {"voters", catalog.count_voters()},
            {"live_voters", catalog.count_live_voters()},
            {"bytes", catalog.database_bytes},
            {"members", ordered_json::array()}};
  std::string text = "\n" + fmt::format(kRowFormat, "MACHINE", "STORE", "ROLE", "STATE");
  for (const CatalogStatus::Member& member : catalog.members) {
    const char* const role = kRoleNames[static_cast<size_t>(member.role)];
    const std::string store = format_id(member.store_id);
    fields["members"].push_back({{"machine", member.machine},
                                 {"store", store},
                                 {"role", role},
                                 {"up", member.is_up},
                                 {"awaited", member.is_awaited}});
    text += fmt::format(kRowFormat, member.machine, store, role, member.is_up ? "up" : "down");
  }
  return text + fmt::format("\nCatalog: {}, {} of {} voters up, {}, cluster id {}\n",
                            catalog.has_quorum ? "quorum" : "NO QUORUM",
                            catalog.count_live_voters(), catalog.count_voters(),
                            format_size(catalog.database_bytes), format_id(catalog.cluster_id));
}

std::string describe_usage(const StoreUsage& usage, ordered_json& fields) {
  fields = {{"stored_bytes", usage.stored_bytes},
            {"free_bytes", usage.free_bytes},
            {"files", usage.file_count},
            {"under_replicated_files", usage.under_replicated_count},
            {"decommissioned", usage.is_decommissioned}};
  if (usage.is_decommissioned) {
    return fmt::format(
        "Storage: this machine is decommissioned, with {} left to move. It gets no files and no "
        "vote, and a copy of its data is not a backup. To use it again, stop it, run `alate "
        "cluster reset`, and start it with --join.\n",
        format_size(usage.stored_bytes));
  }
  return fmt::format(
      "Storage: {} used and {} free here; of the cluster's catalog and {} files, {} "
      "under-replicated\n",
      format_size(usage.stored_bytes), format_size(usage.free_bytes), usage.file_count,
      usage.under_replicated_count);
}

/// Throws unless the catalog can resume without the stores of `machines`, and returns those.
std::set<StoreId> select_waived_stores(const CatalogStatus& catalog,
                                       const std::vector<std::string>& machines) {
  using Member = CatalogStatus::Member;
  const std::string notice = describe_awaited_members(catalog);
  std::set<StoreId> store_ids;
  for (const std::string& machine : machines) {
    const auto is_named = [&](const Member& member) {
      return member.is_awaited && member.machine == machine;
    };
    if (std::ranges::none_of(catalog.members, is_named)) {
      throw std::runtime_error(fmt::format("no restarted member waits for machine {}{}", machine,
                                           notice.empty() ? "" : "; " + notice));
    }
    for (const Member& member : catalog.members) {
      if (is_named(member)) store_ids.insert(member.store_id);
    }
  }
  const size_t voter_count = std::ranges::count_if(catalog.members, [&](const Member& member) {
    return member.role != CatalogStatus::Role::kLearner &&
           member.contact == CatalogStatus::Contact::kLive && !store_ids.contains(member.store_id);
  });
  if (2 * voter_count <= catalog.count_voters()) {
    throw std::runtime_error(fmt::format(
        "{} of {} voters are running, and the catalog needs a majority; start more machines, or "
        "run `alate cluster recover` if they are lost",
        voter_count, catalog.count_voters()));
  }
  if (std::ranges::count(catalog.members, true, &Member::is_awaited) > std::ssize(store_ids))
    throw std::runtime_error("name every machine: " + notice);
  return store_ids;
}

StoreDirectory find_store(const ClusterDirectory& directory) {
  StoreDirectory store(directory.get_path());
  if (!store.has_store())
    throw std::runtime_error(directory.get_path().string() + " has no stored data");
  return store;
}

/// Gives the files that root creates in a directory to its owner. The systemd unit has a dynamic
/// user, so only root can run a command on its stopped directory.
class OwnerRestorer {
 public:
  explicit OwnerRestorer(fs::path path) : path_(std::move(path)) {}
  OwnerRestorer(const OwnerRestorer&) = delete;
  OwnerRestorer& operator=(const OwnerRestorer&) = delete;

  ~OwnerRestorer() {
    struct stat owner {};
    if (::geteuid() != 0 || ::stat(path_.c_str(), &owner) != 0 || owner.st_uid == 0) return;
    std::error_code error;
    for (fs::recursive_directory_iterator entry(path_, error); entry != end(entry);
         entry.increment(error)) {
      struct stat status {};
      // A file with another hard link may belong elsewhere.
      if (::lstat(entry->path().c_str(), &status) != 0 || status.st_uid != 0 ||
          (S_ISREG(status.st_mode) && status.st_nlink > 1)) {
        continue;
      }
      if (::lchown(entry->path().c_str(), owner.st_uid, owner.st_gid) != 0)
        std::perror(entry->path().c_str());
    }
  }

 private:
  fs::path path_;
};

}  // namespace

std::string describe_catalog_wait(const CatalogStatus& catalog, const fs::path& state_directory) {
  if (catalog.cluster_id != 0 || state_directory.empty() ||
      StoreDirectory(state_directory).read_former_store_id() == 0)
    return describe_awaited_members(catalog);
  return "this machine was reset, and waits for a running or recovered cluster; to make a new "
         "one, start one machine once without --join";
}

std::string describe_store(const ClusterDirectory& directory, ordered_json& status) {
  status["catalog"] = nullptr;
  status["storage"] = nullptr;
  const std::optional<CatalogStatus> catalog =
      fetch_gateway_status(StoreDirectory(directory.get_path()));
  if (!catalog) return "";
  std::string text = describe_catalog(*catalog, status["catalog"]);
  if (const std::string notice = describe_catalog_wait(*catalog, directory.get_path());
      !notice.empty())
    text += "No quorum: " + notice + ".\n";
  if (catalog->usage) text += describe_usage(*catalog->usage, status["storage"]);
  for (const CatalogStatus::Member& member : catalog->members) {
    if (!member.has_stalled_replica()) continue;
    text += fmt::format(
        "The catalog counts as an under-replicated file: its replica on {} is not current, so a "
        "copy of that machine's data is not a backup.\n",
        member.machine);
  }
  return text;
}

void warn_of_awaited_members(const ClusterDirectory& directory) {
  const auto catalog = fetch_gateway_status(StoreDirectory(directory.get_path()));
  if (!catalog) return;
  const ClusterConfiguration configuration = directory.read_configuration();
  const ServerOptions& server = configuration.server;
  if (const auto notice = describe_catalog_wait(*catalog, directory.get_path()); !notice.empty()) {
    fmt::print("The catalog has no quorum yet: {}.\n", notice);
  } else if (catalog->members.size() == 1 && server.join_addresses.empty() &&
             !server.is_single_machine && !configuration.is_loopback_only()) {
    fmt::print("Unless other machines join, its next start needs --single-machine.\n");
  }
}

void resume_catalog(const ClusterDirectory& directory, const std::vector<std::string>& machines) {
  constexpr std::chrono::seconds kQuorumTimeout{60};
  constexpr std::chrono::milliseconds kPollInterval{50};
  const StoreDirectory store(directory.get_path());
  std::optional<CatalogStatus> catalog = fetch_gateway_status(store);
  if (!catalog) {
    throw std::runtime_error("no catalog answers in " + directory.get_path().string() +
                             "; start this machine first");
  }
  if (catalog->has_quorum) return fmt::print("The catalog already has a quorum.\n");
  const FileDescriptor request =
      send_resume_request(store, select_waived_stores(*catalog, machines));
  for (const Instant deadline = Clock::now() + kQuorumTimeout; !catalog || !catalog->has_quorum;) {
    if (Clock::now() >= deadline) {
      throw std::runtime_error(
          fmt::format("the catalog has no quorum after {} s; see `alate cluster status`",
                      kQuorumTimeout.count()));
    }
    std::this_thread::sleep_for(kPollInterval);
    catalog = fetch_gateway_status(store);
  }
  fmt::print("The catalog has resumed without {}.\n", fmt::join(machines, ", "));
}

void reset_store(const ClusterDirectory& directory) {
  const StoreDirectory store(directory.get_path());
  const fs::path data_path = store.get_data_path();
  // A wrong --dir may have an unrelated subdirectory of the same name.
  if (!directory.has_held_store() && !store.has_identity())
    return fmt::print("{} has no stored data\n", directory.get_path().string());
  const OwnerRestorer owner_restorer(directory.get_path());
  const FileDescriptor lock = directory.lock_store();
  store.delete_data();
  fmt::print("Deleted {}\n", data_path.string());
}

void defragment_store(const ClusterDirectory& directory) {
  const StoreDirectory store = find_store(directory);
  const OwnerRestorer owner_restorer(directory.get_path());
  const FileDescriptor lock = directory.lock_store();
  const DefragmentationReport report = defragment_catalog(store);
  fmt::print("The catalog on this machine took {}, and now takes {}.\n",
             format_size(report.previous_bytes), format_size(report.current_bytes));
}

void recover_store(const ClusterDirectory& directory, bool follows_recovery) {
  const StoreDirectory store = find_store(directory);
  const OwnerRestorer owner_restorer(directory.get_path());
  const FileDescriptor lock = directory.lock_store();
  if (follows_recovery) {
    prepare_to_follow_recovery(store);
    fmt::print("Start this machine with --join and the address of the recovered one.\n");
    return;
  }
  const RecoveryReport report = recover_catalog(store);
  if (!report.is_log_replayed) {
    fmt::print(
        "etcd's log is corrupt or missing, so the catalog may lack its last 100 ms of changes.\n");
  }
  for (const std::string& key : report.corrupt_keys)
    fmt::print("Removed the corrupt record {:?}.\n", key);
  if (!report.corrupt_keys.empty())
    fmt::print("Those of datasets and ended jobs are restored from the commit markers.\n");
  fmt::print(
      "This machine is now the only voter of a new cluster. Start it without --join.\n"
      "On each other machine, run `alate cluster recover --follow` and then start it with "
      "--join.\n");
}

}  // namespace alate
