#include "cluster/storage/recovery/content_adopter.h"

#include "base/log.h"
#include "cluster/storage/datasets/dataset_record.h"

namespace alate {

bool ContentAdopter::has_other_encoding(const std::string& key, const FileRecord& marker,
                                        const std::optional<FileRecord>& record) const {
  if (!record || record->is_inline() || record->hash == marker.hash) return false;
  if (!marker.is_inline() && marker.find_replica(context_.get_store()) == nullptr) return false;
  const DatasetRecordPtr former = DatasetRecord::decode_file(key, marker);
  const DatasetRecordPtr current = DatasetRecord::decode_file(key, *record);
  return former && current && former->metadata.digest == current->metadata.digest;
}

void ContentAdopter::adopt_content(const std::string& key, const FileRecord& marker,
                                   const std::optional<FileRecord>& record,
                                   const Callback& on_done) {
  if (!has_other_encoding(key, marker, record)) return on_done(true);
  const auto handle_hash = [=, this](const DiskResult& result) {
    if (result.failure || result.hash != marker.hash) return on_done(true);
    commit_content(key, marker, *record, on_done);
  };
  const auto handle_verification = [=, this](bool is_verified) {
    if (is_verified) return on_done(true);
    if (marker.is_inline()) return commit_content(key, marker, *record, on_done);
    const UploadId& id = marker.find_replica(context_.get_store())->upload_id;
    context_.disk.hash_file(get_replica_path(id), guard_.wrap(handle_hash));
  };
  verifier_.verify_replicas(key, *record, 1, guard_.wrap(handle_verification));
}

void ContentAdopter::commit_content(const std::string& key, FileRecord marker,
                                    const FileRecord& record, const Callback& on_done) {
  marker.user = record.user;
  marker.metadata = record.metadata;
  marker.first_revision = record.first_revision;
  const std::string catalog_key = kFileKeyPrefix + key;
  context_.catalog.commit_transaction(
      {{{catalog_key, record.revision}}, {{catalog_key, marker.encode()}}},
      guard_.wrap([=](const CatalogResult& result) {
        if (result.is_committed) log_info("file_adopted", {{"key", key}});
        on_done(result.is_committed);
      }));
}

}  // namespace alate
