#include "cluster/services/service_catalog.h"

#include "cluster/timing.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryDelay = 100ms;
/// Exceeds the time for which a write that has enough replicas waits for another.
constexpr Duration kMinHedgeDelay = 400ms;
constexpr Duration kHedgeDelayPerByte = 50ns;
constexpr size_t kMaxConcurrentAttemptCount = 4;

/// With four or more machines, a write needs each of its stores, and does not tell which is silent.
/// So each hedge uses as few of the `suspects` as possible, and omits another.
std::vector<StoreId> select_hedge_stores(const StoreTable& table, std::vector<StoreId> suspects,
                                         size_t hedge_index) {
  std::vector<StoreId> stores;
  for (const auto& [id, store] : table.get_stores()) {
    if (store.state == StoreState::kReachable && std::ranges::count(suspects, id) == 0)
      stores.push_back(id);
  }
  for (size_t count = 1; count < suspects.size() && stores.size() < kTargetReplicaCount; ++count)
    stores.push_back(suspects[(hedge_index + count) % suspects.size()]);
  return stores;
}

template <typename Record>
Record decode_entry(const CatalogEntry& entry) {
  ByteReader reader(entry.value);
  return entry.exists() ? read_service_record<Record>(reader) : Record();
}

ShardEntries decode_entries(const std::string& name, const CatalogResult& result) {
  const auto make_failure = [&](const std::string& reason) {
    return ShardEntries{Failure{FailureKind::kNodeDownNotApplied,
                                "cannot look up the service " + name + ": " + reason}};
  };
  if (result.failure) return make_failure(result.failure->message);
  if (result.is_committed) return {};
  try {
    return {.service = decode_entry<ServiceRecord>(result.entries.at(0)),
            .service_revision = result.entries.at(0).revision,
            .shard = decode_entry<ShardRecord>(result.entries.at(1)),
            .shard_revision = result.entries.at(1).revision};
  } catch (const DecodeError& error) {
    return make_failure(error.what());
  }
}

void attempt_commit(const ServiceContext& context,
                    const std::shared_ptr<const CatalogTransaction>& transaction, Instant deadline,
                    bool is_uncertain, const std::function<void(const CommitResult&)>& on_done) {
  context.files.commit_transaction(*transaction, [=, &context](const CatalogResult& result) {
    if (!result.failure) {
      if (result.is_committed) return on_done({true, result.revision});
      const CatalogEntry& entry = result.entries.front();
      if (is_uncertain && entry.value == transaction->writes.front().value &&
          is_enabled(Safeguard::kOwnCommitCheck))
        return on_done({true, entry.revision});
      return on_done({.is_uncertain = is_uncertain});
    }
    const bool may_have_committed =
        is_uncertain ||
        (result.failure->kind == CatalogFailure::Kind::kUnknown && !transaction->writes.empty());
    if (result.failure->kind == CatalogFailure::Kind::kNoSpace ||
        context.endpoint.get_now() >= deadline) {
      return on_done({.is_uncertain = may_have_committed,
                      .failure = make_catalog_failure("commit", *result.failure)});
    }
    context.endpoint.start_timer(kRetryDelay, [=, &context] {
      attempt_commit(context, transaction, deadline, may_have_committed, on_done);
    });
  });
}

}  // namespace

void read_shard_entries(Catalog& catalog, const ShardAddress& address,
                        const std::function<void(const ShardEntries&)>& on_done) {
  // Unless both keys are absent, the conditions fail, and the result has their entries.
  catalog.commit_transaction(
      {.conditions = {{get_service_key(address.name)}, {get_shard_key(address)}}},
      [on_done, name = address.name](const CatalogResult& result) {
        on_done(decode_entries(name, result));
      });
}

Failure make_unknown_service_failure(const std::string& name) {
  return {FailureKind::kInvalidName, "there is no service named " + name};
}

void commit_with_retries(const ServiceContext& context, const CatalogTransaction& transaction,
                         const std::function<void(const CommitResult&)>& on_done,
                         Duration extra_duration) {
  attempt_commit(context, std::make_shared<CatalogTransaction>(transaction),
                 context.endpoint.get_now() + context.endpoint.get_timing().service_retry_duration +
                     extra_duration,
                 /*is_uncertain=*/false, on_done);
}

struct ServiceFileWriter::Write {
  SharedBytes content;
  FileStore::WriteCallback on_done;  // Null once it has run.
  Instant start_time;
  size_t started_count = 0;
  size_t running_count = 0;
  TimerId timer;
};

void ServiceFileWriter::write_file(const SharedBytes& content, FileStore::WriteCallback on_done) {
  start_attempt(
      std::make_shared<Write>(Write{content, std::move(on_done), context_.endpoint.get_now()}));
}

void ServiceFileWriter::schedule_attempt(const std::shared_ptr<Write>& write, Duration delay) {
  context_.endpoint.cancel_timer(write->timer);
  write->timer =
      context_.endpoint.start_timer(delay, guard_.wrap([=, this] { start_attempt(write); }));
}

void ServiceFileWriter::start_attempt(const std::shared_ptr<Write>& write) {
  if (++write->running_count < kMaxConcurrentAttemptCount) {
    schedule_attempt(write, std::max(kMinHedgeDelay, 2 * last_duration_) +
                                kHedgeDelayPerByte * write->content->size());
  }
  const size_t index = write->started_count++;
  const std::vector<StoreId> stores =
      index == 0
          ? preferred_stores_
          : select_hedge_stores(context_.files.get_store_table(), preferred_stores_, index - 1);
  context_.files.prepare_write(user_, write->content,
                               guard_.wrap([=, this](const FileStore::WriteResult& result) {
                                 finish_attempt(write, result);
                               }))(stores);
}

void ServiceFileWriter::finish_attempt(const std::shared_ptr<Write>& write,
                                       const FileStore::WriteResult& result) {
  --write->running_count;
  if (!write->on_done) return;
  Endpoint& endpoint = context_.endpoint;
  const Duration duration = endpoint.get_now() - write->start_time;
  if (const auto* upload = std::get_if<UploadPtr>(&result)) {
    FileRecord& record = (*upload)->record;
    record.first_revision = context_.history.get_revision_base();
    if (!record.is_inline()) {
      last_duration_ = duration;
      preferred_stores_.clear();
      for (const Replica& replica : record.replicas) preferred_stores_.push_back(replica.store);
    }
  } else if (write->running_count > 0) {
    return;
  } else if (duration < endpoint.get_timing().service_retry_duration) {
    return schedule_attempt(write, kMinHedgeDelay);
  }
  endpoint.cancel_timer(write->timer);
  std::exchange(write->on_done, nullptr)(result);
}

}  // namespace alate
