// The part of FileStore that finds records and reads content.
#include "cluster/storage/files/file_store.h"

#include <algorithm>
#include <utility>

#include "cluster/storage/files/file_index.h"
#include "cluster/storage/files/file_requests.h"

namespace alate {

using namespace std::chrono_literals;

/// Asks the catalog for a record, and the store leaders as well if that is slow or fails.
class FileStore::Lookup : public std::enable_shared_from_this<Lookup> {
 public:
  Lookup(FileStore& store, std::string key, RecordCallback on_done)
      : store_(store),
        context_(store.context_),
        key_(std::move(key)),
        on_done_(std::move(on_done)) {}

  void start_lookup(Duration timeout) {
    const auto self = shared_from_this();
    context_.catalog.get_entry(kFileKeyPrefix + key_, std::bind_front(&Lookup::handle_entry, self));
    Endpoint& endpoint = context_.endpoint;
    timers_ = {endpoint.start_timer(kFirstLeaderDelay, [self] { self->ask_one_leader(); }),
               endpoint.start_timer(kAllLeadersDelay, [self] { self->ask_all_leaders(); }),
               endpoint.start_timer(timeout, [self] { self->fail_lookup(); })};
  }

 private:
  static constexpr Duration kFirstLeaderDelay = 20ms;
  static constexpr Duration kAllLeadersDelay = 300ms;

