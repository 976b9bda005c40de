#pragma once

#include "cluster/services/service_context.h"
#include "cluster/services/service_records.h"

// The reads and writes of the catalog and the file store that services share. No callback runs
// during a call.

namespace alate {

/// The records of a service and of one of its shards, at one revision. An absent record has its
/// default value. The other fields are meaningful only without `failure`.
struct ShardEntries {
  std::optional<Failure> failure;
  ServiceRecord service;
  Revision service_revision = kAbsentRevision;
  ShardRecord shard;
  Revision shard_revision = kAbsentRevision;
};

/// A linearizable read. `shard` in the result is that of `address.service_id`, whichever id the
/// service now has.
void read_shard_entries(Catalog& catalog, const ShardAddress& address,
                        const std::function<void(const ShardEntries&)>& on_done);

Failure make_unknown_service_failure(const std::string& name);

struct CommitResult {
  bool is_committed = false;
  Revision revision = kAbsentRevision;  ///< If so, that of the keys that it wrote.
  bool is_uncertain = false;            ///< If not, whether it may have committed or may still.
  std::optional<Failure> failure;       ///< Nothing if it has committed or a condition has failed.
};

/// Commits `transaction`, and repeats it for a few seconds while the catalog fails. If it writes,
/// its first write must give the key of its first condition a value that no other transaction does.
void commit_with_retries(const ServiceContext& context, const CatalogTransaction& transaction,
                         const std::function<void(const CommitResult&)>& on_done,
                         Duration extra_duration = {});

/// Writes the files of one shard or service. A store that has silently failed would delay a write
/// until its failure timeout, so a slow write is hedged, and later ones prefer the stores that won.
class ServiceFileWriter {
 public:
  ServiceFileWriter(const ServiceContext& context, std::string user)
      : context_(context), user_(std::move(user)) {}

  /// Repeats a write that fails for a few seconds. `on_done` may run during the call, but not after
  /// the destruction of this object.
  void write_file(const SharedBytes& content, FileStore::WriteCallback on_done);

 private:
  struct Write;

  void start_attempt(const std::shared_ptr<Write>& write);
  void finish_attempt(const std::shared_ptr<Write>& write, const FileStore::WriteResult& result);
  void schedule_attempt(const std::shared_ptr<Write>& write, Duration delay);

  const ServiceContext& context_;
  std::string user_;
  std::vector<StoreId> preferred_stores_;
  Duration last_duration_{};  // Of a write that was not inline.
  CallbackGuard guard_;
};

}  // namespace alate
