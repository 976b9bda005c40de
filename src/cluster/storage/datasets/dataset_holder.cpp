#include "cluster/storage/datasets/dataset_holder.h"

#include <algorithm>
#include <utility>

#include "base/completion_barrier.h"
#include "base/first_call.h"
#include "base/format_count.h"
#include "cluster/storage/datasets/dataset_requests.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLoadRetryDelay = 5s;
constexpr Duration kLoadRetryDelayPerByte = 200ns;
/// Nodes agree on the servers within this time after a change.
constexpr Duration kViewLagTimeout = 10s;
/// From the commit of a put until its coordinator has told the holders.
constexpr Duration kStageTimeout = 1s;
constexpr Duration kReviewRetryDelay = 500ms;
/// Holders learn of a drop from their watches too, so a silent one is not awaited.
constexpr Duration kReleaseTimeout = 500ms;
/// No load that nobody waits for starts while this much of them is being loaded.
constexpr uint64_t kMaxBackgroundBytes = 16 << 20;
constexpr uint64_t kMinLoadBytes = 512 << 10;
constexpr size_t kMaxActiveReviewCount = 16;

}  // namespace

DatasetHolder::DatasetHolder(const StorageContext& context, DatasetLocator& locator,
                             DatasetLoader& loader, LoadLimiter& limiter)
    : context_(context),
      locator_(locator),
      loader_(loader),
      limiter_(limiter),
      memory_(context, limiter, std::bind_front(&DatasetHolder::handle_eviction, this)),
      scan_(context.endpoint, slots_, std::bind_front(&DatasetHolder::review_dataset, this)) {}

void DatasetHolder::start_holding(std::function<bool(const std::string&)> is_staged) {
  is_staged_ = std::move(is_staged);
  register_methods();
  locator_.start_watching(std::bind_front(&DatasetHolder::reconcile_dataset, this), [this] {
    scan_.request_scan();
    const NodeId leader = context_.placement.find_leader(context_.get_store());
    if (leader != kNoNode) context_.requests.send_request(leader, ReassignDatasetsRequest());
  });
}

void DatasetHolder::register_methods() {
  RequestService& requests = context_.requests;
  requests.register_method<LoadDatasetRequest>(
      [this](const auto& request, auto respond) { handle_load_request(request.record, respond); });
  requests.register_method<AssignDatasetsRequest>([this](const auto& request, auto respond) {
    // The sender may not yet know of a drop that preceded this node's watch.
    const bool is_current = locator_.watches_changes_after(request.revision);
    for (const DatasetRecordPtr& record : request.records) {
      locator_.add_record(record, is_current);
      // This node's view of the servers may lag behind the sender's.
      if (const DatasetRecordPtr latest = locator_.find_record(record->name)) obtain_slot(*latest);
      reconcile_dataset(record->name);
    }
    respond();
  });
  requests.register_method<ReleaseDatasetRequest>([this](const auto& request, auto respond) {
    locator_.remove_record(std::string(request.name), request.revision);
    respond();
  });
  requests.register_method<FetchDatasetRequest>([this](const auto& request, auto respond) {
    const std::string name(request.name);
    await_staged_value(name, kStageTimeout, [=, this, file_id = request.file_id] {
      const Payload* value = find_value(name);
      if (value == nullptr || slots_.at(name).file_id != file_id) return respond();
      memory_.record_use(name);
      context_.payload_requests.send_reply(respond.get_address(), *value, {});
    });
  });
}

void DatasetHolder::await_staged_value(const std::string& name, Duration timeout,
                                       const std::function<void()>& on_done) {
  constexpr Duration kPollInterval = 5ms;
  if (find_value(name) != nullptr || !is_staged_(name) || timeout <= Duration::zero())
    return on_done();
  context_.endpoint.start_timer(
      kPollInterval, [=, this] { await_staged_value(name, timeout - kPollInterval, on_done); });
}

bool DatasetHolder::loads_on_demand(const std::string& name) const {
  const auto slot = slots_.find(name);
  return slot != slots_.end() && slot->second.is_on_demand &&
         is_holder(*locator_.find_record(name));
}

