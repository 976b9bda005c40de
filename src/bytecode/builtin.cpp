#include "bytecode/builtin.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <string>

#include "base/check.h"

namespace alate {
namespace {

/// The built-in procedures of these topics act only on their arguments, except kProcessBuiltins.
constexpr std::string_view kComputationTopics[] = {"Boxes",
                                                   "Characters",
                                                   "Control",
                                                   "Dates",
                                                   "Equivalence and booleans",
                                                   "Errors",
                                                   "Hash tables",
                                                   "Integers",
                                                   "Numbers",
                                                   "Numeric vectors",
                                                   "Pairs and lists",
                                                   "Random numbers",
                                                   "Statistics",
                                                   "String utilities",
                                                   "Strings",
                                                   "Symbols",
                                                   "Syntax",
                                                   "Vectors and bytevectors"};
constexpr std::string_view kProcessBuiltins[] = {"%default-rng"};
constexpr std::string_view kOtherComputations[] = {"freeze", "thaw", "frozen?"};
/// These are no computations, but nobody can tell at what time they ran.
constexpr std::string_view kUnobservableBuiltins[] = {
    "dataset-ref",         "%default-rng",     "%get-task-arguments", "%same-code?",
    "%wait-for-task-room", "%make-task-group", "%add-task!",          "%start-task-group!"};

BuiltinTraits compute_traits(std::string_view topic_title, std::string_view name) {
  using std::ranges::count;
  const bool is_computation = count(kComputationTopics, topic_title) != 0
                                  ? count(kProcessBuiltins, name) == 0
                                  : count(kOtherComputations, name) != 0;
  return {is_computation,
          is_computation ? name == "gensym" : count(kUnobservableBuiltins, name) == 0};
}

struct Registry {
  std::vector<const BuiltinTopic*> topics;
  boost::unordered_flat_map<std::string_view, const Builtin*> builtins;
};

Registry& get_registry() {
  static auto* registry = new Registry;
  return *registry;
}

}  // namespace

BuiltinTopic::BuiltinTopic(std::string_view title, std::span<const Builtin> builtins)
    : title(title), builtins(builtins) {
  Registry& registry = get_registry();
  registry.topics.push_back(this);
  for (const Builtin& builtin : builtins) {
    *builtin.entry.traits = compute_traits(title, builtin.get_name());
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
