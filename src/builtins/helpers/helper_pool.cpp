#include "builtins/helpers/helper_pool.h"

#include <deque>
#include <list>
#include <map>
#include <thread>

#include "base/background_thread.h"
#include "process/accounting/file_quota.h"
#include "process/runtime.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kSupervisionInterval{20};
constexpr std::chrono::seconds kIdleTimeout{30};
/// Above this fraction of the share, the account's processes get the memory of idle helpers.
constexpr double kMaxPressureWithIdleHelpers = 0.5;
constexpr std::chrono::milliseconds kIdleTimeoutUnderPressure{100};

struct HelperPool;

}  // namespace

struct Helper {
  enum class State : uint8_t { kIdle, kLeased, kEnded };

  HelperPool& pool;
  State state = State::kIdle;
  std::unique_ptr<HelperProcess> process;
  std::vector<std::shared_ptr<void>> descriptor_reservations;
  bool has_library = false;
  std::thread::id last_thread;
  std::atomic<bool> has_exceeded_share = false;
  std::atomic<bool> is_cpu_metered = false;
  bool was_used = false;  ///< Since the last supervision.
  Instant last_use_time = Clock::now();

  // Only for the supervisor.
  int64_t charged_bytes = 0;
  Duration cpu_time{};
};

namespace {

struct HelperPool {
  std::shared_ptr<Account> account;
  std::list<Helper> helpers;
  std::deque<RequestToken> waiters;

  /// Prefers the helper that this thread used last, which the OS has placed near it.
  HelperLeasePtr try_lease() {
    Helper* chosen = nullptr;
    size_t live_count = 0;
    for (Helper& helper : helpers) {
      live_count += helper.state != Helper::State::kEnded;
      if (helper.state == Helper::State::kIdle &&
          (chosen == nullptr || helper.last_thread == std::this_thread::get_id()))
        chosen = &helper;
    }
    if (chosen == nullptr) {
      if (live_count >= get_runtime().pool.get_slots().size()) return nullptr;
      chosen = &helpers.emplace_back(*this);
    }
    chosen->state = Helper::State::kLeased;
    chosen->last_thread = std::this_thread::get_id();
    return std::make_shared<HelperLease>(*chosen);
  }
};

/// Only its thread destroys a pool or a helper.
class HelperSupervisor {
 public:
  static HelperSupervisor& get_instance() {
    static auto* const instance = new HelperSupervisor;
    return *instance;
  }

  /// Needs `mutex`.
  HelperPool& obtain_pool(Account& account, const HelperKind& kind) {
    if (!is_running_) {
      start_thread();
      is_running_ = true;
    }
    HelperPool& pool = pools_[{&account, kind}];
    if (!pool.account) pool.account = account.shared_from_this();
    return pool;
  }

  void serve_waiters() {
    while (const auto grant = take_grant()) grant->first.complete({.data = grant->second});
  }

  /// Ends an idle helper if `account` has more than three for each worker, and a few. Otherwise
  /// those of many libraries would take all of its open files. Needs `mutex`.
  void end_surplus_helper(const Account& account) {
    size_t live_count = 0;
    Helper* oldest = nullptr;
    for (auto& [key, pool] : pools_) {
      if (key.first != &account) continue;
      for (Helper& helper : pool.helpers) {
        live_count += helper.state != Helper::State::kEnded;
        if (helper.state == Helper::State::kIdle && helper.process &&
            (oldest == nullptr || helper.last_use_time < oldest->last_use_time))
          oldest = &helper;
      }
    }
    if (oldest == nullptr || live_count <= 3 * get_runtime().pool.get_slots().size() + 4) return;
    oldest->state = Helper::State::kEnded;
    oldest->process->kill();
    oldest->descriptor_reservations.clear();
  }

  /// Guards the pools, and each Helper but for what only its lease or the supervisor uses.
  std::mutex mutex;

 private:
  std::optional<std::pair<RequestToken, HelperLeasePtr>> take_grant() {
    const std::lock_guard guard(mutex);
    for (auto& [key, pool] : pools_) {
      if (pool.waiters.empty()) continue;
      if (HelperLeasePtr lease = pool.try_lease()) {
        const RequestToken token = pool.waiters.front();
        pool.waiters.pop_front();
        return {{token, std::move(lease)}};
      }
    }
    return std::nullopt;
  }

  /// The thread ends with the last pool, or with the node.
  void start_thread() {
    const auto has_pools = std::make_shared<bool>(true);
    const auto supervise = bind_to_node([this, has_pools] { *has_pools = supervise_pools(); });
    start_background_thread("alate-helpers", [supervise, has_pools] {
      while (std::exchange(*has_pools, false)) {
        std::this_thread::sleep_for(kSupervisionInterval);
        supervise();
      }
    });
  }

  /// Returns whether a pool remains.
  bool supervise_pools() {
    for (Helper* helper : list_active_helpers()) meter_helper(*helper);
    serve_waiters();
    std::list<Helper> ended_helpers;  // Destroyed without the lock.
    const std::lock_guard guard(mutex);
    for (auto entry = pools_.begin(); entry != pools_.end();) {
      HelperPool& pool = entry->second;
      remove_ended_helpers(pool, ended_helpers);
      entry = pool.helpers.empty() && pool.waiters.empty() ? pools_.erase(entry) : ++entry;
    }
    is_running_ = !pools_.empty();
    return is_running_;
  }

