#include "jit/perf_map.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string>

#include "value/symbol.h"

namespace alate::jit {
namespace {

/// Returns a file descriptor, or -1 if there is to be no map.
int open_map() {
  const char* setting = std::getenv("ALATE_PERF_MAP");
  if (setting == nullptr || std::string_view(setting) != "1") return -1;
  const std::string path = "/tmp/perf-" + std::to_string(getpid()) + ".map";
  return open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_CLOEXEC, 0600);
}

std::string describe_procedure(const CodeDefinition& definition) {
  std::string text(definition.name.is_false() ? "lambda" : get_symbol_name(definition.name));
  if (!definition.file.is_false() && !definition.lines.empty()) {
    text.append(" ").append(get_symbol_name(definition.file));
    text.append(":").append(std::to_string(definition.lines.front()));
  }
  return text;
}

}  // namespace

void PerfMapWriter::finish(const uint8_t* end) {
  static const int descriptor = open_map();
  if (descriptor < 0 || code_ == nullptr || end == start_) return;
  dprintf(descriptor, "%zx %tx %s\n", reinterpret_cast<size_t>(start_), end - start_,
          describe_procedure(code_->get_definition()).c_str());
  start_ = end;
}

}  // namespace alate::jit
