#include "builtins/helpers/helper_call.h"

#include "base/descriptor_poller.h"
#include "data/errors.h"
#include "process/scheduler.h"
#include "process/workers/watchdog.h"

namespace alate {
namespace {

constexpr RequestOptions kRequestOptions{.is_restartable = true, .is_allowed_in_update = true};
constexpr Duration kMaxWorkerWait = Watchdog::kStallTimeout / 2;

/// Otherwise the helper ends after its call, which returns the memory to the OS.
bool is_memory_retainable(HelperProcess& process) {
  constexpr size_t kMaxUnmeasuredMessageSize = size_t{32} << 20;
  constexpr size_t kShareDivisor = 16;
  const size_t message_size = process.get_channel().get_size();
  return message_size <= kMaxUnmeasuredMessageSize ||
         std::max(message_size, process.measure_memory_bytes()) <=
             get_current_owner().get_account().get_memory_limit() / kShareDivisor;
}

/// With ALATE_HELPERS=fresh, tests find calls that depend on the state of a library.
bool should_reuse_helpers() {
  static const bool kShouldReuse = [] {
    const char* const mode = std::getenv("ALATE_HELPERS");
    if (mode != nullptr && mode != std::string_view("fresh"))
      throw_error("ALATE_HELPERS is {}; expected fresh", mode);
    return mode == nullptr;
  }();
  return kShouldReuse;
}

HelperLeasePtr get_lease(const std::optional<Answer>& answer) {
  return answer ? std::any_cast<HelperLeasePtr>(answer->data) : nullptr;
}

}  // namespace

HelperCall::~HelperCall() {
  if (lease_) lease_->finish();
}

bool HelperCall::await_lease() {
  if (has_started_request()) return (lease_ = get_lease(take_answer())) != nullptr;
  Account& account = get_current_owner().get_account();
  if ((lease_ = try_lease_helper(account, kind_))) return true;
  const auto enqueue = [&](RequestToken token) { enqueue_helper_waiter(account, kind_, token); };
  return (lease_ = get_lease(await_request(enqueue, kRequestOptions))) != nullptr;
}

bool HelperCall::poll_channel(Duration timeout) {
  using enum HelperChannel::WaitResult;
  HelperProcess& process = lease_->obtain_process();
  const auto result = decode_reply([&] { return get_channel().await_message(timeout); });
  if (result == kReady) return true;
  // A child of the helper may keep the socket open.
  if (result == kTimedOut && !process.has_exited()) return false;
  if (lease_->has_exceeded_share()) {
    throw SchemeError(ErrorKind::kLimit,
                      get_label_() + ": the helper process exceeded the share of --max-memory");
  }
  throw_error("{}: the helper process ended with {}", get_label_(), process.describe_exit());
}

bool HelperCall::await_channel() {
  const auto start_wait = [&](RequestToken token) {
    lease_->start_cpu_metering();
    set_request_state(lease_);
    call_when_descriptor_ready(get_channel().get_socket(), Readiness::kReadable,
                               std::chrono::seconds(1), [token, weak = std::weak_ptr(lease_)] {
                                 if (const auto lease = weak.lock())
                                   token.complete({.data = lease});
                               });
  };
  if (await_request(start_wait, kRequestOptions)) return true;
  lease_.reset();
  return false;
}

bool HelperCall::await_reply(const std::function<void(HelperChannel&)>& write_request) {
  const bool should_reuse = should_reuse_helpers();
  if (!await_lease()) return false;
  HelperChannel& channel = get_channel();
  Duration timeout{};
  if (!lease_->request_size) {
    channel.truncate(0);
    channel.write_fixed(operation_);
    write_request(channel);
    lease_->is_reusable = false;
    lease_->request_size = channel.get_size();
    channel.send_message();
    timeout = kMaxWorkerWait;
  }
  while (!poll_channel(std::exchange(timeout, {}))) {
    if (!await_channel()) return false;
  }
  if (channel.get_size() < get_request_size()) throw_damage_error("the request is truncated");
  lease_->is_reusable = should_reuse && is_memory_retainable(lease_->obtain_process());
  return true;
}

ByteView HelperCall::get_reply() const {
  const ByteView reply = get_channel().get_content().substr(get_request_size());
  if (get_status() != HelperStatus::kSucceeded) throw_error("{}: {}", get_label_(), reply);
  return reply;
}

void HelperCall::throw_damage_error(std::string_view reason) {
  lease_->is_reusable = false;
  throw_error("{}: {}", get_label_(), reason);
}

}  // namespace alate
