#include "cluster/storage/files/cluster_quota.h"

#include "cluster/storage/backup/restore_fence.h"

namespace alate {
namespace {

/// One entry for each user who exceeds a limit.
constexpr char kExceededKeyPrefix[] = "quota/";

Failure make_quota_failure(const std::string& subject, const std::string& user,
                           const std::string& resource) {
  return {FailureKind::kMemoryLimit,
          "cannot store " + subject + ": user " + user + " has filled " + resource};
}

}  // namespace

ClusterQuota::ClusterQuota(const StorageContext& context)
    : catalog_(context.catalog),
      follower_(context.endpoint, context.catalog,
                {.prefix = kExceededKeyPrefix,
                 .on_change =
                     [this](const CatalogChange& change) {
                       if (kExceededKeyPrefix + change.key == kRestoreLockKey) return;
                       auto& users = listed_users_ ? *listed_users_ : exceeding_users_;
                       users.erase(change.key);
                       if (change.value) users[change.key] = *change.value;
                     },
                 .on_listing_start = [this] { listed_users_.emplace(); },
                 .on_listing_end =
                     [this] { exceeding_users_ = *std::exchange(listed_users_, std::nullopt); }}) {}

std::optional<Failure> ClusterQuota::check_addition(const std::string& subject,
                                                    const std::string& user) const {
  const auto entry = exceeding_users_.find(user);
  if (entry == exceeding_users_.end()) return std::nullopt;
  return make_quota_failure(subject, user, entry->second);
}

void ClusterQuota::confirm_addition(const std::string& subject, const std::string& user,
                                    const CompletionCallback& on_done) const {
  catalog_.get_entry(kExceededKeyPrefix + user, [=](const CatalogResult& result) {
    if (result.failure) return on_done(make_catalog_failure("store " + subject, *result.failure));
    const CatalogEntry& entry = result.entries.front();
    if (!entry.exists()) return on_done(std::nullopt);
    on_done(make_quota_failure(subject, user, entry.value));
  });
}

QuotaAccounting::QuotaAccounting(const StorageContext& context, const FileIndex& index,
                                 const StoreTable& stores, const ClusterQuota& quota)
    : catalog_(context.catalog),
      index_(index),
      stores_(stores),
      quota_(quota),
      host_(context.host),
      tombstone_follower_(
          context.endpoint, context.catalog,
          {.prefix = kTombstoneKeyPrefix,
           .on_change = std::bind_front(&QuotaAccounting::apply_tombstone_change, this),
           .on_listing_start =
               [this] {
                 is_listing_ = true;
                 tombstone_charges_.clear();
                 tombstone_bytes_.clear();
               },
           .on_listing_end = [this] { is_listing_ = false; }}) {
  tombstone_follower_.start_following();
}

void QuotaAccounting::apply_tombstone_change(const CatalogChange& change) {
  const size_t key_hash = std::hash<std::string>()(change.key);
  if (const auto charge = tombstone_charges_.find(key_hash); charge != tombstone_charges_.end()) {
    *charge->second.user_bytes -= charge->second.byte_count;
    tombstone_charges_.erase(charge);
  }
  const std::optional<Tombstone> tombstone = Tombstone::decode(change.value.value_or(""));
  if (!tombstone) return;
  const TombstoneCharge charge{&tombstone_bytes_[tombstone->user],
                               estimate_catalog_bytes(change.key, *change.value)};
  *charge.user_bytes += charge.byte_count;
  tombstone_charges_[key_hash] = charge;
}

void QuotaAccounting::handle_tick() {
  if (is_listing_ || !index_.is_synchronized() || !stores_.has_read_catalog()) return;
  std::map<std::string, FileIndex::UserUsage> usages = index_.get_usage_by_user();
  for (const auto& [user, byte_count] : tombstone_bytes_) usages[user].catalog_bytes += byte_count;
  const auto& published = quota_.get_exceeding_users();
  for (const auto& entry : published) usages.try_emplace(entry.first);
  usages.erase("");  // Its key would be kRestoreLockKey.

  int64_t disk_capacity = 0;
  bool has_free_space = false;  // Otherwise a write fails with an error that names the full disks.
  for (const auto& [id, store] : stores_.get_stores()) {
    if (!stores_.is_lasting(id)) continue;
    has_free_space |= store.free_bytes > 0;
    disk_capacity += static_cast<int64_t>(store.total_bytes);
  }
  for (const auto& [user, usage] : usages) {
    int64_t replica_bytes = 0;
    for (const auto& [store, byte_count] : usage.replica_bytes)
      replica_bytes += stores_.is_lasting(store) ? byte_count : 0;
    std::optional<Bytes> excess;
    if (has_free_space && replica_bytes > disk_capacity / 8 * 5)
      excess = "5/8 of the usable disk space; drop datasets or jobs";
    if (usage.catalog_bytes > host_.get_catalog_share())
      excess = "a user's share of the catalog, which keeps dropped names until dataset-retire!";
    const auto entry = published.find(user);
    if (entry == published.end() ? !excess : excess == entry->second) continue;
    catalog_.commit_transaction({.writes = {{kExceededKeyPrefix + user, excess}}},
                                [](const CatalogResult&) {});
  }
}

}  // namespace alate
