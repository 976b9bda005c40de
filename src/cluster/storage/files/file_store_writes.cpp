// If a store fails a write, or takes over 5 s, other stores are tried, in proportion to their free
// space.

// The part of FileStore that creates uploads and their replicas.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <set>
#include <utility>

#include "base/completion_barrier.h"
#include "base/format_count.h"
#include "cluster/storage/files/file_requests.h"
#include "cluster/storage/files/file_store.h"
#include "cluster/wire_format.h"

namespace alate {

using namespace std::chrono_literals;

/// Writes the replicas of one file.
class FileStore::Write : public std::enable_shared_from_this<Write> {
 public:
  Write(FileStore& store, FileRecord record, WriteCallback on_done)
      : store_(store),
        context_(store.context_),
        record_(std::move(record)),
        on_done_(std::move(on_done)) {}

  WriteContinuation start_write(const SharedBytes& content) {
    // Each callback keeps this object alive through the barrier.
    const auto arrive = make_completion_barrier(4, [this, self = shared_from_this()] {
      catalog_failure_ ? finish_write(*catalog_failure_) : start_copies();
    });
    context_.disk.compute_hash(content, [=, this](const DiskResult& result) {
      record_.hash = result.hash;
      arrive();
    });
    store_.begin_upload(content, [=, this](const WriteResult& result) {
      if (const auto* failure = std::get_if<Failure>(&result)) {
        catalog_failure_ = *failure;
      } else {
        upload_ = std::get<UploadPtr>(result);
      }
      arrive();
    });
    store_.stores_.refresh_stores([=, this](const std::optional<CatalogFailure>& failure) {
      if (failure) catalog_failure_ = make_catalog_failure("write a file", *failure);
      arrive();
    });
    return [=, this](const std::vector<StoreId>& preferred_stores) {
      preferred_stores_ = preferred_stores;
      arrive();
    };
  }

 private:
  enum class CopyState : uint8_t { kFailed, kUnused, kSlow, kPending, kSynced };
  struct Target {
    StoreId store;
    std::string machine;
    std::tuple<bool, bool, bool, double> rank;
    CopyState state = CopyState::kUnused;
    TimerId timer;
    TimerId slow_timer;
  };

  /// Once enough replicas exist, the others get this long, or as long again. Repair adds the rest.
  static constexpr Duration kMinGracePeriod = 250ms;
  /// After this time another store gets a copy as well.
  static constexpr Duration kBaseSlowCopyTime = 5s;
  static constexpr Duration kSlowCopyTimePerByte = 200ns;
  /// Limits the wait for the second of two machines to complete its start or stop.
  static constexpr Duration kSecondMachineTimeout = 4s;
  static constexpr Duration kRetryDelay = 100ms;

  void start_copies() {
    record_.id = upload_->record.id;
    start_time_ = context_.endpoint.get_now();
    continue_write();
  }

  /// Stores can join while a slow disk writes.
  void add_targets() {
    StoreTable& stores = store_.stores_;
    stores.update_states();
    std::vector<Target> new_targets;
    for (const auto& [id, store] : stores.get_stores()) {
      if (store.state != StoreState::kReachable ||
          std::ranges::count(targets_, id, &Target::store) > 0)
        continue;
      // Sorting by the last key draws stores in proportion to their free space.
      const double uniform = std::ldexp(context_.endpoint.generate_random() >> 11 | 1, -53);
      new_targets.push_back({id,
                             store.machine,
                             {store.free_bytes < record_.size,
                              context_.placement.get_stores().at(id).available_servers.empty(),
                              std::ranges::count(preferred_stores_, id) == 0,
                              -std::log(uniform) / (static_cast<double>(store.free_bytes) + 1)}});
    }
    std::ranges::sort(new_targets, {}, &Target::rank);
    std::ranges::move(new_targets, std::back_inserter(targets_));
    if (is_enabled(Safeguard::kWriteQuorum)) required_count_ = stores.get_required_machine_count();
  }

  /// A machine that commits alone suffices unless the catalog requires a second disk.
  bool are_sufficient(const std::set<std::string_view>& machines) const {
    if (machines.size() >= required_count_) return true;
    const auto members = context_.host.get_catalog_members();
    const std::string* const majority_machine = find_majority_machine(members);
    return majority_machine != nullptr && machines.contains(*majority_machine) &&
           find_second_member(members) == nullptr;
  }

