// After a failed put, a caller avoids the machines with the most failures for 10 s.

#include "cluster/storage/datasets/dataset_writer.h"

#include <utility>

#include "base/completion_barrier.h"
#include "base/format_count.h"
#include "cluster/storage/failure_encoding.h"
#include "cluster/storage/retirement/retirement_record.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kRetirementPollInterval{50};
/// After this time a put removes the pending record of a retirement, whose caller may have failed.
constexpr std::chrono::seconds kRetirementTimeout{3};

Failure make_conflict_failure(const std::string& name) {
  const std::string stem = name.starts_with('(') ? name.substr(0, name.size() - 1) : "(" + name;
  return {FailureKind::kInvalidName,
          "dataset " + name + " already has a different value, and a name is write-once; " +
              "use a versioned name such as '" + stem + " 2)"};
}

}  // namespace

/// One put, on its coordinator. It assumes that the name is free until the catalog says otherwise.
class DatasetWriter::Put : public std::enable_shared_from_this<Put> {
 public:
  Put(DatasetWriter& writer, Responder<PutDatasetRequest> respond, Payload value,
      PutDatasetRequest request)
      : writer_(writer),
        context_(writer.context_),
        respond_(respond),
        value_(std::move(value)),
        request_(std::move(request)) {}

  void start_put() {
    metadata_ = {request_.digest, context_.host.is_durable(), request_.has_fixed_holders};
    if (is_enabled(Safeguard::kRetirementFence)) add_retirement_conditions(conditions_, name_);
    writer_.history_.load_count([this, self = shared_from_this()](const auto& failure) {
      if (failure)
        return finish_put(
            make_catalog_failure("put dataset " + name_, {.message = failure->message}));
      first_revision_ = writer_.history_.get_revision_base();
      // Putting an equal value again must need neither memory nor quota.
      if (writer_.locator_.find_record(name_)) return submit_transaction({conditions_});
      stage_value();
    });
  }

 private:
  template <typename Method>
  auto bind_step(Method method) {
    return std::bind_front(method, shared_from_this());
  }

  void stage_value() {
    if (auto failure = writer_.cluster_quota_.check_addition("dataset " + name_, request_.user))
      return finish_put(*failure);
    if (value_.dependencies.is_refused)
      return finish_put(writer_.holder_.make_memory_failure(name_, request_.user));
    is_staged_ = true;
    stage_on_nodes({context_.endpoint.get_node_id()}, bind_step(&Put::acquire_write_slot));
  }

  void stage_on_nodes(const std::vector<NodeId>& nodes, const std::function<void()>& on_staged) {
    const auto arrive = make_completion_barrier(nodes.size(), [=, this, self = shared_from_this()] {
      stage_failure_ ? finish_put(*stage_failure_) : on_staged();
    });
    for (const NodeId node : nodes) {
      const auto handle_reply = [=, this](const std::optional<StageDatasetRequest::Reply>& reply) {
        if (!reply) {
          // In a minority, the caller must replace this coordinator rather than `node`.
          const NodeId failed_node = context_.placement.get_servers().reaches_majority()
                                         ? node
                                         : context_.endpoint.get_node_id();
          stage_failure_ = Failure{FailureKind::kNodeDownNotApplied,
                                   "cannot store dataset " + name_ + ": node " +
                                       context_.membership.get_name(node) + " is down",
                                   failed_node};
        } else if (const auto* failure = std::get_if<Failure>(&*reply)) {
          stage_failure_ = *failure;
        } else {
          const auto& holder = std::get<StageDatasetRequest::Holder>(*reply);
          holder_stores_.push_back(holder.store);
          metadata_.holder_names.emplace_back(holder.name);
        }
        arrive();
      };
      context_.payload_requests.send_request(node, value_, StageDatasetRequest{serial_, request_},
                                             handle_reply);
    }
  }

  void acquire_write_slot() {
    if (!metadata_.has_content) return stage_on_other_holders(share_bytes({}));
    writer_.write_limiter_.acquire_slot(request_.user, name_, value_,
                                        bind_step(&Put::encode_value));
  }

