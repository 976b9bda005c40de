// A read asks the holders and then the replicas, and starts the next as well when a node has been
// silent for 0.2 s, or a disk for 2 s.

#include "cluster/storage/datasets/dataset_loader.h"

#include <algorithm>

#include "cluster/storage/datasets/dataset_requests.h"

namespace alate {

void DatasetLoader::load_value(const DatasetRecordPtr& record, bool prefers_disk,
                               const ValueCallback& on_done) {
  const Member& self = context_.membership.get_self();
  const std::vector<NodeId> holders = context_.placement.compute_all_holders(*record);
  std::vector<NodeId> sources = holders;
  if (!record->metadata.has_content) {
    // The only copy may be on a former holder that has not handed it over yet.
    sources.clear();
    for (const Member* server : context_.placement.get_servers().list_reachable_servers())
      sources.push_back(server->id);
  }
  std::erase(sources, self.id);
  std::ranges::sort(sources, {}, [&](NodeId node) {
    const Member& member = *context_.membership.find_member(node);
    return std::tuple(std::ranges::count(holders, node), member.is_draining,
                      member.machine == self.machine, mix_bits(node ^ self.id));
  });
  // A client's record may date from before a drop, which the holders would know of.
  const bool is_file_first =
      record->file.is_inline()
          ? self.is_permanent_server()
          : prefers_disk && record->file.find_replica(context_.get_store()) != nullptr;
  if (!record->metadata.has_content || !is_file_first)
    return load_from_nodes(record, sources, on_done);
  load_from_file(*record, [=, this](const ValueResult& result) {
    std::holds_alternative<Payload>(result) ? on_done(result)
                                            : load_from_nodes(record, sources, on_done);
  });
}

void DatasetLoader::load_from_nodes(const DatasetRecordPtr& record,
                                    const std::vector<NodeId>& nodes,
                                    const ValueCallback& on_done) {
  std::vector<HedgedRead<Payload>::Source> sources;
  for (auto node = nodes.rbegin(); node != nodes.rend(); ++node)
    sources.emplace_back(std::bind_front(&DatasetLoader::load_from_node, this, record, *node));
  sources.emplace_back([=, this](const ValueCallback& on_loaded) {
    load_from_latest_file(record, on_loaded);
    return ProgressCheck();
  });
  HedgedRead<Payload>::start_read(
      context_.endpoint, std::move(sources), on_done,
      [on_done](const std::vector<Failure>& failures) { on_done(failures.back()); });
}

ProgressCheck DatasetLoader::load_from_node(const DatasetRecordPtr& record, NodeId node,
                                            const ValueCallback& on_done) {
  const auto handle_reply = [=, this](std::optional<TrailingView> reply) {
    if (!reply || reply->empty()) return on_done(make_holders_lost_failure(record->name, node));
    ByteReader reader(*reply);
    on_done(context_.payload_requests.read_payload(reader, node));
  };
  if (context_.membership.is_down(node)) {
    handle_reply(std::nullopt);
    return nullptr;
  }
  context_.requests.send_request(node, FetchDatasetRequest{record->file.id, record->name},
                                 handle_reply);
  return make_liveness_check(context_.endpoint, node);
}

// Since the record was cached, the replicas may have moved or the dataset may have been dropped.
void DatasetLoader::load_from_latest_file(const DatasetRecordPtr& record,
                                          const ValueCallback& on_done) {
  files_.find_record(
      kDatasetFilePrefix + record->name,
      [=, this](const FileStore::RecordResult& result) {
        DatasetRecordPtr latest;
        if (const auto* file = std::get_if<FileRecord>(&result)) {
          latest = DatasetRecord::decode(record->name, *file);
        } else if (std::get<Failure>(result).kind == FailureKind::kInvalidName &&
                   is_enabled(Safeguard::kStaleHintRetry)) {
          return on_done(make_dropped_failure(record->name));
        }
        if (!latest || latest->metadata.digest != record->metadata.digest) latest = record;
        if (!latest->metadata.has_content && latest->file.revision > record->file.revision &&
            latest->file.id != record->file.id)
          return on_done(make_dropped_failure(record->name));  // And put again.
        if (!latest->metadata.has_content)
          return on_done(make_holders_lost_failure(record->name, kNoNode));
        load_from_file(*latest, on_done);
      },
      FileStore::kRecheckTimeout);
}

void DatasetLoader::load_from_file(const DatasetRecord& record, const ValueCallback& on_done) {
  files_.read_content(kDatasetFilePrefix + record.name, record.file,
                      [this, name = record.name, on_done](const FileStore::ReadResult& result) {
                        if (const auto* failure = std::get_if<Failure>(&result))
                          return on_done(*failure);
                        context_.host.decode_dataset(name, std::get<FileContent>(result).bytes,
                                                     on_done);
                      });
}

}  // namespace alate
