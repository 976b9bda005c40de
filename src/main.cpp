#include <csignal>

#include "base/standard_streams.h"
#include "cli/commands.h"

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);  // A write to a closed socket or pipe fails with EPIPE instead.
  std::signal(SIGXFSZ, SIG_IGN);  // A write beyond `ulimit -f` fails with EFBIG instead.
  alate::redirect_iostreams();
  return alate::finish_output(
      alate::run_command_line({argv + 1, argv + argc}, "repl", alate::add_all_commands));
}