void DatasetHolder::record_use(const std::string& name) {
  // The uses that wait for one load count as one.
  const auto slot = slots_.find(name);
  if (slot != slots_.end() && slot->second.waiting_callbacks.empty()) memory_.record_use(name);
}

bool DatasetHolder::is_holder(const DatasetRecord& record) const {
  return std::ranges::count(context_.placement.compute_all_holders(record),
                            context_.endpoint.get_node_id()) > 0;
}

DatasetHolder::Slot* DatasetHolder::find_slot(const DatasetRecord& record) {
  const auto slot = slots_.find(record.name);
  return slot != slots_.end() && slot->second.file_id == record.file.id ? &slot->second : nullptr;
}

DatasetHolder::Slot& DatasetHolder::obtain_slot(const DatasetRecord& record) {
  const auto [slot, is_new] = slots_.try_emplace(record.name);
  if (is_new) {
    slot->second.file_id = record.file.id;
    slot->second.creation_time = context_.endpoint.get_now();
    locator_.set_pinned(record.name, true);
  }
  memory_.update_dataset(record);
  return slot->second;
}

void DatasetHolder::release_slot(const std::string& name) {
  locator_.set_pinned(name, false);
  memory_.remove_dataset(name);
  const auto removed = slots_.extract(name);
  const Slot& slot = removed.mapped();
  for (const CompletionCallback& callback : slot.waiting_callbacks) {
    const DatasetRecordPtr record = locator_.find_record(name);
    record ? load_dataset(record, callback, slot.eviction) : callback(make_dropped_failure(name));
  }
}

void DatasetHolder::schedule_scan(Duration delay) {
  constexpr Duration kDelayPerDataset = 50us;
  const Duration min_delay = kDelayPerDataset * slots_.size();
  next_scan_time_ =
      std::min(next_scan_time_, context_.endpoint.get_now() + std::max(delay, min_delay));
}

void DatasetHolder::reconcile_dataset(const std::string& name) {
  const DatasetRecordPtr record = locator_.find_record(name);
  if (slots_.contains(name) && (!record || find_slot(*record) == nullptr)) release_slot(name);
  if (!record) return;
  if (!is_holder(*record)) {
    if (slots_.contains(name)) schedule_scan(kReviewRetryDelay);
    return;
  }
  Slot& slot = obtain_slot(*record);
  if (!locator_.is_confirmed(name)) schedule_scan(kReviewRetryDelay);
  if (slot.state != State::kUnloaded || (slot.is_on_demand && memory_.is_oversubscribed())) return;
  // A put that is in progress brings the value. And a machine that is cut off would otherwise fill
  // its memory, as the substitute for all others.
  const bool is_named =
      std::ranges::count(record->metadata.holder_names, context_.membership.get_self().name) > 0;
  if (context_.endpoint.get_now() < slot.retry_time || is_staged_(name) ||
      !(is_named || context_.placement.get_servers().reaches_majority())) {
    return schedule_scan(kReviewRetryDelay);
  }
  slot.state = State::kQueued;
  background_queue_.push_back(name);
  start_background_loads();
}

DatasetRecordPtr DatasetHolder::add_request(const DatasetRecordPtr& record,
                                            const CompletionCallback& on_done) {
  locator_.add_record(record, false);
  DatasetRecordPtr latest = locator_.find_record(record->name);
  if (!latest) {
    on_done(make_dropped_failure(record->name));
    return nullptr;
  }
  Slot& slot = obtain_slot(*latest);
  ++slot.request_count;
  if (slot.state != State::kLoaded) recent_names_.push_back(record->name);
  return latest;
}

void DatasetHolder::load_dataset(const DatasetRecordPtr& record, CompletionCallback on_done,
                                 Eviction eviction) {
  const DatasetRecordPtr latest = add_request(record, on_done);
  if (!latest) return;
  Slot& slot = slots_.at(record->name);
  if (slot.state == State::kLoaded) return on_done(std::nullopt);
  slot.waiting_callbacks.push_back(std::move(on_done));
  slot.eviction = std::max(slot.eviction, eviction);
  if (slot.state != State::kLoading) start_load(latest, [] {});
}

