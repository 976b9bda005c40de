#pragma once

#include <functional>
#include <string>

#include "loops/profile.h"

// One thread per OS process translates profiles to machine code, in the order of their submission,
// while the loops continue in the native tier. All functions are thread-safe.
namespace alate::loops {

struct CompilationResult {
  const NodeObject* object = nullptr;  ///< Valid only during Compilation::finish.
  std::string obstacle;                ///< Why `object` is null.
  int64_t nanoseconds = 0;             ///< Of CPU time.
};

struct Compilation {
  Profile profile;
  /// May throw Unsupported.
  std::function<const NodeObject&(Profile)> compile;
  std::function<void(CompilationResult)> finish;
  const void* key = nullptr;  ///< For run_overdue_compilation.
  bool is_synchronous = false;
};

/// Keeps `owner`, and so its loop sites, alive until `compilation` has finished. The calling thread
/// runs it itself if it is synchronous, in the eager modes, if the queue is full, or if the thread
/// cannot start. It must therefore hold no lock that Compilation::finish takes.
void submit_compilation(const Code& owner, Compilation compilation);

/// Runs the compilation with `key` on the calling thread, if it has waited for a good part of its
/// expected duration without starting. No core is then free, so waiting only wastes more time.
void run_overdue_compilation(const void* key);

}  // namespace alate::loops
