#pragma once

#include <functional>
#include <optional>
#include <string>

#include "cluster/catalog/catalog.h"
#include "cluster/channel/endpoint.h"
#include "cluster/storage/callback_guard.h"

namespace alate {

/// Lists a prefix of the catalog and then watches it. It retries during an outage, and lists again
/// if the watch is compacted.
class CatalogFollower {
 public:
  struct Options {
    std::string prefix;
    /// Gets each listed entry, and then each change. Keys are without the prefix. While the watch
    /// catches up with a listing of several pages, a change may be older than the listed entry.
    std::function<void(const CatalogChange&)> on_change;
    /// Precedes the first entry of a listing. Changes before it may have been missed.
    std::function<void()> on_listing_start;
    std::function<void()> on_listing_end;
    size_t max_page_count = SIZE_MAX;
  };

  CatalogFollower(Endpoint& endpoint, Catalog& catalog, Options options)
      : endpoint_(endpoint), catalog_(catalog), options_(std::move(options)) {}
  ~CatalogFollower();

  void start_following();

  /// Every change up to this revision has been reported, or is covered by a complete listing.
  Revision get_revision() const { return revision_; }
  /// The watch covers the changes after this revision.
  Revision get_listing_revision() const { return listing_revision_; }
  /// Whether the last attempt to read a page failed.
  bool is_stalled() const { return is_stalled_; }

 private:
  void request_page(const std::string& after_key);
  void apply_page(const CatalogResult& page);
  void apply_update(const WatchUpdate& update);

  Endpoint& endpoint_;
  Catalog& catalog_;
  Options options_;
  std::optional<WatchId> watch_;
  Revision listing_revision_ = 0;
  Revision revision_ = 0;
  size_t page_count_ = 0;
  bool is_stalled_ = false;
  CallbackGuard guard_;
};

/// Passes each entry under `range.prefix` to `visit`, and then calls `on_done`.
void visit_catalog_entries(
    Catalog& catalog, const CatalogRange& range,
    const std::function<void(const CatalogEntry&)>& visit,
    const std::function<void(const std::optional<CatalogFailure>&)>& on_done);

}  // namespace alate
