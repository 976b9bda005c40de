#include "cluster/storage/recovery/catalog_history.h"

#include <algorithm>
#include <utility>

#include "cluster/wire_format.h"

namespace alate {
namespace {

constexpr char kHistoryKey[] = "history";

/// In the catalog, each FormerCluster follows it.
struct HistoryRecord {
  uint64_t cluster_id = 0;
  uint64_t count = 0;
};

}  // namespace

void CatalogHistory::load_count(CompletionCallback on_done) {
  // A client has no disk, but knows the members of a catalog that has.
  const bool is_durable =
      context_.host.is_durable() || !context_.host.get_catalog_members().empty();
  if (count_ != 0 || !is_durable) return on_done(std::nullopt);
  waiting_callbacks_.push_back(std::move(on_done));
  if (waiting_callbacks_.size() == 1)
    context_.catalog.get_entry(kHistoryKey, std::bind_front(&CatalogHistory::handle_entry, this));
}

void CatalogHistory::handle_entry(const CatalogResult& result) {
  const uint64_t cluster_id = context_.host.get_cluster_id();
  if (result.failure || cluster_id == 0) {
    return finish_load(
        Failure{FailureKind::kNodeDownNotApplied,
                result.failure ? result.failure->message : "the cluster id is not known yet"});
  }
  const CatalogEntry& entry = result.entries.front();
  ByteReader reader(entry.value);
  const HistoryRecord record = entry.value.size() < sizeof(HistoryRecord)
                                   ? HistoryRecord()
                                   : reader.read_fixed<HistoryRecord>();
  former_clusters_.clear();
  while (reader.get_remaining().size() >= sizeof(FormerCluster))
    former_clusters_.push_back(reader.read_fixed<FormerCluster>());
  if (record.cluster_id == cluster_id) {
    count_ = record.count;
    revision_ = entry.revision;
    return finish_load(std::nullopt);
  }
  if (record.count > 0) former_clusters_.push_back({record.cluster_id, entry.revision});
  Bytes value = encode_fields(HistoryRecord{cluster_id, record.count + 1});
  for (const FormerCluster& cluster : former_clusters_) value += encode_fields(cluster);
  context_.catalog.commit_transaction({{{kHistoryKey, entry.revision}}, {{kHistoryKey, value}}},
                                      [=, this](const CatalogResult& update) {
                                        if (get_commit_revision(update) == kAbsentRevision)
                                          return handle_entry(update);
                                        count_ = record.count + 1;
                                        revision_ = update.revision;
                                        finish_load(std::nullopt);
                                      });
}

Revision CatalogHistory::get_end_revision(uint64_t cluster_id) const {
  const auto cluster = std::ranges::find(former_clusters_, cluster_id, &FormerCluster::cluster_id);
  return former_clusters_.end() - cluster > 1 ? std::next(cluster)->start_revision : revision_;
}

void CatalogHistory::finish_load(const std::optional<Failure>& failure) {
  for (const CompletionCallback& callback : std::exchange(waiting_callbacks_, {}))
    callback(failure);
}

}  // namespace alate
