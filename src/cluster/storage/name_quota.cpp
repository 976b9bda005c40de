#include "cluster/storage/name_quota.h"

namespace alate {
namespace {

/// One entry for each user who exceeds the limit.
constexpr char kExceededKeyPrefix[] = "quota/";

}  // namespace

NameQuota::NameQuota(const StorageContext& context)
    : follower_(context.endpoint, context.catalog,
                {.prefix = kExceededKeyPrefix,
                 .on_change =
                     [this](const CatalogChange& change) {
                       exceeding_users_.erase(change.key);
                       if (change.value) exceeding_users_.insert(change.key);
                     },
                 .on_listing_start = [this] { exceeding_users_.clear(); }}) {}

NameAccounting::NameAccounting(const StorageContext& context, const FileIndex& index,
                               const NameQuota& quota)
    : catalog_(context.catalog),
      index_(index),
      quota_(quota),
      host_(context.host),
      tombstone_follower_(
          context.endpoint, context.catalog,
          {.prefix = kTombstoneKeyPrefix,
           .on_change =
               [this](const CatalogChange& change) {
                 if (const auto tombstone = Tombstone::decode(change.value.value_or(""))) {
                   tombstone_bytes_[tombstone->user] +=
                       estimate_catalog_bytes(change.key, *change.value);
                 }
               },
           .on_listing_start =
               [this] {
                 is_listing_ = true;
                 tombstone_bytes_.clear();
               },
           .on_listing_end = [this] { is_listing_ = false; }}) {
  tombstone_follower_.start_following();
}

void NameAccounting::handle_tick() {
  if (is_listing_ || !index_.is_synchronized()) return;
  std::map<std::string, int64_t> totals = index_.get_catalog_bytes_by_user();
  for (const auto& [user, byte_count] : tombstone_bytes_) totals[user] += byte_count;
  for (const std::string& user : quota_.get_exceeding_users()) totals.try_emplace(user);
  for (const auto& [user, byte_count] : totals) {
    const bool is_exceeded = byte_count > host_.get_catalog_share();
    if (is_exceeded == quota_.is_exceeded(user)) continue;
    catalog_.commit_transaction({.writes = {{kExceededKeyPrefix + user,
                                             is_exceeded ? std::optional(Bytes()) : std::nullopt}}},
                                [](const CatalogResult&) {});
  }
}

Failure make_name_quota_failure(const std::string& subject, const std::string& user) {
  return {FailureKind::kMemoryLimit,
          "cannot name " + subject + ": the names of user " + user +
              ", dropped ones included, fill that user's share of the catalog"};
}

}  // namespace alate
