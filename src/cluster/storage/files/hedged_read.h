#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <utility>
#include <variant>
#include <vector>

#include "cluster/channel/endpoint.h"
#include "cluster/failure.h"

namespace alate {

/// Polled while a source is being read. Returns whether it can be expected to finish.
using ProgressCheck = std::function<bool()>;

/// Returns a check that fails while `node` answers no probe.
ProgressCheck make_liveness_check(Endpoint& endpoint, NodeId node);

/// Reads from the first of several sources that succeeds. The next source starts once all earlier
/// ones have failed or stalled, so their timeouts overlap, and a slow one causes no second
/// transfer.
template <typename Content>
class HedgedRead : public std::enable_shared_from_this<HedgedRead<Content>> {
 public:
  using Result = std::variant<Content, Failure>;
  using Callback = std::function<void(const Result&)>;
  /// Starts to read. The callback may run during the call.
  using Source = std::function<ProgressCheck(const Callback&)>;
  using FailureCallback = std::function<void(const std::vector<Failure>&)>;

  /// `on_failure` gets the failure of each of `sources`, if all fail. A failure of the kind
  /// kInvalidName goes to `on_result` at once. Either may run during the call.
  static void start_read(Endpoint& endpoint, std::vector<Source> sources, Callback on_result,
                         FailureCallback on_failure) {
    std::make_shared<HedgedRead>(endpoint, std::move(sources), std::move(on_result),
                                 std::move(on_failure))
        ->continue_read();
  }

  HedgedRead(Endpoint& endpoint, std::vector<Source> sources, Callback on_result,
             FailureCallback on_failure)
      : endpoint_(endpoint),
        sources_(std::move(sources)),
        on_result_(std::move(on_result)),
        on_failure_(std::move(on_failure)) {}

 private:
  static constexpr std::chrono::milliseconds kCheckInterval{50};

  void continue_read() {
    endpoint_.cancel_timer(timer_);
    if (failure_count_ == sources_.size()) return on_failure_(failures_);
    if (checks_.size() == sources_.size()) return;
    const auto self = this->shared_from_this();
    timer_ = endpoint_.start_timer(kCheckInterval, [self] { self->continue_read(); });
    if (std::ranges::any_of(checks_, [](const ProgressCheck& check) { return check && check(); }))
      return;
    const size_t index = checks_.size();
    checks_.emplace_back();
    failures_.emplace_back();
    const auto has_ended = std::make_shared<bool>();
    ProgressCheck check = sources_[index]([=](const Result& result) {
      *has_ended = true;
      self->handle_result(index, result);
    });
    if (!*has_ended) checks_[index] = std::move(check);
  }

  void handle_result(size_t index, const Result& result) {
    if (!on_result_) return;
    const auto* failure = std::get_if<Failure>(&result);
    if (failure == nullptr || failure->kind == FailureKind::kInvalidName) {
      endpoint_.cancel_timer(timer_);
      on_failure_ = nullptr;
      return std::exchange(on_result_, nullptr)(result);
    }
    checks_[index] = nullptr;
    failures_[index] = *failure;
    ++failure_count_;
    continue_read();
  }

  Endpoint& endpoint_;
  std::vector<Source> sources_;
  Callback on_result_;  // Null once it has run.
  FailureCallback on_failure_;
  std::vector<ProgressCheck> checks_;  // Of the sources that have started. Null after a failure.
  std::vector<Failure> failures_;
  size_t failure_count_ = 0;
  TimerId timer_;
};

}  // namespace alate
