#include "cluster/tasks/range_runner.h"

#include <algorithm>
#include <utility>

#include "cluster/tasks/sum_merger.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCollectionDelay = 5ms;
constexpr int64_t kMaxBufferedResultSize = 64 << 10;
/// The terms of one addition stay in a core's cache.
constexpr int64_t kMaxBufferedSummandSize = 512 << 10;
/// A larger result of a map goes straight to the caller, because a relay would only copy it.
constexpr size_t kMaxRelayedResultSize = 1024;
constexpr Duration kAgeCheckInterval = 250ms;
constexpr Duration kAgeCheckPause = 4ms;
constexpr size_t kMaxDetachmentsPerStep = 1024;

/// The caller may be waiting for one `async`, and is for a hedge. A straggler's result would often
/// make the caller discard a partial sum.
bool may_delay_results(const RangeHeader& header) {
  const AttemptBatch& batch = *header.batch;
  return batch.is_sum ? header.hedge_reason != HedgeReason::kStraggler
                      : header.number == 1 && !batch.is_coalesced;
}

}  // namespace

bool may_relay_result(const AttemptBatch& batch, NodeId executor, ResultKind kind,
                      const Payload& value) {
  return value.dependencies.is_empty() &&
         ((batch.is_sum && kind == ResultKind::kReturned) || batch.group.node == executor ||
          value.bytes.size() <= kMaxRelayedResultSize);
}

class RangeRunner::TrackedProcesses final : public AttemptProcesses {
 public:
  TrackedProcesses(RunningRangePtr range, RunningRange::Slot& slot)
      : range_(std::move(range)), slot_(slot) {}
  ~TrackedProcesses() override { RunningRange::release_processes(slot_); }

  void permit_effects() override { RunningRange::permit_effects(slot_); }
  void kill_processes() override { range_->kill_attempt(slot_); }

 private:
  RunningRangePtr range_;
  RunningRange::Slot& slot_;
};

RangeRunner::RangeRunner(Endpoint& endpoint, TaskHost& host, Listener& listener,
                         size_t thread_count)
    : endpoint_(endpoint),
      host_(host),
      listener_(listener),
      admission_(endpoint, host, thread_count,
                 {[this](const RunningRangePtr& range, RunningRange::Slot& slot) {
                    return host_.start_attempt({*this, range, slot});
                  },
                  [this](const AttemptSet& ids) { listener_.report_start(ids); }}) {}

void RangeRunner::add_range(const RunningRangePtr& range) {
  ranges_.insert_attempts(range->ids, range);
  admission_.add_range(range);
  while (!age_checks_.empty() && age_checks_.front().range.expired()) age_checks_.pop_front();
  age_checks_.push_back({endpoint_.get_now() + kAgeCheckInterval, range});
  schedule_age_check();
}

std::optional<RangeRunner::TrackedAttempt> RangeRunner::track_attempt(const AttemptId& id) {
  const RunningRangePtr range = ranges_.find_value(id);
  if (!range) return std::nullopt;
  RunningRange::Slot& slot = range->get_slot(id.task.serial);
  if (!range->try_track_attempt(slot)) return std::nullopt;
  remove_attempts(range, AttemptSet(id));
  return TrackedAttempt{range, slot.dataset, std::make_unique<TrackedProcesses>(range, slot)};
}

bool RangeRunner::is_unfinished(const AttemptId& id) const {
  const RunningRangePtr range = ranges_.find_value(id);
  return range && RunningRange::is_pending(range->get_slot(id.task.serial));
}

AttemptSet RangeRunner::prevent_starts(const AttemptSet& ids) {
  AttemptSet unstarted_ids(ids.get_caller(), ids.get_number());
  for (const auto& part : ranges_.select_parts(ids)) {
    part.ids.visit_ids([&](const AttemptId& id) {
      if (part.value->try_kill_unstarted_attempt(part.value->get_slot(id.task.serial)))
        unstarted_ids.add_serial(id.task.serial);
    });
  }
  return unstarted_ids;
}

AttemptMap<RunningRange>::Parts RangeRunner::cancel_attempts(const AttemptSet& ids) {
  auto parts = ranges_.select_parts(ids);
  for (const auto& part : parts) {
    RunningRange& range = *part.value;
    part.ids.visit_ids(
        [&](const AttemptId& id) { range.kill_attempt(range.get_slot(id.task.serial)); });
    remove_attempts(part.value, part.ids);
  }
  return parts;
}

void RangeRunner::remove_attempts(const RunningRangePtr& range, const AttemptSet& ids) {
  ranges_.erase_attempts(ids);
  if (range->has_ended()) collect_results(range, /*may_add=*/false);
}

std::vector<RunningRangePtr> RangeRunner::list_ranges() const {
  std::vector<RunningRangePtr> ranges;
  ranges_.visit_values([&](const RunningRangePtr& range) {
    if (ranges.empty() || ranges.back() != range) ranges.push_back(range);
  });
  return ranges;
}

