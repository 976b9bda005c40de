#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <string>

#include "cluster/storage/files/file_index.h"
#include "cluster/storage/replicas/store_table.h"

namespace alate {

/// Knows which users have filled their share of the catalog or of the disks. It lags by about
/// 0.1 s.
class ClusterQuota {
 public:
  explicit ClusterQuota(const StorageContext& context);

  void start_following() { follower_.start_following(); }
  /// Returns a Failure if `user` may not add `subject`, such as "dataset prices".
  std::optional<Failure> check_addition(const std::string& subject, const std::string& user) const;
  /// The same, but it reads the catalog, so it also works on a node that does not follow.
  void confirm_addition(const std::string& subject, const std::string& user,
                        const CompletionCallback& on_done) const;
  /// A description of what each has filled, by user.
  const std::map<std::string, std::string>& get_exceeding_users() const { return exceeding_users_; }

 private:
  Catalog& catalog_;
  std::map<std::string, std::string> exceeding_users_;
  std::optional<std::map<std::string, std::string>> listed_users_;  // During a listing.
  CatalogFollower follower_;
};

/// Sums each user's catalog entries and replicas, and publishes the result for ClusterQuota. One
/// store leader runs it.
class QuotaAccounting {
 public:
  QuotaAccounting(const StorageContext& context, const FileIndex& index, const StoreTable& stores,
                  const ClusterQuota& quota);

  void handle_tick();

 private:
  struct TombstoneCharge {
    int64_t* user_bytes = nullptr;  // In `tombstone_bytes_`.
    int64_t byte_count = 0;
  };

  void apply_tombstone_change(const CatalogChange& change);

  Catalog& catalog_;
  const FileIndex& index_;
  const StoreTable& stores_;
  const ClusterQuota& quota_;
  StorageHost& host_;
  std::map<std::string, int64_t> tombstone_bytes_;
  /// By the hash of the key, since a deletion does not report the former value.
  boost::unordered_flat_map<size_t, TombstoneCharge> tombstone_charges_;
  CatalogFollower tombstone_follower_;
  bool is_listing_ = true;
};

}  // namespace alate
