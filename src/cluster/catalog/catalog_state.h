#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/catalog/catalog.h"
#include "cluster/catalog/change_feed.h"

namespace alate {

/// The contents of an in-memory catalog. Its methods are the synchronous forms of Catalog's.
class CatalogState {
 public:
  /// A watch that starts over `history_limit` changes in the past is compacted.
  explicit CatalogState(size_t history_limit = 10'000) : feed_(history_limit) {}

  CatalogResult get_entry(const std::string& key) const;
  CatalogResult list_entries(const CatalogRange& range) const;
  CatalogResult commit_transaction(const CatalogTransaction& transaction);

  ChangeFeed& get_feed() { return feed_; }
  Revision get_revision() const { return revision_; }

 private:
  struct Record {
    Bytes value;
    Revision revision;
  };

  CatalogEntry read_entry(const std::string& key) const;

  std::map<std::string, Record> records_;
  Revision revision_ = 1;
  ChangeFeed feed_;
};

/// The bytes of all keys and values.
size_t measure_transaction(const CatalogTransaction& transaction);
/// Returns the failure for a transaction that violates the limits in catalog.h.
std::optional<CatalogFailure> check_transaction_limits(const CatalogTransaction& transaction);

}  // namespace alate
