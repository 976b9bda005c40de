#include "cluster/storage/replicas/server_registry.h"

#include "base/completion_barrier.h"
#include "cluster/storage/catalog_follower.h"

namespace alate {
namespace {

using std::chrono::seconds;

constexpr std::chrono::hours kRecordLifetime{24};
constexpr std::chrono::hours kRefreshInterval{1};
constexpr seconds kRetryDelay{2};

std::string get_server_prefix(StoreId store) { return make_store_key("server/", store) + '/'; }

}  // namespace

void ServerRegistry::register_server(seconds unix_time) {
  if (!context_.host.is_durable() || context_.membership.get_self().is_ephemeral) return;
  unix_epoch_ = context_.endpoint.get_now() - unix_time;
  update_record();
}

void ServerRegistry::update_record() {
  if (!unix_epoch_ || is_writing_) return;
  const Member& self = context_.membership.get_self();
  const Instant now = context_.endpoint.get_now();
  if (self.is_draining == is_recorded_as_draining_ && now < next_write_time_) return;
  is_writing_ = true;
  is_recorded_as_draining_ = self.is_draining;
  std::optional<Bytes> value;
  if (!self.is_draining) value = encode_fields(int64_t{(now - *unix_epoch_) / seconds(1)});
  context_.catalog.commit_transaction(
      {.writes = {{get_server_prefix(context_.get_store()) + self.name, value}}},
      [this](const CatalogResult& result) {
        is_writing_ = false;
        next_write_time_ =
            context_.endpoint.get_now() + (result.failure ? kRetryDelay : kRefreshInterval);
      });
}

void ServerRegistry::read_records(const std::function<void()>& on_done) {
  stores_.refresh_stores([=, this](const std::optional<CatalogFailure>& failure) {
    if (failure) return on_done();
    std::vector<StoreId> store_ids;
    for (const auto& [id, store] : stores_.get_stores()) {
      if (!store.is_decommissioned) store_ids.push_back(id);
    }
    const auto arrive = make_completion_barrier(store_ids.size(), on_done);
    for (const StoreId store : store_ids) read_store_records(store, arrive);
  });
}

void ServerRegistry::read_store_records(StoreId store, const std::function<void()>& on_done) {
  const std::string prefix = get_server_prefix(store);
  const auto times = std::make_shared<RecordTimes>();
  visit_catalog_entries(
      context_.catalog, {prefix},
      [times, offset = prefix.size()](const CatalogEntry& entry) {
        if (entry.value.size() < sizeof(int64_t)) return;
        times->emplace(entry.key.substr(offset), ByteReader(entry.value).read_fixed<int64_t>());
      },
      [=, this](const std::optional<CatalogFailure>& failure) {
        if (!failure) record_times_[store] = std::move(*times);
        on_done();
      });
}

bool ServerRegistry::is_store_replaced(StoreId store) const {
  const auto times = record_times_.find(store);
  if (times == record_times_.end()) return false;
  const StoreTable::Store& entry = stores_.get_stores().at(store);
  const bool is_abandoned = times->second.empty() && entry.state == StoreState::kLost;
  return std::ranges::any_of(context_.membership.get_servers(), [&](const Member* server) {
    return server->store_id != store && (times->second.contains(server->name) ||
                                         (is_abandoned && server->machine == entry.machine));
  });
}

std::vector<Member> ServerRegistry::list_down_servers(seconds unix_time) const {
  std::vector<Member> servers = context_.membership.list_failed_servers();
  const auto& stores = stores_.get_stores();
  for (const auto& [store, times] : record_times_) {
    if (!stores.contains(store)) continue;
    for (const auto& [name, time] : times) {
      if (unix_time - time > kRecordLifetime || context_.membership.find_member(name) != nullptr ||
          std::ranges::count(servers, name, &Member::name) != 0)
        continue;
      servers.push_back({.name = name,
                         .machine = stores.at(store).machine,
                         .state = MemberState::kExited,
                         .store_id = store});
    }
  }
  std::erase_if(servers, [&](const Member& server) {
    const auto entry = stores.find(server.store_id);
    return entry != stores.end() && entry->second.is_decommissioned;
  });
  std::ranges::sort(servers, {}, &Member::name);
  return servers;
}

}  // namespace alate
