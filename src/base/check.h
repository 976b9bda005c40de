#pragma once

#include <cstdio>
#include <cstdlib>

namespace alate {

[[noreturn, gnu::cold]] inline void fail_check(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: internal error: %s does not hold\n", file, line, condition);
  std::abort();
}

}  // namespace alate

/// Aborts on a violated internal invariant, in every build. Never for user or peer input.
#define ALATE_CHECK(condition) \
  (__builtin_expect(!(condition), 0) ? ::alate::fail_check(#condition, __FILE__, __LINE__) : void())
