#pragma once

#include <map>
#include <string>

#include "cluster/storage/files/file_record.h"
#include "unit/cluster/simulated_disk.h"

namespace alate {

/// By file key.
std::map<std::string, FileRecord> list_file_records(SimulatedStorage& storage);
/// The machines whose drives have a replica of `record` with the right content.
std::vector<std::string> list_intact_replicas(const SimulatedStorage& storage,
                                              const FileRecord& record);
/// Whether no upload record, partial replica or unreferenced replica exists.
bool is_storage_collected(SimulatedStorage& storage);
/// Whether every file has an intact replica on three drives, or on all if there are fewer.
bool is_storage_repaired(SimulatedStorage& storage);

}  // namespace alate
