#include "process/speculation/speculation.h"

#include "base/check.h"
#include "base/mix_bits.h"
#include "bytecode/named_procedure.h"
#include "heap/unlimited_allocation.h"
#include "objects/proxy.h"
#include "process/workers/worker.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxCachedCellCount = 64;
constexpr int64_t kMaxCheckpointBytes = int64_t{64} << 20;
/// A process that has made fewer reads does not speculate on a cell of its own node.
constexpr int64_t kMinLocalReadCount = 32;

constexpr Duration kMinConfirmationInterval = 2ms;
constexpr Duration kMaxConfirmationInterval = 250ms;
/// The interval is this multiple of the cost of a confirmation and a checkpoint.
constexpr int kIntervalPerCost = 16;

enum class Mode : uint8_t {
  kOn,
  /// Every read goes to the home, which makes a loop that reads a remote variable hundreds of times
  /// slower. It is for comparisons; see journal/speculative-reads.md.
  kOff,
  /// For tests: speculates on local cells too from the first read, and fails half of the
  /// confirmations.
  kRollback,
};

Mode mode = Mode::kOff;
Speculation::VersionQuery query_version;
std::atomic<uint64_t> rollback_count = 0;
std::atomic<int64_t> node_unconfirmed_bytes = 0;

Mode read_mode() {
  const char* value = std::getenv("ALATE_SPECULATION");
  const std::string name = value == nullptr || *value == '\0' ? "on" : value;
  if (name == "on") return Mode::kOn;
  if (name == "off") return Mode::kOff;
  if (name == "rollback") return Mode::kRollback;
  throw std::invalid_argument("ALATE_SPECULATION must be on, off or rollback, not " + name);
}

bool is_rollback_forced() {
  static std::atomic<uint64_t> count = 0;
  return mode == Mode::kRollback && mix_bits(++count) % 2 == 0;
}

/// `target` is a result of BoundObject::resolve_moves, here and below.
CellCache& get_cache(BoundObject& target) { return static_cast<Proxy&>(target).get_cell_cache(); }

int64_t get_read_cost(BoundObject& target) {
  if (target.is_proxy())
    return SpeculationBudget::compute_remote_read_cost(get_cache(target).get_round_trip());
  return mode == Mode::kRollback ? SpeculationBudget::kMinRemoteReadCost
                                 : SpeculationBudget::kLocalReadCost;
}

int64_t count_shared_reads(const CallContext& call) {
  const Value time = call.get_dynamic(DynamicRegister::kReadClock);
  return time.is_fixnum() ? time.get_fixnum() / 2 : 0;
}

/// Returns the size of the running process's heap, or 0 if it may be too large for a checkpoint.
int64_t measure_small_heap() {
  const auto byte_count = static_cast<int64_t>(Worker::get_current().get_heap().get_size());
  return byte_count <= kMaxCheckpointBytes ? byte_count : 0;
}

/// The checkpoint must leave room for the rest of the process's memory share.
int64_t get_available_bytes(Worker& worker) {
  const MemoryShare& share = worker.get_process().get_account().get_share();
  const double free_part = 1 - share.get_expected_pressure();
  const auto limit = static_cast<double>(share.get_limit());
  return static_cast<int64_t>(std::clamp<double>(free_part * limit / 8, 0, kMaxCheckpointBytes));
}

}  // namespace

struct Speculation::Confirmation {
  std::atomic<size_t> pending_count = 0;
  std::atomic<bool> has_failed = false;
};

Speculation::Speculation(Process& process) : process_(process), budget_(measure_small_heap()) {}

void Speculation::install_version_query(VersionQuery query) {
  mode = read_mode();
  query_version = std::move(query);
}

uint64_t Speculation::get_rollback_count() { return rollback_count; }

CachedRead* Speculation::add_cached_read(BoundObject& cell) {
  // A read at the home must take its answer.
  if (reads_.size() == kMaxCachedCellCount || has_started_request()) return nullptr;
  BoundObject& target = cell.resolve_moves();
  const std::optional<CellState> state = find_latest_state(target);
  if (!state) return nullptr;
  if (target.is_proxy()) {
    confirmation_interval_ =
        std::max(confirmation_interval_, kIntervalPerCost * get_cache(target).get_round_trip());
  }
  mark_if_collecting(cell.get_value());
  return &reads_.emplace_back(CachedRead{&cell, *state, get_read_cost(target)});
}