  void encode_value(PutLimiter::ReleaseFunction release_slot) {
    release_slot_ = std::move(release_slot);
    context_.host.encode_dataset(value_, bind_step(&Put::stage_on_other_holders));
  }

  void stage_on_other_holders(const std::variant<SharedBytes, Failure>& result) {
    if (const auto* failure = std::get_if<Failure>(&result)) return finish_put(*failure);
    content_ = std::get<SharedBytes>(result);
    std::vector<NodeId> nodes = request_.holders;
    std::erase(nodes, context_.endpoint.get_node_id());
    const auto write_replicas = [this,
                                 write = writer_.files_.prepare_write(
                                     request_.user, content_, bind_step(&Put::handle_upload))] {
      write(holder_stores_);
    };
    stage_on_nodes(nodes, write_replicas);
  }

  void handle_upload(const FileStore::WriteResult& result) {
    if (const auto* failure = std::get_if<Failure>(&result)) {
      return finish_put(Failure{
          failure->kind, "cannot store dataset " + name_ + ": " + failure->message, failure->node});
    }
    upload_ = std::get<UploadPtr>(result);
    commit_upload();
  }

  void commit_upload() {
    CatalogTransaction transaction;
    if (is_enabled(Safeguard::kWriteOnceCommit)) transaction.conditions = conditions_;
    metadata_.has_tombstone = conditions_[1].revision != kAbsentRevision;
    metadata_.value_size = upload_->record.is_inline() ? 0 : compute_memory_size(value_);
    upload_->record.metadata = metadata_.encode();
    upload_->record.first_revision = first_revision_;
    if (owner_) upload_->record.user = *owner_;
    upload_->add_commit(transaction, kDatasetFilePrefix + name_);
    submit_transaction(transaction);
  }

  /// The first write of `transaction`, if it has any, is the record.
  void submit_transaction(CatalogTransaction transaction) {
    transaction.needs_second_disk = true;  // Also for an equal value, whose put may have failed.
    if (request_.needs_confirmation && !transaction.writes.empty())
      return confirm_attempt(false, [=, this] { submit_transaction(transaction); });
    const std::optional<Bytes> record =
        transaction.writes.empty() ? std::nullopt : transaction.writes.front().value;
    writer_.files_.commit_transaction(
        transaction, [=, this, self = shared_from_this()](const CatalogResult& result) {
          if (result.failure)
            return finish_put(make_catalog_failure("put dataset " + name_, *result.failure));
          if (!result.is_committed) {
            if (!handle_retirement(transaction, result.entries)) handle_conflict(result.entries);
            return;
          }
          if (!record) return stage_value();
          finish_put(DatasetRecord::decode(name_, *record, result.revision));
        });
  }

  /// Returns false if no retirement is among the `entries` that `transaction` has conflicted with.
  bool handle_retirement(const CatalogTransaction& transaction,
                         const std::vector<CatalogEntry>& entries) {
    std::optional<RetirementRecord> pending;
    for (const CatalogEntry& entry : entries) {
      if (!entry.exists() || !entry.key.starts_with(get_retirement_key({}))) continue;
      pending = RetirementRecord::decode(entry);
      if (pending && !pending->is_final()) continue;
      is_retired_ = true;
      finish_put(Failure{FailureKind::kInvalidName,
                         "cannot put dataset " + name_ + ": the prefix " +
                             entry.key.substr(get_retirement_key({}).size()) + " was retired"});
      return true;
    }
    if (!pending) return false;
    const auto retry = [=, this, self = shared_from_this()] { submit_transaction(transaction); };
    const Instant now = context_.endpoint.get_now();
    if (!retirement_deadline_) retirement_deadline_ = now + kRetirementTimeout;
    if (now < *retirement_deadline_) {
      context_.endpoint.start_timer(kRetirementPollInterval, retry);
    } else {
      context_.catalog.commit_transaction(pending->make_removal(),
                                          [retry](const CatalogResult&) { retry(); });
    }
    return true;
  }

