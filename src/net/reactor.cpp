#include "net/reactor.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <span>

#include "base/resource_usage.h"
#include "net/socket.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxWait = 1h;
constexpr int kMaxAcceptsPerEvent = 16;
constexpr Duration kAcceptRetryDelay = 100ms;

/// Like epoll_wait(), with a timeout finer than a millisecond.
int wait_for_epoll(int epoll, std::span<epoll_event> events, Duration timeout) {
  const timespec limit = make_timespec(timeout);
  const int count = ::epoll_pwait2(epoll, events.data(), events.size(), &limit, nullptr);
  if (count >= 0 || errno == EINTR) return count;
  pollfd request{.fd = epoll, .events = POLLIN};  // Linux before 5.11 has no epoll_pwait2().
  ::ppoll(&request, 1, &limit, nullptr);
  return ::epoll_wait(epoll, events.data(), events.size(), 0);
}

void control_epoll(int epoll, int operation, int descriptor, uint32_t epoll_events) {
  epoll_event event{.events = epoll_events, .data = {.fd = descriptor}};
  if (::epoll_ctl(epoll, operation, descriptor, &event) != 0) throw_network_error("epoll_ctl");
}

}  // namespace

Reactor::Reactor()
    : epoll_(::epoll_create1(EPOLL_CLOEXEC)),
      interrupt_event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  watch_descriptor(interrupt_event_.get(), EPOLLIN | EPOLLET, nullptr);
}

Connection& Reactor::add_connection(std::unique_ptr<Stream> stream) {
  auto owner = std::make_unique<Connection>(*this, std::move(stream));
  Connection* const connection = owner.get();
  connections_.emplace(connection, std::move(owner));
  return *connection;
}

void Reactor::destroy_connection(Connection& connection) {
  std::erase(unflushed_connections_, &connection);
  std::erase(polled_connections_, &connection);
  connections_.erase(&connection);
}

void Reactor::add_listener(FileDescriptor listener, std::function<void(FileDescriptor)> on_accept) {
  const int descriptor = listener.get();
  listeners_.push_back(std::move(listener));
  watch_descriptor(descriptor, EPOLLIN, [this, descriptor, on_accept = std::move(on_accept)] {
    accept_connections(descriptor, on_accept);
  });
}

void Reactor::remove_listener(int descriptor) {
  unwatch_descriptor(descriptor);
  std::erase_if(listeners_, [=](const auto& listener) { return listener.get() == descriptor; });
}

void Reactor::accept_connections(int listener,
                                 const std::function<void(FileDescriptor)>& on_accept) {
  for (int count = 0; count < kMaxAcceptsPerEvent; ++count) {
    FileDescriptor socket(::accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.is_open()) {
      on_accept(std::move(socket));
      continue;
    }
    if (errno == EAGAIN || errno == ECONNABORTED) return;
    // Without descriptors or memory the listener stays readable, and the loop would spin.
    set_watched_events(listener, 0);
    start_timer(kAcceptRetryDelay, [this, listener] { set_watched_events(listener, EPOLLIN); });
    return;
  }
}

void Reactor::start_timer(Duration delay, Callback callback) {
  const Instant deadline = Clock::now() + delay;
  timers_.emplace(deadline, std::move(callback));
  if (deadline < wait_deadline_) interrupt_wait();
}

void Reactor::run_due_timers() {
  if (timers_.empty()) return;
  const Instant now = Clock::now();
  while (!timers_.empty() && timers_.begin()->first <= now) {
    timers_.extract(timers_.begin()).mapped()();
  }
}

void Reactor::watch_descriptor(int descriptor, uint32_t epoll_events, Callback callback) {
  control_epoll(epoll_.get(), EPOLL_CTL_ADD, descriptor, epoll_events);
  if (descriptor >= std::ssize(callbacks_by_descriptor_)) {
    callbacks_by_descriptor_.resize(descriptor + 1);
  }
  callbacks_by_descriptor_[descriptor] = std::move(callback);
}

void Reactor::set_watched_events(int descriptor, uint32_t epoll_events) {
  control_epoll(epoll_.get(), EPOLL_CTL_MOD, descriptor, epoll_events);
}

void Reactor::unwatch_descriptor(int descriptor) {
  control_epoll(epoll_.get(), EPOLL_CTL_DEL, descriptor, 0);
  callbacks_by_descriptor_[descriptor] = nullptr;
}

void Reactor::start_polling(Connection& connection) {
  if (!std::exchange(connection.is_polled_, true)) polled_connections_.push_back(&connection);
}

Duration Reactor::prepare_wait(Duration timeout, Urgency urgency) {
  if (timeout <= Duration::zero()) return Duration::zero();
  bool has_input = false;
  std::erase_if(polled_connections_, [&](Connection* connection) {
    const bool is_empty = connection->ring_->request_notification(urgency);
    has_input |= !is_empty;
    connection->is_polled_ = !is_empty || urgency != Urgency::kDeferrable;
    return !connection->is_polled_;
  });
  if (has_input) return Duration::zero();
  const Instant now = Clock::now();
  wait_deadline_ = now + std::min(timeout, kMaxWait);
  if (!timers_.empty()) wait_deadline_ = std::clamp(timers_.begin()->first, now, wait_deadline_);
  return wait_deadline_ - now;
}

void Reactor::wait_for_events(Duration timeout) {
  const bool may_block = timeout > Duration::zero();
  int count = 0;
  if (may_block && wait_state_.exchange(WaitState::kBlocked) != WaitState::kInterrupted) {
    count = wait_for_epoll(epoll_.get(), ready_events_, timeout);
  } else {
    count = ::epoll_wait(epoll_.get(), ready_events_.data(), ready_events_.size(), 0);
  }
  if (may_block) wait_state_.exchange(WaitState::kRunning);
  ready_event_count_ = std::max(count, 0);
}

void Reactor::interrupt_wait() {
  if (wait_state_.exchange(WaitState::kInterrupted) == WaitState::kBlocked) {
    ::eventfd_write(interrupt_event_.get(), 1);
  }
}

bool Reactor::dispatch_events() {
  wait_deadline_ = Instant::min();
  return run_callbacks(std::span(ready_events_).first(std::exchange(ready_event_count_, 0)));
}

bool Reactor::dispatch_events_beside_wait() {
  decltype(ready_events_) events;
  const int count = ::epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  if (!run_callbacks(std::span(events).first(std::max(count, 0)))) return false;
  // The other thread would miss the edge-triggered events that this one has taken.
  ::eventfd_write(interrupt_event_.get(), 1);
  return true;
}

bool Reactor::run_callbacks(std::span<const epoll_event> events) {
  bool has_events = !events.empty();
  for (const epoll_event& event : events) {
    // The copy survives a callback that unwatches its own descriptor.
    if (const Callback callback = callbacks_by_descriptor_[event.data.fd]) callback();
  }
  for (Connection* connection : polled_connections_) has_events |= connection->poll_ring();
  run_due_timers();
  return has_events;
}

void Reactor::flush_connections(bool (*is_selected)(const Connection&)) {
  std::erase_if(unflushed_connections_, [=](Connection* connection) {
    if (is_selected != nullptr && !is_selected(*connection)) return false;
    connection->flush_output();
    return true;
  });
  if (on_flush) on_flush();
}

void Reactor::release_unused_buffers() {
  for (const auto& [connection, owner] : connections_) connection->release_unused_buffers();
}

bool Reactor::has_unsent_output() const {
  return std::ranges::any_of(connections_,
                             [](const auto& entry) { return entry.first->has_unsent_output(); });
}

}  // namespace alate