void Speculation::set_running(bool is_running) {
  Worker::get_current().get_machine().is_speculating = is_running;
  running_speculation_ = is_running ? this : nullptr;
  for (CachedRead& read : reads_) read.log_epoch = 0;
}

Speculation* Speculation::obtain_for_checkpoint() {
  Process& process = Worker::get_current().get_process();
  if (mode == Mode::kOff || process.flags.is_speculating || process.is_in_critical_section() ||
      has_started_request())
    return nullptr;
  if (process.find_extension() == nullptr) {
    const std::lock_guard guard(process.lock);
    process.get_extension();
  }
  std::shared_ptr<Speculation>& speculation = process.find_extension()->speculation;
  if (speculation == nullptr) speculation = std::make_shared<Speculation>(process);
  return speculation.get();
}

bool Speculation::request_checkpoint(BoundObject& cell) {
  BoundObject& target = cell.resolve_moves();
  const int64_t read_cost = get_read_cost(target);
  if (read_cost == SpeculationBudget::kLocalReadCost
          ? count_shared_reads(Worker::get_current().get_machine()) < kMinLocalReadCount
          : !find_latest_state(target))
    return false;
  Speculation* speculation = obtain_for_checkpoint();
  if (speculation == nullptr) return false;
  if (speculation->budget_.get_max_checkpoint_bytes() > 0)
    return speculation->process_.flags.is_speculating = true;
  speculation->budget_.record_uncached_read(read_cost);
  return false;
}

void Speculation::take_checkpoint_if_worthwhile() {
  Speculation* speculation = obtain_for_checkpoint();
  if (speculation != nullptr && speculation->budget_.get_max_checkpoint_bytes() > 0)
    speculation->take_checkpoint();
}

void Speculation::take_checkpoint() {
  Worker& worker = Worker::get_current();
  const int64_t max_bytes =
      std::min(budget_.get_max_checkpoint_bytes(), get_available_bytes(worker));
  checkpoint_ = Checkpoint::capture_process(worker.get_machine(), process_.mailbox, max_bytes);
  process_.flags.is_speculating = checkpoint_.has_value();
  set_running(checkpoint_.has_value());
  if (!checkpoint_) return budget_.record_failed_checkpoint(max_bytes);
  const size_t byte_count = checkpoint_->get_message().get_size();
  process_.find_extension()->checkpoint_bytes = byte_count;
  checkpoint_time_ = Clock::now();
  // A copy takes about a nanosecond per byte.
  confirmation_interval_ = std::max(
      {confirmation_interval_, kMinConfirmationInterval, Duration(kIntervalPerCost * byte_count)});
}

RunStatus Speculation::continue_process(std::optional<RunStatus> status) {
  Machine& machine = Worker::get_current().get_machine();
  // A process that often blocks may never exhaust its fuel.
  if (!status && !confirmation_ && is_confirmation_due(Clock::now())) machine.request_poll();
  for (;; status = machine.run()) {
    if (status && !process_.flags.is_speculating) return *status;
    if (!checkpoint_) {
      ALATE_CHECK(status == RunStatus::kSuspended);  // By request_checkpoint's caller.
      take_checkpoint();
      continue;
    }
    if (status == RunStatus::kFinished || status == RunStatus::kFailed) {
      defer_exit(*status);
      start_confirmation();
    } else if (status == RunStatus::kNeedsConfirmation) {
      start_confirmation();
    } else if (status == RunStatus::kYielded && is_confirmation_due(Clock::now())) {
      confirmation_interval_ = 2 * std::min(confirmation_interval_, kMaxConfirmationInterval);
      start_confirmation();
    }
    if (confirmation_) {
      const Verdict verdict = get_verdict();
      if (verdict == Verdict::kPending) {
        set_running(false);
        return RunStatus::kSuspended;
      }
      apply_verdict(verdict);
    }
    const bool is_descheduled = status == RunStatus::kYielded || status == RunStatus::kSuspended;
    set_running(process_.flags.is_speculating && !is_descheduled);
    if (is_descheduled) return *status;
  }
}

void Speculation::defer_exit(RunStatus status) {
  static const Value kEntryPoint = find_named_procedure("%end-process").value();
  Machine& machine = Worker::get_current().get_machine();
  const UnlimitedAllocation allocation(machine.get_heap());
  machine.start(kEntryPoint,
                machine.get_heap().make_list(
                    {machine.get_result(), Value::from_boolean(status == RunStatus::kFailed)}));
}

