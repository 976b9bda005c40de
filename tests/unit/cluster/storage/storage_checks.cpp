#include "unit/cluster/storage/storage_checks.h"

#include <algorithm>
#include <set>

namespace alate {

std::map<std::string, FileRecord> list_file_records(SimulatedStorage& storage) {
  std::map<std::string, FileRecord> records;
  for (CatalogRange range{kFileKeyPrefix};;) {
    const CatalogResult page = storage.quorum.get_state().list_entries(range);
    for (const CatalogEntry& entry : page.entries) {
      if (auto record = FileRecord::decode(entry.value, entry.revision)) {
        records[entry.key.substr(range.prefix.size())] = *record;
      }
    }
    if (!page.has_more) return records;
    range.after_key = page.entries.back().key;
  }
}

std::vector<std::string> list_intact_replicas(const SimulatedStorage& storage,
                                              const FileRecord& record) {
  std::vector<std::string> machines;
  for (const auto& [machine, drive] : storage.drives) {
    const Replica* replica = record.find_replica(get_simulated_store_id(machine));
    if (replica == nullptr) continue;
    const auto file = drive.files.find(get_replica_path(replica->upload_id));
    if (file != drive.files.end() && compute_content_hash(file->second) == record.hash)
      machines.push_back(machine);
  }
  return machines;
}

bool is_storage_collected(SimulatedStorage& storage) {
  if (!storage.quorum.get_state().list_entries({kUploadKeyPrefix}).entries.empty()) return false;
  std::set<std::pair<StoreId, std::string>> referenced;
  for (const auto& [key, record] : list_file_records(storage)) {
    for (const Replica& replica : record.replicas)
      referenced.emplace(replica.store, get_replica_path(replica.upload_id));
  }
  for (const auto& [machine, drive] : storage.drives) {
    for (const auto& [path, content] : drive.partial_files) {
      if (path.starts_with(kReplicaDirectory)) return false;
    }
    for (const auto& [path, content] : drive.files) {
      if (path.starts_with(kReplicaDirectory) &&
          !referenced.contains({get_simulated_store_id(machine), path}))
        return false;
    }
  }
  return true;
}

bool is_storage_repaired(SimulatedStorage& storage) {
  const size_t drive_count = storage.drives.size() - storage.drives.count(kSimulatedClientMachine);
  return std::ranges::all_of(list_file_records(storage), [&](const auto& entry) {
    return entry.second.is_inline() || list_intact_replicas(storage, entry.second).size() ==
                                           std::min(drive_count, kTargetReplicaCount);
  });
}

}  // namespace alate
