// alate repl, run and eval.

#include <iomanip>
#include <sstream>

#include "cli/commands.h"
#include "cli/repl.h"
#include "compiler/reader.h"

namespace alate {
namespace {

constexpr int kInterruptedStatus = 130;

struct EvaluationOptions {
  ClientOptions client;
  std::string source;  ///< The path for `run`, and the text for `eval`.
  std::vector<std::string> arguments;
  std::string job_name;
};

/// Evaluates the forms of `input` with the settings in `request`, and returns the exit status.
int evaluate_source(const EvaluationOptions& options, SourceText input, EvaluationRequest request) {
  request.arena = std::make_shared<Arena>();
  try {
    request.forms =
        Reader(*request.arena, input.text, {intern_file_name(input.name), 1, 1}).read_all_data();
  } catch (const SchemeError& error) {
    print_result(make_failure(error), input);
    return EXIT_FAILURE;
  }
  std::vector<std::string> command_line = options.arguments;
  command_line.emplace(command_line.begin(), request.is_program ? input.name : "alate");
  Evaluator evaluator(options.client, command_line);
  const EvaluationResult result = evaluator.evaluate_forms(std::move(request));
  print_result(result, input);
  if (result.status != EvaluationResult::Status::kFailed) return result.exit_code;
  return evaluator.was_interrupted() ? kInterruptedStatus : EXIT_FAILURE;
}

int submit_program(const EvaluationOptions& options) {
  if (options.client.connect_addresses.empty()) {
    throw std::invalid_argument(
        "--detach needs --connect: any other cluster ends with this command");
  }
  std::ostringstream form;
  form << "(job-submit-file (string->symbol " << std::quoted(options.job_name) << ") "
       << std::quoted(options.source);
  for (const std::string& argument : options.arguments) form << ' ' << std::quoted(argument);
  return evaluate_source(options, {"<detach>", form.str() + ")"}, {});
}

}  // namespace

void add_evaluation_commands(Command root) {
  const auto options = std::make_shared<EvaluationOptions>();

  Command repl = root.add_subcommand("repl", "Evaluate forms from standard input (the default)");
  add_client_options(repl, options->client);
  repl.set_action([options] {
    Evaluator evaluator(options->client, {"alate"});
    return run_repl(evaluator);
  });

  Command run = root.add_subcommand("run", "Run a program");
  run.add_option("FILE", options->source, "The program").set_required();
  run.add_option("ARG", options->arguments, "Its arguments, after --");
  add_client_options(run, options->client);
  run.add_option("--detach", options->job_name,
                 "Submit the program as a job with this name, and return")
      .set_value_name("NAME");
  run.set_action([options] {
    if (!options->job_name.empty()) return submit_program(*options);
    return evaluate_source(*options, {options->source, read_source_text(options->source)},
                           {.is_program = true});
  });

  Command eval = root.add_subcommand("eval", "Evaluate forms and write the last value");
  eval.add_option("EXPR", options->source, "The forms").set_required();
  add_client_options(eval, options->client);
  eval.set_action([options] {
    return evaluate_source(*options, {"<eval>", options->source},
                           {.print_options = PrintOptions()});
  });
}

}  // namespace alate
