#include "cluster/services/service_registry.h"

#include "cluster/services/service_adopter.h"

namespace alate {

/// A start has both files, an upgrade only the handler, and a drop neither.
class ServiceRegistry::Change : public std::enable_shared_from_this<Change> {
 public:
  Change(ServiceRegistry& registry, std::string name, std::string user, SharedBytes initial_state,
         SharedBytes handler, CompletionCallback on_done)
      : registry_(registry),
        context_(registry.context_),
        name_(std::move(name)),
        user_(std::move(user)),
        initial_state_(std::move(initial_state)),
        handler_(std::move(handler)),
        on_done_(std::move(on_done)) {}

  void read_record() {
    read_shard_entries(context_.catalog, {name_},
                       std::bind_front(&Change::check_record, shared_from_this()));
  }

 private:
  void refuse_change(const std::string& reason) {
    on_done_(Failure{FailureKind::kInvalidName, "the service " + name_ + reason});
  }

  void check_record(const ShardEntries& entries) {
    if (entries.failure) return on_done_(entries.failure);
    record_ = entries.service;
    revision_ = entries.service_revision;
    if (!initial_state_) {
      if (record_.state != ServiceState::kLive)
        return on_done_(make_unknown_service_failure(name_));
      if (record_.user != user_) return refuse_change(" belongs to the user " + record_.user);
    } else if (record_.state == ServiceState::kLive) {
      return refuse_change(" already exists");
    } else if (record_.state == ServiceState::kDropping) {
      return registry_.sweep_service(name_, record_, revision_,
                                     [self = shared_from_this()](const auto& failure) {
                                       failure ? self->on_done_(failure) : self->read_record();
                                     });
    } else {
      return context_.cluster_quota.confirm_addition(
          "service " + name_, user_, std::bind_front(&Change::write_files, shared_from_this()));
    }
    write_files(std::nullopt);
  }

  void write_files(const std::optional<Failure>& quota_failure) {
    if (quota_failure) return on_done_(quota_failure);
    uploads_.clear();
    write_next_file();
  }

  void write_next_file() {
    const std::array contents{handler_, initial_state_, SharedBytes()};
    if (!contents[uploads_.size()]) return commit_change();
    writer_.write_file(contents[uploads_.size()],
                       [self = shared_from_this()](const FileStore::WriteResult& result) {
                         if (const auto* failure = std::get_if<Failure>(&result))
                           return self->on_done_(*failure);
                         self->uploads_.push_back(std::get<UploadPtr>(result));
                         self->write_next_file();
                       });
  }

  void commit_change() {
    const ServiceRecord former = record_;
    Endpoint& endpoint = context_.endpoint;
    if (initial_state_) record_ = {ServiceState::kLive, endpoint.generate_random() | 1, 0, user_};
    if (!handler_) record_.state = ServiceState::kDropping;
    record_.handler_id = make_next_handler_id(former.handler_id, endpoint.generate_random());
    const std::string key = get_service_key(name_);
    CatalogTransaction transaction{.conditions = {{key, revision_}},
                                   .writes = {{key, encode_service_record(record_)}},
                                   .needs_second_disk = true};
    if (handler_) {
      uploads_[0]->record.metadata = name_;
      uploads_[0]->add_commit(transaction, get_handler_key(record_));
    }
    if (initial_state_) {
      uploads_[1]->add_commit(transaction, get_initial_state_key(record_.id));
    } else {
      add_file_removal(transaction, get_handler_key(former));
    }
    // No caller repeats a change, so it must outlast an attempt whose catalog host has failed.
    commit_with_retries(context_, transaction,
                        std::bind_front(&Change::finish_change, shared_from_this()),
                        kCatalogTimeout);
  }

  void finish_change(const CommitResult& result) {
    if (result.is_uncertain) {
      const std::string reason = result.failure ? result.failure->message : "another has followed";
      return on_done_(Failure{FailureKind::kNodeDownUnknown,
                              "the change of the service " + name_ + " is unconfirmed: " + reason});
    }
    if (result.failure) return on_done_(result.failure);
    if (!result.is_committed) return read_record();
    if (handler_) return on_done_(std::nullopt);
    // The service is dropped even if this fails.
    registry_.sweep_service(name_, record_, result.revision,
                            [on_done = on_done_](const auto&) { on_done(std::nullopt); });
  }

