#include "base/descriptor_poller.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <span>
#include <system_error>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/background_thread.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kSweepInterval{250};

class DescriptorPoller {
 public:
  explicit DescriptorPoller(uint32_t events) : events_(events) {}

  void add_callback(int descriptor, Duration timeout, std::function<void()> callback) {
    const std::lock_guard lock(mutex_);
    if (!is_started_) start_thread();
    const auto [entry, is_new] = waits_.try_emplace(descriptor, Wait{Clock::now() + timeout});
    entry->second.callbacks.push_back(std::move(callback));
    // epoll refuses a closed descriptor, and a regular file, which is always ready.
    if (is_new && !add_descriptor(descriptor, events_)) end_wait(descriptor);
    if (!due_callbacks_.empty() || std::exchange(is_idle_, false)) eventfd_write(wakeup_, 1);
  }

  void remove_descriptor(int descriptor) {
    const std::lock_guard lock(mutex_);
    if (end_wait(descriptor)) eventfd_write(wakeup_, 1);
  }

 private:
  struct Wait {
    Instant deadline;
    std::vector<std::function<void()>> callbacks;
  };

  void start_thread() {
    if (epoll_ < 0) epoll_ = epoll_create1(EPOLL_CLOEXEC);
    if (wakeup_ < 0) wakeup_ = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
    if (!add_descriptor(wakeup_, EPOLLIN) && errno != EEXIST)
      throw std::system_error(errno, std::generic_category(), "cannot create the poller of ports");
    start_background_thread("alate-ports", [this] { run_thread(); });
    is_started_ = true;
  }

  bool add_descriptor(int descriptor, uint32_t events) const {
    epoll_event event{.events = events, .data = {.fd = descriptor}};
    return epoll_ctl(epoll_, EPOLL_CTL_ADD, descriptor, &event) == 0;
  }

  bool end_wait(int descriptor) {
    auto entry = waits_.extract(descriptor);
    if (!entry) return false;
    epoll_ctl(epoll_, EPOLL_CTL_DEL, descriptor, nullptr);
    std::ranges::move(entry.mapped().callbacks, std::back_inserter(due_callbacks_));
    return true;
  }

  void end_expired_waits() {
    const Instant now = Clock::now();
    if (now < next_sweep_time_) return;
    next_sweep_time_ = now + kSweepInterval;
    std::vector<int> descriptors;
    for (const auto& [descriptor, wait] : waits_) {
      if (wait.deadline <= now) descriptors.push_back(descriptor);
    }
    for (const int descriptor : descriptors) end_wait(descriptor);
    is_idle_ = waits_.empty();
  }

  [[noreturn]] void run_thread() {
    std::array<epoll_event, 256> events{};
    for (int timeout_ms = 0;;) {
      const int count = epoll_wait(epoll_, events.data(), events.size(), timeout_ms);
      std::unique_lock lock(mutex_);
      for (const epoll_event& event : std::span(events.data(), std::max(count, 0))) {
        eventfd_t ignored = 0;
        if (event.data.fd == wakeup_) eventfd_read(wakeup_, &ignored);
        end_wait(event.data.fd);
      }
      end_expired_waits();
      timeout_ms = is_idle_ ? -1 : static_cast<int>(kSweepInterval.count());
      const auto callbacks = std::exchange(due_callbacks_, {});
      lock.unlock();
      for (const auto& callback : callbacks) callback();
    }
  }

  const uint32_t events_;
  std::mutex mutex_;
  bool is_started_ = false;
  int epoll_ = -1;
  int wakeup_ = -1;
  std::unordered_map<int, Wait> waits_;
  std::vector<std::function<void()>> due_callbacks_;
  Instant next_sweep_time_;
  bool is_idle_ = false;  // The thread waits without a timeout.
};

DescriptorPoller& get_poller(Readiness readiness) {
  static auto* const input_poller = new DescriptorPoller(EPOLLIN);
  static auto* const output_poller = new DescriptorPoller(EPOLLOUT);
  return readiness == Readiness::kReadable ? *input_poller : *output_poller;
}

}  // namespace

void call_when_descriptor_ready(int descriptor, Readiness readiness, Duration timeout,
                                std::function<void()> callback) {
  get_poller(readiness).add_callback(descriptor, timeout, bind_to_node(std::move(callback)));
}

void end_descriptor_waits(int descriptor, Readiness readiness) {
  get_poller(readiness).remove_descriptor(descriptor);
}

}  // namespace alate
