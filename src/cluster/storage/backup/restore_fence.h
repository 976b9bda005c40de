#pragma once

#include "base/content_hash.h"
#include "cluster/catalog/catalog.h"

namespace alate {

/// The record that each transaction of a restore replaces. It stays after the last one.
struct RestoreProgress {
  static constexpr char kKey[] = "restore";
  static constexpr uint64_t kCompleteCount = UINT64_MAX;

  ContentHash manifest_hash{};
  uint64_t record_count = kCompleteCount;

  bool is_complete() const { return record_count == kCompleteCount; }
  /// An absent record counts as complete.
  static RestoreProgress decode(ByteView bytes);
  /// Returns a transaction that replaces the record at `revision`, and sets or removes the lock.
  CatalogTransaction make_update(Revision revision) const;
};

/// Exists while the RestoreProgress is not complete. It is the ClusterQuota key of no user.
inline constexpr char kRestoreLockKey[] = "quota/";

/// Hides the backed-up keys of a catalog until a restore is complete: a read, listing or
/// transaction that names one fails as not applied if the lock exists at its revision. Watches, and
/// the transactions of RestoreProgress::make_update(), are unchanged.
class RestoreFence final : public Catalog {
 public:
  explicit RestoreFence(Catalog& catalog) : catalog_(catalog) {}

  void get_entry(std::string key, Callback callback) override;
  void list_entries(CatalogRange range, Callback callback) override;
  void commit_transaction(CatalogTransaction transaction, Callback callback) override;
  WatchId start_watch(std::string prefix, Revision after_revision,
                      WatchCallback callback) override {
    return catalog_.start_watch(std::move(prefix), after_revision, std::move(callback));
  }
  void cancel_watch(WatchId watch) override { catalog_.cancel_watch(watch); }
  std::string describe_outage() const override { return catalog_.describe_outage(); }

  static CatalogFailure make_failure();

 private:
  /// Completes the listing of `range` with `page`, if `progress` shows no lock at its revision.
  void check_page(const CatalogRange& range, const CatalogResult& page,
                  const CatalogResult& progress, const Callback& callback);

  Catalog& catalog_;
};

}  // namespace alate
