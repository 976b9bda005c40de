#include "cluster/storage/backup/restore_fence.h"

#include <algorithm>
#include <memory>

#include "cluster/safeguards.h"
#include "cluster/storage/backup/backup_archive.h"

namespace alate {
namespace {

bool needs_fence(const CatalogTransaction& transaction) {
  const auto is_backed_up = [](const auto& item) { return is_backed_up_key(item.key); };
  const auto& [conditions, writes] = std::tie(transaction.conditions, transaction.writes);
  if (!conditions.empty() && conditions.front().key == RestoreProgress::kKey) return false;
  return is_enabled(Safeguard::kRestoreFence) && (std::ranges::any_of(conditions, is_backed_up) ||
                                                  std::ranges::any_of(writes, is_backed_up));
}

}  // namespace

RestoreProgress RestoreProgress::decode(ByteView bytes) {
  return bytes.size() < sizeof(RestoreProgress) ? RestoreProgress()
                                                : ByteReader(bytes).read_fixed<RestoreProgress>();
}

CatalogTransaction RestoreProgress::make_update(Revision revision) const {
  return {{{kKey, revision}},
          {{kKey, Bytes(view_as_bytes(this))},
           {kRestoreLockKey, is_complete() ? std::nullopt : std::optional<Bytes>(kKey)}},
          /*needs_second_disk=*/true};
}

CatalogFailure RestoreFence::make_failure() {
  return {.message = "stored data is unavailable until `alate restore` has been completed"};
}

void RestoreFence::get_entry(std::string key, Callback callback) {
  if (!is_backed_up_key(key)) return catalog_.get_entry(std::move(key), std::move(callback));
  // No key has this revision, so the condition fails and the result has the entry.
  commit_transaction({.conditions = {{std::move(key), UINT64_MAX}}},
                     [callback = std::move(callback)](CatalogResult result) {
                       if (result.failure) result.failure->kind = CatalogFailure::Kind::kNotApplied;
                       callback(result);
                     });
}

void RestoreFence::commit_transaction(CatalogTransaction transaction, Callback callback) {
  if (!needs_fence(transaction))
    return catalog_.commit_transaction(std::move(transaction), std::move(callback));
  transaction.conditions.push_back({kRestoreLockKey});
  catalog_.commit_transaction(std::move(transaction),
                              [callback = std::move(callback)](const CatalogResult& result) {
                                if (result.failure || result.is_committed) return callback(result);
                                if (result.entries.back().exists())
                                  return callback({make_failure()});
                                CatalogResult conflict = result;
                                conflict.entries.pop_back();
                                callback(conflict);
                              });
}

void RestoreFence::list_entries(CatalogRange range, Callback callback) {
  if (!is_backed_up_key(range.prefix) || !is_enabled(Safeguard::kRestoreFence))
    return catalog_.list_entries(std::move(range), std::move(callback));
  // Concurrent reads usually share a revision, so the check rarely adds a round trip.
  const auto first_result = std::make_shared<std::optional<CatalogResult>>();
  const auto make_handler = [&](bool is_page) {
    return [=, this](const CatalogResult& result) {
      if (!*first_result) return static_cast<void>(first_result->emplace(result));
      check_page(range, is_page ? result : **first_result, is_page ? **first_result : result,
                 callback);
    };
  };
  catalog_.list_entries(range, make_handler(true));
  catalog_.get_entry(RestoreProgress::kKey, make_handler(false));
}

void RestoreFence::check_page(const CatalogRange& range, const CatalogResult& page,
                              const CatalogResult& progress, const Callback& callback) {
  if (page.failure || progress.failure) return callback(page.failure ? page : progress);
  const CatalogEntry& entry = progress.entries.front();
  if (!RestoreProgress::decode(entry.value).is_complete()) return callback({make_failure()});
  if (entry.revision > page.revision) return list_entries(range, callback);
  // A restore holds its lock only over records that were written after the lock.
  const auto precedes_check = [&](const CatalogEntry& listed) {
    return listed.revision <= progress.revision && is_backed_up_key(listed.key);
  };
  if (progress.revision >= page.revision || std::ranges::any_of(page.entries, precedes_check))
    return callback(page);
  catalog_.get_entry(RestoreProgress::kKey, [=, this](const CatalogResult& later_progress) {
    check_page(range, page, later_progress, callback);
  });
}

}  // namespace alate
