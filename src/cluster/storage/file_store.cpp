// The part of FileStore that finds records and reads content.
#include "cluster/storage/file_store.h"

#include <algorithm>
#include <utility>

namespace alate {

using namespace std::chrono_literals;

/// Asks the catalog for a record, and the store leaders as well if that is slow or fails.
class FileStore::Lookup : public std::enable_shared_from_this<Lookup> {
 public:
  Lookup(const StorageContext& context, std::string key, RecordCallback on_done)
      : context_(context), key_(std::move(key)), on_done_(std::move(on_done)) {}

  void start_lookup() {
    const auto self = shared_from_this();
    context_.catalog.get_entry(kFileKeyPrefix + key_, std::bind_front(&Lookup::handle_entry, self));
    Endpoint& endpoint = context_.endpoint;
    timers_ = {endpoint.start_timer(kFirstLeaderDelay, [self] { self->ask_one_leader(); }),
               endpoint.start_timer(kAllLeadersDelay, [self] { self->ask_all_leaders(); }),
               endpoint.start_timer(kTimeout, [self] { self->fail_lookup(); })};
  }

 private:
  static constexpr Duration kFirstLeaderDelay = 20ms;
  static constexpr Duration kAllLeadersDelay = 300ms;
  static constexpr Duration kTimeout = kCatalogTimeout + 200ms;

  void handle_entry(const CatalogResult& result) {
    if (!on_done_) return;
    if (result.failure) {
      catalog_failure_ = result.failure;
      ask_all_leaders();
      if (pending_count_ == 0) fail_lookup();
      return;
    }
    const CatalogEntry& entry = result.entries.front();
    if (!entry.exists())
      return finish_lookup(Failure{FailureKind::kInvalidName, key_ + " does not exist"});
    if (auto record = FileRecord::decode(entry.value, entry.revision))
      return finish_lookup(*record);
    finish_lookup(
        Failure{FailureKind::kHoldersLost,
                "the catalog record of " + key_ + " has a format that this release cannot read"});
  }

  void ask_one_leader() {
    const Placement::StoreMap& stores = context_.placement.get_stores();
    if (stores.empty()) return;
    auto store = stores.find(context_.get_store());
    if (store == stores.end()) {
      store = std::next(stores.begin(), context_.endpoint.generate_random() % stores.size());
    }
    ask_leader(store->second.leader);
  }

  void ask_all_leaders() {
    for (const auto& entry : context_.placement.get_stores()) ask_leader(entry.second.leader);
  }

  void ask_leader(NodeId leader) {
    ++pending_count_;
    context_.requests.send_request(leader, "file.find_marker", key_,
                                   std::bind_front(&Lookup::handle_marker, shared_from_this()));
  }

  void handle_marker(std::optional<ByteView> reply) {
    --pending_count_;
    if (reply && !reply->empty()) {
      ByteReader reader(*reply);
      const Revision revision = reader.read_varint();
      if (reader.is_at_end()) {
        absence_revision_ = std::max(absence_revision_, revision);
      } else if (revision != 0) {
        return finish_lookup(FileRecord::read(reader));
      } else if (!old_marker_ && on_done_) {
        old_marker_ = FileRecord::read(reader);
        ask_all_leaders();
        timers_.push_back(context_.endpoint.start_timer(
            kAllLeadersDelay, [self = shared_from_this()] { self->accept_old_marker(); }));
      }
    }
    if (pending_count_ > 0) return;
    accept_old_marker();
    if (catalog_failure_) fail_lookup();
  }

  /// A marker from a leader that has not caught up counts unless another knows of its removal.
  void accept_old_marker() {
    if (old_marker_ && old_marker_->revision > absence_revision_) finish_lookup(*old_marker_);
  }

  void fail_lookup() {
    finish_lookup(make_catalog_failure(
        "look up " + key_,
        catalog_failure_.value_or(CatalogFailure{.message = "the catalog did not answer"})));
  }

  void finish_lookup(const RecordResult& result) {
    if (!on_done_) return;
    for (const TimerId& timer : timers_) context_.endpoint.cancel_timer(timer);
    std::exchange(on_done_, nullptr)(result);
  }

  const StorageContext& context_;
  std::string key_;
  RecordCallback on_done_;
  std::vector<TimerId> timers_;
  std::optional<CatalogFailure> catalog_failure_;
  std::optional<FileRecord> old_marker_;
  Revision absence_revision_ = 0;
  size_t pending_count_ = 0;
};

FileStore::FileStore(const StorageContext& context)
    : context_(context), transfer_(context), stores_(context) {}

void FileStore::find_record(const std::string& key, RecordCallback on_done) {
  std::make_shared<Lookup>(context_, key, std::move(on_done))->start_lookup();
}

void FileStore::read_file(const std::string& key, ReadCallback on_done) {
  find_record(key, [this, key, on_done = std::move(on_done)](const RecordResult& result) {
    if (const auto* failure = std::get_if<Failure>(&result)) return on_done(*failure);
    read_content(key, std::get<FileRecord>(result), on_done);
  });
}

void FileStore::read_content(const std::string& key, const FileRecord& record,
                             const ReadCallback& on_done) {
  if (record.is_inline()) return on_done(FileContent{record, share_bytes(record.inline_content)});
  std::vector<Replica> replicas = record.replicas;
  // The last is tried first.
  std::stable_partition(replicas.begin(), replicas.end(), [this](const Replica& replica) {
    return replica.store != context_.get_store();
  });
  read_replica(key, record, std::move(replicas), {}, [=, this](const ReadResult& result) {
    if (!std::holds_alternative<Failure>(result)) return on_done(result);
    find_record(key, [=, this](const RecordResult& lookup) {
      const auto* latest = std::get_if<FileRecord>(&lookup);
      if (latest == nullptr || latest->revision <= record.revision || latest->hash != record.hash)
        return on_done(result);
      read_content(key, *latest, on_done);
    });
  });
}

void FileStore::read_replica(const std::string& key, const FileRecord& record,
                             std::vector<Replica> replicas, const std::string& reasons,
                             const ReadCallback& on_done) {
  if (replicas.empty()) {
    return on_done(
        Failure{FailureKind::kHoldersLost, "no replica of " + key + " is readable" + reasons});
  }
  const Replica replica = replicas.back();
  replicas.pop_back();
  const NodeId node = context_.placement.select_random_node(replica.store);
  const std::string source_name =
      node == kNoNode ? "a machine" : "node " + context_.membership.get_name(node);
  const auto handle_content = [=, this](const std::variant<SharedBytes, TransferFailure>& result) {
    const auto* failure = std::get_if<TransferFailure>(&result);
    if (failure == nullptr) return on_done(FileContent{record, std::get<SharedBytes>(result)});
    if (failure->kind == TransferFailure::Kind::kSourceDamaged) {
      report_damaged_replica(replica.store, key);
    }
    read_replica(key, record, replicas, reasons + "; " + source_name + ": " + failure->message,
                 on_done);
  };
  if (node == kNoNode) return handle_content(TransferFailure{.message = "unreachable"});
  transfer_.read_to_memory({node, replica.upload_id, record.size, record.hash}, handle_content);
}

void FileStore::report_damaged_replica(StoreId store, const std::string& key) {
  const NodeId leader = context_.placement.find_leader(store);
  if (leader != kNoNode) context_.requests.send_request(leader, "file.damaged", key, [](auto) {});
}

}  // namespace alate
