#include "cluster/storage/backup/catalog_snapshot.h"

#include "cluster/safeguards.h"
#include "cluster/storage/backup/restore_fence.h"
#include "cluster/storage/files/file_index.h"

namespace alate {
namespace {

/// A watch resumes by itself after an outage, and so never fails.
constexpr std::chrono::seconds kWatchTimeout{20};

class SnapshotReader : public std::enable_shared_from_this<SnapshotReader> {
 public:
  SnapshotReader(const StorageContext& context, SnapshotCallback on_done)
      : context_(context), on_done_(std::move(on_done)) {}

  void start_reading(Revision start_revision) {
    watch_ = context_.catalog.start_watch("", start_revision,
                                          [self = weak_from_this()](const auto& update) {
                                            if (const auto reader = self.lock())
                                              reader->apply_update(update);
                                          });
    list_prefix(0);
  }

 private:
  void list_prefix(size_t index) {
    const auto self = shared_from_this();
    if (index == kBackedUpPrefixes.size()) {
      return context_.catalog.commit_transaction(
          FileIndex::make_barrier(), std::bind_front(&SnapshotReader::handle_barrier, self));
    }
    visit_catalog_entries(
        context_.catalog, {std::string(kBackedUpPrefixes[index])},
        [self](const CatalogEntry& entry) {
          if (is_backed_up_key(entry.key)) self->manifest_.entries[entry.key] = entry;
        },
        [self, index](const std::optional<CatalogFailure>& failure) {
          failure ? self->fail_reading(*failure) : self->list_prefix(index + 1);
        });
  }

  void handle_barrier(const CatalogResult& result) {
    if (result.failure) return fail_reading(*result.failure);
    barrier_revision_ = result.revision;
    timer_ = context_.endpoint.start_timer(kWatchTimeout, [self = shared_from_this()] {
      self->fail_reading({.message = "its changes did not arrive"});
    });
    finish_if_complete();
  }

  void apply_update(const WatchUpdate& update) {
    for (const CatalogChange& change : update.changes) {
      if (change.key == kRestoreLockKey && change.value)
        return fail_reading(RestoreFence::make_failure());
      manifest_.revision = change.revision;
      if (is_backed_up_key(change.key) && is_enabled(Safeguard::kBackupRevision))
        changes_.push_back(change);
    }
    if (update.is_compacted) return fail_reading({.message = "it changes too fast"});
    finish_if_complete();
  }

  void finish_if_complete() {
    if (!on_done_ || !barrier_revision_ || manifest_.revision < *barrier_revision_) return;
    for (CatalogChange& change : changes_) {
      if (change.value) {
        manifest_.entries[change.key] = {change.key, std::move(*change.value), change.revision};
      } else {
        manifest_.entries.erase(change.key);
      }
    }
    finish_reading(std::move(manifest_));
  }

  void fail_reading(const CatalogFailure& failure) {
    finish_reading(make_catalog_failure("read the catalog", failure));
  }

  void finish_reading(std::variant<BackupManifest, Failure> result) {
    if (!on_done_) return;
    context_.catalog.cancel_watch(watch_);
    context_.endpoint.cancel_timer(timer_);
    std::exchange(on_done_, nullptr)(std::move(result));
  }

  StorageContext context_;
  SnapshotCallback on_done_;
  WatchId watch_ = 0;
  TimerId timer_;
  BackupManifest manifest_;
  std::vector<CatalogChange> changes_;
  std::optional<Revision> barrier_revision_;
};

}  // namespace

void read_catalog_snapshot(const StorageContext& context, Revision start_revision,
                           SnapshotCallback on_done) {
  std::make_shared<SnapshotReader>(context, std::move(on_done))->start_reading(start_revision);
}

}  // namespace alate