void DatasetHolder::handle_load_request(const DatasetRecordPtr& record,
                                        const std::function<void(bool)>& on_done) {
  load_dataset(record, [=, this](const std::optional<Failure>& failure) {
    const auto is_reachable = [this](const Replica& replica) {
      return context_.placement.get_stores().contains(replica.store);
    };
    on_done(
        !failure ||
        (failure->kind == FailureKind::kMemoryLimit && record->metadata.has_content &&
         (record->file.is_inline() || std::ranges::any_of(record->file.replicas, is_reachable))));
  });
}

void DatasetHolder::commit_value(const DatasetRecordPtr& record, StagedValue* staged,
                                 CompletionCallback on_done) {
  const DatasetRecordPtr latest = add_request(record, on_done);
  if (!latest) return;
  Slot& slot = slots_.at(record->name);
  if (staged == nullptr || latest->file.id != record->file.id || slot.state == State::kLoaded)
    return load_dataset(latest, std::move(on_done));
  memory_.record_use(record->name);
  if (!staged->value && slot.state == State::kLoading) return on_done(std::nullopt);
  slot.waiting_callbacks.push_back(std::move(on_done));
  finish_load(*latest, staged->value ? ValueResult(*staged->value)
                                     : make_memory_failure(record->name, record->file.user));
}

void DatasetHolder::request_releases(const DatasetRecord& record, Revision revision,
                                     const std::function<void()>& on_done) {
  const auto finish =
      std::bind_front(accept_first_call<bool>([on_done](bool) { on_done(); }), true);
  const TimerId timer = context_.endpoint.start_timer(kReleaseTimeout, finish);
  const std::vector<NodeId> holders = context_.placement.compute_all_holders(record);
  const auto arrive = make_completion_barrier(holders.size(), [=, this] {
    context_.endpoint.cancel_timer(timer);
    finish();
  });
  for (const NodeId node : holders) {
    context_.requests.send_request(node, ReleaseDatasetRequest{revision, record.name},
                                   [arrive](std::optional<EmptyReply>) { arrive(); });
  }
}

void DatasetHolder::request_loads(const DatasetRecordPtr& record, const std::vector<NodeId>& nodes,
                                  const std::function<void(const std::vector<NodeId>&)>& on_done) {
  const auto loaded_nodes = std::make_shared<std::vector<NodeId>>();
  const auto arrive = make_completion_barrier(nodes.size(), [=] { on_done(*loaded_nodes); });
  for (const NodeId node : nodes) {
    context_.requests.send_request(node, LoadDatasetRequest{record},
                                   [=](std::optional<bool> is_loaded) {
                                     if (is_loaded.value_or(false)) loaded_nodes->push_back(node);
                                     arrive();
                                   });
  }
}

Failure DatasetHolder::make_memory_failure(const std::string& name, const std::string& user) const {
  const Member& self = context_.membership.get_self();
  return {FailureKind::kMemoryLimit,
          "cannot store dataset " + name + ": node " + self.name +
              " has too little memory left for user " + user +
              "; drop datasets or jobs, or raise --max-memory",
          self.id};
}

std::variant<StagedValue, Failure> DatasetHolder::stage_value(const std::string& name,
                                                              const std::string& user,
                                                              const Payload& value) {
  const size_t record_bytes = DatasetRecord{name}.estimate_memory_size() +
                              std::min(compute_payload_size(value), kMaxInlineFileSize);
  // A flood of concurrent puts does not flush the memory.
  const Eviction eviction = memory_.is_half_reserved() ? Eviction::kForbidden : Eviction::kAllowed;
  if (auto charge = memory_.reserve_memory(user, record_bytes, value, eviction))
    return StagedValue{value, std::move(*charge)};
  if (context_.host.is_durable()) {
    if (auto charge = memory_.reserve_memory(user, record_bytes, {}, Eviction::kAllowed))
      return StagedValue{std::nullopt, std::move(*charge)};
  }
  return make_memory_failure(name, user);
}

void DatasetHolder::start_background_loads() {
  if (std::exchange(is_starting_loads_, true)) return;
  while (!background_queue_.empty() && background_bytes_ < kMaxBackgroundBytes) {
    const auto slot = slots_.find(background_queue_.front());
    background_queue_.pop_front();
    if (slot == slots_.end() || slot->second.state != State::kQueued) continue;
    const DatasetRecordPtr record = locator_.find_record(slot->first);
    const uint64_t byte_count = std::max(record->file.size, kMinLoadBytes);
    background_bytes_ += byte_count;
    start_load(record, [=, this] {
      background_bytes_ -= byte_count;
      start_background_loads();
    });
  }
  is_starting_loads_ = false;
}

