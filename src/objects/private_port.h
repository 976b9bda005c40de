#pragma once

#include <optional>

#include "objects/port.h"

namespace alate {

/// A string or bytevector port that has never been sent: [port or state, whether it is for input].
/// Only this heap object refers to the Port, so a migration can carry its state in a bytevector.
class PrivatePort : public SlotsRef<ObjectType::kPrivatePort> {
 public:
  using SlotsRef::SlotsRef;
  static PrivatePort create(Heap& heap, const Port& port);

  /// Returns nullptr if the first slot is a state.
  Port* find_port() const {
    const Value slot = load_slot(0);
    if (!has_type(slot, ObjectType::kPort) || BoundObject::from_value(slot).is_proxy()) {
      return nullptr;
    }
    return &static_cast<Port&>(BoundObject::from_value(slot));
  }
  /// After a migration, first creates the port from its state.
  Port& obtain_port(Heap& heap) const;
  /// Returns nothing if the first slot is a state already.
  std::optional<Bytes> encode_state() const;
};

}  // namespace alate
