#pragma once

#include "builtins/tasks/task_support.h"
#include "node/services/process_sends.h"
#include "node/services/service_component.h"

// Shared by the built-in procedures for services.

namespace alate {

class ServiceNameRef : public ValueRef {
 public:
  using ValueRef::ValueRef;
  static constexpr std::string_view kTypeName =
      "the name of a service: an interned symbol of 1 to 1024 bytes";
  static bool matches(Value value) {
    return is_symbol(value) && !Symbol::from_value(value).is_generated() &&
           !get_symbol_name(value).empty() && get_symbol_name(value).size() <= kMaxServiceNameSize;
  }

  std::string_view get_text() const { return get_symbol_name(value_); }
};

[[noreturn]] inline void throw_service_failure(const Failure& failure) {
  throw make_failure_error(failure, ErrorKind::kGeneral);
}

/// Makes every built-in procedure raise for the rest of the running process, except those that
/// compute or read datasets.
void require_purity(CallContext& call);

}  // namespace alate