void DatasetHolder::start_load(const DatasetRecordPtr& record,
                               const std::function<void()>& on_end) {
  slots_.at(record->name).state = State::kLoading;
  limiter_.acquire_buffer(record->file, [=, this](const LoadLimiter::ReleaseFunction& release) {
    read_value(record, [=] {
      release();
      on_end();
    });
  });
}

void DatasetHolder::read_value(const DatasetRecordPtr& record,
                               const std::function<void()>& on_end) {
  Slot* const slot = find_slot(*record);
  if (slot == nullptr || slot->state != State::kLoading) return on_end();
  const std::string& user = record->file.user;
  auto reservation = memory_.reserve_memory(user, record->get_value_size(), {}, slot->eviction);
  if (!reservation) {
    // A request that allows eviction may arrive before the timer.
    context_.endpoint.start_timer(Duration::zero(), [=, this, eviction = slot->eviction] {
      if (const Slot* current = find_slot(*record); current && current->eviction > eviction)
        return read_value(record, on_end);
      finish_load(*record, make_memory_failure(record->name, record->file.user));
      on_end();
    });
    return;
  }
  slot->reservation = std::move(*reservation);
  loader_.load_value(record, true, [=, this](const ValueResult& result) {
    const auto* value = std::get_if<Payload>(&result);
    if (value == nullptr) {
      await_staged_value(record->name, kStageTimeout, [=, this] { finish_load(*record, result); });
    } else if (Slot* current = find_slot(*record); current && current->state != State::kLoaded) {
      // The record may not have had the exact size.
      current->reservation = {};
      const bool has_room =
          memory_.reserve_memory(record->file.user, 0, *value, current->eviction).has_value();
      finish_load(*record,
                  has_room ? result : make_memory_failure(record->name, record->file.user));
    }
    on_end();
  });
}

void DatasetHolder::finish_load(const DatasetRecord& record, const ValueResult& result) {
  Slot* slot = find_slot(record);
  if (slot == nullptr || slot->state == State::kLoaded) return;
  slot->reservation = {};
  slot->eviction = Eviction::kForbidden;
  std::optional<Failure> failure;
  if (const auto* value = std::get_if<Payload>(&result)) {
    slot->state = State::kLoaded;
    memory_.store_value(record, *value);
  } else {
    failure = std::get<Failure>(result);
    const bool is_full = failure->kind == FailureKind::kMemoryLimit;
    slot->state = State::kUnloaded;
    slot->is_on_demand = is_full && record.metadata.has_content;
    slot->retry_time =
        context_.endpoint.get_now() + kLoadRetryDelay + kLoadRetryDelayPerByte * record.file.size;
    if (!slot->is_on_demand || !memory_.is_oversubscribed()) schedule_scan(kLoadRetryDelay);
    if (is_full && !record.metadata.has_content) decline_substitution(record.name);
  }
  const LeasedValue lease = memory_.lease_value(record.name);  // A callback may start other loads.
  for (const CompletionCallback& callback : std::exchange(slot->waiting_callbacks, {}))
    callback(failure);
}

void DatasetHolder::handle_eviction(const std::string& name) {
  Slot& slot = slots_.at(name);
  slot.state = State::kUnloaded;
  slot.is_on_demand = true;
  was_oversubscribed_ = true;
}

void DatasetHolder::decline_substitution(const std::string& name) {
  const Member& self = context_.membership.get_self();
  const DatasetRecordPtr record = locator_.find_record(name);
  DatasetMetadata metadata = record->metadata;
  if (std::ranges::count(metadata.holder_names, self.name) > 0 ||
      std::ranges::count(metadata.full_substitutes, self.id) > 0 ||
      std::ranges::count(context_.placement.compute_holders(*record), self.id) == 0)
    return;
  std::erase_if(metadata.full_substitutes,
                [this](NodeId node) { return context_.membership.is_down(node); });
  metadata.full_substitutes.push_back(self.id);
  context_.catalog.commit_transaction(record->make_update(metadata), [](const CatalogResult&) {});
}

