#include "value/error.h"

#include <fmt/format.h>

#include "value/header.h"

namespace alate {

void throw_type_error(std::string_view expected_type_name, Value actual) {
  if (is_differentiated(actual)) {
    throw SchemeError(fmt::format("expected {}, and has no derivative rule for the differentiated "
                                  "value",
                                  expected_type_name),
                      {actual});
  }
  throw SchemeError(fmt::format("expected {}, but got", expected_type_name), {actual});
}

void throw_index_error(int64_t index, size_t length) {
  throw SchemeError(fmt::format("index {} is outside [0, {})", index, length));
}

void throw_node_down_error(std::string node_name, ErrorOutcome outcome) {
  SchemeError error(ErrorKind::kNodeDown, fmt::format("node {} is down or unreachable", node_name));
  error.node_name = std::move(node_name);
  error.outcome = outcome;
  throw std::move(error);
}

}  // namespace alate
