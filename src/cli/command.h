#pragma once

#include <cstdint>
#include <functional>
#include <stdexcept>
#include <string>
#include <vector>

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace alate {

/// Options that are missing or contradict each other.
class UsageError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// An option or positional argument of a Command.
class CommandOption {
 public:
  explicit CommandOption(CLI::Option* option) : option_(option) {}

  CommandOption& set_required();
  CommandOption& set_hidden();
  CommandOption& set_range(int minimum, int maximum);
  CommandOption& set_choices(const std::vector<std::string>& choices);
  /// Sets the placeholder that the help shows, such as FILE.
  CommandOption& set_value_name(const std::string& name);

 private:
  CLI::Option* option_;
};

/// A handle to one command of the parser. It confines CLI11, which is slow to compile, to one file.
///
/// A name that starts with `--` is an option, and any other name a positional argument. Targets
/// must outlive the parse: keep them in a shared_ptr that the action captures.
class Command {
 public:
  explicit Command(CLI::App* app) : app_(app) {}

  /// A subcommand with an empty `description` is absent from the help.
  Command add_subcommand(const std::string& name, const std::string& description);

  CommandOption add_option(const std::string& name, std::string& target, const std::string& help);
  CommandOption add_option(const std::string& name, int& target, const std::string& help);
  CommandOption add_option(const std::string& name, double& target, const std::string& help);
  /// An option takes a comma-separated list; a positional takes all remaining arguments.
  CommandOption add_option(const std::string& name, std::vector<std::string>& target,
                           const std::string& help);
  /// Accepts bytes, or a number with a binary suffix such as 512M or 4G.
  CommandOption add_size_option(const std::string& name, uint64_t& target, const std::string& help);
  void add_flag(const std::string& name, bool& target, const std::string& help);

  /// `action` runs after the parse and returns the exit status. A std::exception that it throws is
  /// printed as `alate: MESSAGE`, with status 1, or 2 for a UsageError.
  void set_action(std::function<int()> action);

 private:
  CLI::App* app_;
};

/// Parses the arguments against the commands that `add_commands` defines, and runs the selected
/// one, or `default_command` if none is named. Returns the exit status, which is 2 for bad usage.
int run_command_line(std::vector<std::string> arguments, const std::string& default_command,
                     const std::function<void(Command root)>& add_commands);

}  // namespace alate