void DatasetHolder::handle_tick() {
  if (!slots_.empty()) memory_.evict_values();  // It reads the machine's memory.
  limiter_.collect_excess_garbage();
  const bool is_oversubscribed = memory_.is_oversubscribed();
  if (std::exchange(was_oversubscribed_, is_oversubscribed) && !is_oversubscribed)
    schedule_scan(Duration::zero());
  for (const std::string& name : std::exchange(recent_names_, {})) review_dataset(name);
  const uint64_t version = context_.placement.get_version();
  const bool has_view_changed = std::exchange(scanned_version_, version) != version;
  if (!has_view_changed && context_.endpoint.get_now() < next_scan_time_) return;
  // The leader may have seen the change first. This node has then ignored later records of which it
  // is now a substitute.
  const NodeId leader = context_.placement.find_leader(context_.get_store());
  if (has_view_changed && leader != kNoNode && leader != context_.endpoint.get_node_id())
    context_.requests.send_request(leader, AssignSubstitutesRequest());
  next_scan_time_ = Instant::max();
  scan_.request_scan();
}

void DatasetHolder::continue_drain(std::vector<std::string>& remaining) {
  handle_tick();
  if (slots_.empty()) return;
  remaining.push_back(format_count(slots_.size(), "dataset") + ", such as " +
                      slots_.begin()->first);
}

void DatasetHolder::review_dataset(const std::string& name) {
  reconcile_dataset(name);
  const auto slot = slots_.find(name);
  if (slot == slots_.end() ||
      (locator_.is_confirmed(name) && is_holder(*locator_.find_record(name))) ||
      std::exchange(slot->second.is_under_review, true)) {
    return;
  }
  review_queue_.push_back(name);
  start_reviews();
}

void DatasetHolder::start_reviews() {
  while (!review_queue_.empty() && active_review_count_ < kMaxActiveReviewCount) {
    const DatasetRecordPtr record = locator_.find_record(review_queue_.front());
    review_queue_.pop_front();
    if (!record || find_slot(*record) == nullptr) continue;
    ++active_review_count_;
    const auto finish_review = [=, this] {
      --active_review_count_;
      if (Slot* slot = find_slot(*record)) slot->is_under_review = false;
      start_reviews();
    };
    // Also after a handover, which fails for as long as this node has missed a drop.
    const auto confirm_record = [=, this] {
      if (find_slot(*record) == nullptr || locator_.is_confirmed(record->name)) {
        context_.endpoint.start_timer(Duration::zero(), finish_review);
      } else {
        locator_.read_record(record->name,
                             [=](const DatasetLocator::LookupResult&) { finish_review(); });
      }
    };
    is_holder(*record) ? confirm_record() : hand_over_dataset(record, confirm_record);
  }
}

void DatasetHolder::hand_over_dataset(const DatasetRecordPtr& record,
                                      const std::function<void()>& on_done) {
  const Slot& initial = *find_slot(*record);
  const bool is_draining = context_.membership.get_self().is_draining;
  if (initial.state != State::kLoaded) {
    const bool is_settled =
        is_draining || context_.endpoint.get_now() - initial.creation_time > kViewLagTimeout;
    if (is_settled && initial.waiting_callbacks.empty()) release_slot(record->name);
    return on_done();
  }
  const std::vector<NodeId> holders = context_.placement.compute_holders(*record);
  request_loads(
      record, holders,
      [=, this, request_count = initial.request_count](const std::vector<NodeId>& loaded_nodes) {
        // A drain does not wait for memory elsewhere, because tasks can still read the file.
        const bool is_replaced = (!holders.empty() && loaded_nodes.size() == holders.size()) ||
                                 (is_draining && record->metadata.has_content);
        // The sender of a request that arrived meanwhile may rely on this copy.
        const Slot* slot = find_slot(*record);
        if (is_replaced && slot != nullptr && slot->request_count == request_count &&
            !is_holder(*locator_.find_record(record->name))) {
          release_slot(record->name);
        }
        on_done();
      });
}

}  // namespace alate
