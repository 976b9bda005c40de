#pragma once

#include <spawn.h>

#include <csignal>

namespace alate {

/// As posix_spawn, but the child has its own process group, so that Ctrl-C does not reach it, and
/// no blocked signal. Destroys `actions`.
inline int spawn_in_new_group(pid_t& pid, const char* path, posix_spawn_file_actions_t& actions,
                              char* const* arguments, char* const* environment) {
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  posix_spawnattr_setsigmask(&attributes, &no_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK);
  const int error = ::posix_spawn(&pid, path, &actions, &attributes, arguments, environment);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error;
}

}  // namespace alate
