#include "cluster/tasks/work_stealer.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "cluster/safeguards.h"
#include "cluster/timing.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// A thief asks while it has at most this many attempts per thread, so its workers need not idle.
constexpr size_t kMaxAttemptsPerThread = 2;
/// Below half of an executor's window; see TaskPacer.
constexpr size_t kMaxStolenPerThread = 64;
constexpr size_t kMaxStolenCount = AttemptRange::kMaxSize;
/// The fraction of a victim's queue that one thief takes, so that some is left for the others.
constexpr size_t kQueueDivisor = 4;
constexpr size_t kMaxCachedFileCount = 256;
/// A shorter queue is about to be worked off.
constexpr Duration kMinWaitTime = 100ms;
/// A thief that cannot fetch a dataset must not use up a task's attempts.
constexpr uint32_t kMaxAttemptNumber = 2;
constexpr Duration kFetchTimePerByte = 10ns;
constexpr Duration kArrivalTimeout = 500ms;

}  // namespace

WorkStealer::WorkStealer(const ClusterServices& services, TaskHost& host, RangeRunner& runner,
                         DatasetStore& datasets, Callbacks callbacks)
    : services_(services),
      host_(host),
      runner_(runner),
      datasets_(datasets),
      callbacks_(std::move(callbacks)),
      backoff_(services.endpoint.get_timing().steal_retry) {
  services.requests.register_method<StealTasksRequest>([this](const auto& request, auto respond) {
    respond(handle_request(request, respond.get_requester()));
  });
  if (services.membership.get_self().is_ephemeral && is_enabled(Safeguard::kWorkStealing))
    schedule_request(backoff_.get_delay());
}

void WorkStealer::schedule_request(Duration delay) {
  services_.endpoint.start_timer(delay, [this] { send_request(); });
}

void WorkStealer::send_request() {
  Endpoint& endpoint = services_.endpoint;
  const Member& self = services_.membership.get_self();
  if (callbacks_.count_attempts() > kMaxAttemptsPerThread * self.thread_count ||
      endpoint.get_now() < arrival_deadline_) {
    backoff_.reset_delay();
    return schedule_request(backoff_.get_delay());
  }
  const std::vector<const Member*>& executors = services_.servers.list_executors();
  const NodeId victim =
      executors.empty() ? self.id : executors[endpoint.generate_random() % executors.size()]->id;
  if (victim == self.id || !services_.servers.is_executor(self.id) || self.is_draining)
    return schedule_request(backoff_.take_delay());

  const StealTasksRequest request{static_cast<uint32_t>(kMaxStolenPerThread * self.thread_count),
                                  host_.get_load() < kFullLoad,
                                  datasets_.list_cached_files(kMaxCachedFileCount)};
  // The attempts can arrive before the reply.
  arrival_deadline_ = endpoint.get_now() + kArrivalTimeout;
  const auto handle_reply = [this](std::optional<bool> has_stolen) {
    if (has_stolen.value_or(false)) {
      backoff_.reset_delay();
    } else {
      arrival_deadline_ = {};
    }
    schedule_request(backoff_.take_delay());
  };
  services_.requests.send_request(victim, request, handle_reply, kArrivalTimeout);
}

bool WorkStealer::handle_request(const StealTasksRequest& request, NodeId thief) {
  std::vector<Candidate> candidates = list_candidates();
  const size_t max_count =
      std::min({candidates.size() / kQueueDivisor + (request.has_idle_worker ? 1 : 0),
                size_t{request.max_count}, kMaxStolenCount});
  select_by_dataset(candidates, request, thief);
  candidates.resize(std::min(candidates.size(), max_count));
  std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
    return std::tuple(candidate.id.task.node, candidate.id.number, candidate.id.task.serial);
  });
  std::vector<AttemptSet> sets;
  for (const Candidate& candidate : candidates) append_attempts(sets, AttemptSet(candidate.id));
  for (const AttemptSet& ids : sets) callbacks_.give_up_attempts(ids, thief);
  stolen_count_ += candidates.size();
  return !sets.empty();
}

std::vector<WorkStealer::Candidate> WorkStealer::list_candidates() const {
  std::vector<RunningRangePtr> ranges = runner_.list_ranges();
  std::erase_if(ranges, [this](const RunningRangePtr& range) {
    const RangeHeader& header = range->header;
    return range->is_exhausted() || header.batch->is_pinned ||
           header.hedge_reason != HedgeReason::kNone || header.number > kMaxAttemptNumber ||
           header.batch->account->get_service()->is_interactive() ||
           services_.endpoint.get_now() - range->arrival_time < kMinWaitTime;
  });
  std::ranges::stable_sort(ranges, std::greater(), &RunningRange::arrival_time);
  std::vector<Candidate> candidates;
  std::set<const RunningRange*> visited_ranges;
  for (const RunningRangePtr& range : ranges) {
    if (candidates.size() >= kQueueDivisor * kMaxStolenCount) break;
    if (!visited_ranges.insert(range.get()).second) continue;
    const Duration wait_time = services_.endpoint.get_now() - range->arrival_time;
    for (const RunningRange::Slot& slot : range->get_slots() | std::views::reverse) {
      if (RunningRange::is_pending(slot) && !RunningRange::find_start_time(slot))
        candidates.push_back({range->header.get_id(slot.serial), slot.dataset, wait_time});
    }
  }
  return candidates;
}

void WorkStealer::select_by_dataset(std::vector<Candidate>& candidates,
                                    const StealTasksRequest& request, NodeId thief) const {
  struct Fetch {
    Duration time{};
    uint64_t rank = 0;  // So that a thief gets the same datasets from each victim and each map.
    bool is_selected = false;
  };
  std::map<std::string_view, Fetch> fetches{{"", {}}};
  const auto get_fetch = [&](const Candidate& candidate) -> Fetch& {
    const std::string_view name = candidate.dataset ? candidate.dataset->name : std::string_view();
    const auto [entry, is_new] = fetches.try_emplace(name);
    if (!is_new) return entry->second;
    const DatasetRecordPtr record = services_.locator.find_record(candidate.dataset->name);
    if (record && std::ranges::count(request.cached_files, record->file.id) == 0) {
      entry->second = {kFetchTimePerByte * record->get_value_size(),
                       rank_for_file(record->file.id, thief) | 1};
    }
    return entry->second;
  };
  std::ranges::stable_sort(candidates, {},
                           [&](const Candidate& candidate) { return get_fetch(candidate).rank; });
  Duration total_time{};
  std::erase_if(candidates, [&](const Candidate& candidate) {
    Fetch& fetch = get_fetch(candidate);
    if (!fetch.is_selected && total_time + fetch.time <= candidate.wait_time) {
      fetch.is_selected = true;
      total_time += fetch.time;
    }
    return !fetch.is_selected;
  });
}

}  // namespace alate