bool Speculation::is_confirmation_due(Instant now) const {
  return now >= checkpoint_time_ + std::min(confirmation_interval_, kMaxConfirmationInterval) ||
         has_outdated_read() || Worker::get_current().get_meter().get_memory_pressure() > 1;
}

bool Speculation::has_outdated_read() const {
  return std::ranges::any_of(reads_, [](const CachedRead& read) {
    BoundObject& target = read.cell->resolve_moves();
    return read.state.version < (target.is_proxy()
                                     ? get_cache(target).get_version()
                                     : static_cast<SharedCell&>(target).get_state().version);
  });
}

void Speculation::start_confirmation() {
  const auto confirmation = confirmation_ = std::make_shared<Confirmation>();
  confirmation->has_failed = has_outdated_read();
  for (const CachedRead& read : reads_) {
    if (confirmation->has_failed) return;
    BoundObject& target = read.cell->resolve_moves();
    if (!target.is_proxy()) {
      if (static_cast<SharedCell&>(target).get_state().version != read.state.version)
        confirmation->has_failed = true;
      continue;
    }
    ++confirmation->pending_count;
    query_version(target, [confirmation, pid = process_.get_pid(),
                           expected_version = read.state.version](std::optional<int64_t> version) {
      if (version != expected_version) confirmation->has_failed = true;
      if (--confirmation->pending_count == 0 || confirmation->has_failed)
        get_runtime().wake_process(pid);
    });
  }
}

Speculation::Verdict Speculation::get_verdict() const {
  const bool is_answered = confirmation_->pending_count == 0;  // Before the load of `has_failed`.
  if (confirmation_->has_failed) return Verdict::kChanged;
  return is_answered ? Verdict::kUnchanged : Verdict::kPending;
}

void Speculation::settle_immediately() {
  const auto is_local = [](const CachedRead& read) {
    return !read.cell->resolve_moves().is_proxy();
  };
  if (!confirmation_ && std::ranges::all_of(reads_, is_local)) start_confirmation();
  const bool is_confirmed = confirmation_ && get_verdict() == Verdict::kUnchanged;
  apply_verdict(is_confirmed ? Verdict::kUnchanged : Verdict::kChanged);
}

void Speculation::set_unconfirmed_bytes(size_t byte_count) {
  const auto growth =
      static_cast<int64_t>(byte_count - std::exchange(unconfirmed_bytes_, byte_count));
  if (growth == 0) return;
  process_.get_account().get_share().unconfirmed_bytes += growth;
  node_unconfirmed_bytes += growth;
}

bool Speculation::update_unconfirmed_bytes() {
  if (!checkpoint_) return true;
  const size_t previous_bytes = unconfirmed_bytes_;
  const size_t size = process_.get_memory_size();
  set_unconfirmed_bytes(size - std::min(size, process_.get_charged_bytes()));
  if (unconfirmed_bytes_ <= previous_bytes ||
      (process_.get_account().get_share().get_expected_pressure() <= 1 &&
       node_unconfirmed_bytes <= get_runtime().owners.get_budget()->get_free_bytes()))
    return true;
  get_scheduler().run_on_process(process_.get_pid(), [](Machine* /*machine*/) {});
  return false;
}

void Speculation::apply_verdict(Verdict verdict) {
  Machine& machine = Worker::get_current().get_machine();
  const auto byte_count = static_cast<int64_t>(checkpoint_->get_message().get_size());
  if (verdict == Verdict::kUnchanged && !is_rollback_forced()) {
    int64_t saved_cost = 0;  // The confirmation has cost one read of each cell.
    for (const CachedRead& read : reads_) saved_cost += (read.read_count - 1) * read.read_cost;
    budget_.record_commit(byte_count, saved_cost);
  } else {
    ++rollback_count;
    cancel_request();
    checkpoint_->restore_process(machine, process_.mailbox);
    budget_.record_rollback(byte_count);
    confirmation_interval_ = {};
  }
  set_unconfirmed_bytes(0);
  checkpoint_.reset();
  reads_.clear();
  confirmation_.reset();
  process_.find_extension()->checkpoint_bytes = 0;
  process_.flags.is_speculating = false;
  set_running(false);
}

void Speculation::visit_roots(const Scheduler::RootVisitor& visitor) const {
  if (checkpoint_) visitor.visit_message(checkpoint_->get_message());
  for (const CachedRead& read : reads_) {
    visitor.visit_value(read.cell->get_value());
    visitor.visit_value(read.state.content);
  }
}

}  // namespace alate
