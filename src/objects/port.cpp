#include "objects/port.h"

#include <fmt/format.h>

#include <system_error>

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
  const std::shared_ptr<void> reservation = std::move(reservation_);
  close();
  return kUnspecified;
}

void Port::require_open() const {
  if (!is_open_) throw SchemeError(ErrorKind::kFile, "the port is closed", {get_value()});
}

void Port::throw_system_error(std::string_view action) const {
  throw_file_error(action, get_name());
}

void Port::call_when_polled(int descriptor, Readiness readiness, std::function<void()>&& callback) {
  // The callback of a request that has been abandoned keeps the port alive until the timeout.
  call_when_descriptor_ready(descriptor, readiness, std::chrono::seconds(1), std::move(callback));
}

std::string describe_file_error(std::string_view action, std::string_view path, int error) {
  return fmt::format("cannot {} {}: {}", action, path, std::generic_category().message(error));
}

void throw_file_error(std::string_view action, std::string_view path, int error) {
  throw SchemeError(ErrorKind::kFile, describe_file_error(action, path, error));
}

}  // namespace alate
