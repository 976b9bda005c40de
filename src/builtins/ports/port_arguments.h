#pragma once

#include <optional>

#include "node/proxy/operations.h"
#include "objects/private_port.h"

namespace alate {

enum class PortMode : uint8_t { kTextual, kBinary, kAny };

inline bool is_port(Value value) {
  return has_type(value, ObjectType::kPort) || has_type(value, ObjectType::kPrivatePort);
}

/// The Port or Proxy of `port`. Throws a type error unless is_port(port).
BoundObject& get_port(Heap& heap, Value port);

/// The fast path for single bytes. Returns `transfer(Port&)`, or false if `port` needs the general
/// path. A PrivatePort needs neither a lock nor a task's permission for effects.
[[gnu::always_inline]] inline bool try_transfer(Value port, BoundObject::Flag direction,
                                                PortMode mode, auto transfer) {
  const auto is_match = [&](const BoundObject& object) {
    return object.has_flag(direction) &&
           object.has_flag(BoundObject::kBinary) == (mode == PortMode::kBinary);
  };
  if (PrivatePort::matches(port)) {
    Port* found = PrivatePort(port).find_port();
    return found && is_match(*found) && transfer(*found);
  }
  if (!has_type(port, ObjectType::kPort)) return false;
  BoundObject& object = BoundObject::from_value(port);
  if (!is_match(object) || !can_access_directly(object)) return false;
  const std::lock_guard lock(static_cast<Port&>(object).get_mutex());
  return transfer(static_cast<Port&>(object));
}

/// The value of `current-input-port`, `current-output-port` or `current-error-port`.
Value get_current_port(CallContext& call, StandardStream stream);

/// Each checks an optional port argument, which defaults to the current port.
BoundObject& get_input_port(CallContext& call, std::optional<Value> port, PortMode mode);
BoundObject& get_output_port(CallContext& call, std::optional<Value> port, PortMode mode);

}  // namespace alate
