#include "cli/command.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdio>

namespace alate {
namespace {

constexpr int kUsageExitStatus = 2;

/// Set by the parser's callback, so that the action runs outside the parser.
std::function<int()> selected_action;

bool needs_default_command(const std::vector<std::string>& arguments) {
  if (arguments.empty()) return true;
  const std::string& first = arguments.front();
  return first.starts_with("--") && first != "--help" && first != "--version";
}

/// CLI11 reads `[a,b]` as two values. No argument contains a NUL, so one can mark it as text.
void escape_brackets(std::string& argument) {
  if (argument.starts_with('[') && argument.ends_with(']')) argument += '\0';
}

std::string unescape_brackets(std::string argument) {
  std::erase(argument, '\0');
  return argument;
}

}  // namespace

CommandOption& CommandOption::set_required() {
  option_->required()->default_str("");
  return *this;
}

CommandOption& CommandOption::set_hidden() {
  option_->group("");
  return *this;
}

CommandOption& CommandOption::set_range(int minimum, int maximum) {
  option_->check(CLI::Range(minimum, maximum).description(""));
  return *this;
}

CommandOption& CommandOption::set_choices(const std::vector<std::string>& choices) {
  option_->check(CLI::IsMember(choices));
  return *this;
}

CommandOption& CommandOption::set_value_name(const std::string& name) {
  option_->type_name(name);
  return *this;
}

Command Command::add_subcommand(const std::string& name, const std::string& description) {
  CLI::App* subcommand = app_->add_subcommand(name, description);
  if (description.empty()) subcommand->group("");
  return Command(subcommand);
}

CommandOption Command::add_option(const std::string& name, std::string& target,
                                  const std::string& help) {
  return CommandOption(app_->add_option(name, target, help)->transform(unescape_brackets));
}

CommandOption Command::add_option(const std::string& name, int& target, const std::string& help) {
  return CommandOption(app_->add_option(name, target, help)->type_name("N"));
}

CommandOption Command::add_option(const std::string& name, double& target,
                                  const std::string& help) {
  return CommandOption(app_->add_option(name, target, help));
}

CommandOption Command::add_option(const std::string& name, std::vector<std::string>& target,
                                  const std::string& help) {
  CLI::Option* option = app_->add_option(name, target, help)->transform(unescape_brackets);
  if (name.starts_with("--")) option->delimiter(',')->allow_extra_args(false);
  return CommandOption(option);
}

CommandOption Command::add_size_option(const std::string& name, uint64_t& target,
                                       const std::string& help) {
  const CLI::Validator size_parser = CLI::AsSizeValue(/*kb_is_1000=*/false).description("");
  return CommandOption(
      app_->add_option(name, target, help)->transform(size_parser)->type_name("SIZE"));
}

void Command::add_flag(const std::string& name, bool& target, const std::string& help) {
  app_->add_flag(name, target, help);
}

void Command::set_action(std::function<int()> action) {
  app_->callback([action = std::move(action)] { selected_action = action; });
}

int run_command_line(std::vector<std::string> arguments, const std::string& default_command,
                     const std::function<void(Command root)>& add_commands) {
  CLI::App app("Alate: a distributed Scheme with lightweight processes.", "alate");
  app.set_version_flag("--version", "alate " ALATE_VERSION);
  app.require_subcommand(0, 1);
  add_commands(Command(&app));
  if (needs_default_command(arguments)) arguments.insert(arguments.begin(), default_command);
  std::ranges::for_each(arguments, escape_brackets);
  std::ranges::reverse(arguments);  // CLI11 consumes the vector from its end.
  try {
    app.parse(arguments);
    if (selected_action) return selected_action();
    std::fputs(app.help().c_str(), stderr);
    return kUsageExitStatus;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitStatus;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "alate: %s\n", error.what());
    return dynamic_cast<const UsageError*>(&error) != nullptr ? kUsageExitStatus : 1;
  }
}

}  // namespace alate
