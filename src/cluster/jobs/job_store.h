#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <variant>

#include "cluster/jobs/job_record.h"
#include "cluster/storage/files/file_store.h"
#include "cluster/storage/job_keys.h"

namespace alate {

/// The files that a record is committed with. Null for content that is inline or unchanged.
struct JobUploads {
  UploadPtr value;
  UploadPtr log;
  UploadPtr checkpoint;
};

/// A job as of one request to the catalog. The other fields are meaningful only without `failure`.
struct JobEntry {
  std::optional<Failure> failure;
  std::optional<JobRecord> record;  ///< Nothing if the name is unused.
  Revision revision = kAbsentRevision;
};

/// Makes `transaction` replace the record and the files of a running job with its outcome.
void add_job_end(CatalogTransaction& transaction, const JobRecord& running, const JobRecord& ended,
                 const JobUploads& uploads = {});
/// Makes `transaction` remove the files that the record of a running job refers to.
void add_running_job_file_removal(CatalogTransaction& transaction, const JobRecord& running);

/// The jobs in the catalog and the file store. A running job's record has the key job/NAME. That of
/// an ended job is the metadata of the file job/outcome/NAME, so that commit markers have it, and a
/// dropped job leaves only a tombstone.
///
/// Invariants:
/// 1. A name has at most one record, which only moves from running to ended to dropped.
/// 2. Every change is a compare-and-set of the revision that its writer read. A takeover increments
///    the run number, so no earlier run can afterwards commit a claim or an outcome.
/// 3. The files of a record are committed and removed in the same transaction as the record.
class JobStore {
 public:
  using Callback = std::function<void(const JobEntry&)>;
  using SharedNames = std::shared_ptr<std::set<std::string>>;
  using NameList = std::variant<SharedNames, Failure>;
  using ContentCallback = std::function<void(const std::variant<SharedBytes, Failure>&)>;

  JobStore(Catalog& catalog, FileStore& files) : catalog_(catalog), files_(files) {}

  /// A linearizable read.
  void look_up_job(const std::string& name, const Callback& on_done);
  /// Needs no quorum. Fails unless it finds an ended job, which may have been dropped.
  void look_up_ended_job(const std::string& name, const Callback& on_done);
  /// Replaces `expected` with `record`. The result is the job afterwards,
  /// whoever wrote it. It is unchanged if one of `uploads` has been collected.
  void commit_record(const JobRecord& record, const JobEntry& expected, const JobUploads& uploads,
                     const Callback& on_done);

  /// Reads a file of `record`, from the record itself if it is inline.
  void read_content(const JobRecord& record, JobFile file, const ContentCallback& on_done);

  /// `visit` gets at least each job that runs throughout.
  void visit_running_jobs(const Callback& visit, const CompletionCallback& on_done);
  /// The names of the jobs that are running or have ended.
  void list_names(const std::function<void(const NameList&)>& on_done);

 private:
  void visit_entries(const CatalogRange& range,
                     const std::function<void(const CatalogEntry&)>& visit,
                     const CompletionCallback& on_done);

  Catalog& catalog_;
  FileStore& files_;
};

}  // namespace alate
