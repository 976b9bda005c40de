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

/// The Port of `port`, if that is a PrivatePort with `direction` and `mode`; otherwise nullptr. Its
/// operations need neither a lock nor a task's permission for effects.
inline Port* find_private_port(std::optional<Value> port, BoundObject::Flag direction,
                               PortMode mode) {
  Port* found = port && PrivatePort::matches(*port) ? PrivatePort(*port).find_port() : nullptr;
  const bool is_match = found && found->has_flag(direction) &&
                        found->has_flag(BoundObject::kBinary) == (mode == PortMode::kBinary);
  return is_match ? found : nullptr;
}

/// The value of `current-input-port`, `current-output-port` or `current-error-port`.
Value get_current_port(CallContext& call, StandardStream stream);

/// Each checks an optional port argument, which defaults to the current port.
BoundObject& get_input_port(CallContext& call, std::optional<Value> port, PortMode mode);
BoundObject& get_output_port(CallContext& call, std::optional<Value> port, PortMode mode);

}  // namespace alate
