#include "cluster/storage/recovery/adoption_registry.h"

#include <memory>
#include <utility>

#include "cluster/storage/catalog_follower.h"

namespace alate {
namespace {

/// Each value is the store's machine label. An entry from before the last recovery does not count.
constexpr std::string_view kAdoptedPrefix = "adopted/";

}  // namespace

void AdoptionRegistry::record_adoption() {
  if (get_recovery_revision() == kAbsentRevision || !context_.host.has_started() ||
      std::exchange(is_recorded_, true)) {
    return;
  }
  context_.catalog.commit_transaction(
      {.writes = {{make_store_key(kAdoptedPrefix, context_.get_store()),
                   context_.membership.get_self().machine}}},
      [this](const CatalogResult& result) { is_recorded_ = !result.failure; });
}

void AdoptionRegistry::read_records(const std::function<void(bool)>& on_done) {
  history_.load_count([=, this](const std::optional<Failure>& history_failure) {
    if (history_failure || is_complete_ || get_recovery_revision() == kAbsentRevision)
      return on_done(history_failure.has_value());
    stores_.refresh_stores([=, this](const std::optional<CatalogFailure>& failure) {
      failure ? on_done(true) : read_pending_machines(on_done);
    });
  });
}

void AdoptionRegistry::read_pending_machines(const std::function<void(bool)>& on_done) {
  const auto machines = std::make_shared<std::set<std::string>>();
  for (const auto& [id, store] : stores_.get_stores()) {
    if (store.is_registered && !store.is_decommissioned) machines->insert(store.machine);
  }
  visit_catalog_entries(
      context_.catalog, {std::string(kAdoptedPrefix)},
      [=, this](const CatalogEntry& entry) {
        if (entry.revision > get_recovery_revision()) machines->erase(entry.value);
      },
      [=, this](const std::optional<CatalogFailure>& failure) {
        if (failure) return on_done(true);
        pending_machines_ = std::move(*machines);
        is_complete_ = pending_machines_.empty();
        on_done(false);
      });
}

}  // namespace alate
