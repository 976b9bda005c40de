#include "node/services/service_component.h"

#include <bit>

#include "base/standard_streams.h"
#include "node/services/handler_run.h"
#include "node/services/process_sends.h"
#include "node/storage/background_call.h"
#include "node/storage/storage_component.h"
#include "process/runtime.h"

namespace alate {
namespace {

/// Makes one batch of many sends, and is short beside the interval of a shard's rounds.
constexpr std::chrono::milliseconds kSubmissionDelay{10};
/// Of the unconfirmed sends of all processes. It holds those to a failed machine until a takeover.
constexpr int64_t kMaxUnconfirmedSize = 32 << 20;

}  // namespace

ServiceComponent::ServiceComponent(Node& node)
    : protocol_(node.get_endpoint(), node.get_membership(), node.get_requests(),
                get_storage_component().get_service(), get_storage_component().get_quota(), *this),
      max_size_(std::min(kMaxUnconfirmedSize,
                         get_storage_component().get_quota().get_max_bytes() / 16)) {}

std::shared_ptr<ServiceHandler> ServiceComponent::create_handler(const std::string& user,
                                                                 SharedBytes initial_state,
                                                                 SharedBytes handler) {
  return std::make_shared<StoredHandler>(user, std::move(initial_state), std::move(handler));
}

void ServiceComponent::run_in_background(std::function<void()> work,
                                         std::function<void()> on_done) {
  call_in_background(
      get_runtime().background,
      [work = std::move(work)] {
        work();
        return true;
      },
      std::function([on_done = std::move(on_done)](bool) { on_done(); }));
}

void ServiceComponent::record_outcome(const std::string& name,
                                      const std::optional<Failure>& failure) {
  if (!failure) {
    known_names_.insert(name);
  } else if (failure->kind == FailureKind::kInvalidName) {
    known_names_.erase(name);
  }
}

void ServiceComponent::schedule_submission(std::shared_ptr<ProcessSends> sends) {
  scheduled_sends_.push_back(std::move(sends));
  if (scheduled_sends_.size() > 1) return;
  Endpoint& endpoint = get_node().get_endpoint();
  endpoint.advance_time(Clock::now());
  endpoint.start_timer(kSubmissionDelay, [this] { submit_scheduled_buffers(ChunkKind::kSends); });
}

void ServiceComponent::submit_scheduled_buffers(ChunkKind kind) {
  for (const auto& sends : std::exchange(scheduled_sends_, {})) sends->submit_buffers(kind);
}

void ServiceComponent::record_errors(const std::shared_ptr<ProcessSends>& sends) {
  if (!get_node().get_options().is_client) return;
  if (std::has_single_bit(sends_with_errors_.size())) {
    std::erase_if(sends_with_errors_,
                  [&](const auto& entry) { return entry.expired() || entry.lock() == sends; });
  }
  sends_with_errors_.push_back(sends);
}

void ServiceComponent::finish_sends() {
  is_stopping_ = true;
  const auto is_finished = [this] {
    submit_scheduled_buffers(ChunkKind::kAwaitedSends);
    return unconfirmed_size_ == 0;
  };
  if (!wait_until(is_finished, kAbandonmentTimeout))
    report_lost_output(
        "sends to a service were unconfirmed 5 minutes after the end of the program");
  const NodeLock lock;
  for (const auto& entry : std::exchange(sends_with_errors_, {})) {
    const std::shared_ptr<ProcessSends> sends = entry.lock();
    if (!sends) continue;
    for (const std::string& message : sends->take_errors().format_messages())
      report_lost_output(message);
  }
}

}  // namespace alate
