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
  if (!has_flag(kConsole) && std::exchange(is_open_, false)) {
    reservation_.reset();
    close();
  }
  return kUnspecified;
}

void Port::require_open() const {
  if (!is_open_) throw SchemeError(ErrorKind::kFile, "the port is closed", {get_value()});
}

void Port::throw_system_error(std::string_view action) const {
  throw_file_error(action, get_name());
}

void throw_file_error(std::string_view action, std::string_view path) {
  const std::string cause = std::generic_category().message(errno);
  throw SchemeError(ErrorKind::kFile, fmt::format("cannot {} {}: {}", action, path, cause));
}

}  // namespace alate
