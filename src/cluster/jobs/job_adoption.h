#pragma once

#include <string>

#include "cluster/channel/endpoint.h"
#include "cluster/storage/files/file_record.h"

namespace alate {

// The rules by which FileIndex adopts the files of an ended job after a forced recovery. `outcome`
// is the record of a JobFile::kOutcome.

/// Whether the catalog's `entry` has the submission of `outcome`, and has missed its end: it shows
/// the job as running, or as lost with its node.
bool is_superseded_job_entry(const FileRecord& outcome, const CatalogEntry& entry);

/// Whether `file_key`, which is of the same job, is a result or a log that `outcome` refers to.
bool refers_to_job_file(const FileRecord& outcome, const std::string& file_key);

/// Adds to `transaction` the removal of the superseded `entry` and its thunk, if it is running.
void add_running_job_removal(CatalogTransaction& transaction, const CatalogEntry& entry);

/// Call once that transaction has committed, to end the run.
void notify_superseded_run(Endpoint& endpoint, const CatalogEntry& entry);

}  // namespace alate
