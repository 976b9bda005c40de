#include "cluster/storage/recovery/adoption_registry.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "cluster/storage/catalog_follower.h"

namespace alate {
namespace {

/// An entry from before the last recovery does not count. Its value is the machine label of a store
/// that has started empty, and so replaces the stores with that label. For any other it is empty.
constexpr std::string_view kAdoptedPrefix = "adopted/";
/// The keys of ServerRegistry, which continue with STORE/NAME.
constexpr std::string_view kServerPrefix = "server/";

struct StoreRecords {
  std::map<StoreId, Bytes> adoptions;
  std::map<StoreId, std::set<std::string>> server_names;
};

/// Two stores that have had a server of one name cannot have run together.
bool is_adopted_or_replaced(StoreId id, const StoreTable& stores, StoreRecords& records,
                            Revision recovery_revision) {
  const std::string& machine = stores.get_stores().at(id).machine;
  return std::ranges::any_of(records.adoptions, [&](const auto& adoption) {
    if (adoption.first == id || adoption.second == machine) return true;
    const auto adopted = stores.get_stores().find(adoption.first);
    const std::set<std::string>& names = records.server_names[id];
    return adopted != stores.get_stores().end() && adopted->second.machine == machine &&
           (stores.was_lost_before(id, recovery_revision) ||
            std::ranges::find_first_of(names, records.server_names[adoption.first]) != names.end());
  });
}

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
  const auto records = std::make_shared<StoreRecords>();
  const auto add_adoption = [=, this](const CatalogEntry& entry) {
    if (entry.revision > get_recovery_revision())
      records->adoptions[parse_store_key(entry.key)] = entry.value;
  };
  const auto add_server = [records](const CatalogEntry& entry) {
    const size_t separator = entry.key.find('/', kServerPrefix.size());
    records->server_names[parse_store_key(entry.key.substr(0, separator))].insert(
        entry.key.substr(separator + 1));
  };
  const auto select_machines = [=, this](const std::optional<CatalogFailure>& failure) {
    if (failure) return on_done(true);
    pending_machines_.clear();
    for (const auto& [id, store] : stores_.get_stores()) {
      if (store.is_registered && !store.is_decommissioned &&
          !is_adopted_or_replaced(id, stores_, *records, get_recovery_revision()))
        pending_machines_.insert(store.machine);
    }
    is_complete_ = pending_machines_.empty();
    on_done(false);
  };
  visit_catalog_entries(context_.catalog, {std::string(kAdoptedPrefix)}, add_adoption,
                        [=, this](const std::optional<CatalogFailure>& failure) {
                          if (failure) return on_done(true);
                          visit_catalog_entries(context_.catalog, {std::string(kServerPrefix)},
                                                add_server, select_machines);
                        });
}

}  // namespace alate
