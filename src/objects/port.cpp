#include "objects/port.h"

#include <fmt/format.h>
#include <poll.h>

#include <system_error>
#include <thread>

#include "value/error.h"

namespace alate {

std::optional<Value> Port::apply(const OperationContext& context, const Operation& operation) {
  const std::lock_guard lock(mutex_);
  if (operation.kind == OperationKind::kIsOpen) return Value::from_boolean(is_open_);
  if (operation.kind != OperationKind::kClose) return transfer(context, operation);
  // A console also serves other programs, such as the daemons that share a node's log.
  if (has_flag(kConsole) || !is_open_) return kUnspecified;
  if (!prepare_close()) return std::nullopt;
  is_open_ = false;
  reservation_.reset();
  close();
  return kUnspecified;
}

void Port::require_open() const {
  if (!is_open_) throw SchemeError(ErrorKind::kFile, "the port is closed", {get_value()});
}

void Port::throw_system_error(std::string_view action) const {
  throw_file_error(action, get_name());
}

void Port::call_when_polled(int descriptor, int16_t events, std::function<void()>&& callback) {
  ready_callbacks_.push_back(std::move(callback));
  if (ready_callbacks_.size() > 1) return;
  std::thread([this, descriptor, events, pinned = Pinned(*this)] {
    constexpr int kTimeoutMs = 1000;
    pollfd request = {.fd = descriptor, .events = events};
    poll(&request, 1, kTimeoutMs);
    std::unique_lock lock(mutex_);
    const auto callbacks = std::exchange(ready_callbacks_, {});
    lock.unlock();
    for (const auto& ready_callback : callbacks) ready_callback();
  }).detach();
}

std::string describe_file_error(std::string_view action, std::string_view path, int error) {
  return fmt::format("cannot {} {}: {}", action, path, std::generic_category().message(error));
}

void throw_file_error(std::string_view action, std::string_view path, int error) {
  throw SchemeError(ErrorKind::kFile, describe_file_error(action, path, error));
}

}  // namespace alate