  /// The supervisor of the second machine runs before its servers have joined, and after they exit.
  void retry_or_fail_write() {
    const auto* const second = find_second_member(context_.host.get_catalog_members());
    if (second == nullptr || second->contact != CatalogStatus::Contact::kLive ||
        count_targets(CopyState::kFailed) > 0 ||
        context_.endpoint.get_now() - start_time_ >= kSecondMachineTimeout)
      return fail_write();
    context_.endpoint.start_timer(kRetryDelay,
                                  [self = shared_from_this()] { self->continue_write(); });
  }

  void fail_write() {
    bool has_unreachable_store = has_lost_target_;
    for (const auto& [id, store] : store_.stores_.get_stores()) {
      if (store.is_decommissioned || std::ranges::count(targets_, id, &Target::store) > 0) continue;
      reasons_ += "; machine " + store.machine + ": unreachable";
      has_unreachable_store = true;
    }
    // Another writer may reach more stores.
    const NodeId suspected_node = has_unreachable_store ? context_.endpoint.get_node_id() : kNoNode;
    finish_write(
        Failure{has_full_disk_ ? FailureKind::kMemoryLimit : FailureKind::kNodeDownNotApplied,
                fmt::format("cannot write {} bytes to disk on {}{}", record_.size,
                            format_count(required_count_, "machine"), reasons_),
                suspected_node});
  }

  std::set<std::string_view> list_machines(CopyState min_state) const {
    std::set<std::string_view> machines;
    for (const Target& target : targets_) {
      if (target.state >= min_state) machines.insert(target.machine);
    }
    return machines;
  }

  size_t count_targets(CopyState state) const {
    return std::ranges::count(targets_, state, &Target::state);
  }

  void continue_write() {
    using enum CopyState;
    if (!on_done_) return;
    add_targets();
    if (!are_sufficient(list_machines(kUnused))) return retry_or_fail_write();
    for (Target& target : targets_) {
      const std::set<std::string_view> used = list_machines(kPending);
      if (used.size() >= kTargetReplicaCount) break;
      if (target.state == kUnused && !used.contains(target.machine)) start_copy(target);
    }
    for (Target& target : targets_) {
      if (count_targets(kPending) + count_targets(kSynced) >= kTargetReplicaCount) break;
      if (target.state == kUnused) start_copy(target);
    }
    if (!are_sufficient(list_machines(kSynced))) return;
    if (count_targets(kPending) == 0) return complete_upload();
    if (grace_timer_ != TimerId()) return;
    grace_timer_ = context_.endpoint.start_timer(
        std::max(kMinGracePeriod, context_.endpoint.get_now() - start_time_),
        [self = shared_from_this()] { self->complete_upload(); });
  }

  void start_copy(Target& target) {
    const auto finish = std::bind_front(&Write::finish_copy, shared_from_this(), std::ref(target));
    const NodeId node = context_.placement.select_random_node(target.store);
    target.state = CopyState::kPending;
    if (node == kNoNode) {
      target.timer = context_.endpoint.start_timer(
          {}, [finish] { finish(TransferFailure{.message = "no answer"}); });
      return;
    }
    target.slow_timer =
        context_.endpoint.start_timer(kBaseSlowCopyTime + kSlowCopyTimePerByte * record_.size,
                                      [self = shared_from_this(), &target] {
                                        target.state = CopyState::kSlow;
                                        self->continue_write();
                                      });
    store_.transfer_.request_copy(
        node, {context_.endpoint.get_node_id(), record_.id, record_.size, record_.hash}, finish);
  }

  void cancel_timers(const Target& target) {
    context_.endpoint.cancel_timer(target.timer);
    context_.endpoint.cancel_timer(target.slow_timer);
  }

  void finish_copy(Target& target, const std::optional<TransferFailure>& failure) {
    if (!on_done_ || target.state == CopyState::kFailed) return;
    cancel_timers(target);
    target.state = failure ? CopyState::kFailed : CopyState::kSynced;
    if (failure) {
      reasons_ += "; machine " + target.machine + ": " + failure->message;
      has_full_disk_ |= failure->kind == TransferFailure::Kind::kNoSpace;
      has_lost_target_ |= failure->kind == TransferFailure::Kind::kNodeDown;
    } else {
      record_.replicas.push_back({target.store, record_.id});
    }
    continue_write();
  }

  void complete_upload() {
    upload_->record = record_;
    finish_write(upload_);
  }

  void finish_write(const WriteResult& result) {
    if (!on_done_) return;
    context_.endpoint.cancel_timer(grace_timer_);
    for (const Target& target : targets_) cancel_timers(target);
    upload_.reset();
    std::exchange(on_done_, nullptr)(result);
  }

