#include "bytecode/builtin.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <string>

#include "base/check.h"

namespace alate {
namespace {

struct Registry {
  std::vector<const BuiltinTopic*> topics;
  boost::unordered_flat_map<std::string_view, const Builtin*> builtins;
};

Registry& get_registry() {
  static auto* registry = new Registry;
  return *registry;
}

}  // namespace

BuiltinTopic::BuiltinTopic(std::string_view title, std::span<const Builtin> builtins,
                           BuiltinEffect default_effect)
    : title(title), builtins(builtins) {
  Registry& registry = get_registry();
  registry.topics.push_back(this);
  for (const Builtin& builtin : builtins) {
    const BuiltinEffect effect =
        builtin.effect == BuiltinEffect::kDefault ? default_effect : builtin.effect;
    *builtin.entry.traits = {.is_computation = effect >= BuiltinEffect::kComputes,
                             .allows_speculation = effect >= BuiltinEffect::kObserves,
                             .is_pure = effect >= BuiltinEffect::kComputes};
    if (!registry.builtins.emplace(builtin.get_name(), &builtin).second) {
      fail_check((std::string(builtin.signature) + " is unique").c_str(), __FILE__, __LINE__);
    }
  }
}

const std::vector<const BuiltinTopic*>& get_builtin_topics() { return get_registry().topics; }

const Builtin* find_builtin(std::string_view name) {
  const auto& builtins = get_registry().builtins;
  const auto entry = builtins.find(name);
  return entry == builtins.end() ? nullptr : entry->second;
}

}  // namespace alate
