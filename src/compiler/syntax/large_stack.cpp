#include "compiler/syntax/large_stack.h"

#include <pthread.h>
#include <sys/mman.h>
#include <ucontext.h>

#include <algorithm>
#include <exception>
#include <utility>

#include "compiler/syntax/syntax.h"
#include "value/call_limits.h"

namespace alate {
namespace {

/// Left for the functions that the deepest recursive call makes, and for unwinding.
constexpr size_t kReservedStackBytes = size_t{256} << 10;
constexpr size_t kMaxStackBytes = size_t{64} << 20;

const char* compute_stack_limit() {
  pthread_attr_t attributes;
  void* lowest_address = nullptr;
  size_t size = 0;
  if (pthread_getattr_np(pthread_self(), &attributes) != 0) return nullptr;
  pthread_attr_getstack(&attributes, &lowest_address, &size);
  pthread_attr_destroy(&attributes);
  return static_cast<const char*>(lowest_address) + size - std::min(size, kMaxStackBytes) +
         kReservedStackBytes;
}

const char*& get_stack_limit() {
  thread_local const char* limit = compute_stack_limit();
  return limit;
}

struct StackCall {
  const std::function<void()>* function = nullptr;
  std::exception_ptr error;
};
/// The argument of run_pending_call, since makecontext passes no pointer.
thread_local StackCall pending_call;

void run_pending_call() {
  try {
    (*pending_call.function)();
  } catch (...) {
    pending_call.error = std::current_exception();
  }
}

}  // namespace

void check_stack_depth(SourcePosition position) {
  check_cancellation();
  if (static_cast<const char*>(__builtin_frame_address(0)) < get_stack_limit()) {
    throw_compiler_limit_error(position, "the form or its macro expansion is nested too deeply");
  }
}

void run_on_large_stack(const std::function<void()>& function) {
  void* stack = mmap(nullptr, kMaxStackBytes, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
  if (stack == MAP_FAILED) return function();
  mprotect(stack, kReservedStackBytes / 4, PROT_NONE);  // A guard against an unchecked recursion.
  ucontext_t caller{};
  ucontext_t callee{};
  getcontext(&callee);
  callee.uc_stack.ss_sp = stack;
  callee.uc_stack.ss_size = kMaxStackBytes;
  callee.uc_link = &caller;
  makecontext(&callee, run_pending_call, 0);
  pending_call.function = &function;
  const char* outer_limit =
      std::exchange(get_stack_limit(), static_cast<const char*>(stack) + kReservedStackBytes);
  swapcontext(&caller, &callee);
  get_stack_limit() = outer_limit;
  munmap(stack, kMaxStackBytes);
  if (const std::exception_ptr error = std::exchange(pending_call, {}).error)
    std::rethrow_exception(error);
}

}  // namespace alate
