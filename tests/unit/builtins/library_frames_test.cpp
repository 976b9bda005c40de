// A stored continuation refers to a frame of a library procedure by the procedure's name, the index
// of a call instruction and the frame's size. It has only the registers that were live at that
// call.

#include <set>

#include "bytecode/closure.h"
#include "bytecode/named_procedure.h"
#include "compiler/top_level/builtin_library.h"
#include "unit/golden_file.h"

namespace alate {
namespace {

/// Each call that is not a tail call, as its index, its frame size and its live registers.
std::string format_call_sites(const Code& code) {
  std::string text;
  const auto& instructions = code.get_definition().instructions;
  for (size_t index = 0; index < instructions.size(); ++index) {
    if (instructions[index].get_opcode() != Opcode::kCall) continue;
    const size_t size = instructions[index].get_b();
    text += fmt::format(" {}/{}", index, size);
    for (size_t slot = 1; slot + 2 < size; ++slot) {
      if (code.is_register_live(index, slot)) text += fmt::format(",{}", slot);
    }
  }
  return text;
}

/// Returns a line for the procedure `name`, and for each clause of a `case-lambda`.
std::vector<std::string> list_frame_layouts(const std::string& name) {
  const std::optional<Value> procedure = find_named_procedure(name);
  if (!procedure) return {};
  const ClosureRef closure(*procedure);
  std::vector<std::string> lines{name + format_call_sites(closure.get_code())};
  for (size_t index = 0; index < closure.get_free_count(); ++index) {
    const Code& clause = ClosureRef(closure.get_free_variable(index)).get_code();
    lines.push_back(fmt::format("{}{}", name, format_call_sites(clause)));
  }
  return lines;
}

void append_new_layouts() {
  for (const std::string_view name : list_builtin_names()) {
    if (find_builtin(name) != nullptr) continue;
    for (const std::string& layout : list_frame_layouts(std::string(name))) {
      if (layout != name) append_golden_line("stored_frames_1.txt", layout);
    }
  }
}

TEST(LibraryFrames, EveryStoredFrameStillFits) {
  if (is_pinning_release()) append_new_layouts();
  // These only wait for tasks or combine their results, which a stored continuation cannot resume.
  const std::set<std::string> exempt_names = {"%add-equivalent-entries!", "%call-at-task-home"};
  std::istringstream lines(read_golden_file("stored_frames_1.txt"));
  for (std::string line; std::getline(lines, line);) {
    const std::string name = line.substr(0, line.find(' '));
    if (exempt_names.contains(name)) continue;
    const auto layouts = list_frame_layouts(name);
    EXPECT_TRUE(std::ranges::any_of(layouts, [&](const std::string& layout) {
      return (layout + ' ').starts_with(line + ' ');
    })) << fmt::format("{}\nis now\n{}", line, fmt::join(layouts, "\n"));
  }
}

}  // namespace
}  // namespace alate