  void handle_conflict(const std::vector<CatalogEntry>& entries) {
    const CatalogEntry& record_entry = entries[0];
    const CatalogEntry& tombstone_entry = entries[1];
    if (record_entry.revision == conditions_[0].revision &&
        tombstone_entry.revision == conditions_[1].revision) {
      // The upload has been collected, or one of its stores has been decommissioned.
      upload_.reset();
      return writer_.files_.prepare_write(request_.user, content_,
                                          bind_step(&Put::handle_upload))(holder_stores_);
    }
    conditions_[0].revision = record_entry.revision;
    conditions_[1].revision = tombstone_entry.revision;
    if (record_entry.exists()) {
      return handle_existing_record(
          DatasetRecord::decode(name_, record_entry.value, record_entry.revision));
    }
    const std::optional<Tombstone> tombstone = Tombstone::decode(tombstone_entry.value);
    if (!tombstone) return finish_put(make_unreadable_record_failure(name_));
    if (tombstone->digest != request_.digest) return finish_put(make_conflict_failure(name_));
    first_revision_ = tombstone->first_revision;
    metadata_.version = tombstone->version.make_successor(context_.host.get_cluster_id());
    owner_.reset();
    // The caller may have completed the put through another node before this drop.
    confirm_attempt(true, [this] { write_value(); });
  }

  void confirm_attempt(bool undoes_drop, const std::function<void()>& on_confirmed) {
    context_.requests.send_request(
        respond_.get_requester(), ConfirmPutRequest{request_.attempt_id, undoes_drop},
        [=, this, self = shared_from_this()](std::optional<bool> is_awaited) {
          request_.needs_confirmation = false;
          if (is_awaited.value_or(false)) return on_confirmed();
          finish_put(
              make_catalog_failure("put dataset " + name_, {.message = "its caller is down"}));
        });
  }

  void handle_existing_record(const DatasetRecordPtr& record) {
    if (!record) return finish_put(make_unreadable_record_failure(name_));
    if (record->metadata.digest != request_.digest) return finish_put(make_conflict_failure(name_));
    first_revision_ = record->file.first_revision;
    metadata_.version = record->metadata.version;
    owner_ = record->file.user;
    if (record->file.is_inline()) return load_existing_value(record);
    // The holders may have a value whose replicas are all lost.
    writer_.files_.get_verifier().verify_replicas(
        kDatasetFilePrefix + name_, record->file, 1,
        [=, this, self = shared_from_this()](bool is_verified) {
          is_verified ? load_existing_value(record) : write_value();
        });
  }

  void write_value() { upload_ ? commit_upload() : stage_value(); }

  void load_existing_value(const DatasetRecordPtr& record) {
    const std::vector<NodeId> holders =
        request_.has_fixed_holders ? request_.holders : context_.placement.compute_holders(*record);
    writer_.holder_.request_loads(
        record, holders,
        [=, this, self = shared_from_this()](const std::vector<NodeId>& loaded_nodes) {
          // The stored value may be lost, or a holder may be down or full.
          if (loaded_nodes.size() < std::max<size_t>(holders.size(), 1)) return write_value();
          // The named holders may have been cut off before they learned of their own commit.
          const auto is_named = [&](NodeId node) {
            return std::ranges::count(record->metadata.holder_names,
                                      context_.membership.get_name(node)) > 0;
          };
          if (!request_.has_fixed_holders &&
              (record->metadata.has_fixed_holders || std::ranges::any_of(holders, is_named)))
            return finish_put(record);
          DatasetMetadata metadata{request_.digest, record->metadata.has_content,
                                   request_.has_fixed_holders, record->metadata.has_tombstone};
          metadata.version = record->metadata.version;
          metadata.value_size = record->metadata.value_size;
          for (const NodeId node : holders)
            metadata.holder_names.push_back(context_.membership.get_name(node));
          submit_transaction({conditions_, record->make_update(metadata).writes});
        });
  }

  void finish_put(const DatasetLocator::LookupResult& result) {
    ++writer_.finished_put_count_;
    if (release_slot_) release_slot_();
    const auto* record = std::get_if<DatasetRecordPtr>(&result);
    const bool keeps_staged_value =
        record != nullptr && upload_ && (*record)->file.id == upload_->record.id;
    UnstageDatasetRequest request{serial_};
    if (keeps_staged_value) request.record = *record;
    const PutDatasetRequest::Reply reply{result, is_retired_};
    const auto arrive =
        make_completion_barrier(1 + (keeps_staged_value ? request_.holders.size() : 0),
                                [respond = respond_, reply] { respond(reply); });
    arrive();
    if (!is_staged_) return;
    for (const NodeId node : request_.holders) {
      context_.requests.send_request(node, request, [=](std::optional<EmptyReply>) {
        if (keeps_staged_value) arrive();
      });
    }
  }

