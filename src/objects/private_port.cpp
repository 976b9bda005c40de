#include "objects/private_port.h"

#include "objects/input_port.h"
#include "objects/output_port.h"
#include "value/error.h"

namespace alate {

PrivatePort PrivatePort::create(Heap& heap, const Port& port) {
  return PrivatePort(heap.make_object(
      kType, {port.get_value(), Value::from_boolean(port.has_flag(BoundObject::kInput))}));
}

Port& PrivatePort::obtain_port(Heap& heap) const {
  if (Port* port = find_port()) return *port;
  if (!BytevectorRef::matches(load_slot(0))) throw SchemeError("the state of a port is malformed");
  ByteReader state(get_raw_bytes(load_slot(0)));
  const bool is_binary = state.read_byte() != 0;
  Port& port = load_slot(1).is_false() ? static_cast<Port&>(*new MemoryOutputPort(is_binary))
                                       : *new InputPort(Bytes(), is_binary);
  port.load_state(state);
  heap.store_slot(value_, 0, port.get_value());
  return port;
}

std::optional<Bytes> PrivatePort::encode_state() const {
  const Port* port = find_port();
  if (port == nullptr) return std::nullopt;
  Bytes bytes;
  ByteWriter state(bytes);
  state.write_byte(port->has_flag(BoundObject::kBinary));
  port->save_state(state);
  return bytes;
}

}  // namespace alate
