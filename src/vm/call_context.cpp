#include "vm/call_context.h"

#include "vm/association.h"

namespace alate {

Value CallContext::get_process_local(Value key) const {
  const Value entry = find_association(get_dynamic(DynamicRegister::kProcessLocals), key);
  return entry.is_pair() ? get_cdr(entry) : kFalse;
}

void CallContext::set_process_local(Value key, Value content) {
  const Value locals = get_dynamic(DynamicRegister::kProcessLocals);
  const Value entry = find_association(locals, key);
  if (entry.is_pair()) return heap_.store_cdr(entry, content);
  set_dynamic(DynamicRegister::kProcessLocals,
              heap_.make_pair(heap_.make_pair(key, content), locals));
}

void CallContext::record_cell_sharing() {
  const Value time = get_dynamic(DynamicRegister::kReadClock);
  set_dynamic(DynamicRegister::kReadClock,
              Value::from_fixnum(time.is_fixnum() ? (time.get_fixnum() + 1) | 1 : 1));
}

Value CallContext::check_restrictions(const BuiltinTraits& traits) noexcept {
  if (requires_purity && !traits.is_pure) {
    error_.emplace("a service's handler or sum procedure may only compute and read datasets");
    return make_request(Request::kRaiseError);
  }
  return is_speculating && !traits.allows_speculation ? confirm_and_retry() : kUnspecified;
}

Value CallContext::handle_current_exception() noexcept {
  try {
    throw;
  } catch (const CopyOnWriteRequest& request) {
    written_segment_ = request.segment;
    return make_request(Request::kCopySegment);
  } catch (const CollectionRequest& request) {
    if (request.has_shared_cells) record_cell_sharing();
    return collect_and_retry();
  } catch (SchemeError& error) {
    error_ = std::move(error);
  } catch (const std::bad_alloc&) {
    error_.emplace(ErrorKind::kLimit, "the node is out of memory");
  } catch (const std::exception& error) {
    error_.emplace(error.what());
  }
  return make_request(Request::kRaiseError);
}

}  // namespace alate