  DatasetWriter& writer_;
  const StorageContext& context_;
  Responder<PutDatasetRequest> respond_;
  Payload value_;
  PutDatasetRequest request_;
  const std::string& name_ = request_.name;
  uint64_t serial_ = ++writer_.put_count_;
  std::vector<CatalogTransaction::Condition> conditions_{{get_dataset_key(name_)},
                                                         {get_tombstone_key(name_)}};
  DatasetMetadata metadata_;
  std::vector<StoreId> holder_stores_;
  Revision first_revision_ = kAbsentRevision;
  std::optional<std::string> owner_;  // Of the record that this put replaces.
  std::optional<Instant> retirement_deadline_;
  bool is_retired_ = false;
  bool is_staged_ = false;
  std::optional<Failure> stage_failure_;
  SharedBytes content_;
  UploadPtr upload_;
  PutLimiter::ReleaseFunction release_slot_;
};

DatasetWriter::DatasetWriter(const StorageContext& context, FileStore& files,
                             DatasetLocator& locator, DatasetHolder& holder,
                             ClusterQuota& cluster_quota, CatalogHistory& history)
    : context_(context),
      files_(files),
      locator_(locator),
      holder_(holder),
      cluster_quota_(cluster_quota),
      history_(history) {
  context.payload_requests.register_method<PutDatasetRequest>(
      [this](Payload value, auto request, auto respond) {
        std::make_shared<Put>(*this, respond, std::move(value), std::move(request))->start_put();
      });
  context.payload_requests.register_method<StageDatasetRequest>(
      std::bind_front(&DatasetWriter::handle_stage, this));
  context.requests.register_method<UnstageDatasetRequest>(
      std::bind_front(&DatasetWriter::handle_unstage, this));
}

void DatasetWriter::handle_stage(const Payload& value, const StageDatasetRequest& request,
                                 Responder<StageDatasetRequest> respond) {
  const GlobalId id{respond.get_requester(), request.put_serial};
  const PutDatasetRequest& put = request.put;
  if (stages_.contains(id)) throw DecodeError("the value of a put is already staged");
  auto result = holder_.stage_value(put.name, put.user, value);
  if (const auto* failure = std::get_if<Failure>(&result)) return respond(*failure);
  stages_[id] = {staged_names_.insert(put.name), std::move(std::get<StagedValue>(result))};
  context_.endpoint.watch_peer(id.node);
  respond(StageDatasetRequest::Holder{context_.get_store(), context_.membership.get_self().name});
}

void DatasetWriter::handle_unstage(const UnstageDatasetRequest& request,
                                   Responder<UnstageDatasetRequest> respond) {
  const auto stage = stages_.find({respond.get_requester(), request.put_serial});
  if (!request.record) {
    respond();
  } else {
    holder_.commit_value(*request.record, stage != stages_.end() ? &stage->second.content : nullptr,
                         [respond](const std::optional<Failure>&) { respond(); });
  }
  if (stage != stages_.end()) erase_stage(stage);
}

DatasetWriter::StageMap::iterator DatasetWriter::erase_stage(StageMap::iterator stage) {
  context_.endpoint.unwatch_peer(stage->first.node);
  staged_names_.erase(stage->second.name);
  return stages_.erase(stage);
}

void DatasetWriter::continue_drain(std::vector<std::string>& remaining) const {
  const size_t count = std::max(put_count_ - finished_put_count_, stages_.size());
  if (count > 0) remaining.push_back(format_count(count, "unfinished dataset-put! call"));
}

void DatasetWriter::handle_epoch_end(NodeId peer) {
  auto stage = stages_.lower_bound({peer, 0});
  while (stage != stages_.end() && stage->first.node == peer) stage = erase_stage(stage);
}

}  // namespace alate
