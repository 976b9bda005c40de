#include "builtins/ports/port_arguments.h"

#include "bytecode/named_procedure.h"
#include "objects/private_port.h"
#include "vm/association.h"

namespace alate {
namespace {

BoundObject& check_port(Heap& heap, Value port, BoundObject::Flag direction, PortMode mode) {
  if (is_port(port)) {
    BoundObject& object = get_port(heap, port);
    const PortMode actual_mode =
        object.has_flag(BoundObject::kBinary) ? PortMode::kBinary : PortMode::kTextual;
    if (object.has_flag(direction) && (mode == PortMode::kAny || mode == actual_mode))
      return object;
  }
  const std::string adjective = mode == PortMode::kAny      ? "an"
                                : mode == PortMode::kBinary ? "a binary"
                                                            : "a textual";
  throw_type_error(adjective + (direction == BoundObject::kInput ? " input port" : " output port"),
                   port);
}

}  // namespace

BoundObject& get_port(Heap& heap, Value port) {
  if (!is_port(port)) throw_type_error("a port", port);
  if (PrivatePort::matches(port)) port = adopt_object(PrivatePort(port).obtain_port(heap));
  return BoundObject::from_value(port);
}

Value get_current_port(CallContext& call, StandardStream stream) {
  // `parameterize` binds each of these under its own closure.
  static const Value keys[] = {get_builtin_closure(*find_builtin("current-input-port")),
                               get_builtin_closure(*find_builtin("current-output-port")),
                               get_builtin_closure(*find_builtin("current-error-port"))};
  const Value binding = find_association(call.get_dynamic(DynamicRegister::kParameters),
                                         keys[static_cast<size_t>(stream)]);
  if (binding.is_pair()) return get_cdr(binding);
  if (call.requires_purity)
    throw SchemeError("a service's handler or sum procedure may not use the console");
  return get_console_port(stream).get_value();
}

BoundObject& get_input_port(CallContext& call, std::optional<Value> port, PortMode mode) {
  return check_port(call.get_heap(), port ? *port : get_current_port(call, StandardStream::kInput),
                    BoundObject::kInput, mode);
}

BoundObject& get_output_port(CallContext& call, std::optional<Value> port, PortMode mode) {
  return check_port(call.get_heap(), port ? *port : get_current_port(call, StandardStream::kOutput),
                    BoundObject::kOutput, mode);
}

}  // namespace alate
