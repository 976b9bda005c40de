#include "cluster/storage/catalog_follower.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kRetryDelay{250};

}  // namespace

CatalogFollower::~CatalogFollower() {
  if (watch_) catalog_.cancel_watch(*watch_);
}

void CatalogFollower::start_following() {
  watch_.reset();
  page_count_ = 0;
  request_page({});
}

void CatalogFollower::request_page(const std::string& after_key) {
  const auto handle_page = [=, this](const CatalogResult& page) {
    is_stalled_ = page.failure.has_value();
    if (!is_stalled_) return apply_page(page);
    endpoint_.start_timer(kRetryDelay, guard_.wrap([=, this] { request_page(after_key); }));
  };
  catalog_.list_entries({options_.prefix, after_key}, guard_.wrap(handle_page));
}

void CatalogFollower::apply_page(const CatalogResult& page) {
  if (++page_count_ == 1) {
    listing_revision_ = page.revision;
    if (options_.on_listing_start) options_.on_listing_start();
  }
  for (const CatalogEntry& entry : page.entries) {
    options_.on_change({entry.key.substr(options_.prefix.size()), entry.value, entry.revision});
  }
  if (page.has_more && page_count_ < options_.max_page_count) {
    return request_page(page.entries.back().key);
  }
  revision_ = listing_revision_;
  watch_ = catalog_.start_watch(options_.prefix, revision_,
                                [this](const WatchUpdate& update) { apply_update(update); });
  if (options_.on_listing_end) options_.on_listing_end();
}

void CatalogFollower::apply_update(const WatchUpdate& update) {
  for (const CatalogChange& change : update.changes) {
    options_.on_change({change.key.substr(options_.prefix.size()), change.value, change.revision});
    revision_ = change.revision;
  }
  if (update.is_compacted) start_following();
}

void visit_catalog_entries(
    Catalog& catalog, const CatalogRange& range,
    const std::function<void(const CatalogEntry&)>& visit,
    const std::function<void(const std::optional<CatalogFailure>&)>& on_done) {
  catalog.list_entries(range, [=, &catalog](const CatalogResult& page) {
    if (page.failure) return on_done(page.failure);
    for (const CatalogEntry& entry : page.entries) visit(entry);
    if (!page.has_more) return on_done(std::nullopt);
    visit_catalog_entries(catalog, {range.prefix, page.entries.back().key}, visit, on_done);
  });
}

}  // namespace alate