  ServiceRegistry& registry_;
  const ServiceContext& context_;
  const std::string name_;
  const std::string user_;
  const SharedBytes initial_state_;
  const SharedBytes handler_;
  const CompletionCallback on_done_;
  ServiceFileWriter writer_{context_, user_};
  std::vector<UploadPtr> uploads_;  // The handler, then the initial state.
  ServiceRecord record_;
  Revision revision_ = kAbsentRevision;
};

void ServiceRegistry::start_service(const std::string& name, const std::string& user,
                                    SharedBytes initial_state, SharedBytes handler,
                                    CompletionCallback on_done) {
  std::make_shared<Change>(*this, name, user, std::move(initial_state), std::move(handler),
                           std::move(on_done))
      ->read_record();
}

void ServiceRegistry::upgrade_service(const std::string& name, const std::string& user,
                                      SharedBytes handler, CompletionCallback on_done) {
  std::make_shared<Change>(*this, name, user, nullptr, std::move(handler), std::move(on_done))
      ->read_record();
}

void ServiceRegistry::drop_service(const std::string& name, const std::string& user,
                                   CompletionCallback on_done) {
  std::make_shared<Change>(*this, name, user, nullptr, nullptr, std::move(on_done))->read_record();
}

void ServiceRegistry::check_service(const std::string& name, const CompletionCallback& on_done) {
  read_shard_entries(context_.catalog, {name}, [=](const ShardEntries& entries) {
    const bool is_absent = !entries.failure && entries.service.state != ServiceState::kLive;
    on_done(is_absent ? make_unknown_service_failure(name) : entries.failure);
  });
}

void ServiceRegistry::list_services(const std::function<void(const NameList&)>& on_done) {
  const auto names = std::make_shared<std::vector<std::string>>();
  const auto add_name = [=, this](const CatalogEntry& entry) {
    const std::string name = entry.key.substr(std::strlen(kServiceKeyPrefix));
    try {
      ByteReader reader(entry.value);
      const auto record = read_service_record<ServiceRecord>(reader);
      if (record.state == ServiceState::kLive) names->push_back(name);
      if (record.state == ServiceState::kDropping)
        sweep_service(name, record, entry.revision, [](const auto&) {});
    } catch (const DecodeError&) {
      names->push_back(name);  // Its use reports the reason.
    }
  };
  visit_catalog_entries(context_.catalog, {kServiceKeyPrefix}, add_name, [=](const auto& failure) {
    failure ? on_done(make_catalog_failure("list the services", *failure)) : on_done(*names);
  });
}

// No file can be added meanwhile, because every commit requires the record of a live service.
void ServiceRegistry::sweep_service(const std::string& name, ServiceRecord record,
                                    Revision revision, const CompletionCallback& on_done) {
  record.state = ServiceState::kDropped;
  const std::string key = get_service_key(name);
  const auto record_drop = [=, this](const std::optional<Failure>& failure) {
    if (failure) return on_done(failure);
    commit_with_retries(context_, {{{key, revision}}, {{key, encode_service_record(record)}}},
                        [=](const CommitResult& result) { on_done(result.failure); });
  };
  delete_entries(kFileKeyPrefix + get_service_file_prefix(record.id),
                 [=, this](const std::optional<Failure>& failure) {
                   if (failure) return on_done(failure);
                   delete_entries(get_shard_key_prefix(record.id), record_drop);
                 });
}

void ServiceRegistry::delete_entries(const std::string& prefix, const CompletionCallback& on_done) {
  const auto report_failure = [=](const CatalogFailure& failure) {
    on_done(Failure{FailureKind::kNodeDownNotApplied,
                    "cannot remove the files of a dropped service: " + failure.message});
  };
  const CatalogRange range{.prefix = prefix, .limit = kMaxTransactionKeyCount / 2};
  context_.catalog.list_entries(range, [=, this](const CatalogResult& page) {
    if (page.failure) return report_failure(*page.failure);
    if (page.entries.empty()) return on_done(std::nullopt);
    CatalogTransaction transaction;
    for (const CatalogEntry& entry : page.entries) transaction.writes.push_back({entry.key});
    context_.files.commit_transaction(transaction, [=, this](const CatalogResult& result) {
      result.failure ? report_failure(*result.failure) : delete_entries(prefix, on_done);
    });
  });
}

}  // namespace alate
