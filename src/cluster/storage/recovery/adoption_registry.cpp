#include "cluster/storage/recovery/adoption_registry.h"

#include <memory>
#include <utility>

#include "cluster/storage/catalog_follower.h"

namespace alate {
namespace {

/// An entry from before the last recovery does not count. Its value is the machine label of a store
/// that has started empty, and so replaces the stores with that label. For any other it is empty.
constexpr std::string_view kAdoptedPrefix = "adopted/";

}  // namespace

void AdoptionRegistry::record_adoption(bool has_former_markers) {
  if (get_recovery_revision() == kAbsentRevision || !context_.host.has_started() ||
      std::exchange(is_recorded_, true)) {
    return;
  }
  const std::string key = make_store_key(kAdoptedPrefix, context_.get_store());
  const Bytes value = has_former_markers ? "" : context_.membership.get_self().machine;
  context_.catalog.get_entry(key, [=, this](const CatalogResult& read) {
    is_recorded_ = !read.failure;
    if (read.failure || read.entries.front().revision > get_recovery_revision()) return;
    context_.catalog.commit_transaction(
        {{{key, read.entries.front().revision}}, {{key, value}}},
        [this](const CatalogResult& result) { is_recorded_ = !result.failure; });
  });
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
  const auto pending_stores = std::make_shared<std::map<StoreId, std::string>>();
  for (const auto& [id, store] : stores_.get_stores()) {
    if (store.is_registered && !store.is_decommissioned) (*pending_stores)[id] = store.machine;
  }
  const auto remove_adopted_stores = [=, this](const CatalogEntry& entry) {
    if (entry.revision < get_recovery_revision()) return;
    const StoreId adopted_id = parse_store_key(entry.key);
    const auto adopted = stores_.get_stores().find(adopted_id);
    std::erase_if(*pending_stores, [&](const auto& pending) {
      const auto& [id, machine] = pending;
      return id == adopted_id || machine == entry.value ||
             (adopted != stores_.get_stores().end() && adopted->second.machine == machine &&
              stores_.was_lost_before(id, get_recovery_revision()));
    });
  };
  visit_catalog_entries(context_.catalog, {std::string(kAdoptedPrefix)}, remove_adopted_stores,
                        [=, this](const std::optional<CatalogFailure>& failure) {
                          if (failure) return on_done(true);
                          pending_machines_.clear();
                          for (const auto& [id, machine] : *pending_stores)
                            pending_machines_.insert(machine);
                          is_complete_ = pending_machines_.empty();
                          on_done(false);
                        });
}

}  // namespace alate