  void handle_entry(const CatalogResult& result) {
    if (!on_done_) return;
    if (result.failure) {
      catalog_failure_ = result.failure;
      ask_all_leaders();
      if (pending_count_ == 0) return fail_lookup();
      if (old_marker_) schedule_acceptance();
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
    context_.requests.send_request(leader, FindMarkerRequest{key_},
                                   std::bind_front(&Lookup::handle_marker, shared_from_this()));
  }

  void handle_marker(const std::optional<MarkerReply>& received) {
    using enum MarkerReply::Freshness;
    --pending_count_;
    if (!on_done_) return;
    const MarkerReply reply = received.value_or(MarkerReply());
    if (!reply.record) {
      absence_revision_ = std::max(absence_revision_, reply.revision);
    } else if (!is_removed(*reply.record)) {
      if (reply.freshness == kCurrent) return finish_lookup(*reply.record);
      if (!old_marker_ || old_marker_->revision < reply.record->revision)
        old_marker_ = reply.record;
      if ((reply.freshness == kOutdated || catalog_failure_) &&
          !std::exchange(is_old_marker_usable_, true)) {
        ask_all_leaders();
        // A client may reach the leaders that this one is cut off from.
        if (catalog_failure_ || context_.membership.get_self().is_permanent_server())
          schedule_acceptance();
      }
    }
    if (pending_count_ > 0) return;
    if (is_old_marker_usable_) accept_old_marker();
    if (catalog_failure_) fail_lookup();
  }

  bool is_removed(const FileRecord& record) const {
    const auto removal = store_.removal_revisions_.find(key_);
    return record.revision <= absence_revision_ ||
           (removal != store_.removal_revisions_.end() && record.revision <= removal->second);
  }

  void schedule_acceptance() {
    timers_.push_back(context_.endpoint.start_timer(
        kAllLeadersDelay, [self = shared_from_this()] { self->accept_old_marker(); }));
  }

  /// A marker from a leader that has not caught up counts unless another knows of its removal.
  void accept_old_marker() {
    if (old_marker_ && !is_removed(*old_marker_)) finish_lookup(*old_marker_);
  }

  void fail_lookup() {
    accept_old_marker();
    finish_lookup(make_catalog_failure(
        "look up " + key_,
        catalog_failure_.value_or(CatalogFailure{.message = "the catalog did not answer"})));
  }

  void finish_lookup(const RecordResult& result) {
    if (!on_done_) return;
    for (const TimerId& timer : timers_) context_.endpoint.cancel_timer(timer);
    std::exchange(on_done_, nullptr)(result);
  }

  FileStore& store_;
  const StorageContext& context_;
  std::string key_;
  RecordCallback on_done_;
  std::vector<TimerId> timers_;
  std::optional<CatalogFailure> catalog_failure_;
  std::optional<FileRecord> old_marker_;
  bool is_old_marker_usable_ = false;
  Revision absence_revision_ = 0;
  size_t pending_count_ = 0;
};

FileStore::FileStore(const StorageContext& context)
    : context_(context), transfer_(context), verifier_(context), stores_(context) {}

void FileStore::clear_caches() {
  stores_.clear_stores();
  removal_revisions_.clear();
  removal_order_.clear();
}

void FileStore::record_removal(const std::string& key, Revision revision) {
  constexpr size_t kMaxRemovalCount = 10'000;
  const auto [removal, is_new] = removal_revisions_.insert_or_assign(key, revision);
  if (is_new) removal_order_.push_back(removal);
  if (removal_order_.size() <= kMaxRemovalCount) return;
  removal_revisions_.erase(removal_order_.front());
  removal_order_.pop_front();
}

void FileStore::find_record(const std::string& key, RecordCallback on_done, Duration timeout) {
  std::make_shared<Lookup>(*this, key, std::move(on_done))->start_lookup(timeout);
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
  const auto is_done = std::make_shared<bool>();
  std::vector<Replica> replicas = record.replicas;
  std::stable_partition(replicas.begin(), replicas.end(), [this](const Replica& replica) {
    return replica.store != context_.get_store();
  });
  std::vector<ContentRead::Source> sources;
  for (auto replica = replicas.rbegin(); replica != replicas.rend(); ++replica)
    sources.emplace_back(
        std::bind_front(&FileStore::read_replica, this, key, record, *replica, is_done));
  const auto handle_failures = [=, this](const std::vector<Failure>& failures) {
    Failure failure{FailureKind::kHoldersLost, "no replica of " + key + " is readable"};
    for (const Failure& reason : failures) failure.message += "; " + reason.message;
    const auto read_latest_record = [=, this](const RecordResult& lookup) {
      const auto* latest = std::get_if<FileRecord>(&lookup);
      if (latest == nullptr || latest->revision <= record.revision || latest->hash != record.hash)
        return on_done(failure);
      read_content(key, *latest, on_done);
    };
    // A read that has waited for unreachable nodes does not wait as long for the catalog.
    const bool has_timed_out =
        std::ranges::count(failures, FailureKind::kNodeDownNotApplied, &Failure::kind) > 0;
    find_record(key, read_latest_record, has_timed_out ? kRecheckTimeout : kLookupTimeout);
  };
  ContentRead::start_read(
      context_.endpoint, std::move(sources),
      [=](const ReadResult& result) {
        *is_done = true;
        on_done(result);
      },
      handle_failures);
}

ProgressCheck FileStore::read_replica(const std::string& key, const FileRecord& record,
                                      const Replica& replica,
                                      const std::shared_ptr<bool>& is_cancelled,
                                      const ReadCallback& on_done) {
  const NodeId node = context_.placement.select_random_node(replica.store);
  if (node == kNoNode) {
    on_done(Failure{FailureKind::kHoldersLost, "a machine: unreachable"});
    return nullptr;
  }
  const auto handle_content = [=, this, name = context_.membership.get_name(node)](
                                  const std::variant<SharedBytes, TransferFailure>& result) {
    const auto* failure = std::get_if<TransferFailure>(&result);
    if (failure == nullptr) return on_done(FileContent{record, std::get<SharedBytes>(result)});
    const bool is_damaged = failure->kind == TransferFailure::Kind::kSourceDamaged;
    if (is_damaged) verifier_.report_damaged_replica(replica.store, key);
    on_done(Failure{is_damaged ? FailureKind::kHoldersLost : FailureKind::kNodeDownNotApplied,
                    "node " + name + ": " + failure->message});
  };
  return transfer_.read_to_memory({node, replica.upload_id, record.size, record.hash}, is_cancelled,
                                  handle_content);
}

}  // namespace alate