  FileStore& store_;
  const StorageContext& context_;
  FileRecord record_;
  std::vector<StoreId> preferred_stores_;
  WriteCallback on_done_;
  UploadPtr upload_;
  std::optional<Failure> catalog_failure_;
  std::deque<Target> targets_;  // The best is first.
  size_t required_count_ = 1;
  Instant start_time_;
  TimerId grace_timer_;
  std::string reasons_;
  bool has_full_disk_ = false;
  bool has_lost_target_ = false;  // A store became unreachable during its copy.
};

UploadId FileStore::generate_upload_id() {
  return {context_.endpoint.generate_random(), context_.endpoint.get_node_id() + ++upload_count_};
}

void FileStore::begin_upload(SharedBytes content, const WriteCallback& on_done) {
  const UploadId id = generate_upload_id();
  transfer_.add_upload(id, std::move(content));
  const UploadPtr upload(new Upload{{id}},
                         [end_upload = transfer_.make_upload_remover(id)](Upload* ended) {
                           end_upload();
                           delete ended;
                         });
  const std::string key = get_upload_key(id);
  const Bytes value = encode_fields(UploadRecord{id, context_.endpoint.get_node_id()});
  context_.catalog.commit_transaction({{{key}}, {{key, value}}}, [=](const CatalogResult& result) {
    if (!result.failure && result.is_committed) {
      upload->upload_revision = result.revision;
      return on_done(upload);
    }
    Failure failure = make_catalog_failure(
        "write a file",
        result.failure.value_or(CatalogFailure{.message = "its upload id is in use"}));
    // An upload record that commits late is only garbage.
    if (failure.kind == FailureKind::kNodeDownUnknown)
      failure.kind = FailureKind::kNodeDownNotApplied;
    on_done(failure);
  });
}

void FileStore::commit_transaction(CatalogTransaction transaction, Catalog::Callback callback) {
  auto announce_files = [this, writes = transaction.writes,
                         callback = std::move(callback)](const CatalogResult& result) {
    // A store of an upload may have been decommissioned.
    if (std::ranges::any_of(result.entries, [](const CatalogEntry& entry) {
          return entry.exists() && entry.key.starts_with(kDecommissionedPrefix);
        }))
      stores_.expire_stores();
    for (const auto& [key, value] : writes) {
      if (result.failure || !result.is_committed || !key.starts_with(kFileKeyPrefix)) continue;
      const std::string file_key = key.substr(std::strlen(kFileKeyPrefix));
      if (!value) {
        record_removal(file_key, result.revision);
        continue;
      }
      announcements_ += encode_frame(
          FileAnnouncement{file_key, FileRecord::decode(*value, result.revision).value()});
      context_.endpoint.request_flush(ServiceId::kDatasets);
    }
    callback(result);
  };
  context_.catalog.commit_transaction(std::move(transaction), std::move(announce_files));
}

std::optional<Failure> FileStore::check_second_disk() const {
  const auto* const second = find_second_member(context_.host.get_catalog_members());
  // While restarted members wait for it, there is no quorum, and that error gives the remedy.
  if (second == nullptr || second->contact == CatalogStatus::Contact::kLive || second->is_awaited)
    return std::nullopt;
  return Failure{FailureKind::kNodeDownNotApplied,
                 describe_second_member(*second, "is unreachable")};
}

void FileStore::flush_announcements() {
  constexpr size_t kMaxLeaderCount = 8;
  const Bytes announcements = std::exchange(announcements_, {});
  size_t leader_count = 0;
  for (const auto& entry : context_.placement.get_stores()) {
    if (++leader_count > kMaxLeaderCount) return;
    StorageFrames::send(context_.endpoint, entry.second.leader, FileAnnouncementsFrame(),
                        announcements);
  }
}

FileStore::WriteContinuation FileStore::prepare_write(const std::string& user,
                                                      const SharedBytes& content,
                                                      WriteCallback on_done) {
  FileRecord record{.user = user, .size = content->size()};
  if (record.is_inline()) {
    record.id = generate_upload_id();
    record.inline_content = *content;
    return [upload = std::make_shared<Upload>(Upload{std::move(record)}),
            on_done = std::move(on_done)](const std::vector<StoreId>&) { on_done(upload); };
  }
  return std::make_shared<Write>(*this, std::move(record), std::move(on_done))
      ->start_write(content);
}

}  // namespace alate