void RangeRunner::finish_attempt(const RunningRangePtr& range, RunningRange::Slot& slot,
                                 AttemptResult result, bool has_had_children) {
  const RangeHeader& header = range->header;
  const bool is_sum = header.batch->is_sum;
  // A pinned attempt is direct, so the relays would drop its result. It may not be tracked yet.
  const bool may_pack = result.kind == ResultKind::kReturned && !header.batch->is_pinned &&
                        !result.has_survivors && !has_had_children &&
                        !(is_sum && result.value.bytes.size() > SumMerger::kMaxUnthrottledSize);
  // A term is about to be added, so it is not in transit.
  if (may_pack && is_sum && result.value.dependencies.is_empty()) result.charge.reset();
  if (!may_pack || !range->try_finish_attempt(slot, result)) {
    return host_.post_after_output(
        header.batch->group.node,
        [this, id = header.get_id(slot.serial), result = std::move(result)]() mutable {
          listener_.complete_attempt(id, std::move(result));
        });
  }
  if (range->has_ended() || !may_delay_results(header) ||
      range->get_buffered_size() > (is_sum ? kMaxBufferedSummandSize : kMaxBufferedResultSize)) {
    collect_results(range, /*may_add=*/true);
  } else if (!range->is_collection_scheduled && !range->is_collection_scheduled.exchange(true)) {
    host_.post_callback([this, range] { schedule_collection(range); });
  }
}

void RangeRunner::schedule_collection(const RunningRangePtr& range) {
  if (range->has_ended()) return;
  uncollected_ranges_.push_back(range);
  if (uncollected_ranges_.size() > 1) return;
  collection_timer_ = endpoint_.start_timer(kCollectionDelay, [this] {
    for (const auto& entry : std::exchange(uncollected_ranges_, {})) {
      const RunningRangePtr uncollected = entry.lock();
      if (!uncollected) continue;
      uncollected->is_collection_scheduled = false;
      collect_results(uncollected, /*may_add=*/false);
    }
  });
}

void RangeRunner::collect_results(const RunningRangePtr& range, bool may_add) {
  const std::vector<RunningRange::Slot*> slots = range->collect_finished_slots();
  if (slots.empty()) return;
  const AttemptBatch& batch = *range->header.batch;
  const AttemptSet no_ids(batch.group.node, range->header.number);
  RangeResults results{.range = range, .ids = no_ids, .report = {.ids = no_ids}};
  std::vector<Bytes>& values = results.report.values;
  values.reserve(slots.size());
  for (RunningRange::Slot* slot : slots) {
    results.ids.add_serial(slot->serial);
    results.run_time += slot->run_time;
    if (auto& counts = results.dataset_counts; slot->dataset != nullptr) {
      if (counts.empty() || counts.back().first != slot->dataset)
        counts.emplace_back(slot->dataset, 0);
      ++counts.back().second;
    }
    std::shared_ptr<void> charge = std::move(slot->charge);
    if (may_relay_result(batch, range->header.executor, ResultKind::kReturned, slot->payload)) {
      results.report.ids.add_serial(slot->serial);
      values.push_back(std::move(slot->payload.bytes));
      if (batch.ends_with_caller) {
        results.report.times.add_attempt(slot->serial - batch.group.serial, range->header.executor,
                                         slot->phases);
      }
    } else {
      results.direct_results.push_back(
          {slot->serial, std::move(slot->payload), std::move(charge), slot->phases});
    }
  }
  results.run_time /= std::ssize(slots);
  if (may_add && batch.is_sum && values.size() > 1 && may_delay_results(range->header) &&
      is_enabled(Safeguard::kPartialSums)) {
    if (std::optional<Bytes> sum = host_.add_sums(values)) {
      values.resize(1);
      values.front() = std::move(*sum);
    }
  }
  host_.post_after_output(batch.group.node, [this, results = std::move(results)]() mutable {
    const auto parts = ranges_.select_parts(results.ids);
    if (parts.empty()) return;
    results.ids = parts.front().ids;
    ranges_.erase_attempts(results.ids);
    if (ranges_.get_size() == 0) {
      endpoint_.cancel_timer(collection_timer_);
      uncollected_ranges_.clear();
    }
    listener_.complete_attempts(std::move(results));
  });
}

void RangeRunner::schedule_age_check() {
  if (age_checks_.empty() || std::exchange(is_age_check_scheduled_, true)) return;
  const Duration delay = age_checks_.front().due_time - endpoint_.get_now();
  endpoint_.start_timer(std::max(delay, kAgeCheckPause), [this] {
    is_age_check_scheduled_ = false;
    const Instant now = endpoint_.get_now();
    size_t detached_count = 0;
    for (; !age_checks_.empty() && age_checks_.front().due_time <= now &&
           detached_count < kMaxDetachmentsPerStep;
         age_checks_.pop_front()) {
      const RunningRangePtr range = age_checks_.front().range.lock();
      if (range && detach_old_attempts(*range, detached_count))
        age_checks_.push_back({now + kAgeCheckInterval, range});
    }
    schedule_age_check();
  });
}

// Attempts start nearly in order, so a check ends at the first one that is too young.
bool RangeRunner::detach_old_attempts(RunningRange& range, size_t& detached_count) {
  const Instant latest_time = endpoint_.get_now() - kDetachmentAge;
  for (RunningRange::Slot& slot : range.get_slots().subspan(range.old_attempt_count)) {
    const std::optional<Instant> start_time = RunningRange::find_start_time(slot);
    if (start_time != Instant::max()) {
      if (!start_time || *start_time > latest_time) return true;
      if (is_enabled(Safeguard::kLongAttemptAdoption))
        listener_.make_direct(range.header.get_id(slot.serial));
      ++detached_count;
    }
    ++range.old_attempt_count;
  }
  return false;
}

}  // namespace alate
