#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/storage/file_index.h"

namespace alate {

/// Knows which users have filled their share of the catalog. It lags by about a second.
class NameQuota {
 public:
  explicit NameQuota(const StorageContext& context);

  void start_following() { follower_.start_following(); }
  bool is_exceeded(const std::string& user) const { return exceeding_users_.contains(user); }
  const std::set<std::string>& get_exceeding_users() const { return exceeding_users_; }

 private:
  std::set<std::string> exceeding_users_;
  CatalogFollower follower_;
};

/// Sums each user's catalog entries, and publishes the result for NameQuota. One store leader runs
/// it.
class NameAccounting {
 public:
  NameAccounting(const StorageContext& context, const FileIndex& index, const NameQuota& quota);

  void handle_tick();

 private:
  Catalog& catalog_;
  const FileIndex& index_;
  const NameQuota& quota_;
  StorageHost& host_;
  std::map<std::string, int64_t> tombstone_bytes_;
  CatalogFollower tombstone_follower_;
  bool is_listing_ = true;
};

Failure make_name_quota_failure(const std::string& subject, const std::string& user);

}  // namespace alate
