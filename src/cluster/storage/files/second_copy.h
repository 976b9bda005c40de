#pragma once

#include <optional>
#include <string>

#include "cluster/storage/storage_context.h"

namespace alate {

// With two machines, one of them has a majority of the voters and commits alone. A put therefore
// also waits for a commit marker on the other machine, unless that is drained or known to be
// stopped. A forced recovery there commits the record again.

/// The request is a key and a FileRecord::write(). The reply is whether the marker is on disk.
inline constexpr char kSyncMarkerMethod[] = "file.sync_marker";

bool has_voter_majority(const StorageContext& context, std::string_view machine);

/// Returns a failure if sync_second_copy() would fail at once. `action` completes "cannot ...".
std::optional<Failure> check_second_copy(const StorageContext& context, const std::string& action);

/// Makes `record`, which is committed under `key`, durable on a second machine if the catalog has
/// not. A failure has the kind kNodeDownUnknown. `on_done` may run during the call.
void sync_second_copy(const StorageContext& context, const std::string& action,
                      const std::string& key, const FileRecord& record,
                      const CompletionCallback& on_done);

}  // namespace alate
