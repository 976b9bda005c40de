// alate repl, run, eval and reference.

#include <fcntl.h>

#include <iostream>

#include "cli/commands.h"
#include "cli/notebook_server.h"
#include "cli/python_server.h"
#include "cli/repl.h"
#include "compiler/syntax/source_files.h"
#include "compiler/top_level/builtin_library.h"
#include "compiler/top_level/documentation.h"

namespace alate {
namespace {

constexpr int kInterruptedStatus = 130;

struct EvaluationOptions {
  ClientOptions client;
  std::string source;  ///< The path for `run`, and the text for `eval`.
  std::vector<std::string> arguments;
  std::string job_name;
  int socket_descriptor = -1;
  int buffer_descriptor = -1;
};

/// Returns the exit status.
int evaluate_request(const EvaluationOptions& options, SourceText input,
                     EvaluationRequest request) {
  std::vector<std::string> command_line = options.arguments;
  command_line.emplace(command_line.begin(), request.is_program ? input.name : "alate");
  Evaluator evaluator(options.client, command_line);
  const EvaluationResult result = evaluator.evaluate_forms(std::move(request));
  print_result(result, input);
  if (result.status != EvaluationResult::Status::kFailed) return result.exit_code;
  return evaluator.was_interrupted() ? kInterruptedStatus : EXIT_FAILURE;
}

/// Evaluates the forms of `input` with the settings in `request`.
int evaluate_source(const EvaluationOptions& options, SourceText input, EvaluationRequest request) {
  const std::optional<EvaluationResult> failure = read_request_forms(input, request);
  if (!failure) return evaluate_request(options, input, std::move(request));
  print_result(*failure, input);
  return EXIT_FAILURE;
}

/// Evaluates (job-submit-file 'NAME "FILE" "ARG" ...).
int submit_program(const EvaluationOptions& options) {
  if (options.client.connect_addresses.empty()) {
    throw std::runtime_error("--detach needs --connect, because the job outlives this command");
  }
  const auto arena = std::make_shared<Arena>();
  const Syntax* quoted_name[] = {make_builtin_identifier(*arena, "quote"),
                                 arena->create(make_identifier(options.job_name))};
  auto make_string = [&](std::string_view text) {
    return arena->create(Syntax{.kind = SyntaxKind::kString, .text = text});
  };
  std::vector<const Syntax*> call{make_builtin_identifier(*arena, "job-submit-file"),
                                  make_list_syntax(*arena, {}, quoted_name),
                                  make_string(options.source)};
  for (const std::string& argument : options.arguments) call.push_back(make_string(argument));
  return evaluate_request(options, {},
                          {.arena = arena, .forms = {make_list_syntax(*arena, {}, call)}});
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
  run.add_option("--detach", options->job_name, "Submit it as the job with this symbol as its name")
      .set_value_name("NAME");
  add_client_options(run, options->client);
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

  Command notebook = root.add_subcommand("serve-notebook", "");
  add_client_options(notebook, options->client);
  notebook.set_action([options] {
    Evaluator evaluator(options->client, {"alate"});
    return serve_notebook(evaluator);
  });

  Command python = root.add_subcommand("serve-python", "");
  python.add_option("SOCKET", options->socket_descriptor, "A descriptor").set_required();
  python.add_option("BUFFER", options->buffer_descriptor, "A descriptor").set_required();
  add_client_options(python, options->client);
  python.set_action([options] {
    // Temporary servers must not keep them open.
    for (const int descriptor : {options->socket_descriptor, options->buffer_descriptor})
      fcntl(descriptor, F_SETFD, FD_CLOEXEC);
    Evaluator evaluator(options->client, {"alate"});
    return serve_python(evaluator, options->socket_descriptor, options->buffer_descriptor);
  });

  root.add_subcommand("reference", "Print the reference manual as Markdown").set_action([] {
    std::cout << generate_reference_manual();
    return EXIT_SUCCESS;
  });
}

}  // namespace alate
