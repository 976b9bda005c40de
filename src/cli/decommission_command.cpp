#include <fmt/format.h>

#include <future>
#include <set>
#include <thread>

#include "base/format_count.h"
#include "cli/client_session.h"
#include "cli/commands.h"
#include "cluster/catalog/store_registry.h"
#include "cluster/services/service_records.h"
#include "cluster/storage/catalog_follower.h"
#include "cluster/storage/files/file_record.h"
#include "node/components/catalog_component.h"
#include "node/storage/storage_component.h"

namespace alate {
namespace {

/// Every node has read the decommissioned stores before the first check.
constexpr std::chrono::milliseconds kCheckInterval{2500};
/// A machine that has the only replicas of some files may be restarting.
constexpr std::chrono::seconds kUnavailabilityTimeout{20};
constexpr std::chrono::seconds kVerificationTimeout{10};

struct DecommissionOptions {
  ClientOptions client;
  std::string machine;
  double timeout_seconds = 3600;
};

using FailureCallback = std::function<void(const std::optional<CatalogFailure>&)>;

/// Blocks until the operation that `start_operation` begins has ended, and throws its failure.
void await_catalog(const std::function<void(Catalog&, const FailureCallback&)>& start_operation) {
  const auto completion = std::make_shared<std::promise<std::optional<CatalogFailure>>>();
  auto outcome = completion->get_future();
  {
    const NodeLock lock;
    start_operation(get_node().get_component<CatalogComponent>().get_catalog(),
                    [completion](const auto& failure) { completion->set_value(failure); });
  }
  if (const auto failure = outcome.get()) throw std::runtime_error(failure->message);
}

void visit_prefix(std::string_view prefix, const std::function<void(const CatalogEntry&)>& visit) {
  await_catalog([&](Catalog& catalog, const FailureCallback& on_done) {
    visit_catalog_entries(catalog, {std::string(prefix)}, visit, on_done);
  });
}

std::set<StoreId> find_machine_stores(const std::string& machine) {
  std::set<StoreId> stores;
  std::set<std::string> machines;
  const auto add_store = [&](StoreId store, const std::string& label) {
    machines.insert(label);
    if (label == machine) stores.insert(store);
  };
  visit_prefix(kCapacityPrefix, [&](const CatalogEntry& entry) {
    add_store(parse_store_key(entry.key), CapacityRecord::decode(entry.value).machine);
  });
  bool is_ephemeral = false;
  // A store that has just started has no record yet.
  const NodeLock lock;
  for (const Member* server : get_node().get_membership().get_servers()) {
    if (!server->is_ephemeral) add_store(server->store_id, server->machine);
    is_ephemeral |= server->is_ephemeral && server->machine == machine;
  }
  if (!stores.empty()) return stores;
  if (is_ephemeral)
    throw std::runtime_error("machine " + machine + " is ephemeral, and needs no decommission");
  throw std::runtime_error(fmt::format("no machine is named {}; the machines are {}", machine,
                                       fmt::join(machines, ", ")));
}

std::set<StoreId> read_marked_stores(std::string_view prefix) {
  std::set<StoreId> stores;
  visit_prefix(prefix,
               [&](const CatalogEntry& entry) { stores.insert(parse_store_key(entry.key)); });
  return stores;
}

StoreId find_remaining_store(std::set<StoreId> leaving_stores) {
  leaving_stores.merge(read_marked_stores(kDecommissionedPrefix));
  const NodeLock lock;
  for (const Member* server : get_node().get_membership().get_servers()) {
    if (!server->is_ephemeral && !leaving_stores.contains(server->store_id))
      return server->store_id;
  }
  throw std::runtime_error("no other live machine can take the data");
}

/// Adds to `transaction` a key with `prefix` for each of `stores`. Returns whether it committed.
bool try_mark_stores(CatalogTransaction transaction, std::string_view prefix,
                     const std::set<StoreId>& stores, const std::string& value) {
  bool is_committed = true;
  for (auto store = stores.begin(); store != stores.end() && is_committed;) {
    transaction.writes.clear();
    while (store != stores.end() && transaction.writes.size() < kMaxTransactionKeyCount)
      transaction.writes.push_back({make_store_key(prefix, *store++), value});
    await_catalog([&](Catalog& catalog, const FailureCallback& on_done) {
      catalog.commit_transaction(transaction,
                                 [&is_committed, on_done](const CatalogResult& result) {
                                   is_committed = result.is_committed;
                                   on_done(result.failure);
                                 });
    });
  }
  return is_committed;
}

/// Returns false if another command has meanwhile marked the store that was to remain.
bool try_mark_decommissioned(const std::set<StoreId>& stores, const std::string& machine) {
  const std::string remaining_key =
      make_store_key(kDecommissionedPrefix, find_remaining_store(stores));
  return try_mark_stores({.conditions = {{remaining_key}}}, kDecommissionedPrefix, stores, machine);
}

std::set<StoreId> list_running_stores() {
  std::set<StoreId> stores;
  for (const NodeLock lock; const Member* server : get_node().get_membership().get_servers())
    stores.insert(server->store_id);
  return stores;
}

/// What still depends on some stores.
struct RemainingState {
  std::string description;  ///< Empty if nothing does.
  /// By file key. A record of a later release has no value.
  std::map<std::string, std::optional<FileRecord>> files;
};

RemainingState read_remaining_state(const std::set<StoreId>& stores) {
  RemainingState remaining;
  const auto is_leaving = [&](const Replica& replica) { return stores.contains(replica.store); };
  try {
    visit_prefix(kFileKeyPrefix, [&](const CatalogEntry& entry) {
      if (entry.value.empty()) return;  // The key of FileIndex::make_barrier().
      std::optional<FileRecord> record = FileRecord::decode(entry.value, entry.revision);
      if (!record || std::ranges::any_of(record->replicas, is_leaving))
        remaining.files[entry.key.substr(std::strlen(kFileKeyPrefix))] = std::move(record);
    });
  } catch (const std::runtime_error& error) {
    return {error.what()};
  }
  if (!remaining.files.empty()) {
    remaining.description = "it holds " + format_count(remaining.files.size(), "file") +
                            ", such as " + remaining.files.begin()->first;
    return remaining;
  }
  const NodeLock lock;
  for (const auto& member : get_node().get_component<CatalogComponent>().get_status().members) {
    if (stores.contains(member.store_id)) return {"it is a member of the catalog"};
  }
  return {};
}

bool has_intact_replica(const std::string& key, const FileRecord& record) {
  const auto completion = std::make_shared<std::promise<bool>>();
  {
    const NodeLock lock;
    get_storage_component().get_service().get_files().get_verifier().verify_replicas(
        key, record, 1, [completion](bool is_verified) { completion->set_value(is_verified); });
  }
  return completion->get_future().get();
}

/// Returns the keys of `remaining` of which no running store has an intact replica, as far as it
/// gets in kVerificationTimeout. It adds the others to `verified_keys`, and skips those.
std::set<std::string> find_unavailable_keys(const RemainingState& remaining,
                                            std::set<std::string>& verified_keys) {
  std::set<std::string> keys;
  const Instant deadline = Clock::now() + kVerificationTimeout;
  for (const auto& [key, record] : remaining.files) {
    if (Clock::now() >= deadline) break;
    if (!record || verified_keys.contains(key)) continue;
    (has_intact_replica(key, *record) ? verified_keys : keys).insert(key);
  }
  return keys;
}

/// The key of a service's file has only its id, so this adds the name.
std::vector<std::string> describe_files(const std::set<std::string>& keys) {
  std::map<std::string, std::string> names_by_prefix;
  visit_prefix(kServiceKeyPrefix, [&](const CatalogEntry& entry) {
    if (const auto service = try_decode_service_record<ServiceRecord>(entry.value)) {
      names_by_prefix[get_service_file_prefix(service->id)] =
          entry.key.substr(std::strlen(kServiceKeyPrefix));
    }
  });
  std::vector<std::string> lines;
  for (const std::string& key : keys) {
    const auto name = names_by_prefix.find(key.substr(0, get_service_file_prefix(0).size()));
    lines.push_back(name == names_by_prefix.end() ? key : key + " of the service " + name->second);
  }
  return lines;
}

/// A running store may be the replacement of a lost one with its label. It is selected only after
/// an earlier command has reported that the lost ones are gone.
std::set<StoreId> select_leaving_stores(const std::set<StoreId>& stores) {
  std::set<StoreId> lost_stores = stores;
  for (const StoreId store : list_running_stores()) lost_stores.erase(store);
  return std::ranges::includes(read_marked_stores(kRemovedPrefix), lost_stores) ? stores
                                                                                : lost_stores;
}

/// Throws if something still depends on `stores` at the timeout, or cannot move.
void await_move(const std::set<StoreId>& stores, const DecommissionOptions& options) {
  const Instant start_time = Clock::now();
  std::set<std::string> verified_keys;
  size_t previous_count = SIZE_MAX;
  for (Instant progress_time = start_time;;) {
    std::this_thread::sleep_for(kCheckInterval);
    const RemainingState remaining = read_remaining_state(stores);
    if (remaining.description.empty()) return;
    const Instant now = Clock::now();
    const bool has_timed_out = now - start_time >= Seconds(options.timeout_seconds);
    const bool has_progressed =
        std::exchange(previous_count, remaining.files.size()) != remaining.files.size();
    const std::set<std::string> unavailable_keys =
        has_progressed && !has_timed_out ? std::set<std::string>()
                                         : find_unavailable_keys(remaining, verified_keys);
    if (unavailable_keys.empty()) progress_time = now;
    if (!has_timed_out && now - progress_time < kUnavailabilityTimeout) continue;
    if (unavailable_keys.empty()) {
      throw std::runtime_error(fmt::format(
          "{} is not decommissioned yet: {}. The move continues; run this command again",
          options.machine, remaining.description));
    }
    throw std::runtime_error(fmt::format(
        "{} is not decommissioned yet: no running machine has a replica of these files:\n  {}\n"
        "Start a machine that has them, or drop those datasets, jobs and services, and run this "
        "command again",
        options.machine, fmt::join(describe_files(unavailable_keys), "\n  ")));
  }
}

int run_decommission(const DecommissionOptions& options) {
  if (options.client.connect_addresses.empty()) throw UsageError("--connect is required");
  const ClientSession session(options.client);
  const std::set<StoreId> machine_stores = find_machine_stores(options.machine);
  const std::set<StoreId> stores = select_leaving_stores(machine_stores);
  while (!try_mark_decommissioned(stores, options.machine)) continue;
  await_move(stores, options);
  try_mark_stores({}, kRemovedPrefix, stores, "");
  if (stores != machine_stores) {
    throw std::runtime_error(fmt::format(
        "only the lost data directories of {} are decommissioned. A running one has the "
        "same label; run this command again only to remove that one too",
        options.machine));
  }
  fmt::print("{} is decommissioned\n", options.machine);
  return 0;
}

}  // namespace

void add_decommission_command(Command root) {
  const auto options = std::make_shared<DecommissionOptions>();
  Command command = root.add_subcommand("decommission",
                                        "Move a machine's stored files and its vote away for good");
  command.add_option("MACHINE", options->machine, "The machine's --machine label").set_required();
  add_client_options(command, options->client);
  command.add_option("--timeout", options->timeout_seconds, "Seconds to wait (3600)");
  command.set_action([options] { return run_decommission(*options); });
}

}  // namespace alate
