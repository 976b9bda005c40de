#include "cluster/tasks/running_range.h"

#include <algorithm>
#include <utility>

#include "base/mix_bits.h"
#include "cluster/tasks/async_call.h"
#include "cluster/tasks/range_runner.h"

namespace alate {
namespace {

/// Counting a smaller result would cost more than it can buffer in a whole range.
constexpr size_t kMinCountedResultSize = 64;

int64_t count_buffered_bytes(const Payload& result) {
  return result.bytes.size() < kMinCountedResultSize ? 0 : std::ssize(result.bytes);
}

}  // namespace

RunningRange::RunningRange(AttemptRange range, Instant now, Duration wall_time)
    : header(range),
      ids(range.list_ids()),
      arrival_time(now),
      transfer_time(wall_time - std::clamp(header.batch->submit_time, Duration(), 2 * wall_time) -
                    header.queue_time),
      slots_(range.elements.size()),
      pending_count_(slots_.size()) {
  const bool is_permitted = header.batch->is_permitted || !is_enabled(Safeguard::kClaim);
  for (size_t index = 0; RangeElement & element : range.elements) {
    Slot& slot = slots_[index++];
    slot.serial = element.serial;
    slot.dataset = element.dataset;
    slot.payload = std::move(element.argument);
    slot.flags.store(is_permitted ? kPermitted : 0, std::memory_order_relaxed);
  }
}

RunningRange::Slot& RunningRange::get_slot(uint64_t serial) {
  return *std::ranges::lower_bound(slots_, serial, {}, &Slot::serial);
}

RunningRange::Slot* RunningRange::take_slot() {
  for (;;) {
    const size_t index = cursor_++;
    if (index >= slots_.size()) return nullptr;
    if ((slots_[index].flags & kKilled) == 0) return &slots_[index];
  }
}

bool RunningRange::attach_processes(Slot& slot,
                                    const std::shared_ptr<AttemptProcesses>& processes) {
  slot.processes = processes;
  uint8_t flags = slot.flags;
  do {
    if ((flags & kKilled) != 0) {
      slot.processes.reset();
      return false;
    }
  } while (!slot.flags.compare_exchange_weak(flags, flags | kStarted));
  if ((flags & kPermitted) != 0) processes->permit_effects();
  return true;
}

bool RunningRange::try_remove_attempt(Slot& slot, Flag flag, uint8_t excluded_flags) {
  uint8_t flags = slot.flags;
  do {
    if ((flags & excluded_flags) != 0) return false;
  } while (!slot.flags.compare_exchange_weak(flags, flags | flag));
  --pending_count_;
  return true;
}

bool RunningRange::try_finish_attempt(Slot& slot, AttemptResult& result) {
  const int64_t size = count_buffered_bytes(result.value);
  slot.payload = std::move(result.value);
  slot.charge = std::move(result.charge);
  slot.run_time = result.run_time;
  slot.phases = result.phases;
  if (!try_remove_attempt(slot, kFinished)) {
    result.value = std::move(slot.payload);
    result.charge = std::move(slot.charge);
    return false;
  }
  slot.processes.reset();
  if (size != 0) buffered_size_ += size;
  return true;
}

std::vector<RunningRange::Slot*> RunningRange::collect_finished_slots() {
  std::vector<Slot*> finished_slots;
  const size_t end_index = std::min(cursor_.load(), slots_.size());
  size_t first_pending_index = end_index;
  int64_t size = 0;
  for (size_t index = first_uncollected_index_; index < end_index; ++index) {
    Slot& slot = slots_[index];
    const uint8_t flags = slot.flags;
    if ((flags & kRemovalFlags) == 0) first_pending_index = std::min(first_pending_index, index);
    if ((flags & (kFinished | kCollected)) != kFinished ||
        (slot.flags.fetch_or(kCollected) & kCollected) != 0)
      continue;
    finished_slots.push_back(&slot);
    size += count_buffered_bytes(slot.payload);
  }
  // A concurrent collection may store a lower index, which only causes a longer scan.
  first_uncollected_index_ = first_pending_index;
  buffered_size_ -= size;
  return finished_slots;
}

bool RunningRange::try_track_attempt(Slot& slot) { return try_remove_attempt(slot, kTracked); }

void RunningRange::permit_effects(Slot& slot) {
  const uint8_t flags = slot.flags.fetch_or(kPermitted);
  if ((flags & (kStarted | kKilled)) == kStarted) slot.processes->permit_effects();
}

void RunningRange::release_processes(Slot& slot) {
  if ((slot.flags & kStarted) != 0) slot.processes.reset();
}

void RunningRange::kill_attempt(Slot& slot) {
  if (!try_remove_attempt(slot, kKilled)) {
    if ((slot.flags & (kTracked | kKilled)) != kTracked) return;
    slot.flags |= kKilled;
  }
  if ((slot.flags & kStarted) != 0) return std::exchange(slot.processes, {})->kill_processes();
  release_input(slot);
}

bool RunningRange::try_kill_unstarted_attempt(Slot& slot) {
  if (!try_remove_attempt(slot, kKilled, kRemovalFlags | kStarted)) return false;
  release_input(slot);
  return true;
}

void RunningRange::release_input(Slot& slot) {
  slot.payload = {};
  slot.dataset_value.reset();
}

std::optional<Instant> RunningRange::find_start_time(const Slot& slot) {
  const uint8_t flags = slot.flags;
  if ((flags & (kFinished | kKilled)) != 0) return Instant::max();
  return (flags & kStarted) != 0 ? std::optional(slot.start_time) : std::nullopt;
}

bool StartedAttempt::attach_processes(const std::shared_ptr<AttemptProcesses>& processes) {
  if (!range_->attach_processes(*slot_, processes)) return false;
  argument = std::move(slot_->payload);
  dataset_value = std::move(slot_->dataset_value);
  const auto derive_lineage = [](uint64_t group_lineage, size_t index) {
    return mix_bits(group_lineage + mix_bits(index + 1));
  };
  if (!get_batch().is_coalesced) {
    lineage_ = derive_lineage(get_batch().lineage, get_task_index());
    return true;
  }
  AsyncCall call = unpack_async_call(std::move(argument));
  own_procedure_ = std::move(call.procedure);
  argument = {std::move(call.argument)};
  lineage_ = derive_lineage(call.lineage, 0);
  return true;
}

void StartedAttempt::report_running() {
  if (running_time_) return;
  running_time_ = runner_->read_clock();
  runner_->get_admission().pass_credit(range_, *running_time_);
}

void StartedAttempt::begin_transfer() {
  if (!transfer_start_time_) transfer_start_time_ = runner_->read_clock();
}

void StartedAttempt::end_transfer() {
  if (const std::optional<Instant> start_time = std::exchange(transfer_start_time_, std::nullopt))
    phases_.transferring += runner_->read_clock() - *start_time;
}

void StartedAttempt::report_result(AttemptResult result, bool has_had_children) {
  if (running_time_) result.run_time = runner_->read_clock() - *running_time_;
  end_transfer();
  result.phases = {
      .queued = range_->header.queue_time +
                std::max(running_time_.value_or(slot_->start_time) - range_->arrival_time, {}),
      .transferring = range_->transfer_time + phases_.transferring,
      .compiling = phases_.compiling,
      .computing = std::max(result.run_time - phases_.transferring - phases_.compiling, {})};
  runner_->get_admission().record_exit(*range_, result.run_time);
  runner_->finish_attempt(range_, *slot_, std::move(result), has_had_children);
  report_running();
}

}  // namespace alate
