#include "bytecode/shortcut.h"

#include <list>

#include "bytecode/code.h"

namespace alate {
namespace {

struct ShortcutBinding {
  explicit ShortcutBinding(const Shortcut& target) : shortcut(target) {}

  const Shortcut& shortcut;
  std::atomic<const Code*> code = nullptr;
};

std::list<ShortcutBinding>& get_bindings() {
  static auto* bindings = new std::list<ShortcutBinding>;
  return *bindings;
}

}  // namespace

ShortcutGroup::ShortcutGroup(std::span<const Shortcut> shortcuts) {
  for (const Shortcut& shortcut : shortcuts) get_bindings().emplace_back(shortcut);
}

void bind_shortcut(std::string_view name, const Code& code) {
  for (ShortcutBinding& binding : get_bindings()) {
    if (binding.shortcut.procedure_name != name) continue;
    binding.code = &code;
    code.entry_count = INT32_MAX;  // One call may be long, so the first is already native.
  }
}

const Shortcut* find_shortcut(const Code& code) {
  for (const ShortcutBinding& binding : get_bindings()) {
    if (binding.code == &code) return &binding.shortcut;
  }
  return nullptr;
}

}  // namespace alate