  std::vector<Helper*> list_active_helpers() {
    const std::lock_guard guard(mutex);
    std::vector<Helper*> helpers;
    for (auto& [key, pool] : pools_) {
      for (Helper& helper : pool.helpers) {
        if (!std::exchange(helper.was_used, false) && helper.state != Helper::State::kLeased)
          continue;
        helper.last_use_time = Clock::now();
        if (helper.process) helpers.push_back(&helper);
      }
    }
    return helpers;
  }

  /// A helper whose growth does not fit is killed, so that no Scheme process is stopped for it.
  /// Its charge ends first, so that the next call fits although the process may still be exiting.
  void meter_helper(Helper& helper) {
    if (helper.has_exceeded_share) return;
    Account& account = *helper.pool.account;
    const Duration cpu_time = std::max(helper.cpu_time, helper.process->measure_cpu_time());
    if (helper.is_cpu_metered) account.charge_cpu(cpu_time - helper.cpu_time, Clock::now());
    helper.cpu_time = cpu_time;
    const int64_t growth =
        static_cast<int64_t>(helper.process->measure_memory_bytes()) - helper.charged_bytes;
    if (growth > 0 && account.get_share().get_used_bytes() + growth > account.get_memory_limit()) {
      account.charge_memory(-std::exchange(helper.charged_bytes, 0));
      const std::lock_guard guard(mutex);
      helper.has_exceeded_share = true;
      helper.process->kill();
      if (helper.state == Helper::State::kIdle) helper.state = Helper::State::kEnded;
      return;
    }
    account.charge_memory(growth);
    helper.charged_bytes += growth;
  }

  static void remove_ended_helpers(HelperPool& pool, std::list<Helper>& ended_helpers) {
    const bool has_pressure = pool.account->get_memory_pressure() > kMaxPressureWithIdleHelpers;
    const Instant min_use_time =
        Clock::now() - (has_pressure ? kIdleTimeoutUnderPressure : kIdleTimeout);
    for (auto next = pool.helpers.begin(); next != pool.helpers.end();) {
      const auto helper = next++;
      if (helper->state == Helper::State::kLeased) continue;
      const bool has_exited = !helper->process || helper->process->has_exited();
      if (helper->state == Helper::State::kIdle && helper->last_use_time < min_use_time) {
        helper->state = Helper::State::kEnded;
        if (!has_exited) helper->process->kill();
      }
      if (!has_exited) continue;
      pool.account->charge_memory(-helper->charged_bytes);
      ended_helpers.splice(ended_helpers.end(), pool.helpers, helper);
    }
  }

  std::map<std::pair<Account*, HelperKind>, HelperPool> pools_;
  bool is_running_ = false;
};

std::mutex& get_mutex() { return HelperSupervisor::get_instance().mutex; }

}  // namespace

HelperProcess& HelperLease::obtain_process() {
  if (!helper_->process) {
    {
      const std::lock_guard guard(get_mutex());
      HelperSupervisor::get_instance().end_surplus_helper(*helper_->pool.account);
    }
    while (helper_->descriptor_reservations.size() < HelperProcess::kDescriptorCount) {
      helper_->descriptor_reservations.push_back(
          reserve_file_descriptor(helper_->pool.account->get_share()));
    }
    auto process = std::make_unique<HelperProcess>();
    const std::lock_guard guard(get_mutex());
    helper_->process = std::move(process);
  }
  return *helper_->process;
}

bool HelperLease::has_library() const { return helper_->has_library; }
void HelperLease::mark_library_loaded() { helper_->has_library = true; }
bool HelperLease::has_exceeded_share() const { return helper_->has_exceeded_share; }
void HelperLease::start_cpu_metering() { helper_->is_cpu_metered = true; }

bool HelperLease::release_helper() {
  Helper* const helper = std::exchange(helper_, nullptr);
  if (helper == nullptr) return false;
  const std::lock_guard guard(get_mutex());
  const bool must_end = !is_reusable || helper->has_exceeded_share;
  if (must_end && helper->process) helper->process->kill();
  helper->state = must_end ? Helper::State::kEnded : Helper::State::kIdle;
  helper->was_used = true;
  helper->is_cpu_metered.store(false, std::memory_order_relaxed);
  return !helper->pool.waiters.empty();
}

void HelperLease::finish() {
  if (release_helper()) HelperSupervisor::get_instance().serve_waiters();
}

HelperLeasePtr try_lease_helper(Account& account, const HelperKind& kind) {
  const std::lock_guard guard(get_mutex());
  HelperPool& pool = HelperSupervisor::get_instance().obtain_pool(account, kind);
  return pool.waiters.empty() ? pool.try_lease() : nullptr;
}

void enqueue_helper_waiter(Account& account, const HelperKind& kind, RequestToken token) {
  HelperSupervisor& supervisor = HelperSupervisor::get_instance();
  {
    const std::lock_guard guard(supervisor.mutex);
    supervisor.obtain_pool(account, kind).waiters.push_back(token);
  }
  supervisor.serve_waiters();
}

}  // namespace alate
