#include "cluster/services/shard_loader.h"

#include <fmt/ranges.h>

#include "base/completion_barrier.h"
#include "cluster/services/shard_placement.h"

namespace alate {

class ShardLoader::Load : public std::enable_shared_from_this<Load> {
 public:
  Load(ShardLoader& loader, ShardAddress address, NodeId consenting_owner, Callback on_done)
      : loader_(loader),
        context_(loader.context_),
        address_(std::move(address)),
        consenting_owner_(consenting_owner),
        on_done_(std::move(on_done)) {}

  /// After a forced recovery, a machine may have commits that the catalog does not have yet.
  void check_adoptions(bool has_failed) {
    if (has_failed) return fail_load("the catalog is unavailable");
    const std::set<std::string>& machines = context_.adoptions.get_pending_machines();
    if (!machines.empty() && is_enabled(Safeguard::kShardAdoptionWait)) {
      return fail_load(fmt::format(
          "it may have changed before the recovery; start or decommission these machines: {}",
          fmt::join(machines, ", ")));
    }
    read_shard_entries(context_.catalog, address_, bind_step(&Load::take_over));
  }

 private:
  template <typename... Arguments>
  std::function<void(Arguments...)> bind_step(void (Load::*step)(Arguments...)) {
    return std::bind_front(step, shared_from_this());
  }

  void fail_load(std::string reason, ApplyStatus status = ApplyStatus::kUnavailable) {
    on_done_(ApplyReply{status, std::move(reason)});
  }
  void report_change() { fail_load("its owner or handler has changed", ApplyStatus::kOutdated); }

  void take_over(const ShardEntries& entries) {
    if (entries.failure) return fail_load(entries.failure->message);
    const NodeId owner = entries.shard.owner;
    if (entries.service.state != ServiceState::kLive || entries.service.id != address_.service_id ||
        (owner != consenting_owner_ && !is_owner_replaceable(context_, owner)))
      return report_change();
    shard_->entries = entries;
    ShardRecord& record = shard_->entries.shard;
    record.owner = context_.endpoint.get_node_id();
    record.epoch = record.epoch + 1;
    const std::string key = get_shard_key(address_);
    commit_with_retries(context_,
                        {.conditions = {{key, entries.shard_revision},
                                        {get_service_key(address_.name), entries.service_revision}},
                         .writes = {{key, encode_service_record(record)}}},
                        bind_step(&Load::list_files));
  }

  void list_files(const CommitResult& takeover) {
    if (takeover.failure) return fail_load(takeover.failure->message);
    if (!takeover.is_committed) return report_change();
    shard_->entries.shard_revision = takeover.revision;
    visit_catalog_entries(context_.catalog, {kFileKeyPrefix + file_prefix_},
                          bind_step(&Load::add_record), bind_step(&Load::read_files));
  }

  void add_record(const CatalogEntry& entry) {
    const std::string name = entry.key.substr(entry.key.rfind('/') + 1);
    std::optional<ShardFile> file = ShardFile::parse_name(name);
    const std::optional<FileRecord> record = FileRecord::decode(entry.value, entry.revision);
    if (!file || !record) {
      error_ = "the record " + entry.key + " has a format that this release cannot read";
      return;
    }
    file->size = record->size;
    listed_files_.push_back(*file);
    records_[name] = *record;
  }

  FileStore::ReadCallback make_reader(SharedBytes& content, const std::function<void()>& arrive) {
    return [this, &content, arrive](const FileStore::ReadResult& result) {
      if (const auto* failure = std::get_if<Failure>(&result)) {
        error_ = failure->message;
      } else {
        content = std::get<FileContent>(result).bytes;
      }
      arrive();
    };
  }

  void read_files(const std::optional<CatalogFailure>& failure) {
    if (failure) return fail_load(failure->message);
    const ShardLog& log = shard_->log = ShardLog(std::move(listed_files_));
    if ((log.has_gap() || log.get_last_number() < shard_->entries.shard.commit_number) &&
        is_enabled(Safeguard::kShardLogCheck))
      return fail_load("a file with some of its states has been lost");
    const ServiceRecord& service = shard_->entries.service;
    shard_->handler = find_handler();
    contents_.resize(log.get_files().size());
    // Each callback keeps this object alive through the barrier.
    const auto arrive = make_completion_barrier(contents_.size() + (shard_->handler ? 1 : 3),
                                                bind_step(&Load::decode_files));
    for (size_t index = 0; index < contents_.size(); ++index) {
      const std::string name = log.get_files()[index].format_name();
      context_.files.read_content(file_prefix_ + name, records_.at(name),
                                  make_reader(contents_[index], arrive));
    }
    if (!shard_->handler) {
      context_.files.read_file(get_initial_state_key(service.id),
                               make_reader(initial_state_, arrive));
      context_.files.read_file(get_handler_key(service), make_reader(handler_, arrive));
    }
    arrive();
  }

  std::shared_ptr<ServiceHandler> find_handler() const {
    std::erase_if(loader_.handlers_, [](const auto& entry) { return entry.second.expired(); });
    const auto entry = loader_.handlers_.find(get_handler_key(shard_->entries.service));
    return entry == loader_.handlers_.end() ? nullptr : entry->second.lock();
  }

  void decode_files() {
    if (!error_.empty()) return fail_load(error_);
    const ServiceRecord& service = shard_->entries.service;
    if (!shard_->handler) shard_->handler = find_handler();
    if (!shard_->handler) {
      shard_->handler = context_.host.create_handler(service.user, initial_state_, handler_);
      loader_.handlers_[get_handler_key(service)] = shard_->handler;
    }
    context_.host.run_in_background([this, now = context_.endpoint.get_now()] { fill_tables(now); },
                                    bind_step(&Load::finish_load));
  }

  void fill_tables(Instant now) {
    try {
      for (size_t index = 0; index < contents_.size(); ++index) {
        const SharedBytes content = std::move(contents_[index]);
        ByteReader reader(*content);
        shard_->streams.load_header(read_service_record<ShardFileHeader>(reader), now);
        shard_->table->load_blocks(reader.get_remaining(),
                                   shard_->log.get_files()[index].last_number);
      }
    } catch (const std::exception& error) {
      error_ = std::string("one of its files cannot be decoded: ") + error.what();
    }
  }

  void finish_load() { error_.empty() ? on_done_(shard_) : fail_load(error_); }

  ShardLoader& loader_;
  const ServiceContext& context_;
  const ShardAddress address_;
  const NodeId consenting_owner_;
  const Callback on_done_;
  const std::string file_prefix_ = get_shard_file_prefix(address_);
  const std::shared_ptr<LoadedShard> shard_ = std::make_shared<LoadedShard>();
  std::vector<ShardFile> listed_files_;
  std::map<std::string, FileRecord> records_;  // By ShardFile::format_name().
  std::vector<SharedBytes> contents_;          // In the order of the log.
  SharedBytes initial_state_;
  SharedBytes handler_;
  std::string error_;
};

void ShardLoader::load_shard(const ShardAddress& address, NodeId consenting_owner,
                             Callback on_done) {
  const auto load = std::make_shared<Load>(*this, address, consenting_owner, std::move(on_done));
  context_.endpoint.start_timer({}, [this, load] {
    context_.adoptions.read_records(std::bind_front(&Load::check_adoptions, load));
  });
}

}  // namespace alate
